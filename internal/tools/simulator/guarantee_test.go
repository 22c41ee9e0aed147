package simulator_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"runtime/debug"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/tools/bench/scenario"
	"github.com/sovira/vodstore/internal/tools/bench/workload"
)

var caseCount = flag.Int("cases", 200, "number of random overloads")

// hasRaceDetector reports whether a simulation, which has one goroutine, takes ten times as long.
func hasRaceDetector() bool {
	info, _ := debug.ReadBuildInfo()
	return slices.Contains(info.Settings, debug.BuildSetting{Key: "-race", Value: "true"})
}

// drawOverload returns a small random fleet, catalog, cache and audience. One server of each set
// pauses during the overload, perhaps after a fault of a gateway or of the controllers.
func drawOverload(random *rand.Rand) string {
	choose := func(options ...any) any { return options[random.IntN(len(options))] }
	fleet := choose("fastest: 80ms", "fastest: 50ms, slowest: 200ms", "channels: 2, fastest: 150ms, slowest: 250ms",
		"fastest: 60ms, seek: 25ms, bytes_per_second: 10MB")
	return fmt.Sprintf(`
version: 1
seed: %d
viewers: 2
byte_scale: 0.0001
warmup: 2s
duration: 4m
cluster: {gateways: %v, cache_fraction: %v, memory_per_viewer: 1GB}
fleet: [{servers: %v, %v, shift_fraction: 0.7, hiccup_probability: 0.01, hiccup: 400ms}]
catalog: {bitrates: [{mbps: 3}, {mbps: 8}], groups: [{videos: %v, length: %v, zipf: %v}]}
players: [{buffer: %v, no_cmcd: %v}, {buffer: %v, no_cmcd: %v, any_gateway: true}]
behavior: {resume_probability: %v, leave_probability: %v, leave_after: 25s, seek_interval: %v}
faults: [{at: %v, action: pause, target: one-per-set}, %v]
limits: {admitted_only: true}`,
		random.Uint32(), choose(2, 3, 8), choose(0, 0, 0.02, 0.15), choose(12, 16, 20), fleet,
		choose(1, 10, 60), choose("2m", "10m", "45m"), choose(0.5, 1),
		choose("12s", "30s", "96s"), choose(false, true), choose("30s", "50s"), choose(false, true),
		choose(0, 0.3), choose(0, 0.4), choose("0s", "3m", "10m"), choose("30s", "60s", "100s"),
		choose("", "", "{at: 40s, action: kill, target: gateway}", "{at: 10s, action: kill, target: controller}",
			"{at: 20s, action: kill, target: controller, count: 2}"))
}

// TestAdmittedStreamsSurviveRandomOverloads checks promise P4.
func TestAdmittedStreamsSurviveRandomOverloads(t *testing.T) {
	if hasRaceDetector() {
		*caseCount = min(*caseCount, 2)
	}
	for seed := range uint64(*caseCount) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(seed, 0))
			text := drawOverload(random)
			input, err := scenario.Parse([]byte(text))
			require.NoError(t, err)
			startRate, baseRate := []float64{2, 5, 20}[random.IntN(3)], workload.New(input).ArrivalRate
			text += fmt.Sprintf("\nload_changes: [{at: 1s, factor: %.0f}, {at: 1m, factor: %.0f}]\n", startRate/baseRate, 2/baseRate)
			input, err = scenario.Parse([]byte(text))
			require.NoError(t, err)
			paused := runScenario(t, input).Windows[1].Summary
			t.Logf("stall ratio %.5f, efficiency %.2f", paused.StallRatio, paused.Efficiency)
			require.Less(t, paused.StallRatio, 0.01, text)
		})
	}
}
