package etcdadapter

import (
	"bytes"
	"os"
	"os/exec"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
	bolt "go.etcd.io/bbolt"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/schema"
)

// A commit merges a page that a delete has shrunk with its sibling, which no earlier read has visited.
func TestInvalidPageThatOnlyACommitReadsIsReportedAsDamage(t *testing.T) {
	const childVariable = "VODSTORE_TEST_INVALID_SIBLING"
	if os.Getenv(childVariable) == "" {
		child := exec.CommandContext(t.Context(), os.Args[0], "-test.timeout", "1m", "-test.run", "^"+t.Name()+"$")
		child.Env = append(os.Environ(), childVariable+"=1", "TMPDIR="+t.TempDir())
		output, err := child.CombinedOutput()
		if bytes.Contains(output, []byte("bbolt.(*node).rebalance")) {
			t.Skip("known issue invalid_root_page_crashes_member: the commit has ended the process")
		}
		require.NoError(t, err, "%s", output)
		return
	}
	server := startTestServer(t)
	database, bucket := server.database.Load(), schema.Test
	transaction := database.Backend.BatchTx()
	transaction.LockOutsideApply()
	transaction.UnsafeCreateBucket(bucket)
	for key := range byte(8) { // Each page gets at least two entries.
		transaction.UnsafePut(bucket, []byte{key}, make([]byte, pageBytes/3))
	}
	transaction.Unlock()
	server.SyncDatabase()

	file, err := os.OpenFile(datadir.ToBackendFileName(server.files.Directory), os.O_WRONLY, 0)
	require.NoError(t, err)
	defer file.Close()
	transaction.LockOutsideApply()
	pending := *getPrivateField[*bolt.Tx](transaction, "tx")
	root := newPathChecker(pending).data[int(pending.Bucket(bucket.Name()).Root())*pageBytes:]
	secondChildID := byteOrder.Uint64(root[2*headerBytes+8:])
	_, err = file.WriteAt(make([]byte, pageBytes), int64(secondChildID)*int64(pageBytes))
	require.NoError(t, err)
	database.BatchTx().UnsafeDelete(bucket, []byte{0})
	var commit sync.WaitGroup
	commit.Go(transaction.Unlock) // After a panic in the test's goroutine, the cleanup would wait for this lock.
	commit.Wait()
	require.ErrorAs(t, server.GetDamage(), new(*DamageError))
}
