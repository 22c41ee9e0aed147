package selection

import (
	"math"
	"math/rand/v2"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/model/optimizer"
	"github.com/sovira/vodstore/internal/model/policy"
)

const (
	// backlogScale is the seconds of backlog that divide a server's weight by e.
	backlogScale = 0.02
	// maxPriceCost limits the price's influence when there is feedback, so that a stale plan
	// cannot outweigh a measured queue.
	maxPriceCost = 3.0
	// maxCost keeps every weight positive.
	maxCost = 600.0
	// A server is idle if it would answer within idleLatency seconds.
	idleLatency = 0.002
)

// Candidate is a copy that a read may request.
type Candidate struct {
	Copy video.Copy
	Estimate
	// Price is the plan's price of the server, or NaN if it has none.
	Price  float64
	Report BlockReport

	cost   float64 // lower is better; the weight is exp(-cost)
	weight float64
}

// Selector applies a policy's selection rule.
type Selector struct {
	Policy policy.Policy
	Random *rand.Rand
}

// Select returns up to count candidates with distinct fragments. It reorders candidates and
// returns a prefix of them.
func (s Selector) Select(candidates []Candidate, count int) []Candidate {
	if s.Policy.Selection != policy.SelectWeighted {
		for index := range candidates {
			candidates[index].cost = s.rankCandidate(&candidates[index])
		}
		return selectCheapest(candidates, count)
	}
	if s.prefersDataFragments(candidates, count) {
		return candidates[:count]
	}
	weights := s.assignWeights(candidates)
	probabilities := optimizer.ComputeProbabilities(&weights, count)
	fragments := optimizer.SampleFragments(make([]int, 0, video.TotalFragments), &probabilities, s.Random.Float64())
	for position, fragment := range fragments {
		index := position + s.drawCopy(candidates[position:], uint8(fragment), weights[fragment])
		candidates[position], candidates[index] = candidates[index], candidates[position]
	}
	return candidates[:len(fragments)]
}

// SelectForPriority is Select or SelectBackground.
func (s Selector) SelectForPriority(candidates []Candidate, count int, priority ReadPriority) []Candidate {
	if priority.IsBackground {
		return s.SelectBackground(candidates, count)
	}
	return s.Select(candidates, count)
}

// SelectBackground is Select for a read that waits for spare capacity. The foreground backlog says
// little about that wait, and choosing by it queues all repairs behind the busiest servers.
func (s Selector) SelectBackground(candidates []Candidate, count int) []Candidate {
	for index := range candidates {
		candidates[index].cost = candidates[index].BackgroundDelay * (1 + 0.1*s.Random.Float64())
	}
	return selectCheapest(candidates, count)
}

// GetInitialCount returns how many copies a read that needs count of them requests at first.
func (s Selector) GetInitialCount(count int) int {
	if s.Policy.Selection == policy.SelectAll {
		return video.TotalFragments
	}
	return count
}

func (s Selector) rankCandidate(candidate *Candidate) float64 {
	switch s.Policy.Selection {
	case policy.SelectData:
		return float64(candidate.Copy.Fragment/video.DataFragments) + s.Random.Float64()
	case policy.SelectRanked:
		return candidate.Score + 1e-9*s.Random.Float64()
	default:
		return s.Random.Float64()
	}
}

func selectCheapest(candidates []Candidate, count int) []Candidate {
	var taken FragmentSet
	for selected := range count {
		best := -1
		for index := selected; index < len(candidates); index++ {
			if !taken.Contains(candidates[index].Copy.Fragment) && (best < 0 || candidates[index].cost < candidates[best].cost) {
				best = index
			}
		}
		if best < 0 {
			return candidates[:selected]
		}
		taken.Add(candidates[best].Copy.Fragment)
		candidates[selected], candidates[best] = candidates[best], candidates[selected]
	}
	return candidates[:count]
}

// prefersDataFragments reports whether the candidates are one copy of each fragment, starting
// with the 8 data fragments on idle servers. Those need no decoding.
func (s Selector) prefersDataFragments(candidates []Candidate, count int) bool {
	if !s.Policy.Feedback || count != video.DataFragments || len(candidates) < count || len(candidates) > video.TotalFragments {
		return false
	}
	for index := range video.DataFragments {
		candidate := &candidates[index]
		if int(candidate.Copy.Fragment) != index || candidate.ServiceTime+candidate.Backlog > idleLatency || candidate.Utilization > idleUtilization {
			return false
		}
	}
	return true
}

// assignWeights sets each candidate's weight and returns their sums by fragment.
func (s Selector) assignWeights(candidates []Candidate) (weights optimizer.PerFragment) {
	lowestPrice := math.Inf(1)
	for index := range candidates {
		lowestPrice = min(lowestPrice, candidates[index].Price) // NaN if any price is missing.
	}
	usePrices := s.Policy.Prices && !math.IsNaN(lowestPrice)
	lowestCost := math.Inf(1)
	for index := range candidates {
		candidate := &candidates[index]
		switch {
		case !usePrices:
			candidate.cost = -math.Log(candidate.Rate)
		case s.Policy.Feedback:
			candidate.cost = min((candidate.Price-lowestPrice)/optimizer.Temperature, maxPriceCost)
		default:
			candidate.cost = (candidate.Price - lowestPrice) / optimizer.Temperature
		}
		if s.Policy.Feedback {
			candidate.cost += candidate.Backlog / backlogScale
		}
		lowestCost = min(lowestCost, candidate.cost)
	}
	for index := range candidates {
		candidate := &candidates[index]
		candidate.weight = math.Exp(-min(candidate.cost-lowestCost, maxCost))
		weights[candidate.Copy.Fragment] += candidate.weight
	}
	return weights
}

// drawCopy returns the index of a copy of fragment, drawn in proportion to its weight.
func (s Selector) drawCopy(candidates []Candidate, fragment uint8, totalWeight float64) (drawn int) {
	position := s.Random.Float64() * totalWeight
	for index := range candidates {
		if candidates[index].Copy.Fragment == fragment {
			if drawn, position = index, position-candidates[index].weight; position < 0 {
				break
			}
		}
	}
	return drawn
}
