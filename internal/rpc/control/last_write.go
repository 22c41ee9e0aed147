package control

import (
	"cmp"
	"time"

	"github.com/sovira/vodstore/internal/format/video"
)

// GetLastWrite, which is only a query, lets a gateway without metadata prove that a video has not changed.
const GetLastWrite Procedure[LastWriteRequest, LastWrite] = "/vodstore.v1.Storage/GetLastWrite"

// MinCatalogRestartTime is the least time between the last read before a restart of all members and the next commit.
const MinCatalogRestartTime = time.Second

// LastWriteRequest selects a video.
type LastWriteRequest struct {
	VideoID string `cbor:"1,keyasint"`
	// LastNodeID is the highest that the caller knows.
	LastNodeID video.NodeID `cbor:"2,keyasint"`
}

// LastWrite describes the markers of one video that a node has stored within CompleteAge.
type LastWrite struct {
	// Commit is the latest of those with a revision, and at least the beginning of the node's incarnation.
	Commit Commit `cbor:"1,keyasint"`
	// CompleteAge also ends at the last marker of the video whose revision is unknown, and MinCatalogRestartTime before Commit arrived.
	CompleteAge time.Duration `cbor:"2,keyasint"`
	// NewNodeCount counts the nodes of the roster above the request's LastNodeID.
	NewNodeCount int `cbor:"3,keyasint,omitempty"`
	// WasDrained means that writers may have omitted the node from its ranges.
	WasDrained bool `cbor:"4,keyasint,omitempty"`
	// UndrainAge is the time since the node has learned of the end of that drain. It is 0 before that, and from v0.8.0.
	UndrainAge time.Duration `cbor:"5,keyasint,omitempty"`
}

// Commit identifies a transaction of one shard.
type Commit struct {
	_           struct{} `cbor:",toarray"`
	Incarnation uint64
	Revision    int64
}

// Compare orders the commits of one shard.
func (c Commit) Compare(other Commit) int {
	return cmp.Or(cmp.Compare(c.Incarnation, other.Incarnation), cmp.Compare(c.Revision, other.Revision))
}
