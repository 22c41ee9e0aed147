package planner

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/model"
)

func TestAdaptiveShareIsRarelyOverstated(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	drawCounts := func(total int, probability float64) (counts model.ProbeCounts) {
		for range total {
			if counts.Total++; random.Float64() < probability {
				counts.Lowered++
			}
		}
		return counts
	}
	for _, adaptiveShare := range []float64{0, 0.5, 1} {
		for _, switchProbability := range []float64{0, 0.15, 0.6} {
			for _, total := range []int{0, 3, 20, probeCount} {
				const repetitionCount = 1000
				var overstatedCount, lowerBoundSum float64
				for range repetitionCount {
					probes := drawCounts(total, adaptiveShare+(1-adaptiveShare)*switchProbability)
					lowerBound, _ := estimateAdaptiveShare(probes, drawCounts(4*total, switchProbability))
					if lowerBoundSum += lowerBound; lowerBound > adaptiveShare {
						overstatedCount++
					}
				}
				require.Less(t, overstatedCount/repetitionCount, 0.05, "adaptive=%v switching=%v total=%d", adaptiveShare, switchProbability, total)
				if total == probeCount {
					require.InDelta(t, adaptiveShare, lowerBoundSum/repetitionCount, 0.2, "switching=%v", switchProbability)
				}
			}
		}
	}
}
