package metadata_test

import (
	"fmt"
	"net"
	"os"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/sovira/vodstore/internal/metadata/catalog"
	"github.com/sovira/vodstore/internal/metadata/catalog/catalogtest"
	"github.com/sovira/vodstore/internal/metadata/kv"
)

func (g *memberGroup) countDescriptors(index int) int {
	process, err := procfs.NewProc(g.processes[index].Process.Pid)
	require.NoError(g.t, err)
	count, err := process.FileDescriptorsLen()
	require.NoError(g.t, err)
	return count
}

func TestNewStorageNodesConnectToOneShard(t *testing.T) {
	t.Parallel()
	const shardCount, nodeCount = 8, 30
	g := startMemberGroup(t, 1, shardCount)
	require.NoError(t, g.client.CheckNotReplaced(t.Context()))
	before := g.countDescriptors(0)
	for range nodeCount {
		require.NoError(t, g.openCatalog().CheckNotReplaced(t.Context()))
	}
	require.Less(t, g.countDescriptors(0)-before, 3*nodeCount, "expected a connection to shard 0 and one to the control port for each node")

	id := "video-0"
	for index := 1; g.client.GetShardIndex(id) == 0; index++ {
		id = fmt.Sprint("video-", index)
	}
	require.NoError(t, catalogtest.Commit(t.Context(), g.client, catalogtest.NewRecord(id, 1)))
	require.ErrorIs(t, g.openCatalog().CheckNotReplaced(t.Context()), catalog.ErrShardLost)
}

func TestClientsLeaveAMemberItsLastDescriptors(t *testing.T) {
	t.Parallel()
	const limit = 200
	g := startMemberGroup(t, 1, 2)
	require.NoError(t, g.client.CheckComplete(t.Context()))
	require.NoError(t, unix.Prlimit(g.processes[0].Process.Pid, unix.RLIMIT_NOFILE, &unix.Rlimit{Cur: limit, Max: limit}, nil))
	endpoints, err := kv.ListEndpoints(g.identity)
	require.NoError(t, err)
	var connections []net.Conn
	for _, address := range []string{endpoints.Shards[0][0], endpoints.Shards[1][0], g.identity.Members[0].Address} {
		for range limit {
			connection, err := net.Dial("tcp", address)
			require.NoError(t, err)
			connections = append(connections, connection)
			t.Cleanup(func() { connection.Close() })
		}
		last := connections[len(connections)-1]
		require.NoError(t, last.SetReadDeadline(time.Now().Add(25*time.Second))) // The control port ends a silent connection after 30 s.
		_, err := last.Read(make([]byte, 1))
		require.NotErrorIs(t, err, os.ErrDeadlineExceeded, "the member has not refused the last connection to %s", address)
	}
	require.LessOrEqual(t, g.countDescriptors(0), limit*9/10+5)
	require.NoError(t, catalogtest.Commit(t.Context(), g.client, catalogtest.NewRecord("pilot", 1)))
	for _, connection := range connections {
		connection.Close()
	}
	_, err = g.openCatalog().GetVideo(t.Context(), "pilot")
	require.NoError(t, err)
}
