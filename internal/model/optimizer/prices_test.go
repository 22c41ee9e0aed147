package optimizer

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/model"
)

// createWorkload returns servers of 5 to 20 ms and Zipf flows on random servers.
func createWorkload(serverCount, videoCount int, utilization float64, seed uint64) ([]Server, []float64, []Flow) {
	random := rand.New(rand.NewPCG(seed, 4))
	servers, capacities := make([]Server, serverCount), make([]float64, serverCount)
	var capacity, popularity float64
	for node := range servers {
		mean := 0.005 + 0.015*random.Float64()
		servers[node] = Server{Up: true, Service: model.Service{Channels: 1, Shift: 0.4 * mean, ExpMean: 0.6 * mean, HiccupProbability: 0.01, Hiccup: 0.4}}
		capacities[node] = servers[node].GetCapacity()
		capacity += capacities[node]
	}
	flows := make([]Flow, videoCount)
	for i := range flows {
		flows[i].Rate = math.Pow(float64(i+1), -0.6)
		popularity += flows[i].Rate
		for fragment, node := range random.Perm(serverCount)[:video.TotalFragments] {
			flows[i].Homes[fragment] = video.NodeID(node)
		}
	}
	for i := range flows {
		flows[i].Rate *= utilization * capacity / video.DataFragments / popularity
	}
	return servers, capacities, flows
}

func TestPricesMatchReferenceVector(t *testing.T) {
	flow := Flow{Rate: 65}
	var servers []Server
	for fragment := range flow.Homes {
		flow.Homes[fragment] = video.NodeID(fragment)
		expMean := []float64{0.005, 0.01, 0.02}[fragment/4]
		servers = append(servers, Server{Up: true, Service: model.Service{Channels: 1, Shift: 0.004, ExpMean: expMean, HiccupProbability: 0.01, Hiccup: 0.4}})
	}
	solver := PriceSolver{TailWeight: 1}
	prices := solver.Solve(servers, []Flow{flow}, 1, 200)
	loads := ComputeLoads([]Flow{flow}, ComputeWeights(servers, prices))
	assert.InDeltaSlice(t, []float64{0.8739, 0.6729, 0.4532}, []float64{loads[0] / 65, loads[4] / 65, loads[8] / 65}, 2e-3)
	assert.InDeltaSlice(t, []float64{-1.8909, -1.8647, -1.8252}, []float64{prices[0], prices[4], prices[8]}, 5e-3)
}

// evaluateBounds returns the rate-weighted sums of the servers' mean and tail bounds.
func evaluateBounds(servers []Server, flows []Flow, prices []float64) (mean, tail float64) {
	for node, load := range ComputeLoads(flows, ComputeWeights(servers, prices)) {
		decayRate := servers[node].Service.ComputeDecayRate(load)
		mean += (load + decayRate) / decayRate
		tail += (load + decayRate) * math.Exp(-video.SegmentSeconds*decayRate)
	}
	return mean, tail
}

func TestTailWeightTradesMeanAgainstTail(t *testing.T) {
	servers, _, flows := createWorkload(24, 300, 0.8, 1)
	for node := range 12 {
		servers[node].Service.HiccupProbability = 0
	}
	var means, tails []float64
	for _, weight := range []float64{0, 0.5, 1} {
		solver := PriceSolver{TailWeight: weight}
		var prices []float64
		for range 10 {
			prices = solver.Solve(servers, flows, 1, 60)
		}
		mean, tail := evaluateBounds(servers, flows, prices)
		means, tails = append(means, mean), append(tails, tail)
	}
	t.Logf("mean bounds %.4g, tail bounds %.4g", means, tails)
	assert.IsIncreasing(t, means)
	assert.IsDecreasing(t, tails)
	assert.Greater(t, means[2], 1.1*means[0])
	assert.Greater(t, tails[0], 5*tails[2])
}

func TestPricesApproachBalanceAndFollowChanges(t *testing.T) {
	servers, capacities, flows := createWorkload(48, 600, 0.85, 2)
	solver := PriceSolver{TailWeight: 0.5}
	assertBalanced := func(iterations int) {
		t.Helper()
		var peak float64
		for node, load := range ComputeLoads(flows, ComputeWeights(servers, solver.Solve(servers, flows, 1, iterations))) {
			if servers[node].Up {
				peak = max(peak, load/capacities[node])
			} else {
				assert.Zero(t, load)
			}
		}
		optimum := NewBalance(capacities, flows, 50).GetPeakUtilization()
		t.Logf("peak utilization %.3f, optimum %.3f", peak, optimum)
		assert.InDelta(t, optimum, peak, 0.04)
	}
	assertBalanced(60)
	servers[3].Up, capacities[3] = false, 0
	flows[0].Rate, flows[500].Rate = flows[500].Rate, flows[0].Rate
	assertBalanced(60)
	servers[3].Up = true
	capacities[3] = servers[3].GetCapacity()
	assertBalanced(60)
}

func TestPricesAreFiniteAtAnyLoad(t *testing.T) {
	for _, utilization := range []float64{1e-6, 0.5, 50} {
		servers, _, flows := createWorkload(48, 2, utilization, 3)
		var solver PriceSolver
		prices := solver.Solve(servers, flows, 1, 100)
		assert.True(t, slices.Min(prices) > -100 && slices.Max(prices) < 100, "prices %v", prices)
	}
}
