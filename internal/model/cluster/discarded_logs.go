package cluster

import (
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/sovira/vodstore/internal/format/video"
)

// DiscardedLog selects markers without which a rebuild was completed. Those of acknowledged writes
// are also on other nodes. The rest are of writes that the rebuild has undone, and must never take effect.
type DiscardedLog struct {
	_ struct{} `cbor:",toarray"`
	// The markers are on the nodes from FirstNode to LastNode, and precede the rebuild's Incarnation.
	FirstNode, LastNode video.NodeID
	Incarnation         uint64
	// Their video IDs hash to the partitions from FirstPartition to LastPartition, because a node can fail or return during a rebuild.
	FirstPartition, LastPartition, PartitionCount int
}

// DiscardedLogs is a union of markers.
type DiscardedLogs []DiscardedLog

// Merge returns the union with others, and changes neither. It joins ranges of partitions that overlap or adjoin.
func (d DiscardedLogs) Merge(others DiscardedLogs) DiscardedLogs {
	merged := slices.Clone(d)
	for _, other := range others {
		index := slices.IndexFunc(merged, func(log DiscardedLog) bool {
			isAdjacent := log.FirstPartition <= other.LastPartition+1 && other.FirstPartition <= log.LastPartition+1
			log.FirstPartition, log.LastPartition = other.FirstPartition, other.LastPartition
			return isAdjacent && log == other
		})
		if index < 0 {
			merged = append(merged, other)
			continue
		}
		log := &merged[index]
		log.FirstPartition, log.LastPartition = min(log.FirstPartition, other.FirstPartition), max(log.LastPartition, other.LastPartition)
	}
	return merged
}

// SelectNode returns the elements that apply to one node.
func (d DiscardedLogs) SelectNode(id video.NodeID) DiscardedLogs {
	return slices.DeleteFunc(slices.Clone(d), func(log DiscardedLog) bool { return id < log.FirstNode || id > log.LastNode })
}

// Contains reports whether the result of SelectNode has a marker of that node. It never has one of v0.6.0, whose incarnation is unknown.
func (d DiscardedLogs) Contains(marker *video.Marker) bool {
	return marker.Incarnation != nil && slices.ContainsFunc(d, func(log DiscardedLog) bool {
		partition := int(xxh3.HashString(marker.VideoID) % uint64(max(1, log.PartitionCount)))
		return *marker.Incarnation < log.Incarnation && log.FirstPartition <= partition && partition <= log.LastPartition
	})
}

// GetLastIncarnation returns the highest Incarnation, or 0.
func (d DiscardedLogs) GetLastIncarnation() (last uint64) {
	for _, log := range d {
		last = max(last, log.Incarnation)
	}
	return last
}
