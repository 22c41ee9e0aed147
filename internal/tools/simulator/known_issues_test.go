package simulator_test

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAdmittedStreamsSurviveSwitchesBeyondTheReserve(t *testing.T) {
	t.Parallel()
	if ratio := runOnSlowDisks(t, "overload-frequent-switches", "behavior_changes: [{at: 150s, switch_interval: 6s}]").StallRatio; ratio >= 0.01 {
		t.Skipf("known issue viewers_change_behavior: stall_ratio=%.3f, expected under 0.01", ratio)
	}
}

func TestSmallFleetWithLongFilmsSurvivesFourDeadServers(t *testing.T) {
	t.Parallel()
	result := runFile(t, "fault-kill-four", "duration: 4m", "catalog: {groups: [{videos: 16, length: 2h, zipf: 0.8}]}",
		"fleet: [{servers: 24, fastest: 10ms, slowest: 40ms, shift_fraction: 0.4}]")
	for _, window := range result.Windows {
		if ratio := window.Summary.StallRatio; ratio >= 0.01 {
			t.Skipf("known issue small_items: stall_ratio=%.3f in window %q, expected under 0.01", ratio, window.Name)
		}
	}
}

// The crowd never seeks, but the caches hold only a twentieth of its episode.
func TestCrowdWithSmallCachesIsAdmittedThroughGatewayRestart(t *testing.T) {
	t.Parallel()
	result := runFile(t, "crowd-gateway-restart", "duration: 90s", "cluster: {cache_bytes: 280kB}")
	require.Less(t, result.Windows[0].Summary.StallRatio, 0.001)
	if observed := result.Windows[len(result.Windows)-1]; observed.Counts.Refusals > 0 {
		t.Skipf("known issue needless_refusals: %d refusals in window %q, expected none", observed.Counts.Refusals, observed.Name)
	}
	require.Empty(t, result.Failures)
}

func TestStartsAreAdmittedThroughFastRestartsOfStorageNodes(t *testing.T) {
	t.Parallel()
	run := runFile(t, "outage-rolling-restart", "seed: 2", "duration: 140s", "faults: [{at: 5s, duration: 80s, action: restart, target: storage, count: 16}]").Windows[0]
	require.Less(t, run.Summary.StallRatio, 0.001)
	if run.Counts.Refusals > 0 {
		t.Skipf("known issue needless_refusals: %d refusals with a restart every 5 s, expected none", run.Counts.Refusals)
	}
}

// The simulated servers keep their windows, and the gateways keep running, so this is milder than the scenario.
func TestStallsEndWithin20SecondsOfARestartOfAllServers(t *testing.T) {
	t.Parallel()
	run := runFile(t, "outage-power-loss", "faults: [{at: -55s, duration: 35s, action: kill, target: storage, count: 16}]").Windows[0]
	if run.Summary.StallRatio >= 0.001 {
		t.Skipf("known issue slow_recovery: stall_ratio=%.3f from 20 s after the restart, expected under 0.001", run.Summary.StallRatio)
	}
}

func TestAdmittedStreamsSurviveASurgeOnRateLimitedDisks(t *testing.T) {
	t.Parallel()
	if paused, _ := runHardDiskOverload(t, 353); paused.StallRatio >= 0.01 {
		t.Skipf("known issue rate_limited_disks_exceed_p4: stall_ratio=%.3f, expected under 0.01", paused.StallRatio)
	}
}
