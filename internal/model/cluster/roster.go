package cluster

import (
	"cmp"
	"maps"
	"time"

	"github.com/sovira/vodstore/internal/format/video"
)

// Roster lists the storage nodes. Each of them stores it, so a rebuild knows which nodes to wait for.
type Roster struct {
	Names map[video.NodeID]string
	// LastNodeID is the highest ID that the roster has ever listed. A lower one that is not in Names was removed.
	LastNodeID video.NodeID
	// LastAssignedNodeID, which only a request has, is the highest ID that the sender's catalog has assigned, or 0 if that is unknown.
	// A higher one that is not in Names was not removed: the request is delayed.
	LastAssignedNodeID video.NodeID `cbor:",omitempty"`
	// Retired are those in RebuiltIncarnation. They count as absent from Names, also from those of other rosters.
	Retired RetiredNodes `cbor:",omitempty"`
	// Limit is the highest catalog.RosterLimit so far, or 0. It stands in for that while the catalog is rebuilt.
	Limit video.NodeID `cbor:",omitempty"`
	// AwaitsMarkers means that a node with a new or removed disk has not yet received the markers that it witnesses.
	// In a request it means that those follow.
	AwaitsMarkers bool `cbor:",omitempty"`
	// DiskCount, which only a disk's roster has, is the number of data directories of its node.
	DiskCount int `cbor:",omitempty"`
	// HasSizeFile, which only a disk's roster has, means that the size file of its marker log must exist.
	HasSizeFile bool `cbor:",omitempty"`
	// DiscardedLogs only grows.
	DiscardedLogs DiscardedLogs `cbor:",omitempty"`
	// RebuiltIncarnation is the highest incarnation whose rebuild has applied all partitions, or 0. No upload is from a later one.
	// v0.6.0 omits it.
	RebuiltIncarnation *uint64 `cbor:",omitempty"`
	// ReservedIncarnation is the highest that a rebuild has announced as the next RebuiltIncarnation. Every later rebuild exceeds it.
	ReservedIncarnation uint64 `cbor:",omitempty"`
	// Retention is the last known GetLongestRetention, which a rebuild needs before any gateway has registered.
	Retention time.Duration `cbor:",omitempty"`
}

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
	r.ReservedIncarnation = max(r.ReservedIncarnation, other.ReservedIncarnation)
	r.Retention = max(r.Retention, other.Retention)
	r.AddRetired(other.Retired, other.GetRebuiltIncarnation())
}

// AddRetired adds the Retired and the RebuiltIncarnation of another roster. A rebuild that has missed a retirement has made
// its node a member again, so those of the later incarnation replace the others.
func (r *Roster) AddRetired(retired RetiredNodes, rebuiltIncarnation uint64) {
	switch own := r.GetRebuiltIncarnation(); {
	case rebuiltIncarnation > own || rebuiltIncarnation == own && r.Retired == nil:
		r.Retired = maps.Clone(retired)
	case rebuiltIncarnation == own:
		maps.Copy(r.Retired, retired)
	}
	r.RebuiltIncarnation = new(max(r.GetRebuiltIncarnation(), rebuiltIncarnation))
}
