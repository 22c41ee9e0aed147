package metadata_test

import (
	"crypto/tls"
	"fmt"
	"io"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/sovira/vodstore/internal/metadata/catalog/catalogtest"
	"github.com/sovira/vodstore/internal/metadata/kv"
	"github.com/sovira/vodstore/internal/rpc/control"
	"github.com/sovira/vodstore/internal/testutil/testcluster"
)

func (g *memberGroup) requireNewIncarnation() {
	fence, err := g.client.GetFence(g.t.Context())
	require.NoError(g.t, err)
	require.Positive(g.t, fence.Incarnation)
	for index := range g.client.ShardCount() {
		isSuspended, err := g.client.IsDeletionSuspended(g.t.Context(), index)
		require.NoError(g.t, err)
		require.True(g.t, isSuspended)
	}
	g.waitUntil(waitTimeout, "the running members have stored the incarnation", func(statuses []kv.MemberStatus) bool {
		return !slices.ContainsFunc(statuses, func(status kv.MemberStatus) bool {
			return slices.ContainsFunc(status.Shards, func(shard control.ShardStatus) bool { return shard.Incarnation != fence.Incarnation })
		})
	})
}

// readMetric returns the values of vodstore_metadata_<name>, or of name itself, of one member.
func (g *memberGroup) readMetric(index int, name string) (values []float64) {
	response, err := g.httpClient.Get("https://" + g.listMembers()[index].Address + "/metrics")
	require.NoError(g.t, err)
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	require.NoError(g.t, err)
	for _, match := range regexp.MustCompile(`(?m)^(?:vodstore_metadata_)?`+name+`(?:\{.*\})? (.*)$`).FindAllSubmatch(text, -1) {
		value, err := strconv.ParseFloat(string(match[1]), 64)
		require.NoError(g.t, err)
		values = append(values, value)
	}
	require.NotEmpty(g.t, values, "metric %s", name)
	return values
}

func TestReplaceMemberAtNewAddress(t *testing.T) {
	t.Parallel()
	g := startMemberGroup(t, 3, 2)
	records := g.commitVideos()
	g.kill(2)
	g.emptyDisk(2)
	g.identity.Members[2].Address = fmt.Sprint("127.0.0.1:", testcluster.ReservePorts(t))
	g.saveIdentity()
	g.startAndWait(2)
	for _, index := range []int{0, 1} {
		g.kill(index)
		records = append(records, g.commitVideos()...)
		g.startAndWait(index)
	}
	g.requireVideos(records)
	// The command fails during a transfer of leadership, which follows while one member leads both shards.
	g.waitUntil(waitTimeout, "two members each lead one shard", func(statuses []kv.MemberStatus) bool {
		return len(slices.DeleteFunc(statuses, func(status kv.MemberStatus) bool { return countLedShards(status) != 1 })) == 2
	})
	g.waitUntilServing(g.listAll()...)
	require.Contains(t, g.requireCatalogCommand("status"), "leader")
}

func TestForcedRecoveryFromOneDisk(t *testing.T) {
	t.Parallel()
	g := startMemberGroup(t, 3, 2)
	g.kill(0)
	records := g.commitVideos()
	g.kill(1, 2)
	g.emptyDisk(0, 1)
	g.start(2)
	output, err := g.runCatalogCommand("recover", "--accept-data-loss")
	require.Error(t, err)
	require.Contains(t, output, "expected a majority")

	g.start(0)
	g.requireUnavailable()
	output, err = g.runCatalogCommand("status")
	require.Error(t, err)
	require.Contains(t, output, "waiting for unreachable members: metadata-1")
	g.requireCatalogCommand("recover", "--accept-data-loss")
	catalogtest.CompleteRebuild(t, g.client)
	g.requireVideos(records)
	g.requireNewIncarnation()
	g.startAndWait(1)
}

// Member 1 returns after the recovery with a log of a higher term, which belongs to another history.
func TestDiskFromBeforeForcedRecoveryIsIgnored(t *testing.T) {
	t.Parallel()
	g := startMemberGroup(t, 3, 1)
	records := g.commitVideos()
	g.kill(2)
	rollBackSurvivor := g.saveDisk(2)
	g.startAndWait(2)
	for range 4 { // each restart of the shard raises its term
		g.kill(0, 1, 2)
		g.startAndWait(0, 1, 2)
	}
	g.kill(0, 1, 2)
	rollBackSurvivor()
	g.emptyDisk(0)
	g.start(0, 2)
	g.requireUnavailable()
	g.requireCatalogCommand("recover", "--accept-data-loss")
	catalogtest.CompleteRebuild(t, g.client)
	g.requireNewIncarnation()
	records = append(records, g.commitVideos()...)
	g.kill(0, 2)
	g.startAndWait(0, 1, 2)
	g.requireVideos(records)
}

