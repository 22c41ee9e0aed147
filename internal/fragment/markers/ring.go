package markers

import (
	"cmp"
	"encoding/binary"
	"iter"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/model/cluster"
)

// witnessCount is the number of nodes that keep the deletions and public files of one video ID.
const witnessCount = video.TotalFragments

// Ring assigns video IDs to the active storage nodes by consistent hashing.
type Ring []ringPoint

type ringPoint struct {
	position uint64
	node     video.NodeID
}

// NewRing returns the ring of those nodes that are active storage nodes.
func NewRing(nodes []cluster.Node) Ring { return buildRing(nodes, (*cluster.Node).IsLeaving) }

func buildRing(nodes []cluster.Node, isOmitted func(*cluster.Node) bool) (ring Ring) {
	for _, node := range nodes {
		if node.Role == cluster.RoleStorage && !isOmitted(&node) {
			ring = append(ring, ringPoint{GetPosition(node.ID), node.ID})
		}
	}
	slices.SortFunc(ring, func(a, b ringPoint) int { return cmp.Compare(a.position, b.position) })
	return ring
}

// GetPosition returns a node's position on every ring.
func GetPosition(node video.NodeID) uint64 { return xxh3.Hash(binary.AppendUvarint(nil, uint64(node))) }

// findIndex returns the number of points before position.
func (r Ring) findIndex(position uint64) int {
	index, _ := slices.BinarySearchFunc(r, position, func(point ringPoint, target uint64) int { return cmp.Compare(point.position, target) })
	return index
}

// iterateFrom yields every node, starting with the witnesses of videoID.
func (r Ring) iterateFrom(videoID string) iter.Seq[video.NodeID] {
	first := r.findIndex(xxh3.HashString(videoID))
	return func(yield func(video.NodeID) bool) {
		for offset := range r {
			if !yield(r[(first+offset)%len(r)].node) {
				return
			}
		}
	}
}

// ListWitnesses returns the witnesses of videoID.
func (r Ring) ListWitnesses(videoID string) (witnesses []video.NodeID) {
	for node := range r.iterateFrom(videoID) {
		if witnesses = append(witnesses, node); len(witnesses) == witnessCount {
			break
		}
	}
	return witnesses
}

// GetRangeStarts returns, for each node, a value that changes whenever the set of IDs that it witnesses does.
func (r Ring) GetRangeStarts() map[video.NodeID]uint64 {
	starts := make(map[video.NodeID]uint64, len(r))
	for index, point := range r {
		starts[point.node] = r[(index+len(r)-min(witnessCount, len(r)))%len(r)].position
	}
	return starts
}
