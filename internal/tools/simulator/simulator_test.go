package simulator_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/tools/bench/report"
	"github.com/sovira/vodstore/internal/tools/bench/scenario"
	"github.com/sovira/vodstore/internal/tools/simulator"
)

func runScenario(t *testing.T, input *scenario.Scenario) *report.Report {
	result, err := simulator.Run(input)
	require.NoError(t, err)
	return result
}

// smallFleet carries 133 viewers, and 117 without its fastest server.
const smallFleet = "fleet: [{servers: 16, fastest: 30ms, slowest: 95ms, shift_fraction: 0.4, hiccup_probability: 0.01, hiccup: 400ms}]"

// noReserve is for the tests that compare the admitted load with the fleet's capacity.
const noReserve = "cluster: {admission_reserve: 0}"

func loadFile(t *testing.T, name string, overrides ...string) *scenario.Scenario {
	if hasRaceDetector() {
		t.Skip("run this test without -race")
	}
	input, err := scenario.Load("../../../scenarios/"+name+".yaml", overrides...)
	require.NoError(t, err)
	return input
}

func runFile(t *testing.T, name string, overrides ...string) *report.Report {
	result := runScenario(t, loadFile(t, name, overrides...))
	for _, window := range result.Windows {
		t.Logf("%s: %d refusals, stall ratio %.5f, efficiency %.3f", window.Name, window.Counts.Refusals, window.Summary.StallRatio, window.Summary.Efficiency)
	}
	return result
}

func TestResultDependsOnlyOnScenario(t *testing.T) {
	t.Parallel()
	for name, overrides := range map[string][]string{
		"crowd-cached":    {"fleet: [{servers: 48, fastest: 60ms}]"},
		"hard-disk-surge": {"duration: 30s", "faults: [{name: paused, at: 10s, action: pause, target: hottest}]"},
	} {
		require.True(t, slices.Equal(runFile(t, name, overrides...).Timeline, runFile(t, name, overrides...).Timeline), name)
	}
}

func TestOverloadFillsPausedFleetWithoutStalls(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		file          string
		overrides     []string
		minEfficiency float64
	}{
		"hit ratio that falls": {"overload-films", []string{"duration: 6m"}, 0.85},
		"viewers who disperse": {"overload-episode", nil, 0.75},
		"windows that shrink":  {"hard-disk-surge", []string{"duration: 5m"}, 0.45},
		"steady state":         {"overload", []string{smallFleet, "windows: []"}, 0.85},
		"short buffers":        {"overload", []string{smallFleet, "windows: []", "players: [{buffer: 8s}]"}, 0.8},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			paused := runFile(t, test.file, append(test.overrides, noReserve)...).Windows[1]
			assert.Less(t, paused.Summary.StallRatio, 0.001)
			assert.Greater(t, paused.Summary.Efficiency, test.minEfficiency)
		})
	}
}

func TestLargerLossRefusesOnlyWhatWouldStall(t *testing.T) {
	t.Parallel()
	runLoss := func(load, duration string) report.Window {
		return runFile(t, "unequal", noReserve, "fleet: [{servers: 16, fastest: 20ms}]", "load: "+load, "warmup: 1m", "duration: "+duration,
			"faults: [{action: kill, target: hottest, count: 4}]").Windows[1]
	}
	assert.Zero(t, runLoss("0.7", "30s").Counts.Refusals)
	overloaded := runLoss("0.95", "1m")
	assert.Greater(t, float64(overloaded.Counts.Refusals), 0.8*float64(overloaded.Summary.Starts))
}

func TestTitleInCDNIsAdmittedDuringLongTailOverload(t *testing.T) {
	t.Parallel()
	result := runFile(t, "overload", smallFleet, "load: 2", "duration: 3m", "windows: []", "load_changes: [{at: 0s, factor: 10}]",
		"catalog: {groups: [{videos: 2000, length: 10m, zipf: 0.1}]}", "behavior: {retries: 0}",
		"shared_cache: {bytes: 1GB}", "premieres: [{name: title, at: 1m, ramp: 2m, share: 0.6, length: 10m}]",
		"faults: [{name: paused, at: 90s, action: pause, target: one-per-set}]")
	all, title := result.Windows[0], result.Windows[1]
	assert.Greater(t, all.Counts.Refusals, all.Summary.Starts/3)
	assert.Less(t, title.Counts.Refusals, title.Summary.Starts/10)
	assert.Less(t, all.Summary.StallRatio, 0.001)
}

func TestBurstOfStartsIsLimitedToWhatDisksCanBegin(t *testing.T) {
	t.Parallel()
	burst := runFile(t, "hard-disk-surge", "warmup: 40s", "duration: 30s", "load_changes: [{at: 0s, factor: 100000}, {at: 4s, factor: 0}]",
		"faults: [{name: paused, at: 10s, action: pause, target: hottest}]").Windows[0]
	assert.Less(t, burst.Counts.AdmittedStartup.Quantile(0.99), 8*time.Second)
}

func TestCrowdThatStaysTogetherIsAdmittedThroughGatewayRestart(t *testing.T) {
	t.Parallel()
	assert.Empty(t, runFile(t, "crowd-gateway-restart", "duration: 90s").Failures)
}

func TestWindowsDoubleTheAdmittedViewers(t *testing.T) {
	t.Parallel()
	countViewers := func(policy string) float64 {
		return runFile(t, "hard-disk-surge", "duration: 60s", "faults: [{name: paused, at: 50s, action: pause, target: hottest}]",
			`cluster: {policy: "`+policy+`"}`).Windows[1].Summary.PlayingViewers
	}
	assert.Greater(t, countViewers("full"), 2*countViewers("full,no-windows"))
}

func TestSteadyAudienceIsAdmittedThroughControllerOutage(t *testing.T) {
	t.Parallel()
	assert.Empty(t, runFile(t, "hard-disk-controller-outage").Failures)
}
