package client

import (
	"context"
	"net/http"

	"github.com/sovira/vodstore/api"
)

// GetRestrictions returns the takedowns of id, which need not have a video.
func (c *Client) GetRestrictions(ctx context.Context, id string) (stored api.StoredRestrictions, err error) {
	err = c.callVideo(ctx, id, request{method: http.MethodGet, path: "/restrictions"}, nil, &stored)
	return stored, err
}

// AddRestrictions adds takedowns from another cluster to those of id. It ends none, and deletes no video.
func (c *Client) AddRestrictions(ctx context.Context, id string, restrictions api.Restrictions) (result api.AddedRestrictions, err error) {
	err = c.callVideo(ctx, id, request{method: http.MethodPost, path: "/restrictions", slowResponse: true}, restrictions, &result)
	return result, err
}
