package control

import (
	"time"

	"github.com/sovira/vodstore/internal/format/video"
)

// The storage procedures that make lost records recoverable. A node of v0.4.0 answers CodeUnimplemented.
const (
	WriteMarkers Procedure[WriteMarkersRequest, Empty]     = "/vodstore.v1.Storage/WriteMarkers"
	ListMarkers  Procedure[ListMarkersRequest, MarkerList] = "/vodstore.v1.Storage/ListMarkers"
	DescribeCopy Procedure[video.CopyKey, CopyDescription] = "/vodstore.v1.Storage/DescribeCopy"
)

// RequestAudit makes the leading controller audit all storage nodes at once.
const RequestAudit Procedure[Empty, Empty] = "/vodstore.v1.Controller/RequestAudit"

// WriteMarkersRequest appends markers to the node's logs.
type WriteMarkersRequest struct {
	Markers []video.Marker
}

// ListMarkersRequest selects the markers written at or after Since whose video ID hashes to
// Partition. A PartitionCount of 0 asks for the count only.
type ListMarkersRequest struct {
	Since                     time.Time
	Partition, PartitionCount int
}

// MarkerList divides the selected markers by whether the node still stores their copy.
type MarkerList struct {
	Stored, Absent []video.Marker
	TotalCount     int // in all partitions
}

// CopyDescription is the content of a copy's header. It is zero if the header is unreadable.
type CopyDescription struct {
	VideoID          string
	IsWhole          bool
	FragmentBytes    int64
	ManifestChecksum uint64
	ModifiedAt       time.Time
}
