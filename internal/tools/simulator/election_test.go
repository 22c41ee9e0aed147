package simulator_test

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/tools/bench/scenario"
)

// In this overload, the first plan after an election underestimates the load of a full fleet by a quarter.
func TestFirstPlanOfANewLeaderAdmitsNoOverload(t *testing.T) {
	if hasRaceDetector() {
		t.Skip("run this test without -race")
	}
	t.Parallel()
	input, err := scenario.Parse([]byte(drawOverload(rand.New(rand.NewPCG(154, 0)))))
	require.NoError(t, err)
	require.Less(t, runSurge(t, input, 20).StallRatio, 0.01)
}
