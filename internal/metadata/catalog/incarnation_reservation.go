package catalog

import (
	"context"
	"sync/atomic"

	"github.com/zeebo/xxh3"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/metadata/schema"
	"github.com/sovira/vodstore/internal/metadata/videostate"
)

// incarnationReservation is the part of a shard that keeps the markers of a lost catalog out of its successor. Until a rebuild ends, no
// roster has its incarnation. If that catalog were lost, the next one could draw a lower or equal one, and nodes would accept the late markers.
type incarnationReservation struct {
	historyID atomic.Value // of the last history whose incarnation every later rebuild exceeds
}

// reserve must succeed before a marker of videoID is sent in the history of ctx.
func (r *incarnationReservation) reserve(ctx context.Context, c *Catalog, videoID string) error {
	current := getHistory(ctx)
	if current == nil || current.id == "" || r.historyID.Load() == current.id {
		return nil
	}
	if state, err := c.ReadControlState(ctx); err != nil || state.IsIncomplete() {
		marker := videostate.NewMarker(video.Reference{ID: videoID})
		marker.ReservingHistory = xxh3.HashString(current.id)
		if err := c.markerWriter(ctx, MarkerBatch{VideoID: videoID, Markers: []video.Marker{marker}, Incarnation: &current.incarnation, RosterLimit: c.GetRosterLimit()}); err != nil {
			return err
		}
	}
	if err := c.getShard(videoID).checkHistory(ctx, current); err != nil {
		return err
	}
	r.historyID.Store(current.id)
	return nil
}

// ListHistoryHashes returns the video.Marker.ReservingHistory of each shard.
func (c *Catalog) ListHistoryHashes(ctx context.Context) (hashes []uint64, err error) {
	for _, shard := range c.shards {
		id, _, err := shard.ReadRawValue(ctx, schema.HistoryKey)
		if err != nil {
			return nil, err
		}
		hashes = append(hashes, xxh3.HashString(id))
	}
	return hashes, nil
}
