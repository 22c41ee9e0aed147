// Package etcdtest runs single-member etcd clusters inside the process of a test. It does not
// import package catalog, whose internal tests use it; other tests use package catalogtest.
package etcdtest

import (
	"encoding/json"
	"net"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/server/v3/embed"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3rpc"
	"go.uber.org/zap"

	"github.com/sovira/vodstore/internal/rpc/credentials"
)

// Start returns the credentials of a new cluster that uses external etcd, one for each shard.
func Start(t testing.TB, shardCount int) *credentials.Credentials {
	t.Helper()
	cluster, err := credentials.Create(t.TempDir(), shardCount, nil)
	require.NoError(t, err)
	shards := make([][]string, shardCount)
	for index := range shards {
		shards[index] = []string{startServer(t, cluster)}
	}
	text, err := json.Marshal(map[string]any{
		"format_version": 1, "shards": shards, "server_name": credentials.ServerName, "ca_file": cluster.Path(credentials.AuthorityFile),
		"certificate_file": cluster.Path(credentials.CertificateFile), "key_file": cluster.Path(credentials.KeyFile),
	})
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(cluster.Path("external-etcd.json"), text, 0o600))
	return cluster
}

func startServer(t testing.TB, cluster *credentials.Credentials) string {
	config := embed.NewConfig()
	config.Dir = t.TempDir()
	config.ListenPeerUrls, config.ListenClientUrls = nil, nil
	config.TickMs, config.ElectionMs = 10, 100
	config.UnsafeNoFsync = true
	config.ZapLoggerBuilder = embed.NewZapLoggerBuilder(zap.NewNop())
	etcd, err := embed.StartEtcd(config)
	require.NoError(t, err)
	t.Cleanup(etcd.Close)
	<-etcd.Server.ReadyNotify()

	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	server := v3rpc.Server(etcd.Server, cluster.NewTLSConfig(), nil)
	go func() { _ = server.Serve(listener) }() // returns when the server is stopped
	t.Cleanup(server.Stop)
	return listener.Addr().String()
}
