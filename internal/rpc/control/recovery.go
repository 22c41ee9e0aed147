package control

import (
	"time"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/model/cluster"
)

// The storage procedures that make lost records recoverable.
const (
	WriteMarkers Procedure[WriteMarkersRequest, WriteMarkersResult] = "/vodstore.v1.Storage/WriteMarkers"
	ListMarkers  Procedure[ListMarkersRequest, MarkerList]          = "/vodstore.v1.Storage/ListMarkers"
	WriteRoster  Procedure[cluster.Roster, Empty]                   = "/vodstore.v1.Storage/WriteRoster"
	// RecordRetirements adds the Retired of a roster to a stored one of the same RebuiltIncarnation, and ignores the other fields.
	RecordRetirements Procedure[cluster.Roster, Empty]          = "/vodstore.v1.Storage/RecordRetirements"
	DescribeCopy      Procedure[video.CopyKey, CopyDescription] = "/vodstore.v1.Storage/DescribeCopy"
)

// RequestAudit makes the leading controller audit all storage nodes at once.
const RequestAudit Procedure[Empty, Empty] = "/vodstore.v1.Controller/RequestAudit"

// GetSiteList tells a gateway the site's role while the catalog is rebuilt. v0.8.0 lacks it.
const GetSiteList Procedure[Empty, SiteList] = "/vodstore.v1.Storage/GetSiteList"

// MaxSiteListWait bounds the wait of GetSiteList for the first scan of the logs. It then answers with the markers that it has read.
const MaxSiteListWait = time.Second

// SiteList has the latest deny list with a video.Site among a node's markers, or nil.
type SiteList struct {
	Latest *video.DenyList
	// IsPartial means that the scan has not ended.
	IsPartial bool `cbor:",omitempty"`
}

// WriteMarkersRequest appends markers to the node's logs.
type WriteMarkersRequest struct {
	Markers []video.Marker
	// Incarnation is that in which the write began, or in which the markers were read from the catalog.
	Incarnation                               *uint64
	NeedsRosterLimit, NeedsRebuiltIncarnation bool
	// IsRepeated keeps the markers, which may be of any age, out of ListRemovals.
	IsRepeated bool `cbor:",omitempty"`
	// Revision is that of the write's commit in the video's shard, or 0 if the markers repeat the catalog's state. v0.7.0 omits it.
	Revision *int64 `cbor:",omitempty"`
}

// WriteMarkersResult has only the fields that the request needs.
type WriteMarkersResult struct {
	// RosterLimit is the Limit of the node's roster, or else its LastNodeID.
	RosterLimit *video.NodeID `cbor:",omitempty"`
	// RosterNodes includes the nodes that have not registered in the new catalog yet.
	RosterNodes []video.NodeID `cbor:",omitempty"`
	// RebuiltIncarnation is that of the node's roster.
	RebuiltIncarnation uint64 `cbor:",omitempty"`
}

// ListMarkersRequest selects the markers whose video ID hashes to Partition, from Offset on. A
// PartitionCount of 0 asks for the count and the roster only.
type ListMarkersRequest struct {
	Partition, PartitionCount, Offset int
	// Requests with one nonzero SnapshotID may be answered from one reading of the logs.
	SnapshotID    uint64
	AcceptsPacked bool
	// DiscardedLogs are those of this node. Their markers are listed only beside a stored copy, with IsDiscarded.
	DiscardedLogs cluster.DiscardedLogs
}

// MarkerList divides the selected markers by whether the node still stores their copy.
type MarkerList struct {
	Stored, Absent []video.Marker
	// PackedStored and PackedAbsent are concatenations of video.PackedMarker. They replace the lists if the request AcceptsPacked.
	PackedStored, PackedAbsent []byte
	TotalCount                 int // in all partitions
	// NextOffset is 0 at the end of the partition.
	NextOffset int
	// IsPartial means that the log of a disk could not be read.
	IsPartial bool
	// IsDamaged means that a log has lost markers. Like the following fields, it answers a PartitionCount of 0.
	IsDamaged bool
	// LastIncarnation is the highest of any marker.
	LastIncarnation uint64
	Roster          cluster.Roster
	// MayHaveOutdatedRoster means that v0.6.0 has stored a marker which may follow a rebuild that Roster lacks.
	MayHaveOutdatedRoster bool `cbor:",omitempty"`
	// ReservedIncarnations has the incarnation of each video.Marker.ReservingHistory.
	ReservedIncarnations map[uint64]uint64 `cbor:",omitempty"`
}

// Unpack moves the markers from the packed fields to the lists.
func (l *MarkerList) Unpack() (err error) {
	if l.Stored, err = video.UnpackMarkers(l.PackedStored); err == nil {
		l.Absent, err = video.UnpackMarkers(l.PackedAbsent)
	}
	l.PackedStored, l.PackedAbsent = nil, nil
	return err
}

// CopyDescription is the content of a copy's header. It is zero if the header is unreadable.
type CopyDescription struct {
	VideoID          string
	IsWhole          bool
	FragmentBytes    int64
	ManifestChecksum uint64
	ModifiedAt       time.Time
}
