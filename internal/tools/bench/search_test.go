package bench

import (
	"context"
	"log/slog"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/tools/bench/report"
	"github.com/sovira/vodstore/internal/tools/bench/scenario"
)

func TestSearchBracketsEachCapacity(t *testing.T) {
	base, err := scenario.Load("../../../scenarios/smoke.yaml")
	require.NoError(t, err)
	expected := map[string]float64{"static": 0.41, "full": 0.93}
	for probes := 1; probes <= 3; probes++ {
		var busy [3]atomic.Bool
		search := Search{
			Policies: []string{"static", "full"}, Seeds: []uint64{1, 2}, High: 1, Resolution: 0.02, Probes: probes, Parallel: len(busy),
			RunTrial: func(_ context.Context, s *scenario.Scenario, slot int) (*report.Report, error) {
				assert.False(t, busy[slot].Swap(true), "slot %d is in use", slot)
				defer busy[slot].Store(false)
				time.Sleep(time.Millisecond)
				result := report.NewRecorder(s, 0, 1).Report()
				result.Efficiency, result.Failures = s.Load, []string{"overload"}
				result.Passed = s.Load <= expected[s.Cluster.Policy]+0.1*float64(s.Seed-1)
				return result, nil
			},
		}
		reports, err := search.Run(t.Context(), base, slog.New(slog.DiscardHandler))
		require.NoError(t, err)
		capacities := report.FindCapacities(reports)
		require.Len(t, capacities, 2)
		for _, capacity := range capacities {
			require.InDelta(t, expected[capacity.Policy]-0.01, capacity.Efficiency, 0.01)
		}
	}
}

func TestSelectOnePerSet(t *testing.T) {
	sets := [][]string{{"a", "b"}, {"b", "c"}, {"c", "d"}}
	require.Equal(t, []string{"a", "c"}, scenario.SelectOnePerSet([]string{"a", "b", "c", "d"}, sets))
	require.Equal(t, []string{"b", "d"}, scenario.SelectOnePerSet([]string{"b", "a", "c", "d"}, sets))
}
