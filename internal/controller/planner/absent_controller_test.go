package planner_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

func (s *simulation) runWithoutController(seconds int, startRate float64) {
	for range seconds * ticksPerSecond {
		s.now = s.now.Add(time.Second / ticksPerSecond)
		s.startViewers(startRate, s.drawVideo, 0)
		s.advanceViewers()
	}
}

func TestPlanForFewViewersDoesNotLimitALaterAudience(t *testing.T) {
	s := newSimulation(simulationConfig{fullPolicy, 120, 1, 200, 400, 0.02, 0.02})
	s.populate(1.5 / s.countRooflineViewers())
	s.run(30, arrivals{})
	s.runWithoutController(40, 0)
	s.runWithoutController(200, 0.4*s.countRooflineViewers()/200)
	assert.Zero(t, s.refusals)
}

func TestReserveForPausedViewersIsNoCostOfRequests(t *testing.T) {
	s := newSimulation(simulationConfig{fullPolicy, 13, 1, 30, 400, 0.01, 0.01})
	s.populate(0.05)
	s.run(120, arrivals{})
	before := s.plan.Admission
	for range 5 {
		s.runWithoutController(1, 0)
		s.input.Now, s.input.Demand[0] = s.now, s.gateways[0].tracker.TakeReport()
		s.input.Demand[0].Streams.Active, s.input.Demand[0].Streams.NetDepartures = len(s.viewers), 40
		s.planner.Step(s.input)
	}
	s.run(10, arrivals{})
	assert.Less(t, s.plan.Admission.LastingHeadroom, 0.9*before.LastingHeadroom, "no capacity is reserved")
	assert.InEpsilon(t, before.RequestUtilization, s.plan.Admission.RequestUtilization, 0.2)
}
