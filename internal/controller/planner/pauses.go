package planner

import (
	"cmp"
	"slices"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/model/optimizer"
)

// pausedVideoCount is the number of most read videos whose busiest server is tried as the pause.
const pausedVideoCount = 2

// listPauses returns the sets of servers whose pause is reserved for. No video has two home copies
// on one set and the servers that are down. One set takes the fastest servers first, and each of
// the others starts with the busiest server of a much read video.
func (p *Planner) listPauses(balance *optimizer.Balance) [][]video.NodeID {
	flowsByNode := make([][]int32, len(balance.Loads))
	ownerRates := map[int]float64{}
	for i := range balance.Flows {
		ownerRates[balance.Flows[i].Owner] += balance.Flows[i].Rate
		for _, node := range balance.Flows[i].Homes {
			flowsByNode[node] = append(flowsByNode[node], int32(i))
		}
	}
	var fastestFirst, down []video.NodeID
	for node, flows := range flowsByNode {
		if balance.Capacities[node] == 0 {
			down = append(down, video.NodeID(node))
		} else if len(flows) > 0 {
			fastestFirst = append(fastestFirst, video.NodeID(node))
		}
	}
	slices.SortFunc(fastestFirst, func(a, b video.NodeID) int { return cmp.Compare(balance.Capacities[b], balance.Capacities[a]) })

	var pauses [][]video.NodeID
	addPause := func(first ...video.NodeID) {
		var paused []video.NodeID
		blocked := make([]bool, len(flowsByNode))
		for _, node := range slices.Concat(down, first, fastestFirst) {
			if balance.Capacities[node] > 0 {
				if blocked[node] {
					continue
				}
				paused = append(paused, node)
			}
			for _, flow := range flowsByNode[node] {
				for _, neighbor := range balance.Flows[flow].Homes {
					blocked[neighbor] = true
				}
			}
		}
		slices.Sort(paused)
		if len(paused) > 0 && !slices.ContainsFunc(pauses, func(other []video.NodeID) bool { return slices.Equal(other, paused) }) {
			pauses = append(pauses, paused)
		}
	}
	addPause()
	for range min(pausedVideoCount, len(ownerRates)) {
		hottest := -1
		for owner, rate := range ownerRates {
			if hottest < 0 || cmp.Or(cmp.Compare(rate, ownerRates[hottest]), hottest-owner) > 0 {
				hottest = owner
			}
		}
		delete(ownerRates, hottest)
		homes := p.videos.states[hottest].placement.Homes
		addPause(slices.MaxFunc(homes[:], func(a, b video.Copy) int {
			return cmp.Compare(balance.Loads[a.Node], balance.Loads[b.Node])
		}).Node)
	}
	return pauses
}
