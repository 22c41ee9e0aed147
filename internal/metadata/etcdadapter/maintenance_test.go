package etcdadapter

import (
	"fmt"
	"net"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/sovira/vodstore/internal/metadata/catalog"
	"github.com/sovira/vodstore/internal/metadata/catalog/catalogtest"
	"github.com/sovira/vodstore/internal/metadata/kv"
)

func TestNearlyFullShardRefusesUploadsButNotDeletes(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	require.NoError(t, listener.Close())
	config, ctx := newTestConfig(t), t.Context()
	config.quotaBytes, config.Addresses.Client = 16<<20, listener.Addr().String()
	server := startConfiguredServer(t, config)
	store, err := catalog.Connect(kv.Endpoints{Shards: [][]string{{config.Addresses.Client}}, TLS: config.Node.Credentials.NewTLSConfig()})
	require.NoError(t, err)
	defer store.Close()
	require.NoError(t, catalogtest.Commit(ctx, store, catalogtest.NewRecord("pilot", 1)))

	for index := 0; !server.isOverQuota.Load(); index++ {
		_, err := server.NewLocalClient().Put(ctx, fmt.Sprint("filler/", index), strings.Repeat("a", 200<<10))
		require.NoError(t, err)
		server.SyncDatabase()
		require.NoError(t, server.ClearQuotaAlarm(ctx))
	}
	require.ErrorContains(t, catalogtest.Commit(ctx, store, catalogtest.NewRecord("sequel", 1)), "space exceeded")
	require.NoError(t, store.DeleteVideo(ctx, "pilot"))
}

func TestAlarmOfARemovedMemberIsCleared(t *testing.T) {
	server, ctx := startConfiguredServer(t, newTestConfig(t)), t.Context()
	const removedID = 7
	_, err := server.etcd.Alarm(ctx, &pb.AlarmRequest{Action: pb.AlarmRequest_ACTIVATE, MemberID: removedID, Alarm: pb.AlarmType_NOSPACE})
	require.NoError(t, err)
	_, err = server.NewLocalClient().Put(ctx, "key", "value")
	require.ErrorContains(t, err, "space exceeded")
	require.NoError(t, server.ClearQuotaAlarm(ctx))
	_, err = server.NewLocalClient().Put(ctx, "key", "value")
	require.NoError(t, err)
}
