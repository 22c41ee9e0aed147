package metadata_test

import (
	"context"
	"fmt"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/metadata/backup"
	"github.com/sovira/vodstore/internal/metadata/catalog"
	"github.com/sovira/vodstore/internal/metadata/catalog/catalogtest"
	"github.com/sovira/vodstore/internal/metadata/kv"
)

// countRecords reads shard 0 through one member, without the client's hedging.
func countRecords(ctx context.Context, member pb.KVClient, timeout time.Duration) (int, error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	response, err := member.Range(ctx, &pb.RangeRequest{Key: []byte("v/"), RangeEnd: []byte("v0"), CountOnly: true})
	return int(response.GetCount()), err
}

func TestIsolatedFollowerAnswersNoStaleRead(t *testing.T) {
	t.Parallel()
	g := newMemberGroup(t, 3, 1)
	g.flags = []string{"--election-timeout", "4s"} // the follower must keep its leader
	network := newNetwork(g)
	network.openControlPorts()
	g.startAndWait(g.listAll()...)
	follower := (g.findLeader() + 1) % 3
	member := pb.NewKVClient(g.connectToShard(follower, 0))
	requireCount := func(expected int) {
		t.Helper()
		count, err := countRecords(t.Context(), member, waitTimeout)
		require.NoError(t, err)
		require.Equal(t, expected, count)
	}
	g.commitVideos()
	requireCount(1)
	network.isolate(follower)

	g.commitVideos()
	count, err := countRecords(t.Context(), member, 500*time.Millisecond)
	require.Equal(t, codes.DeadlineExceeded, status.Code(err), "count is %d", count)
	endpoints, err := kv.ListEndpoints(g.identity)
	require.NoError(t, err)
	endpoints.Shards[0] = endpoints.Shards[0][follower : follower+1]
	isolated, err := catalog.Connect(endpoints) // A client from catalog.Open would find the other members.
	require.NoError(t, err)
	defer isolated.Close()
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
	defer cancel()
	_, err = isolated.GetVideo(ctx, "absent")
	require.Error(t, err)
	require.NotErrorIs(t, err, kv.ErrNotFound)
	network.isolate(-1)
	requireCount(2)
}

// The leader resumes in its old term, with reads waiting, and gets no Raft message that deposes it.
func TestDeposedLeaderAnswersNoRead(t *testing.T) {
	t.Parallel()
	g := newMemberGroup(t, 3, 1)
	network := newNetwork(g)
	network.openControlPorts()
	g.startAndWait(g.listAll()...)
	leader := g.findLeader()
	member := pb.NewKVClient(g.connectToShard(leader, 0))
	_, err := countRecords(t.Context(), member, waitTimeout)
	require.NoError(t, err)
	g.sendSignal(syscall.SIGSTOP, leader)
	network.isolate(leader)
	g.commitVideos()
	resumeTimer := time.AfterFunc(100*time.Millisecond, func() { assert.NoError(t, g.processes[leader].Process.Signal(syscall.SIGCONT)) })
	defer resumeTimer.Stop()
	count, err := countRecords(t.Context(), member, time.Second)
	require.Error(t, err, "count is %d", count)
}

func TestMemberIsReadyOnlyAfterCatchingUp(t *testing.T) {
	t.Parallel()
	const returning = 2
	g := newMemberGroup(t, 3, 1)
	network := newNetwork(g)
	network.openControlPorts()
	g.startAndWait(g.listAll()...)
	g.kill(returning)
	network.isolate(returning)
	g.start(returning)
	g.waitUntil(waitTimeout, "the member runs on its copy", func(statuses []kv.MemberStatus) bool {
		return statuses[returning].Err == nil && statuses[returning].Shards[0].Detail == "no leader"
	})
	require.NoError(t, backup.LoadRecords(t.Context(), g.client, func(yield func(*video.Record) bool) {
		for index := 0; index < 20_000 && yield(catalogtest.NewRecord(fmt.Sprint("clip-", index), 1)); index++ {
		}
	}))
	expectedIndex := g.getStatuses()[g.findLeader()].Shards[0].AppliedIndex

	network.isolate(-1)
	for deadline := time.Now().Add(waitTimeout); ; { // without a pause, to see the first ready status
		if status := g.getStatuses()[returning]; status.Err == nil && status.IsServing() {
			require.GreaterOrEqual(t, status.Shards[0].AppliedIndex, expectedIndex)
			return
		}
		require.True(t, time.Now().Before(deadline), "timeout of %s until member %d serves", waitTimeout, returning)
	}
}

// The leader keeps 5,000 entries, and etcd refuses writes while it seems that far behind.
func TestMemberAcceptsWritesAfterRaftSnapshot(t *testing.T) {
	t.Parallel()
	g := newMemberGroup(t, 3, 1)
	network := newNetwork(g)
	g.startAndWait(g.listAll()...)
	leader := g.findLeader()
	follower := (leader + 1) % 3
	network.isolate(follower)
	write := &pb.PutRequest{Key: []byte("any")}
	leaderClient := pb.NewKVClient(g.connectToShard(leader, 0))
	var writes errgroup.Group
	writes.SetLimit(100)
	for range 7000 {
		writes.Go(func() error {
			_, err := leaderClient.Put(t.Context(), write)
			return err
		})
	}
	require.NoError(t, writes.Wait())
	expectedIndex := g.getStatuses()[leader].Shards[0].AppliedIndex

	network.isolate(-1)
	g.waitUntil(waitTimeout, fmt.Sprint("the follower has applied index ", expectedIndex), func(statuses []kv.MemberStatus) bool {
		return statuses[follower].Err == nil && statuses[follower].Shards[0].AppliedIndex >= expectedIndex
	})
	_, err := pb.NewKVClient(g.connectToShard(follower, 0)).Put(t.Context(), write)
	require.NoError(t, err)
}
