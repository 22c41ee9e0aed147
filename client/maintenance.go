package client

import (
	"context"
	"net/http"
	"net/url"
	"time"

	"github.com/sovira/vodstore/api"
)

func formatZoneMaintenancePath(zone string) string {
	return "/v1/zones/" + url.PathEscape(zone) + "/maintenance"
}

// StartNodeMaintenance keeps a storage node's fragments from being rebuilt while it is down, for duration.
func (c *Client) StartNodeMaintenance(ctx context.Context, name string, duration time.Duration) (*api.Maintenance, error) {
	return c.startMaintenance(ctx, formatNodePath(name, "/maintenance"), duration)
}

// StartZoneMaintenance is StartNodeMaintenance for every storage node of a zone.
func (c *Client) StartZoneMaintenance(ctx context.Context, zone string, duration time.Duration) (*api.Maintenance, error) {
	return c.startMaintenance(ctx, formatZoneMaintenancePath(zone), duration)
}

func (c *Client) startMaintenance(ctx context.Context, path string, duration time.Duration) (started *api.Maintenance, err error) {
	err = c.callJSON(ctx, request{method: http.MethodPut, path: path}, api.MaintenanceRequest{DurationSeconds: duration.Seconds()}, &started)
	return started, err
}

// EndNodeMaintenance ends a storage node's maintenance before it expires.
func (c *Client) EndNodeMaintenance(ctx context.Context, name string) error {
	return c.callJSON(ctx, request{method: http.MethodDelete, path: formatNodePath(name, "/maintenance")}, nil, nil)
}

// EndZoneMaintenance is EndNodeMaintenance for every storage node of a zone.
func (c *Client) EndZoneMaintenance(ctx context.Context, zone string) error {
	return c.callJSON(ctx, request{method: http.MethodDelete, path: formatZoneMaintenancePath(zone)}, nil, nil)
}
