package planner_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/controller/planner"
)

// A new leader that spread the crowd evenly over the video would see its home servers saturated.
func TestElectionDuringCrowdRefusesNoStart(t *testing.T) {
	s := newSimulation(simulationConfig{fullPolicy, 200, 8, 2000, 300, 0.01, 0.01})
	s.populate(0.4)
	s.run(10, arrivals{load: 0.4})
	offered := arrivals{load: 0.4, crowdRate: 0.3 * s.countRooflineViewers() / 100}
	s.run(90, offered)
	require.NotEmpty(t, s.placements[0].Extras)
	s.planner, s.pending, s.refusals = planner.New(configWithoutReserve, s.policy), nil, 0
	s.run(10, offered)
	assert.Zero(t, s.refusals)
}

func TestNewLeaderPublishesBudgetsOnlyWithPlacements(t *testing.T) {
	s := newSimulation(simulationConfig{fullPolicy, 100, 4, 300, 150, 0.02, 0.02})
	s.populate(0.7)
	s.run(20, arrivals{load: 0.7})
	s.planner, s.pending, s.refusals, s.maxLoadedCount = planner.New(configWithoutReserve, s.policy), nil, 0, 8
	s.run(15, arrivals{load: 0.7})
	assert.Zero(t, s.plan.Admission.GatewayCount)
	s.maxLoadedCount = 0
	s.run(12, arrivals{load: 0.7})
	assert.Equal(t, 4, s.plan.Admission.GatewayCount)
	assert.Zero(t, s.refusals)
}

func TestGatewaysThatReportLateDoNotInflateNewLeadersLoad(t *testing.T) {
	measureUsage := func(firstReportCount int) float64 {
		s := newSimulation(simulationConfig{fullPolicy, 100, 8, 300, 150, 0.005, 0.005})
		s.populate(0.8)
		s.run(40, arrivals{load: 0.8})
		s.planner, s.pending, s.input.Demand = planner.New(configWithoutReserve, s.policy), nil, s.input.Demand[:firstReportCount]
		for _, reference := range s.planner.Step(s.input).Missing {
			s.planner.SetPlacement(s.placements[s.findVideo(reference.ID)])
		}
		s.run(3, arrivals{load: 0.8})
		t.Logf("%d reports in the first step: usage %.3f", firstReportCount, s.planner.GetStatistics().AdmissionUsage)
		return s.planner.GetStatistics().AdmissionUsage
	}
	assert.InEpsilon(t, measureUsage(8), measureUsage(2), 0.02)
}
