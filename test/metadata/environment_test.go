package metadata_test

import (
	"context"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/sovira/vodstore/internal/metadata/kv"
)

// net/http exempts loopback addresses from the proxy, but not 0.0.0.0, which also reaches this machine.
func TestRaftIgnoresHTTPSProxy(t *testing.T) {
	proxy := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		t.Fail()
		writer.WriteHeader(http.StatusForbidden)
	}))
	t.Cleanup(proxy.Close)
	g := newMemberGroup(t, 3, 1)
	identity := g.identity.Identity
	identity.Members = slices.Clone(identity.Members)
	directory := t.TempDir()
	require.NoError(t, os.CopyFS(directory, os.DirFS(g.identity.Directory)))
	g.credentialOverrides = map[int]string{}
	for index, member := range identity.Members {
		identity.Members[index].Address, g.credentialOverrides[index] = strings.Replace(member.Address, "127.0.0.1", "0.0.0.0", 1), directory
	}
	writeIdentity(t, directory, identity)
	t.Setenv("HTTPS_PROXY", proxy.URL)
	t.Setenv("NO_PROXY", "example.invalid")
	g.startAndWait(g.listAll()...)
}

// etcd alternates between two names for its next log segment. Opening a named pipe there blocks the log's writes.
func TestLeaderWithHungLogDoesNotServe(t *testing.T) {
	t.Parallel()
	g := startMemberGroup(t, 3, 1)
	hung := g.findLeader()
	logDirectory := filepath.Join(g.getDataDirectory(hung), "shard-000", "member", "wal")
	require.NoError(t, syscall.Mkfifo(filepath.Join(logDirectory, "1.tmp"), 0o600))
	other := pb.NewKVClient(g.connectToShard((hung+1)%3, 0))
	writtenBytes := 0
	g.waitUntil(waitTimeout, "2 segments of 8 MiB are full", func([]kv.MemberStatus) bool {
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
		defer cancel()
		if _, err := other.Put(ctx, &pb.PutRequest{Key: []byte("any"), Value: make([]byte, 1<<20)}); err == nil {
			writtenBytes += 1 << 20
		}
		return writtenBytes > 20<<20
	})
	g.waitUntil(waitTimeout, "the member neither serves nor leads", func(statuses []kv.MemberStatus) bool {
		return statuses[hung].Err == nil && !statuses[hung].IsServing() && !statuses[hung].Shards[0].IsLeader
	})
}
