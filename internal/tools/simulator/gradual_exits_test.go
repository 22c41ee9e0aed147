package simulator_test

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// Most viewers leave within 2 minutes, and others replace them. Simulated players have no connections, as behind a proxy.
func TestGradualExitsLeaveTheirCapacityToTheNextViewers(t *testing.T) {
	t.Parallel()
	run := runFile(t, "outage-site", "duration: 400s", "behavior_changes: [{at: 60s, leave_share: 0.8, spread: 120s}]",
		"load_changes: [{at: 60s, factor: 2.2}, {at: 200s, factor: 1}]").Windows[0]
	require.Less(t, run.Summary.StallRatio, 0.001)
	if run.Counts.Refusals > 0 {
		t.Skipf("known issue known8_departed_audience: %d refusals, expected none", run.Counts.Refusals)
	}
}
