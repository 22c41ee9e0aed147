// Package optimizer computes server prices, read probabilities and placements from the queueing
// model. It does no I/O. journal/optimizer.md derives the formulas.
package optimizer

import (
	"math"
	"math/bits"

	"github.com/sovira/vodstore/internal/format/video"
)

// Temperature is the price difference that changes a server's weight by a factor of e.
const Temperature = 0.1

// PerFragment holds one value for each fragment index.
type PerFragment = [video.TotalFragments]float64

// ComputeWeight returns the weight of a server, given the lowest price among the servers that it
// is compared with. The result is positive for every finite price.
func ComputeWeight(price, lowestPrice float64) float64 {
	return math.Exp(-min(600, (price-lowestPrice)/Temperature))
}

// ComputeProbabilities returns min(1, z*weight) for each fragment, with z such that the sum is
// count. A fragment's weight is the sum of its copies' weights. If at most count weights are
// positive, each of them gets probability 1.
func ComputeProbabilities(weights *PerFragment, count int) (probabilities PerFragment) {
	// Each round takes the fragments that reach 1 out of open. The loops over all fragments have no
	// branches, which would be unpredictable: this is the planner's innermost function.
	open := *weights
	for count > 0 {
		var sum float64
		for _, weight := range &open {
			sum += weight
		}
		if sum == 0 {
			break
		}
		var saturated uint // one bit for each fragment
		for fragment, weight := range &open {
			var bit uint
			if weight*float64(count) >= sum {
				bit = 1
			}
			saturated |= bit << fragment
		}
		if saturated == 0 {
			for fragment, weight := range &open {
				probabilities[fragment] += weight * float64(count) / sum
			}
			break
		}
		for ; saturated != 0 && count > 0; saturated, count = saturated&(saturated-1), count-1 {
			fragment := bits.TrailingZeros(saturated)
			probabilities[fragment], open[fragment] = 1, 0
		}
	}
	return probabilities
}

// SampleFragments appends distinct fragment indexes to selected, such that each is included with
// exactly its probability (Madow's systematic sampling). The probabilities must sum to an integer,
// which is the number of indexes appended. uniform is a random number in [0, 1).
func SampleFragments(selected []int, probabilities *PerFragment, uniform float64) []int {
	var total float64
	candidates := 0
	for _, probability := range probabilities {
		total += probability
		if probability > 0 {
			candidates++
		}
	}
	remaining := int(math.Round(total))
	var cumulative float64
	for fragment, probability := range probabilities {
		if probability <= 0 || remaining == 0 {
			continue
		}
		cumulative += probability
		// The comparison of the counts compensates for rounding errors in cumulative.
		if uniform < cumulative || candidates == remaining {
			selected = append(selected, fragment)
			uniform++
			remaining--
		}
		candidates--
	}
	return selected
}
