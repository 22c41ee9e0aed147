package client

import (
	"context"
	"net/http"
	"net/url"
	"strconv"

	"github.com/sovira/vodstore/api"
)

func formatNodePath(name, suffix string) string { return "/v1/nodes/" + url.PathEscape(name) + suffix }

// GetStatus returns the summary of the cluster.
func (c *Client) GetStatus(ctx context.Context) (status *api.Status, err error) {
	err = c.callJSON(ctx, request{method: http.MethodGet, path: "/v1/status"}, nil, &status)
	return status, err
}

// GetHealth returns the health of every role and disk. Unlike GetStatus, it needs no controller.
func (c *Client) GetHealth(ctx context.Context) (health *api.Health, err error) {
	err = c.callJSON(ctx, request{method: http.MethodGet, path: "/v1/health"}, nil, &health)
	return health, err
}

// ListVideosAtRisk returns up to limit versions that lack fragments or zone tolerance. after is
// empty, or the NextAfter of the previous page.
func (c *Client) ListVideosAtRisk(ctx context.Context, after string, limit int) (list *api.RiskList, err error) {
	query := url.Values{"after": {after}, "limit": {strconv.Itoa(limit)}}
	err = c.callJSON(ctx, request{method: http.MethodGet, path: "/v1/videos-at-risk?" + query.Encode()}, nil, &list)
	return list, err
}

// ListNodes returns the nodes of every role.
func (c *Client) ListNodes(ctx context.Context) ([]api.Node, error) {
	var list api.NodeList
	err := c.callJSON(ctx, request{method: http.MethodGet, path: "/v1/nodes"}, nil, &list)
	return list.Nodes, err
}

// DrainNode starts to move everything off a storage node. Its state becomes api.NodeDrained.
func (c *Client) DrainNode(ctx context.Context, name string) error {
	return c.DrainNodeWithRisk(ctx, name, api.DrainRiskUploads)
}

// DrainNodeWithRisk is DrainNode, but fails with 409 if the drain's risk is more severe than accepted.
func (c *Client) DrainNodeWithRisk(ctx context.Context, name string, accepted api.DrainRisk) error {
	return c.callJSON(ctx, request{method: http.MethodPost, path: formatNodePath(name, "/drain?accepted_risk="+url.QueryEscape(string(accepted)))}, nil, nil)
}

// UndrainNode lets a draining or drained storage node accept copies again.
func (c *Client) UndrainNode(ctx context.Context, name string) error {
	return c.callJSON(ctx, request{method: http.MethodDelete, path: formatNodePath(name, "/drain")}, nil, nil)
}

// DrainDisk starts to move everything in one data directory to its node's others. Its state becomes api.DiskDrained.
func (c *Client) DrainDisk(ctx context.Context, name, path string) error {
	return c.callJSON(ctx, request{method: http.MethodPost, path: formatNodePath(name, "/disk-drain?path="+url.QueryEscape(path))}, nil, nil)
}

// UndrainDisk lets a draining or drained data directory accept copies again.
func (c *Client) UndrainDisk(ctx context.Context, name, path string) error {
	return c.callJSON(ctx, request{method: http.MethodDelete, path: formatNodePath(name, "/disk-drain?path="+url.QueryEscape(path))}, nil, nil)
}

// RemoveNode removes a node from the registry. A storage node must be drained first.
func (c *Client) RemoveNode(ctx context.Context, name string) error {
	return c.callJSON(ctx, request{method: http.MethodDelete, path: formatNodePath(name, "")}, nil, nil)
}

// SetInjection sets the artificial service time of a storage node that allows injection.
func (c *Client) SetInjection(ctx context.Context, name string, injection api.Injection) error {
	return c.callJSON(ctx, request{method: http.MethodPut, path: formatNodePath(name, "/injection")}, injection, nil)
}
