package catalog

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/metadata/schema"
)

// removalCheckpoint is no version. v0.7.0 stored it as a removal, which expires like the others.
var removalCheckpoint video.Version

// maxRewrittenRemovalAge bounds what a video with many versions repeats. Garbage collection marks a removal within seconds.
const maxRewrittenRemovalAge = 24 * time.Hour

// rewriteMarkers writes the markers of the state of id. It must run within runConfirmed.
func (c *Catalog) rewriteMarkers(ctx context.Context, id string) error {
	state, err := c.GetVideoState(ctx, id)
	if err != nil {
		return err
	}
	// A rebuild that finds a takedown must also find its notice, which only the pending write has.
	if err := c.getShard(id).publishWrites(ctx, id); err != nil {
		return err
	}
	minOrder, current := schema.EncodeTime(c.Now().Add(-maxRewrittenRemovalAge)), state.GetCurrent()
	batch := MarkerBatch{VideoID: id, Markers: slices.DeleteFunc(state.listWitnessMarkers(), func(marker video.Marker) bool {
		// The short marker of a retained version's patterns hides all its files, unless a node has the long one.
		return marker.RemovalOrder > 0 && marker.RemovalOrder < minOrder || hasLongPatterns(marker) && (current == nil || marker.Key.Version != current.Version)
	})}
	if state.Takedown != nil {
		return c.writeTakedownMarkers(ctx, batch, state)
	}
	if err := c.writeMarkers(ctx, batch); !errors.Is(err, ErrTooFewInRange) || getHistory(ctx).requiresRange {
		return err
	}
	return nil
}

// ListNoticeMarkers returns, by video ID, the markers of the queued notices of the selected videos, which v0.7.0
// may have stored without any. It scans all of the shard, because their keys have no video ID.
func (c *Catalog) ListNoticeMarkers(ctx context.Context, shardIndex int, isSelected func(id string) bool) (map[string][]video.Marker, error) {
	byID := map[string][]video.Marker{}
	return byID, c.shards[shardIndex].scanQueuedNoticeMarkers(schema.SkipUndecodableKeys(ctx, func(*schema.DecodeError) {}), func(id string, markers []video.Marker) {
		if isSelected(id) {
			byID[id] = append(byID[id], markers...)
		}
	})
}
