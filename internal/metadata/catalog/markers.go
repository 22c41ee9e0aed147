package catalog

import (
	"context"

	"go.etcd.io/etcd/api/v3/mvccpb"

	"github.com/sovira/vodstore/internal/format/video"
)

// MarkerWriter stores a marker on the homes of record, within a timeout of its own.
type MarkerWriter func(ctx context.Context, record *video.Record, marker video.Marker)

// SetMarkerWriter makes each commit, rollback and deletion call write before it returns. It must precede them.
func (c *Catalog) SetMarkerWriter(write MarkerWriter) { c.markerWriter = write }

func (c *Catalog) writeMarker(ctx context.Context, record *video.Record, marker video.Marker) {
	if c.markerWriter != nil {
		c.markerWriter(ctx, record, marker)
	}
}

// NewMarker returns the marker of a committed record. The caller sets its Key.
func NewMarker(record *video.Record, isDeleted bool) video.Marker {
	marker := video.Marker{VideoID: record.ID, IsDeleted: isDeleted}
	if record.ExpiresAt.IsZero() {
		marker.CommitOrder = record.GetCommitOrder()
	}
	if !isDeleted {
		withoutReplicas := *record
		withoutReplicas.ReplicaSection = ""
		marker.Record = []byte(encodeRecord(&withoutReplicas))
	}
	return marker
}

// DecodeMarkerRecord returns the record in a marker that is not a deletion.
func DecodeMarkerRecord(marker *video.Marker) (*video.Record, error) {
	record := &video.Record{}
	return record, decodeRecord(&mvccpb.KeyValue{Key: []byte(currentPrefix + marker.VideoID), Value: marker.Record}, record)
}
