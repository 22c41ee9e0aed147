package control

import (
	"time"

	"github.com/sovira/vodstore/internal/format/video"
)

// ListRemovals tells a gateway without metadata of takedowns.
const ListRemovals Procedure[ListRemovalsRequest, RemovalList] = "/vodstore.v1.Storage/ListRemovals"

// NotifyDrained makes a node set RemovalList.IsDrained before the catalog allows its removal. A node of v0.7.0 answers with CodeUnimplemented.
const NotifyDrained Procedure[DrainedNotice, Empty] = "/vodstore.v1.Storage/NotifyDrained"

// DrainedNotice has the revision of the registration whose drain has ended.
type DrainedNotice struct{ Revision int64 }

// ListRemovalsRequest selects the markers with IsDeleted or an Availability that the node has received within MaxAge.
type ListRemovalsRequest struct {
	MaxAge time.Duration
	// LastNodeID is the highest that the caller knows.
	LastNodeID video.NodeID
	// MinOrder is at most the order of each removal that the caller may have missed. It selects those from before a restart.
	MinOrder uint64
}

// RemovalList answers ListRemovals.
type RemovalList struct {
	Removals []Removal
	// CompleteAge is the age up to which the node remembers every removal that it has received and the request selects.
	CompleteAge time.Duration
	// NewNodeCount counts the nodes of the roster above the request's LastNodeID.
	NewNodeCount int
	// IsDrained means that the node may be removed, and so leave every range, at any time.
	IsDrained bool
}

// Removal is the part of a marker that ends streams: those of its version, unless that is zero, and
// those of the ID's versions whose commit order is at most DeletionOrder.
type Removal struct {
	Reference     video.Reference
	DeletionOrder uint64
	// RestrictionOrder is that of a move to the trash or a change of the ID's availability, which outdates the earlier lookups.
	RestrictionOrder uint64 `cbor:",omitempty"`
}
