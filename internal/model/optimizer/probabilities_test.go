package optimizer

import (
	"math"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestProbabilitiesMatchReferenceVector(t *testing.T) {
	var weights PerFragment
	for fragment := range weights {
		weights[fragment] = ComputeWeight(-2+0.05*float64(fragment), -2)
	}
	probabilities := ComputeProbabilities(&weights, 8)
	assert.InDeltaSlice(t, []float64{1, 1, 1, 1, 1, 1, 0.828171, 0.502311, 0.304667, 0.184790, 0.112081, 0.067980}, probabilities[:], 1e-6)
	assert.Equal(t, []int{0, 1, 2, 3, 4, 5, 6, 7}, SampleFragments(nil, &probabilities, 0.1))
	assert.Equal(t, []int{0, 1, 2, 3, 4, 5, 6, 8}, SampleFragments(nil, &probabilities, 0.5))
	assert.Equal(t, []int{0, 1, 2, 3, 4, 5, 7, 11}, SampleFragments(nil, &probabilities, 0.95))
}

func TestSamplingHasExactCountAndMarginals(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for trial := range 300 {
		var weights, frequencies PerFragment
		positiveCount, count := 0, 1+random.IntN(8)
		for fragment := range weights {
			if random.IntN(5) > 0 {
				weights[fragment] = math.Exp(-random.Float64() * []float64{0, 3, 600}[trial%3])
				positiveCount++
			}
		}
		probabilities := ComputeProbabilities(&weights, count)
		const gridSize = 500
		for step := range gridSize + 1 {
			selected := SampleFragments(nil, &probabilities, min(float64(step)/gridSize, math.Nextafter(1, 0)))
			require.Len(t, selected, min(count, positiveCount), "weights %v", weights)
			for _, fragment := range selected {
				frequencies[fragment] += 1.0 / (gridSize + 1)
				if weights[fragment] == 0 {
					t.Fatalf("fragment %d with weight 0 was selected", fragment)
				}
			}
		}
		require.InDeltaSlice(t, probabilities[:], frequencies[:], 3.0/gridSize)
	}
}
