package planner_test

import (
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
