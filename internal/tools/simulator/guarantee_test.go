package simulator_test

import (
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"runtime/debug"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/tools/bench/report"
	"github.com/sovira/vodstore/internal/tools/bench/scenario"
	"github.com/sovira/vodstore/internal/tools/bench/workload"
)

var caseCount = flag.Int("cases", 48, "number of random overloads; an eighth as many run on hard disks")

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

// hardDiskVariants are the behaviors and disks that admission must foresee in scenarios/overload-hard-disk.yaml.
var hardDiskVariants = []string{
	"behavior_changes: []",
	"behavior_changes: [{at: 150s, seek_share: 0.5, spread: 10s}]",
	"behavior_changes: [{at: 150s, pause_share: 0.3, pause: 90s, spread: 10s}]",
	"behavior: {seek_interval: 1m}",
	"catalog: {ladder: {audio_mbps: 0.128, switch_interval: 20s}}",
	"fleet: [{servers: 13, fastest: 1ms, bytes_per_second: 200MB, limit_operations_per_second: 6, limit_bytes_per_second: 20MB, burst: 2s}]",
}

// runSurge returns the window of the pause, after startRate starts a second for a minute and 2 from then on.
func runSurge(t *testing.T, input *scenario.Scenario, startRate float64) report.Summary {
	baseRate := workload.New(input).ArrivalRate
	input.LoadChanges = []scenario.LoadChange{{At: time.Second, Factor: math.Round(startRate / baseRate)}, {At: time.Minute, Factor: math.Round(2 / baseRate)}}
	paused := runScenario(t, input).Windows[1].Summary
	t.Logf("stall ratio %.5f, efficiency %.2f", paused.StallRatio, paused.Efficiency)
	return paused
}

// TestAdmittedStreamsSurviveRandomOverloads checks promise P4.
func TestAdmittedStreamsSurviveRandomOverloads(t *testing.T) {
	count := *caseCount
	if hasRaceDetector() {
		count = min(count, 2)
	}
	for seed := range uint64(count) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(seed, 0))
			text := drawOverload(random)
			input, err := scenario.Parse([]byte(text))
			require.NoError(t, err)
			require.Less(t, runSurge(t, input, []float64{2, 5, 20}[random.IntN(3)]).StallRatio, 0.01, text)
		})
	}
}

func runHardDiskOverload(t *testing.T, seed int) (paused report.Summary, overrides []string) {
	random := rand.New(rand.NewPCG(uint64(seed), 1))
	overrides = []string{
		fmt.Sprintf("{seed: %d, duration: 10m, byte_scale: 0.0002, cluster: {storage_cache_bytes: %dMB}}", random.Uint32(), 250+random.IntN(250)),
		fmt.Sprintf("fleet: [{servers: %d, fastest: 61ms, seek: 30ms, shift_fraction: 0.75, bytes_per_second: 33MB, hiccup_probability: 0.01, hiccup: 400ms}]", 13+random.IntN(3)),
		fmt.Sprintf("catalog: {groups: [{videos: %d, length: %dm, zipf: 0.8}]}", 20+random.IntN(60), 20+random.IntN(25)),
		hardDiskVariants[seed%len(hardDiskVariants)],
	}
	return runSurge(t, loadFile(t, "overload-hard-disk", overrides...), 6+6*random.Float64()), overrides
}

// TestAdmittedStreamsSurviveOverloadsOfHardDisks checks P4 where memory limits the windows. The disks are six
// times slower than real ones, and have a sixth of the memory.
func TestAdmittedStreamsSurviveOverloadsOfHardDisks(t *testing.T) {
	for seed := range *caseCount / 8 {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			paused, overrides := runHardDiskOverload(t, seed)
			require.Less(t, paused.StallRatio, 0.01, overrides)
			require.Greater(t, paused.Efficiency, 0.15, overrides)
		})
	}
}

// runOnSlowDisks runs a variant of scenarios/overload-hard-disk.yaml with a sixth of its disk speed and memory.
func runOnSlowDisks(t *testing.T, name string, overrides ...string) report.Summary {
	return runSurge(t, loadFile(t, name, append(overrides,
		"{seed: 1, duration: 10m, byte_scale: 0.0002, cluster: {storage_cache_bytes: 350MB}}",
		"catalog: {groups: [{videos: 50, length: 30m, zipf: 0.8}]}",
		"fleet: [{servers: 13, fastest: 61ms, seek: 30ms, shift_fraction: 0.75, bytes_per_second: 33MB, hiccup_probability: 0.01, hiccup: 400ms}]")...), 6)
}

func TestAdmittedStreamsSurviveMoreFrequentSwitches(t *testing.T) {
	t.Parallel()
	require.Less(t, runOnSlowDisks(t, "overload-frequent-switches").StallRatio, 0.01)
}

func TestAdmittedStreamsSurviveMoreFrequentSeeks(t *testing.T) {
	t.Parallel()
	require.Less(t, runOnSlowDisks(t, "overload-frequent-seeks").StallRatio, 0.01)
}

func TestAdmittedStreamsSurviveSeeksBeyondTheReserve(t *testing.T) {
	t.Parallel()
	paused := runOnSlowDisks(t, "overload-frequent-seeks", "behavior_changes: [{at: 150s, seek_interval: 30s}]")
	require.Less(t, paused.StallRatio, 0.01)
	require.Less(t, paused.SeekP99Seconds, 15.0)
}

func TestAdmittedStreamsSurviveAGradualMassPause(t *testing.T) {
	t.Parallel()
	require.Less(t, runOnSlowDisks(t, "overload-hard-disk", "behavior_changes: [{at: 150s, pause_share: 0.6, pause: 150s, spread: 120s}]").StallRatio, 0.01)
}

func TestAdmittedStreamsSurviveARotatingPause(t *testing.T) {
	t.Parallel()
	const pauseCount, pauseSeconds = 23, 15
	var faults string
	for index := range pauseCount {
		faults += fmt.Sprintf("{name: pause-%d, at: %.1fs, duration: %ds, action: pause, target: storage},", index, 120+(pauseSeconds+0.2)*float64(index), pauseSeconds)
	}
	result := runFile(t, "overload-hard-disk", "faults: ["+faults+"]",
		"{duration: 8m, byte_scale: 0.0004, cluster: {storage_cache_bytes: 500MB}, efficiency_window: run}",
		"fleet: [{servers: 13, fastest: 80ms, shift_fraction: 0.75, bytes_per_second: 25MB}]",
		"catalog: {bitrates: [{mbps: 5}], groups: [{videos: 40, length: 1h, zipf: 0.1}]}",
		"behavior: {resume_probability: 1, seek_interval: 0s}").Windows[0]
	require.Positive(t, result.Counts.Refusals)
	require.Less(t, result.Summary.StallRatio, 0.01)
}

func TestAdmittedCrowdSurvivesItsDispersal(t *testing.T) {
	t.Parallel()
	paused := runFile(t, "overload-crowd-disperses", "duration: 8m", "behavior_changes: [{at: 3m, seek_interval: 1m}]").Windows[1]
	require.Less(t, paused.Summary.StallRatio, 0.01)
}
