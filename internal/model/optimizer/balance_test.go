package optimizer

import (
	"math/bits"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/sovira/vodstore/internal/format/video"
)

// findPeakByEnumeration returns the highest ratio, over all sets of servers, of the reads that
// cannot avoid the set to its capacity. By max-flow min-cut it is the optimal peak utilization.
func findPeakByEnumeration(capacities []float64, flows []Flow) (peak float64) {
	for set := uint(1); set < 1<<len(capacities); set++ {
		var capacity, forced float64
		for rest := set; rest != 0; rest &= rest - 1 {
			capacity += capacities[bits.TrailingZeros(rest)]
		}
		for _, flow := range flows {
			var outside uint
			for index, node := range flow.ListNodes(nil) {
				if set&(1<<node) == 0 && capacities[node] > 0 {
					outside |= 1 << flow.GetFragment(index)
				}
			}
			forced += flow.Rate * float64(max(0, video.DataFragments-bits.OnesCount(outside)))
		}
		if capacity > 0 {
			peak = max(peak, forced/capacity)
		}
	}
	return peak
}

func TestBalanceEqualsMinimumCut(t *testing.T) {
	for seed := range uint64(8) {
		_, capacities, flows := createWorkload(15, 3, 0.7, seed)
		capacities[0] *= 5
		capacities[1] *= 5
		for node := range video.NodeID(15) {
			if !slices.Contains(flows[0].Homes[:], node) {
				flows[0].Extras = append(flows[0].Extras, video.Copy{Node: node, Fragment: uint8(node % 2)})
			}
		}
		balance := NewBalance(capacities, flows, 100)
		assert.InEpsilon(t, findPeakByEnumeration(capacities, flows), balance.GetPeakUtilization(), 0.005)
		reduced := balance.ExcludeServers([]video.NodeID{0}, 100)
		assert.InEpsilon(t, findPeakByEnumeration(reduced.Capacities, flows), reduced.GetPeakUtilization(), 0.005)
		assert.InDelta(t, 0, reduced.Loads[0], 1e-9)
	}
}

func TestBalanceConvergesInFewPasses(t *testing.T) {
	_, capacities, flows := createWorkload(240, 5000, 0.85, 1)
	assert.InEpsilon(t, NewBalance(capacities, flows, 100).GetPeakUtilization(), NewBalance(capacities, flows, 4).GetPeakUtilization(), 0.02)
}

func TestThinFlowsPreservesRateAndHotFlows(t *testing.T) {
	_, _, flows := createWorkload(24, 5000, 0.85, 1)
	thinned := ThinFlows(flows, 500)
	sumRates := func(flows []Flow) (total float64) {
		for _, flow := range flows {
			total += flow.Rate
		}
		return total
	}
	assert.LessOrEqual(t, len(thinned), 500)
	assert.InEpsilon(t, sumRates(flows), sumRates(thinned), 0.005)
	assert.Equal(t, flows[0], thinned[0])
}

func TestComputeMaxRate(t *testing.T) {
	equal := []float64{8, 8, 8, 8, 8, 8, 8, 8, 8, 8, 8, 8}
	assert.InDelta(t, 12, ComputeMaxRate(equal, false), 1e-9)
	assert.InDelta(t, 11, ComputeMaxRate(equal, true), 1e-9)
	assert.InDelta(t, 10.0/6, ComputeMaxRate([]float64{100, 100, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1}, false), 1e-9)
	assert.Zero(t, ComputeMaxRate([]float64{1, 1, 1, 1, 1, 1, 1, 1, 0}, true))
}
