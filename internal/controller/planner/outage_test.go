package planner_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/format/video"
)

func TestIdleClusterAdmitsStartsWithFourOfTwelveServersDown(t *testing.T) {
	s := newSimulation(simulationConfig{"full", 12, 1, 8, 150, 0.005, 0.01})
	for index := range video.ParityFragments {
		s.input.Servers[index].Up = false
	}
	for _, placement := range s.placements {
		s.run(5, arrivals{})
		require.Nil(t, s.gateways[0].admission.Admit(placement))
	}
}
