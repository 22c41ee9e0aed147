// Package overload tests promise P4 on a multi-process cluster.
package overload

import (
	"log/slog"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/testutil/testcluster"
	"github.com/sovira/vodstore/internal/tools/bench"
	"github.com/sovira/vodstore/internal/tools/bench/report"
	"github.com/sovira/vodstore/internal/tools/bench/scenario"
)

// The fleet serves about 290 reads per second, or 145 viewers, and its fastest server a tenth of
// that. Viewers arrive at five times that load, and none of them leaves before the run ends.
// With buffers of 12 s, an excess of 25% stalls them within the run. A reserve would hide an error of that size.
const overloadScenario = `
version: 1
load: 0.05
preroll: 2s
warmup: 2s
duration: 70s
cluster: {gateways: 2, admission_reserve: 0}
fleet:
  - {servers: 16, fastest: 30ms, slowest: 80ms, shift_fraction: 0.4, hiccup_probability: 0.01, hiccup: 400ms}
catalog:
  segment_bytes: 1024
  groups:
    - {videos: 60, length: 2m, zipf: 0.3}
players: [{buffer: 12s}]
load_changes:
  - {at: 0s, factor: 100}
faults:
  - {name: paused, at: 25s, action: pause, target: one-per-set}
limits: {admitted_only: true}
`

// runOverload returns the window in which the server is paused.
func runOverload(t *testing.T, policy string) report.Window {
	t.Helper()
	s, err := scenario.Parse([]byte(overloadScenario))
	require.NoError(t, err)
	s.Cluster.Policy = policy
	options := bench.LocalOptions{Executable: testcluster.BuildExecutable(t), Directory: t.TempDir(), BasePort: testcluster.ReservePorts(t)}
	result, err := bench.RunLocal(t.Context(), s, options, slog.New(slog.NewTextHandler(t.Output(), nil)))
	require.NoError(t, err)
	require.Zero(t, result.WrongSegments)
	paused := result.Windows[len(result.Windows)-1]
	require.Equal(t, "paused", paused.Name)
	t.Logf("%.0f viewers, efficiency %.3f, %d refusals, stall ratio %.4f",
		paused.Summary.MeanViewers, paused.Summary.Efficiency, paused.Counts.Refusals, paused.Summary.StallRatio)
	return paused
}

func TestAdmittedStreamsSurvivePauseUnderOverload(t *testing.T) {
	t.Parallel()
	paused := runOverload(t, "full")
	assert.Less(t, paused.Summary.StallRatio, 0.01)
	assert.Positive(t, paused.Counts.Refusals)
	assert.Greater(t, paused.Summary.MeanViewers, 100.0, "admission kept its promise by admitting too few")
}

// This shows that the scenario can break P4.
func TestStreamsStallWithoutAdmission(t *testing.T) {
	t.Parallel()
	assert.Greater(t, runOverload(t, "full,no-admission").Summary.StallRatio, 0.01)
}
