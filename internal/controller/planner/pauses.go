package planner

import (
	"cmp"
	"slices"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/model/optimizer"
)

// listPausedServers returns the servers whose pause is reserved for: the fastest ones, such that no
// video has two home copies on them and the servers that are down.
func listPausedServers(balance *optimizer.Balance) (paused []video.NodeID) {
	flowsByNode := make([][]int32, len(balance.Loads))
	for i := range balance.Flows {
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
	blocked := make([]bool, len(flowsByNode))
	for _, node := range slices.Concat(down, fastestFirst) {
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
	return paused
}
