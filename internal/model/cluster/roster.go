package cluster

import (
	"cmp"
	"maps"

	"github.com/sovira/vodstore/internal/format/video"
)

// Roster lists the storage nodes. Each of them stores it, so a rebuild knows which nodes to wait for.
type Roster struct {
	Names map[video.NodeID]string
	// LastNodeID is the highest ID that the roster has ever listed. A lower one that is not in Names was removed.
	LastNodeID video.NodeID
	// LastAssignedNodeID, which only a request has, is the highest ID that the sender's catalog has assigned, or 0 if that is unknown.
	// A higher one that is not in Names was not removed: the catalog is an outdated snapshot.
	LastAssignedNodeID video.NodeID `cbor:",omitempty"`
	// Returns are those in RebuiltIncarnation. The catalog of a request that lacks one is an outdated snapshot.
	Returns []NodeReturn `cbor:",omitempty"`
	// Limit is the highest catalog.RosterLimit so far, or 0. It stands in for that while the catalog is rebuilt.
	Limit video.NodeID `cbor:",omitempty"`
	// AwaitsMarkers means that a node with a new or removed disk has not yet received the markers that it witnesses.
	// In a request it means that those follow.
	AwaitsMarkers bool `cbor:",omitempty"`
	// DiskCount, which only a disk's roster has, is the number of data directories of its node.
	DiskCount int `cbor:",omitempty"`
	// DiscardedLogs only grows.
	DiscardedLogs DiscardedLogs `cbor:",omitempty"`
	// RebuiltIncarnation is the highest incarnation whose rebuild has applied all partitions, or 0. No upload is from a later one.
	// v0.6.0 omits it.
	RebuiltIncarnation *uint64 `cbor:",omitempty"`
}

// NodeReturn identifies one addition to the roster of a node that had been removed or declared lost.
type NodeReturn struct {
	ID video.NodeID
	// Revision is that of the registration. It is compared only for equality.
	Revision int64
}

// UnrecordedReturnsID is the ID of a NodeReturn with a random Revision. It stands for all earlier returns, which a controller of v0.6.0 did not record.
const UnrecordedReturnsID video.NodeID = 0

// GetRebuiltIncarnation returns 0 for a roster without one.
func (r *Roster) GetRebuiltIncarnation() uint64 { return *cmp.Or(r.RebuiltIncarnation, new(uint64)) }

// IsOfNewDisk reports whether a disk with this roster, which may be the zero value, may lack the markers of its predecessor.
func (r *Roster) IsOfNewDisk() bool { return r.LastNodeID == 0 || r.AwaitsMarkers }

// Add makes r, whose Names must not be nil, the union with other. An outdated roster therefore never hides a node.
func (r *Roster) Add(other Roster) {
	maps.Copy(r.Names, other.Names)
	r.LastNodeID, r.Limit = max(r.LastNodeID, other.LastNodeID), max(r.Limit, other.Limit)
	r.AwaitsMarkers = r.AwaitsMarkers || other.IsOfNewDisk()
	r.DiscardedLogs = r.DiscardedLogs.Merge(other.DiscardedLogs)
	r.RebuiltIncarnation = new(max(r.GetRebuiltIncarnation(), other.GetRebuiltIncarnation()))
}
