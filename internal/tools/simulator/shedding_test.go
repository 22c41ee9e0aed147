package simulator_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/tools/bench/report"
	"github.com/sovira/vodstore/internal/tools/simulator"
)

// slowDisks has a third of the disk speed of scenarios/overload-adaptive.yaml.
const slowDisks = `{viewers_per_disk: 30, catalog: {groups: [{videos: 70, length: 45m, zipf: 0.5}]},
  fleet: [{servers: 13, fastest: 30ms, seek: 15ms, shift_fraction: 0.75, bytes_per_second: 65MB, hiccup_probability: 0.01, hiccup: 400ms}]}`

func runAdaptive(t *testing.T, overrides ...string) map[string]report.Window {
	windows := map[string]report.Window{}
	for _, window := range runFile(t, "overload-adaptive", append(overrides, slowDisks)...).Windows {
		windows[window.Name] = window
	}
	return windows
}

func TestAdaptivePlayersHoldTheReserveInBitrate(t *testing.T) {
	t.Parallel()
	shed, unshed := runAdaptive(t), runAdaptive(t, `cluster: {policy: "full,no-shedding"}`)
	require.Greater(t, unshed["slow"].Summary.StallRatio, 0.01, "the scenario must exceed the reserve")
	assert.Less(t, shed["slow"].Summary.StallRatio, 0.01)
	assert.Less(t, shed["restored"].Summary.BitrateLoss, shed["slow"].Summary.BitrateLoss/2)
	assert.Less(t, shed["full"].Summary.BitrateLoss, 0.04) // A server is paused, at the admission limit.
	assert.Greater(t, shed["full"].Summary.MeanViewers, 1.04*unshed["full"].Summary.MeanViewers)
}

func TestOnlyProvenSheddingLowersTheReserve(t *testing.T) {
	for name, test := range map[string]struct {
		override           string
		minShare, maxShare float64
	}{
		"adaptive players":                {"{}", 0.08, 0.5},
		"just after a failover":           {"faults: [{at: 15s, action: kill, target: controller}]", 0.08, 0.5},
		"fixed players that switch often": {"{players: [{}, {no_cmcd: true, buffer_bytes: 60MB}], catalog: {ladder: {switch_interval: 30s}}}", 0, 0.02},
		"single renditions":               {"{players: [{}], catalog: {ladder: null}}", 0, 0},
		"behind a cache":                  {"shared_cache: {bytes: 1GB}", 0, 0},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			status, err := simulator.RunForSheddingStatus(loadFile(t, "overload-adaptive", slowDisks,
				"{viewers_per_disk: 24, duration: 40s, load_changes: [], faults: [], windows: [], efficiency_window: run}", test.override))
			require.NoError(t, err)
			assert.GreaterOrEqual(t, status.SheddableShare, test.minShare)
			assert.LessOrEqual(t, status.SheddableShare, test.maxShare)
			assert.GreaterOrEqual(t, status.Reserve, 0.2-status.SheddableShare/2)
			assert.LessOrEqual(t, status.Reserve, 0.26-status.SheddableShare/3)
			assert.Zero(t, status.MaxBitrate)
		})
	}
}

func TestProbesCostUnderOnePercentOfTheBitrate(t *testing.T) {
	t.Parallel()
	run := runAdaptive(t, "{duration: 2m, load_changes: [], faults: [], windows: [], efficiency_window: run}")["run"]
	assert.Positive(t, run.Summary.BitrateLoss)
	assert.Less(t, run.Summary.BitrateLoss, 0.01)
}
