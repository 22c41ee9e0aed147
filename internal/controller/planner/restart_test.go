package planner_test

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/sovira/vodstore/internal/model/demand"
)

// Until the first windows have been read, each waiting viewer seems to need operations for every segment.
func TestViewersWhoAllWaitCauseNoExtraCopies(t *testing.T) {
	s := newSimulation(simulationConfig{fullPolicy, 24, 1, 200, 300, 0.06, 0.06})
	for index := range uint64(15 * s.countRooflineViewers()) {
		s.gateways[0].tracker.BeginRequest(s.placements[s.drawVideo()], demand.SegmentRequest{StreamID: index, ArrivedAt: s.now, PlayedAt: s.now})
	}
	s.populate(0.5)
	s.run(10, arrivals{})
	assert.Zero(t, s.planner.GetStatistics().ExtraCopies)
}

func TestStartsResumeSoonAfterALongBacklogHasDrained(t *testing.T) {
	s := newSimulation(simulationConfig{fullPolicy, 16, 1, 200, 300, 0.01, 0.01})
	s.populate(0.4)
	runWithBacklog := func(backlogSeconds float64, seconds int) {
		for index := range s.input.Servers {
			s.input.Servers[index].Status.BacklogSeconds = backlogSeconds
		}
		s.refusals = 0
		s.run(seconds, arrivals{load: 0.4})
	}
	runWithBacklog(30, 30)
	assert.Positive(t, s.refusals)
	runWithBacklog(0, 12)
	runWithBacklog(0, 20)
	assert.Zero(t, s.refusals)
}
