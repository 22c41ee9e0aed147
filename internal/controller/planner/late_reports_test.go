package planner_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/sovira/vodstore/internal/controller/planner"
	"github.com/sovira/vodstore/internal/model"
)

// A standby gets the reports and the steps on separate connections, so a step may overtake its reports.
func TestReportsThatArriveAStepLateDoNotChangeTheLoad(t *testing.T) {
	s := newSimulation(simulationConfig{fullPolicy, 24, 2, 100, 900, 0.01, 0.01})
	s.populate(0.6)
	standby := planner.New(configWithoutReserve, s.policy)
	var pending []model.Demand
	for second := range 120 {
		s.run(1, arrivals{})
		input := s.input
		if pending, input.Demand = append(pending, input.Demand...), nil; second%4 != 2 {
			input.Demand, pending = pending, nil
		}
		input.Now = input.Now.Add(time.Millisecond)
		for _, reference := range standby.Step(input).Missing {
			standby.SetPlacement(s.placements[s.findVideo(reference.ID)])
		}
	}
	assert.InEpsilon(t, s.planner.GetStatistics().AdmissionUsage, standby.GetStatistics().AdmissionUsage, 0.02)
}
