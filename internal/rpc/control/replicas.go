package control

import (
	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/model/cluster"
)

// ListRuns makes a storage node read a version's manifest in idle disk time.
const ListRuns Procedure[RunRequest, RunList] = "/vodstore.v1.Storage/ListRuns"

// LoadViewCounts is called by a gateway on the leading controller.
const LoadViewCounts Procedure[api.ViewCounts, Empty] = "/vodstore.v1.Controller/LoadViewCounts"

// RunRequest names a version and the nodes that hold its manifest.
type RunRequest struct {
	Placement video.Placement
	Sources   []cluster.Node
}

// RunList holds the runs that can have read replicas.
type RunList struct {
	Runs []video.Run
}

// ListAssignedCopies tells a new leader what its predecessor has assigned to a storage node's flash.
const ListAssignedCopies Procedure[Empty, KeySet] = "/vodstore.v1.Storage/ListAssignedCopies"
