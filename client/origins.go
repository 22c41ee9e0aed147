package client

import (
	"context"
	"net/http"
	"net/url"

	"github.com/sovira/vodstore/api"
)

// PutOrigin records the objects from which a video is imported.
func (c *Client) PutOrigin(ctx context.Context, origin api.Origin) error {
	return c.callJSON(ctx, request{method: http.MethodPut, path: "/v1/origins", hasNoEffect: true}, origin, nil) // A repetition is harmless.
}

// ListOrigins returns the origins whose Directory is directory, in ID order.
func (c *Client) ListOrigins(ctx context.Context, directory string) (origins []api.Origin, err error) {
	for query := (url.Values{"directory": {directory}}); ; {
		var page api.OriginList
		err := c.callJSON(ctx, request{method: http.MethodGet, path: "/v1/origins?" + query.Encode()}, nil, &page)
		if origins = append(origins, page.Origins...); err != nil || page.NextAfter == "" {
			return origins, err
		}
		query.Set("after", page.NextAfter)
	}
}
