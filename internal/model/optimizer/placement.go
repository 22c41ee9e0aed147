package optimizer

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"

	"github.com/sovira/vodstore/internal/format/video"
)

// maxInclusion is the highest probability with which one server is chosen if there is a choice.
const maxInclusion = 0.99

// ErrTooFewServers is returned by ChooseServers.
var ErrTooFewServers = errors.New("too few storage nodes")

// Candidate is a server that may receive a fragment. An empty Zone is a domain of its own.
type Candidate struct {
	Node   video.NodeID
	Zone   string
	Weight float64 // relative chance of being chosen; 0 excludes the server
}

// ChooseServers draws count distinct candidates by weight, none of them among chosen, the servers
// that already hold the video (their weights are ignored). It spreads them over the zones as
// evenly as ZoneSizes.GetLimit allows. The result is in random order. A nil random uses the global generator.
func ChooseServers(candidates, chosen []Candidate, count int, random *rand.Rand) ([]Candidate, error) {
	drawUniform, shuffle := rand.Float64, rand.Shuffle
	if random != nil {
		drawUniform, shuffle = random.Float64, random.Shuffle
	}
	used, zoneCounts := map[video.NodeID]bool{}, map[string]int{}
	for _, server := range chosen {
		used[server.Node] = true
		zoneCounts[server.Zone]++
	}
	draws, zoneSizes := make([]draw, 0, len(candidates)), ZoneSizes(maps.Clone(zoneCounts))
	for index, candidate := range candidates {
		if candidate.Weight > 0 && !used[candidate.Node] {
			draws = append(draws, draw{index, candidate.Weight})
			zoneSizes[candidate.Zone]++
		}
	}
	// Pareto sampling includes each server with a probability of almost exactly scale*weight.
	// Successive weighted draws would include the fastest servers of a small fleet too rarely.
	scale := findInclusionScale(draws, count)
	for i := range draws {
		probability, uniform := min(scale*draws[i].key, maxInclusion), drawUniform()
		draws[i].key = uniform / (1 - uniform) * (1 - probability) / probability
	}
	sortedCount := 0
	result := make([]Candidate, 0, count)
	firstLimit, isUniform := zoneSizes.GetLimit()
	if isUniform && firstLimit > 1 {
		firstLimit--
	}
	for limit := firstLimit; len(result) < count && limit <= max(firstLimit, len(chosen)+count); limit++ {
		for index := 0; index < len(draws) && len(result) < count; index++ {
			if index == sortedCount {
				sortedCount = extendSortedPrefix(draws, sortedCount)
			}
			candidate := candidates[draws[index].index]
			if !used[candidate.Node] && (candidate.Zone == "" || zoneCounts[candidate.Zone] < limit) {
				used[candidate.Node] = true
				zoneCounts[candidate.Zone]++
				result = append(result, candidate)
			}
		}
	}
	if len(result) < count {
		return nil, fmt.Errorf("%w: %d can accept a fragment, expected at least %d", ErrTooFewServers, len(result), count)
	}
	shuffle(len(result), func(i, j int) { result[i], result[j] = result[j], result[i] })
	return result, nil
}

// draw is a candidate's index with its weight, and then with its rank.
type draw struct {
	index int
	key   float64
}

// extendSortedPrefix sorts more of draws, of which the lowest sortedCount are in order, and returns
// the new count. A choice usually needs only the first few of a large fleet.
func extendSortedPrefix(draws []draw, sortedCount int) int {
	const maxSelectedCount = 2 * video.TotalFragments
	rest := draws[sortedCount:]
	if sortedCount >= maxSelectedCount {
		slices.SortFunc(rest, func(a, b draw) int { return cmp.Compare(a.key, b.key) })
		return len(draws)
	}
	for index := range rest {
		if rest[index].key < rest[0].key {
			rest[0], rest[index] = rest[index], rest[0]
		}
	}
	return sortedCount + 1
}

// findInclusionScale returns the scale at which min(scale*weight, maxInclusion) sums to count.
func findInclusionScale(draws []draw, count int) (scale float64) {
	for range count {
		remaining, weight := float64(count), 0.0
		for _, drawn := range draws {
			if scale*drawn.key >= maxInclusion {
				remaining -= maxInclusion
			} else {
				weight += drawn.key
			}
		}
		if weight == 0 || remaining/weight <= scale {
			break
		}
		scale = remaining / weight
	}
	return scale
}
