// Package etcdtest runs a metadata store with one member inside the process of a test. It does not
// import package catalog, whose internal tests use it; other tests use package catalogtest.
package etcdtest

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/server/v3/embed"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3rpc"
	"go.uber.org/zap"

	"github.com/sovira/vodstore/internal/rpc/control"
	"github.com/sovira/vodstore/internal/rpc/credentials"
)

// Start returns the credentials of a new cluster, whose member is a plain etcd server for each shard.
func Start(t testing.TB, shardCount int) *credentials.Credentials {
	t.Helper()
	listeners := listenOnMemberPorts(t, shardCount)
	member := credentials.Member{Name: "metadata-0", Address: listeners[0].Addr().String()}
	cluster, err := credentials.Create(t.TempDir(), shardCount, []credentials.Member{member})
	require.NoError(t, err)
	serveStatus(t, cluster, listeners[0])
	for _, listener := range listeners[1:] {
		startServer(t, cluster, listener)
	}
	return cluster
}

// listenOnMemberPorts returns the control listener, and then those of catalog.GetShardAddresses for clients.
func listenOnMemberPorts(t testing.TB, shardCount int) []net.Listener {
	for {
		first, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(t, err)
		listeners := []net.Listener{first}
		for index := range shardCount {
			if listener, err := net.Listen("tcp", fmt.Sprint("127.0.0.1:", first.Addr().(*net.TCPAddr).Port+1+2*index)); err == nil {
				listeners = append(listeners, listener)
			}
		}
		if len(listeners) > shardCount {
			return listeners
		}
		for _, listener := range listeners {
			listener.Close()
		}
	}
}

func serveStatus(t testing.TB, cluster *credentials.Credentials, listener net.Listener) {
	shard := control.ShardStatus{Started: true, HasLeader: true, IsLeader: true, Detail: "leader"}
	status := &control.MemberStatus{Name: cluster.Members[0].Name, Shards: slices.Repeat([]control.ShardStatus{shard}, cluster.ShardCount)}
	mux := http.NewServeMux()
	control.GetMemberStatus.Handle(mux, func(context.Context, *control.Empty) (*control.MemberStatus, error) { return status, nil })
	server := &http.Server{Handler: mux, TLSConfig: cluster.NewTLSConfig(), ReadHeaderTimeout: time.Minute}
	go func() { _ = server.ServeTLS(listener, "", "") }() // returns when the server is closed
	t.Cleanup(func() { server.Close() })
}

func startServer(t testing.TB, cluster *credentials.Credentials, listener net.Listener) {
	config := embed.NewConfig()
	config.Dir = t.TempDir()
	config.ListenPeerUrls, config.ListenClientUrls = nil, nil
	config.TickMs, config.ElectionMs = 10, 100
	config.MaxRequestBytes = 4 << 20 // that of a metadata member
	config.UnsafeNoFsync = true
	config.ZapLoggerBuilder = embed.NewZapLoggerBuilder(zap.NewNop())
	etcd, err := embed.StartEtcd(config)
	require.NoError(t, err)
	t.Cleanup(etcd.Close)
	<-etcd.Server.ReadyNotify()

	server := v3rpc.Server(etcd.Server, cluster.NewTLSConfig(), nil)
	go func() { _ = server.Serve(listener) }() // returns when the server is stopped
	t.Cleanup(server.Stop)
}
