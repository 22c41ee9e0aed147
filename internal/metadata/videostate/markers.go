package videostate

import (
	"fmt"

	"github.com/zeebo/xxh3"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/metadata/schema"
)

// The events of the purge hook.
const (
	EventVideoDeleted           = "video_deleted"
	EventVersionPurged          = "version_purged"
	EventFilesChanged           = "public_files_changed"
	EventAvailabilityRestricted = "availability_restricted"
)

// NewMarker returns a marker without content.
func NewMarker(reference video.Reference) video.Marker {
	return video.Marker{VideoID: reference.ID, Key: video.CopyKey{Version: reference.Version, Fragment: video.NoFragment}}
}

// NewRecordMarker returns the marker of a committed record.
func NewRecordMarker(record *video.Record) video.Marker {
	marker, withoutReplicas := NewMarker(record.Reference()), *record
	if record.ExpiresAt.IsZero() {
		marker.CommitOrder = record.GetCommitOrder()
	}
	withoutReplicas.ReplicaSection = ""
	marker.Record = []byte(schema.EncodeRecord(&withoutReplicas))
	return marker
}

// NewRemovalMarker returns the marker of a version whose files are garbage.
func NewRemovalMarker(reference video.Reference, removalOrder uint64) video.Marker {
	marker := NewMarker(reference)
	marker.IsDeleted, marker.RemovalOrder = true, removalOrder
	return marker
}

// NewDeletionMarker returns the marker of a deletion that names no version. Only that of the erased version has DeletesEarlierVersions.
func NewDeletionMarker(id string, order uint64, isTrash bool) video.Marker {
	marker := NewMarker(video.Reference{ID: id})
	marker.IsDeleted, marker.CommitOrder, marker.IsTrash = true, order, isTrash
	return marker
}

// NewMarkerNotice returns the notice of an event, which order distinguishes from others of its kind.
func NewMarkerNotice(event string, record *video.Record, order int64) *video.MarkerNotice {
	return &video.MarkerNotice{ID: xxh3.HashString(fmt.Sprint(event, record.Version, order)), Event: event, PublicVersion: record.GetPublicVersion()}
}
