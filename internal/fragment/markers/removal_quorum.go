package markers

import (
	"math"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/sovira/vodstore/internal/format/video"
)

// A gateway without metadata cannot wait for all but MaxUnreadNodes nodes of a large cluster. A removal is therefore
// acknowledged only if more than that many nodes of a short range of the ring hold it (docs/access.md, "Takedowns").
const (
	// PartitionCount is the number of equal parts of the ring. The video IDs of one part share their ranges.
	PartitionCount  = 1 << 10
	partitionLength = 1 << 64 / PartitionCount
	writeNodeCount  = 2 * witnessCount
	// readNodeCount includes the write range of a ring that 8 of these nodes have left without the reader's knowledge.
	readNodeCount = writeNodeCount + 8
	// A range that would omit at most maxAddedNodeCount nodes is the whole ring, so any 5 nodes of a small cluster suffice for a write.
	maxAddedNodeCount = 8
)

// Range is an interval of positions on the ring.
type Range struct{ start, length uint64 }

// Contains reports whether position is in the range.
func (r Range) Contains(position uint64) bool { return position-r.start <= r.length }

// GetPartition returns the partition of videoID.
func GetPartition(videoID string) int { return int(xxh3.HashString(videoID) / partitionLength) }

// GetReadRange returns a range in which more than MaxUnreadNodes nodes hold each acknowledged removal of partition.
func (r Ring) GetReadRange(partition int) Range { return r.getRange(partition, readNodeCount) }

// getRange covers partition and the next nodeCount nodes, or the whole ring if it has few others.
func (r Ring) getRange(partition, nodeCount int) Range {
	start := uint64(partition) * partitionLength
	if len(r) > nodeCount+maxAddedNodeCount {
		if length := r[(r.findIndex(start+partitionLength)+nodeCount-1)%len(r)].position - start; length >= partitionLength {
			return Range{start, length}
		}
	}
	return Range{start, math.MaxUint64}
}

// limitToWriteRange returns holderCount, or less than a quorum while a gateway without metadata could miss a removal.
func (w *quorumWrite) limitToWriteRange(holderCount int) int {
	writeRange, count := w.ring.getRange(GetPartition(w.VideoID), writeNodeCount), 0
	for _, result := range w.stored {
		if writeRange.Contains(GetPosition(result.node)) {
			count++
		}
	}
	if count <= MaxUnreadNodes && slices.ContainsFunc(w.Markers, func(marker video.Marker) bool { return marker.IsDeleted }) {
		return min(holderCount, count)
	}
	return holderCount
}
