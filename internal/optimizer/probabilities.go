// Package optimizer computes server prices, read probabilities and placements from the queueing
// model. It does no I/O. docs/scheduling.md derives the formulas.
package optimizer

import (
	"math"

	"github.com/sovira/vodstore/internal/video"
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
func ComputeProbabilities(weights *PerFragment, count int) PerFragment {
	var probabilities PerFragment
	for {
		var sum float64
		for fragment, weight := range weights {
			if probabilities[fragment] < 1 {
				sum += weight
			}
		}
		if sum == 0 {
			return probabilities
		}
		remaining := count
		for fragment, weight := range weights {
			if probabilities[fragment] < 1 && weight*float64(count) >= sum && remaining > 0 {
				probabilities[fragment] = 1
				remaining--
			}
		}
		if remaining == 0 {
			return probabilities
		}
		if remaining == count {
			for fragment, weight := range weights {
				if probabilities[fragment] < 1 {
					probabilities[fragment] = weight * float64(count) / sum
				}
			}
			return probabilities
		}
		count = remaining
	}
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
