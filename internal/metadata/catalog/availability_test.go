package catalog

import (
	"context"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/sovira/vodstore/internal/metadata/catalog/etcdtest"
	"github.com/sovira/vodstore/internal/rpc/control"
	"github.com/sovira/vodstore/internal/rpc/credentials"
)

func TestProbeOfExternalEtcdIgnoresIdentityMembers(t *testing.T) {
	cluster := etcdtest.Start(t, 2)
	cluster.Members = []credentials.Member{{Name: "unused", Address: serveMembers(t, delayedMember{})[0]}}
	store, err := Open(cluster)
	require.NoError(t, err)
	defer store.Close()
	client := control.NewHTTPClient(cluster.NewTLSConfig())
	require.EventuallyWithT(t, func(t *assert.CollectT) {
		statuses, isAvailable := store.ProbeMembers(context.Background(), client, cluster)
		require.True(t, isAvailable)
		require.Len(t, statuses, 2)
		require.True(t, statuses[1].Shards[0].IsLeader)
	}, callTimeout, retryDelay)

	store.shards[1].members.close()
	statuses, isAvailable := store.ProbeMembers(t.Context(), client, cluster)
	require.False(t, isAvailable)
	require.Error(t, statuses[1].Err)
}

func TestProbeOfExternalEtcdReportsItsQuotaAlarm(t *testing.T) {
	store, err := Open(etcdtest.Start(t, 1))
	require.NoError(t, err)
	defer store.Close()
	connection := store.shards[0].members.connections[0]
	require.False(t, probeEndpoint(t.Context(), connection, 0).Shards[0].IsOverQuota)
	_, err = pb.NewMaintenanceClient(connection).Alarm(t.Context(), &pb.AlarmRequest{Action: pb.AlarmRequest_ACTIVATE, Alarm: pb.AlarmType_NOSPACE})
	require.NoError(t, err)
	require.True(t, probeEndpoint(t.Context(), connection, 0).Shards[0].IsOverQuota)
}
