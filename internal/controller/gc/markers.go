package gc

import (
	"context"
	"slices"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/fragment/markers"
	"github.com/sovira/vodstore/internal/metadata/catalog"
)

// writeDeletionMarkers covers expired versions, and deletions whose gateway did not reach the nodes.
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
	writer := markers.Writer{Client: c.config.Client, GetAddress: func(id video.NodeID) string { return view.Get(id).Address }}
	writer.WriteToNodes(ctx, byNode, len(byNode))
}
