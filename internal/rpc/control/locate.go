package control

import (
	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/model/cluster"
)

// These queries let a gateway without metadata find the fragments that have moved. A node of v0.8.0 fails them.
const (
	// LocateCopies needs no disk.
	LocateCopies Procedure[LocateRequest, LocatedCopies] = "/vodstore.v1.Storage/LocateCopies"
	// ListNewNodes reads the registry on behalf of the caller.
	ListNewNodes Procedure[NewNodesRequest, NewNodes] = "/vodstore.v1.Storage/ListNewNodes"
)

// LocateRequest selects versions.
type LocateRequest struct {
	Versions []video.Version
	// LastNodeID is the highest that the caller knows.
	LastNodeID video.NodeID
}

// LocatedCopies answers LocateCopies.
type LocatedCopies struct {
	// Keys omits read replicas. A copy may be partial, damaged or in no record.
	Keys []video.CopyKey `cbor:",omitempty"`
	// NewNodeCount counts the nodes of the roster above the request's LastNodeID.
	NewNodeCount int `cbor:",omitempty"`
}

// NewNodesRequest selects the storage nodes above LastNodeID.
type NewNodesRequest struct{ LastNodeID video.NodeID }

// NewNodes answers ListNewNodes.
type NewNodes struct{ Nodes []cluster.Node }
