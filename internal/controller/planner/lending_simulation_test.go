package planner_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/api"
)

func TestOverloadedClusterLeavesDiskTimeToUsefulReplicas(t *testing.T) {
	s := newSimulation(simulationConfig{fullPolicy, 13, 1, 30, 30, 0.01, 0.01})
	s.run(240, arrivals{load: 3})
	fullLoad := s.getLoad()
	s.input.UsefulCopyFraction = 1
	s.run(150, arrivals{load: 3})
	require.InDelta(t, 0.5, s.getLoad()/fullLoad, 0.15)
	require.Equal(t, api.ResourceReplicas, s.plan.Admission.LimitingResource)
	s.input.UsefulCopyFraction = 0
	s.run(90, arrivals{load: 3})
	require.Greater(t, s.getLoad()/fullLoad, 0.85)
}
