package markers

import (
	"maps"
	"slices"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/metadata/registry"
	"github.com/sovira/vodstore/internal/model/cluster"
)

// listRanges returns the video's present range, without the nodes of isIgnored. With includesLeased, it also returns the ranges from before the
// removals of the leased nodes, which a gateway that is cut off with them may still have (journal/bugs/removed_zone_blocks_writes.md).
func (w *quorumWrite) listRanges(includesLeased bool, isIgnored map[video.NodeID]bool) [][]video.NodeID {
	ring, partition, limit := w.buildRemovalRing(), GetPartition(w.VideoID), w.getRosterLimit()
	// v0.8.0 has recorded too little for a former range, so its nodes lengthen the present one.
	isPresent := func(id video.NodeID) bool {
		return !w.leased.Contains(id) || includesLeased && w.leased[id].RosterLimit == 0
	}
	ranges := [][]video.NodeID{ring.listRange(partition, isPresent, func(id video.NodeID) bool { return limit.Includes(id) && !w.leased.Contains(id) })}
	if includesLeased {
		ranges = append(ranges, w.listFormerRanges(ring, partition)...)
	}
	for index := range ranges {
		ranges[index] = slices.DeleteFunc(ranges[index], func(id video.NodeID) bool { return isIgnored[id] })
	}
	return ranges
}

// listFormerRanges returns one range for each roster limit at which nodes were retired. A gateway that has learned of some of those
// retirements has no more nodes without the write, because each replaces one of them by another node.
func (w *quorumWrite) listFormerRanges(ring RemovalRing, partition int) (ranges [][]video.NodeID) {
	lastIDByLimit := map[video.NodeID]video.NodeID{}
	for _, node := range w.leased {
		if node.RosterLimit > 0 {
			lastIDByLimit[node.RosterLimit] = max(lastIDByLimit[node.RosterLimit], node.RosterLimit, node.LastNodeID)
		}
	}
	for limit, lastID := range lastIDByLimit {
		wasRegistered := func(id video.NodeID) bool {
			node, isLeased := w.leased[id]
			return id <= lastID && (!isLeased || node.RosterLimit == 0 || node.RosterLimit >= limit)
		}
		ranges = append(ranges, ring.listRange(partition, wasRegistered, registry.RosterLimit(limit).Includes))
	}
	return ranges
}

// buildRemovalRing adds the leased nodes, and those that only a roster names, because a catalog that is being rebuilt may lack any number.
func (w *quorumWrite) buildRemovalRing() RemovalRing {
	unregistered := map[video.NodeID]cluster.Node{}
	for id := range w.leased {
		unregistered[id] = cluster.Node{ID: id, Role: cluster.RoleStorage}
	}
	for _, result := range w.stored {
		for _, id := range result.response.RosterNodes {
			if _, isRegistered := w.addresses[id]; !isRegistered {
				unregistered[id] = cluster.Node{ID: id, Role: cluster.RoleStorage}
			}
		}
	}
	if len(unregistered) == 0 {
		return w.removalRing
	}
	return NewRemovalRing(slices.AppendSeq(slices.Clone(w.registered), maps.Values(unregistered)))
}
