package client

import (
	"context"
	"net/http"

	"github.com/sovira/vodstore/api"
)

// GetCatalogMembers returns the metadata members, and the progress of a change.
func (c *Client) GetCatalogMembers(ctx context.Context) (members *api.CatalogMembers, err error) {
	err = c.callJSON(ctx, request{method: http.MethodGet, path: "/v1/catalog/members"}, nil, &members)
	return members, err
}

// ChangeCatalogMembers begins a change. It is complete once GetCatalogMembers returns no PendingSteps.
func (c *Client) ChangeCatalogMembers(ctx context.Context, change api.CatalogMembersChange) error {
	return c.callJSON(ctx, request{method: http.MethodPatch, path: "/v1/catalog/members"}, change, nil)
}
