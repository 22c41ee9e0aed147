package gc

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/sovira/vodstore/internal/controller/health"
	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/metadata/catalog"
	"github.com/sovira/vodstore/internal/rpc/control"
)

const markerTimeout = time.Second

// writeDeletionMarkers cancels the markers of removed versions on their homes, and covers aborted uploads.
func (c *Collector) writeDeletionMarkers(ctx context.Context, retirements []catalog.StoredRetirement, removed []video.Version) {
	view, byNode := c.config.Fleet.GetView(), map[video.NodeID][]video.Marker{}
	for _, retirement := range retirements {
		reference := retirement.Reference
		if !slices.Contains(removed, reference.Version) {
			continue
		}
		for _, retired := range retirement.Copies {
			if view.Get(retired.Node).IsAvailable() {
				byNode[retired.Node] = append(byNode[retired.Node], video.Marker{Key: retired.Key(reference.Version), VideoID: reference.ID, IsDeleted: true})
			}
		}
	}
	var group sync.WaitGroup
	for id, markers := range byNode {
		// The witnesses have these markers too, or receive them from the catalog.
		group.Go(func() {
			_, _ = health.Call(ctx, c.config.Fleet, id, markerTimeout, control.WriteMarkers, &control.WriteMarkersRequest{Markers: markers})
		})
	}
	group.Wait()
}
