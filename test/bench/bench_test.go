// Package bench_test runs the benchmark against real clusters. It checks what is counted, not how
// fast the cluster is.
package bench_test

import (
	"log/slog"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/sovira/vodstore/internal/testutil/testcluster"
	"github.com/sovira/vodstore/internal/tools/bench"
	"github.com/sovira/vodstore/internal/tools/bench/report"
	"github.com/sovira/vodstore/internal/tools/bench/scenario"
	"github.com/sovira/vodstore/internal/tools/bench/workload"
	"github.com/sovira/vodstore/internal/tools/localcluster"
)

var logger = slog.New(slog.DiscardHandler)

// parseScenario returns 60 viewers, who demand 15 segments a second.
func parseScenario(t *testing.T, extra string) *scenario.Scenario {
	s, err := scenario.Parse([]byte(`version: 1
viewers: 60
preroll: 3s
warmup: 4s
cluster: {policy: uniform}
fleet: [{servers: 12, fastest: 5ms, slowest: 10ms, shift_fraction: 0.5}]
catalog: {segment_bytes: 1024, groups: [{videos: 4, length: 10m}]}
` + extra))
	require.NoError(t, err)
	return s
}

func TestTrialFailsWhenFiveServersDie(t *testing.T) {
	t.Parallel()
	s := parseScenario(t, `duration: 20s
windows: [{name: before, duration: 4s}, {name: after, at: 10s}]
faults: [{at: 6s, action: kill, target: hottest, count: 5}]`)
	options := bench.LocalOptions{Executable: testcluster.BuildExecutable(t), Directory: t.TempDir(), BasePort: testcluster.ReservePorts(t)}
	result, err := bench.RunLocal(t.Context(), s, options, logger)
	require.NoError(t, err)

	require.Empty(t, result.Cluster.Problems)
	require.Len(t, result.Cluster.Events[0].Nodes, 5)
	before, after := result.Windows[2], result.Windows[3]
	require.Positive(t, before.Summary.Efficiency)
	require.Zero(t, after.Summary.Efficiency)
	// No buffer has run out yet, so the failure must come from the drained buffers.
	require.Zero(t, after.Counts.StalledViewers)
	require.Greater(t, after.Counts.DrainedViewers, int64(40))
	require.False(t, result.Passed)
	require.Zero(t, result.WrongSegments)
}

func TestShardsAddUpToTheLoad(t *testing.T) {
	t.Parallel()
	s := parseScenario(t, "duration: 12s")
	cluster := testcluster.Start(t, localcluster.Config{StorageNodes: 12, Gateways: 2, AllowInjection: true, Policy: s.Cluster.Policy})
	s.Cluster.Policy = "full"
	target := bench.Target{Gateways: cluster.Gateways, Token: cluster.Token}
	_, err := bench.Run(t.Context(), s, target, workload.Shard{Count: 1}, time.Now().Add(time.Minute), logger)
	require.ErrorContains(t, err, "run the set-up")
	for index := range 2 {
		require.NoError(t, bench.SetUp(t.Context(), s, target, workload.Shard{Index: index, Count: 2}, logger))
	}
	_, err = bench.Run(t.Context(), s, target, workload.Shard{Count: 1}, time.Now(), logger)
	require.ErrorContains(t, err, "before this shard was ready")

	var shards [2]*report.Report
	var group errgroup.Group
	startAt := time.Now().Add(8 * time.Second)
	for index := range shards {
		group.Go(func() (err error) {
			shards[index], err = bench.Run(t.Context(), s, target, workload.Shard{Index: index, Count: len(shards)}, startAt, logger)
			return err
		})
	}
	require.NoError(t, group.Wait())
	merged := shards[1]
	require.NoError(t, merged.Merge(shards[0]))
	merged.Evaluate()
	require.Equal(t, "uniform", merged.Policy)
	require.InEpsilon(t, 60, merged.Windows[0].Summary.MeanViewers, 0.1)
	require.InEpsilon(t, s.Load, merged.Efficiency, 0.2)
	require.InEpsilon(t, 8, merged.Cluster.Findings.ReadsPerSegment, 0.3)
	require.Zero(t, merged.WrongSegments)
	var text strings.Builder
	merged.WriteText(&text, 5)
	require.Contains(t, text.String(), "shards 2 of 2")
}

func TestLadderOnPhysicalDisksThroughARollingRestart(t *testing.T) {
	t.Parallel()
	s, err := scenario.Load("../../scenarios/hard-disk-ladder.yaml", `viewers_per_disk: 2
ramp: 2s
warmup: 4s
duration: 12s
fleet: [{servers: 12, fastest: 2ms, bytes_per_second: 1GB}]
catalog: {groups: [{videos: 8, length: 5m}]}
downloads: 1
faults: [{at: 1s, duration: 6s, action: restart, target: storage, count: 2}]`)
	require.NoError(t, err)
	options := bench.LocalOptions{Executable: testcluster.BuildExecutable(t), Directory: t.TempDir(), BasePort: testcluster.ReservePorts(t)}
	result, err := bench.RunLocal(t.Context(), s, options, logger)
	require.NoError(t, err)

	require.Empty(t, result.Cluster.Problems)
	require.Len(t, result.Cluster.Events[0].Nodes, 2)
	require.Zero(t, result.WrongSegments)
	require.InEpsilon(t, 2, result.Windows[0].Summary.ViewersPerDisk, 0.3)
	require.Positive(t, result.Cluster.Findings.OperationsPerPlayed)
	require.Positive(t, result.Cluster.Findings.DiskBytesPerDelivered)
}

func TestScheduledRunUsesTheReplicasOfAnEarlierSetUp(t *testing.T) {
	t.Parallel()
	s, err := scenario.Load("../../scenarios/hard-disk-library.yaml", `viewers_per_disk: 2
ramp: 1s
warmup: 2s
duration: 4s
fleet: [{servers: 12, fastest: 5ms, shift_fraction: 0.9, bytes_per_second: 200MB}]
catalog: {groups: [{videos: 8, length: 2m}]}
premieres: [{name: premiere, ramp: 2s, share: 0.2, length: 1m}]`)
	require.NoError(t, err)
	cluster := testcluster.Start(t, localcluster.Config{StorageNodes: 12, AllowInjection: true})
	target, shard := bench.Target{Gateways: cluster.Gateways, Token: cluster.Token}, workload.Shard{Count: 1}
	require.NoError(t, bench.SetUp(t.Context(), s, target, shard, logger))
	result, err := bench.Run(t.Context(), s, target, shard, time.Now().Add(8*time.Second), logger)
	require.NoError(t, err)
	require.Empty(t, result.Cluster.Problems)
	require.Positive(t, result.Cluster.Replicas.Fraction)
	require.Positive(t, result.Cluster.PremiereMultiples["premiere"])
	require.Zero(t, result.WrongSegments)
}
