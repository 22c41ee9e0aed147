package control

import (
	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/model/cluster"
)

// ListRuns makes a storage node read a version's manifest in idle disk time.
const ListRuns Procedure[RunRequest, RunList] = "/vodstore.v1.Storage/ListRuns"

// LoadViewCounts is called by a gateway on the leading controller.
const LoadViewCounts Procedure[ViewCountsRequest, Empty] = "/vodstore.v1.Controller/LoadViewCounts"

// ViewCountsRequest has the encoding of its ViewCounts, with one more field.
type ViewCountsRequest struct {
	api.ViewCounts
	// RequestID is that of the request's attempts, or zero without an idempotency key.
	RequestID video.Version `cbor:",omitzero"`
}

// RunRequest names a version and the nodes that hold its manifest.
type RunRequest struct {
	Placement video.Placement
	Sources   []cluster.Node
}

// RunList holds the runs that can have read replicas.
type RunList struct {
	Runs []video.Run
}

// AssignCaches replaces a storage node's CacheAssignment. ListAssignedRanges tells a new leader its predecessor's.
const (
	AssignCaches       Procedure[CacheAssignment, Empty] = "/vodstore.v1.Storage/AssignCaches"
	ListAssignedRanges Procedure[RangeQuery, RangeList]  = "/vodstore.v1.Storage/ListAssignedRanges"
)

// CacheAssignment is the ranges of read replicas that a node keeps in memory and on flash. The node copies as
// many as fit to each, in idle disk time, and forgets the assignment when it restarts.
type CacheAssignment struct {
	Fence  cluster.Fence
	Node   video.NodeID
	Ranges []video.ByteRange // the most valuable first
}

// RangeQuery selects the assigned ranges: all, or only those that are in memory now.
type RangeQuery struct{ IsInMemory bool }

// RangeList has ranges in the order of their assignment.
type RangeList struct{ Ranges []video.ByteRange }
