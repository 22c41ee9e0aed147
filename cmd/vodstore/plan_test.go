//go:build linux

package main

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestPlanFlagsOverrideFileWithAnyValue(t *testing.T) {
	command := planCommand{Scenario: "../../scenarios/sizing.yaml", Set: []string{"cluster: {extra_copy_fraction: 0.15}"}}
	for expected, flag := range map[float64]*float64{0.15: nil, 0.05: new(0.05), 0: new(0.0)} {
		command.ExtraCopyFraction = flag
		s, config, err := command.loadInputs()
		require.NoError(t, err)
		require.Equal(t, []float64{expected, expected}, []float64{s.Cluster.ExtraCopyFraction, config.ExtraCopyFraction})
	}
	command.Load = new(0.0)
	_, _, err := command.loadInputs()
	require.ErrorContains(t, err, "load is 0")
}