func TestBackupAndRestoreIntoMoreShards(t *testing.T) {
	t.Parallel()
	g := startMemberGroup(t, 3, 1)
	records := append(g.commitVideos(), g.commitVideos()...)
	path := filepath.Join(t.TempDir(), "catalog.backup")
	require.Contains(t, g.requireCatalogCommand("backup", path), "Wrote 2 videos")
	g.kill(g.listAll()...)
	g.emptyDisk(g.listAll()...)
	g.start(g.listAll()...)
	g.requireUnavailable() // empty members never form a new catalog by themselves
	g.kill(g.listAll()...)

	g.emptyDisk(g.listAll()...)
	g.identity.ShardCount = 3
	g.saveIdentity()
	g.initialize(g.listAll()...)
	g.startAndWait(g.listAll()...)
	require.Contains(t, g.requireCatalogCommand("restore", path), "Restored 2 videos")
	catalogtest.CompleteRebuild(t, g.client)
	g.requireVideos(records)
	g.requireNewIncarnation()
}

func TestEveryShardIsCompacted(t *testing.T) {
	t.Parallel()
	g := newMemberGroup(t, 3, 2)
	g.flags = []string{"--compaction-interval", "1s"}
	g.startAndWait(g.listAll()...)
	records := g.commitVideos()
	g.waitUntil(waitTimeout, "every shard is compacted", func([]kv.MemberStatus) bool {
		compacted := g.readMetric(0, "compacted_revision")
		return compacted[0] > 1 && compacted[1] > 1
	})
	g.requireVideos(records)
}

func TestRestartClearsQuotaAlarm(t *testing.T) {
	t.Parallel()
	g := startMemberGroup(t, 3, 1)
	records := g.commitVideos()
	leader := g.findLeader()
	follower := (leader + 1) % 3
	status, err := pb.NewMaintenanceClient(g.connectToShard(follower, 0)).Status(t.Context(), &pb.StatusRequest{})
	require.NoError(t, err)
	g.kill(follower) // it is below the quota, so it would clear its alarm at once
	_, err = pb.NewMaintenanceClient(g.connectToShard(leader, 0)).Alarm(t.Context(),
		&pb.AlarmRequest{Action: pb.AlarmRequest_ACTIVATE, MemberID: status.Header.MemberId, Alarm: pb.AlarmType_NOSPACE})
	require.NoError(t, err)
	require.ErrorContains(t, catalogtest.Commit(t.Context(), g.client, catalogtest.NewRecord("refused", 1)), "database space exceeded")
	require.ErrorContains(t, g.client.DeleteVideo(t.Context(), records[0].ID), "database space exceeded") // it writes a retirement
	g.waitUntil(waitTimeout, "the status has the alarm", func(statuses []kv.MemberStatus) bool {
		return len(statuses[leader].Shards) > 0 && statuses[leader].Shards[0].IsOverQuota
	})
	g.requireVideos(records)
	g.startAndWait(follower)
	g.waitUntil(waitTimeout, "the alarm is cleared", func([]kv.MemberStatus) bool { return g.readMetric(leader, "alarms")[0] == 0 })
	g.commitVideos()
}

func TestShardListenersRequireClientCertificate(t *testing.T) {
	t.Parallel()
	g := startMemberGroup(t, 1, 1)
	addresses, err := kv.GetShardAddresses(g.identity.Members[0].Address, 0)
	require.NoError(t, err)
	anonymous := g.identity.NewTLSConfig()
	anonymous.GetClientCertificate = nil
	for _, address := range []string{addresses.Client, addresses.Peer} {
		connection, err := tls.Dial("tcp", address, anonymous)
		require.NoError(t, err) // in TLS 1.3 the refusal arrives with the first read
		_, err = connection.Read(make([]byte, 1))
		require.ErrorContains(t, err, "certificate required")
		connection.Close()
	}
}

func TestLeadershipReturnsToRestartedMember(t *testing.T) {
	t.Parallel()
	g := startMemberGroup(t, 3, 3)
	stop := g.startWorkload()
	g.kill(0)
	g.waitUntil(waitTimeout, "the other members lead all shards", func(statuses []kv.MemberStatus) bool {
		return countLedShards(statuses[1])+countLedShards(statuses[2]) == 3
	})
	g.startAndWait(0)
	g.waitUntil(waitTimeout, "each member leads one shard", func(statuses []kv.MemberStatus) bool {
		return !slices.ContainsFunc(statuses, func(status kv.MemberStatus) bool { return countLedShards(status) != 1 })
	})
	result := stop()
	require.Zero(t, result.unavailableCount)
	g.requireVideos(result.acknowledged)
}
