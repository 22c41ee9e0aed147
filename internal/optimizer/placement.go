package optimizer

import (
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"

	"github.com/sovira/vodstore/internal/video"
)

// MaxPerZone is the number of a video's servers that one failure domain may hold.
const MaxPerZone = video.ParityFragments

// ErrTooFewServers is returned by ChooseServers.
var ErrTooFewServers = errors.New("too few storage nodes")

// Candidate is a server that may receive a fragment. An empty Zone is a domain of its own.
type Candidate struct {
	Node   video.NodeID
	Zone   string
	Weight float64 // relative chance of being chosen; 0 excludes the server
}

// ChooseServers draws count distinct candidates by weight, none of them among chosen, the servers
// that already hold the video (their weights are ignored). No zone gets more than MaxPerZone of
// the video's servers, unless the candidates allow nothing else; the limit then rises by one at a
// time. The result is in random order. A nil random uses the global generator.
func ChooseServers(candidates, chosen []Candidate, count int, random *rand.Rand) ([]Candidate, error) {
	drawExponential, shuffle := rand.ExpFloat64, rand.Shuffle
	if random != nil {
		drawExponential, shuffle = random.ExpFloat64, random.Shuffle
	}
	used, zoneCounts := map[video.NodeID]bool{}, map[string]int{}
	for _, server := range chosen {
		used[server.Node] = true
		zoneCounts[server.Zone]++
	}
	// Sorting by Exp(1)/weight is weighted sampling without replacement.
	type draw struct {
		index int
		key   float64
	}
	draws := make([]draw, 0, len(candidates))
	for index, candidate := range candidates {
		if candidate.Weight > 0 && !used[candidate.Node] {
			draws = append(draws, draw{index, drawExponential() / candidate.Weight})
		}
	}
	slices.SortFunc(draws, func(a, b draw) int { return cmp.Compare(a.key, b.key) })
	result := make([]Candidate, 0, count)
	for limit := MaxPerZone; len(result) < count && limit <= max(MaxPerZone, len(chosen)+count); limit++ {
		for _, drawn := range draws {
			candidate := candidates[drawn.index]
			if len(result) == count {
				break
			}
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
