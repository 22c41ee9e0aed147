package client

import (
	"context"
	"net/http"
	"slices"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/format/video"
)

// LoadViewCounts replaces the view counts of any number of videos. They decide what gets read replicas.
// After an error, some of them may have been replaced.
func (c *Client) LoadViewCounts(ctx context.Context, counts api.ViewCounts) error {
	for remaining := sortViewsByPage(counts.Views); ; {
		batchSize := min(len(remaining), api.MaxViewCounts)
		counts.Views, remaining = remaining[:batchSize], remaining[batchSize:]
		if err := c.callJSON(ctx, request{method: http.MethodPut, path: "/v1/view-counts", slowResponse: true}, counts, nil); err != nil || len(remaining) == 0 {
			return err
		}
	}
}

// sortViewsByPage returns a stably sorted copy. The controller saves every page that a request
// changes, so in another order each request would rewrite the whole table.
func sortViewsByPage(views []api.VideoViews) []api.VideoViews {
	pages := make([][]api.VideoViews, video.ViewCountPageCount)
	for _, listed := range views {
		pageIndex, _ := video.LocateViewCount(listed.ID)
		pages[pageIndex] = append(pages[pageIndex], listed)
	}
	return slices.Concat(pages...)
}
