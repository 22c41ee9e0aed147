package etcdadapter

import (
	"bytes"
	"encoding/binary"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/pkg/v3/pbutil"
	"go.etcd.io/etcd/server/v3/etcdserver/api/rafthttp"
	"go.etcd.io/raft/v3/raftpb"
	"golang.org/x/sys/unix"

	"github.com/sovira/vodstore/internal/metadata/kv"
	"github.com/sovira/vodstore/internal/model/cluster"
	"github.com/sovira/vodstore/internal/rpc/credentials"
	"github.com/sovira/vodstore/internal/rpc/node"
)

// startTestServer runs the only replica of a shard.
func startTestServer(t *testing.T) *Server { return startConfiguredServer(t, newTestConfig(t)) }

func newTestConfig(t *testing.T) Config {
	const anyPort = "127.0.0.1:0"
	identity, err := credentials.Create(t.TempDir(), 1, []credentials.Member{{Name: "a", Address: "127.0.0.1:1"}})
	require.NoError(t, err)
	process, err := node.New(cluster.RoleMetadata, node.Config{Name: "a", Listen: anyPort, Credentials: identity.Directory})
	require.NoError(t, err)
	files := NewFiles(identity.Identity, "a", 0, t.TempDir())
	require.NoError(t, files.Install(nil, 0, files.NewInitialConfiguration()))
	return Config{
		Node: process, Files: files, Addresses: kv.ShardAddresses{Client: anyPort, Peer: anyPort},
		ElectionTimeout: 100 * time.Millisecond, GetRefusal: func() error { return nil },
	}
}

func startConfiguredServer(t *testing.T, config Config) *Server {
	server, err := StartServer(config)
	require.NoError(t, err)
	t.Cleanup(server.Stop)
	<-server.etcd.ReadyNotify()
	return server
}

func TestDialedPeerConnectionsEndDuringPartition(t *testing.T) {
	peer, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer peer.Close()
	transport := *getPrivateField[rafthttp.Transporter](startTestServer(t).etcd, "r", "transport")
	for _, name := range []string{"streamRt", "pipelineRt"} {
		connection, err := (*getPrivateField[http.RoundTripper](transport, name)).(peerTransport).DialContext(t.Context(), "tcp", peer.Addr().String())
		require.NoError(t, err)
		defer connection.Close()
		socket, err := connection.(syscall.Conn).SyscallConn()
		require.NoError(t, err)
		for option, expected := range map[int]int{unix.TCP_USER_TIMEOUT: 2000, unix.TCP_KEEPIDLE: 1, unix.TCP_KEEPINTVL: 1} {
			var actual int
			require.NoError(t, socket.Control(func(descriptor uintptr) { actual, err = unix.GetsockoptInt(int(descriptor), unix.IPPROTO_TCP, option) }))
			require.NoError(t, err)
			require.Equal(t, expected, actual, "option %d of %s", option, name)
		}
	}
}

func TestOnlyIntactRaftSnapshotReachesEtcd(t *testing.T) {
	server := startTestServer(t)
	_, err := server.NewLocalClient().Put(t.Context(), "key", "intact")
	require.NoError(t, err)
	appliedIndex, image := server.etcd.AppliedIndex(), takeImage(t, server.etcd.Backend())
	handler := server.verifyRaftSnapshots(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) { writer.WriteHeader(http.StatusNoContent) }))
	sendSnapshot := func(index uint64, database []byte) int {
		message := pbutil.MustMarshalMessage(&raftpb.Message{Snapshot: &raftpb.Snapshot{Metadata: &raftpb.SnapshotMetadata{Index: &index}}})
		body, recorder := slices.Concat(binary.BigEndian.AppendUint64(nil, uint64(len(message))), message, database), httptest.NewRecorder()
		handler.ServeHTTP(recorder, httptest.NewRequest(http.MethodPost, rafthttp.RaftSnapshotPrefix, bytes.NewReader(body)))
		return recorder.Code
	}
	require.Equal(t, http.StatusInternalServerError, sendSnapshot(appliedIndex, bytes.ReplaceAll(image, []byte("intact"), []byte("broken"))))
	require.Equal(t, http.StatusInternalServerError, sendSnapshot(appliedIndex+100, image))
	require.Equal(t, http.StatusNoContent, sendSnapshot(appliedIndex, image))
}
