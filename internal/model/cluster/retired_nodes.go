package cluster

import (
	"github.com/sovira/vodstore/internal/format/video"
)

// RetiredNode is a storage node that was removed or declared lost. Its ID is never active again, and no rebuild reads its markers.
type RetiredNode struct {
	Name string `cbor:"1,keyasint"`
	// Incarnation is that of the catalog which has retired the node.
	Incarnation uint64 `cbor:"2,keyasint,omitempty"`
	// RetiredAt is the cluster's time in Unix seconds.
	RetiredAt int64 `cbor:"3,keyasint,omitempty"`
	// IsLost means that the node was not drained, so its disks may have fragments that records need.
	IsLost bool `cbor:"4,keyasint,omitempty"`
	// MayAnswer means that the node may not know that it has left, so a gateway that is cut off with it may count its answers.
	MayAnswer bool `cbor:"5,keyasint,omitempty"`
	// MayFormQuorum means that so few nodes have survived the loss that such a gateway needs no answer from any of them.
	MayFormQuorum bool `cbor:"6,keyasint,omitempty"`
	// RosterLimit is the catalog's at the retirement. Such a gateway may not learn of the nodes above it. v0.8.0 has left it 0.
	RosterLimit video.NodeID `cbor:"7,keyasint,omitempty"`
	// LastNodeID is the highest ID at the retirement. Such a gateway knows no node above it.
	LastNodeID video.NodeID `cbor:"8,keyasint,omitempty"`
}

// RetiredNodes is a set that only grows.
type RetiredNodes map[video.NodeID]RetiredNode

// Contains reports whether id is retired.
func (r RetiredNodes) Contains(id video.NodeID) bool {
	_, isRetired := r[id]
	return isRetired
}

// Retire gives a registration the state of a retired node that has returned. It is idempotent, and keeps a later drain.
func (n *Node) Retire() {
	if !n.IsRetired {
		n.Mode, n.IsRetired, n.IsUnlisted = ModeRetired, true, true
	}
}
