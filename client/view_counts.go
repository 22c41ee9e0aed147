package client

import (
	"context"
	"net/http"

	"github.com/sovira/vodstore/api"
)

// LoadViewCounts replaces the view counts of any number of videos. They decide what gets read replicas.
// After an error, some of them may have been replaced.
func (c *Client) LoadViewCounts(ctx context.Context, counts api.ViewCounts) error {
	for remaining := counts.Views; ; {
		batchSize := min(len(remaining), api.MaxViewCounts)
		counts.Views, remaining = remaining[:batchSize], remaining[batchSize:]
		if err := c.callJSON(ctx, request{method: http.MethodPut, path: "/v1/view-counts", slowResponse: true}, counts, nil); err != nil || len(remaining) == 0 {
			return err
		}
	}
}
