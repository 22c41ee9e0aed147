package etcdadapter

import (
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"
)

const checkedVersions = `go.etcd.io/etcd/server/v3 v3.7.4
go.etcd.io/raft/v3 v3.7.0
go.etcd.io/bbolt v1.5.0
`

// etcd does not promise the following. Check each in its source and run test/metadata before changing checkedVersions.
//
//   - A replica starts from a database and a log that holds only a snapshot entry at the database's
//     consistent index, and reads the members from the database (Files.Install).
//   - The last entry of the log is the position that an election compares (Files.ReadState).
//   - Backend().Snapshot() commits the applied entries first, and embeds a bbolt transaction.
//   - The key bucket maps each revision to an encoded mvccpb.KeyValue (rangeStreamer).
//   - The store reads and writes that bucket only through its backend, and NewServer changes neither
//     the bucket nor the members unless a compaction is unfinished (checkedBackend).
//   - Applying a write reads only through ReadTx and BatchTx, never ConcurrentReadTx (discardsCommits).
//   - A commit whose hook has removed the batch transaction writes nothing, and a read transaction caches its buckets.
//   - The fields that getPrivateField names, bbolt's page layout (pages.go), and the body of a Raft snapshot.
//   - A change of members that the database already reflects is refused without effect, and Raft's configuration
//     is built from the database's members at a start (prepareDatabase).
//   - Process accepts a local proposal, and MoveLeader works on a follower.
func TestEtcdVersionHasBeenChecked(t *testing.T) {
	output, err := exec.CommandContext(t.Context(), "go", "list", "-m", "go.etcd.io/etcd/server/v3", "go.etcd.io/raft/v3", "go.etcd.io/bbolt").Output()
	require.NoError(t, err)
	require.Equal(t, checkedVersions, string(output))
}
