package planner_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/controller/planner"
	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/model"
)

func TestPlanExpectsTheFirstStartsOfAnAnnouncedPremiere(t *testing.T) {
	t.Parallel()
	planBudget := func(startsIn time.Duration, viewerCount int) model.StartBudget {
		s := newSimulation(simulationConfig{fullPolicy, 24, 4, 20, 150, 0.02, 0.04})
		s.input.Premieres = []planner.Premiere{{Version: s.placements[0].Version, Premiere: video.Premiere{
			VideoID: "0", StartsAt: s.now.Add(20*time.Second + startsIn), Ramp: time.Minute, ExpectedViewers: viewerCount,
		}}}
		s.run(20, arrivals{})
		for _, hot := range s.plan.Admission.HotVideos {
			if hot.Version == s.placements[0].Version {
				return hot.Budget
			}
		}
		return model.StartBudget{}
	}
	require.Zero(t, planBudget(time.Minute, 600).OfferedLoad)
	budget := planBudget(time.Second, 600)
	require.InEpsilon(t, 10.0/video.SegmentSeconds*budget.Cost, budget.OfferedLoad, 0.1)
	budget = planBudget(time.Second, 1e7)
	require.Positive(t, budget.OfferedLoad)
	require.LessOrEqual(t, model.PlanSeconds*budget.OfferedLoad, budget.Headroom*(1+1e-9), "an exaggerated announcement must not thin the starts")
}

func TestPremiereHasABudgetBesideManyHotVideos(t *testing.T) {
	t.Parallel()
	s := newSimulation(simulationConfig{fullPolicy, 240, 4, 700, 150, 0.002, 0.004})
	s.input.Premieres = []planner.Premiere{{Version: s.placements[0].Version, Premiere: video.Premiere{
		VideoID: "0", StartsAt: s.now.Add(4 * time.Second), Ramp: time.Minute, ExpectedViewers: 600,
	}}}
	for range 3 {
		for _, placement := range s.placements[1:] {
			s.gateways[0].admission.Admit(placement)
		}
		s.run(1, arrivals{})
	}
	hotVideos := s.plan.Admission.HotVideos
	require.Len(t, hotVideos, 512, "the plan's limit")
	index := slices.IndexFunc(hotVideos, func(hot model.HotVideo) bool { return hot.Version == s.placements[0].Version })
	require.NotEqual(t, -1, index)
	require.Positive(t, hotVideos[index].Budget.OfferedLoad)
}
