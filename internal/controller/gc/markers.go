package gc

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/sovira/vodstore/internal/controller/health"
	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/fragment/markers"
	"github.com/sovira/vodstore/internal/metadata/catalog"
	"github.com/sovira/vodstore/internal/rpc/control"
)

const markerTimeout = time.Second

// writeDeletionMarkers tells the homes and witnesses of removed versions, which covers expiry and aborted uploads.
func (c *Collector) writeDeletionMarkers(ctx context.Context, retirements []catalog.StoredRetirement, removed []video.Version) {
	if len(removed) == 0 {
		return
	}
	view, byNode := c.config.Fleet.GetView(), map[video.NodeID][]video.Marker{}
	ring := markers.NewRing(view.ListNodes())
	for _, retirement := range retirements {
		reference := retirement.Reference
		if !slices.Contains(removed, reference.Version) {
			continue
		}
		targets := slices.Clone(retirement.Copies)
		// The write that replaced this version may have left no marker. Without one, a rebuild would
		// take this removal for the deletion of the video.
		successor, err := c.config.Catalog.GetVideo(ctx, reference.ID)
		if err != nil && !errors.Is(err, catalog.ErrNotFound) {
			break // The publisher sends both markers later.
		}
		for _, witness := range ring.ListWitnesses(reference.ID) {
			if successor != nil {
				byNode[witness] = append(byNode[witness], catalog.NewRecordMarker(&successor.Record))
			}
			targets = append(targets, video.Copy{Node: witness, Fragment: video.NoFragment})
		}
		for _, retired := range targets {
			if view.Get(retired.Node).IsAvailable() {
				byNode[retired.Node] = append(byNode[retired.Node], video.Marker{Key: retired.Key(reference.Version), VideoID: reference.ID, IsDeleted: true})
			}
		}
	}
	var group sync.WaitGroup
	for id, batch := range byNode {
		// A witness that is down receives them from the catalog when it returns.
		group.Go(func() {
			_, _ = health.Call(ctx, c.config.Fleet, id, markerTimeout, control.WriteMarkers, &control.WriteMarkersRequest{Markers: batch})
		})
	}
	group.Wait()
}
