package client

import (
	"context"
	"maps"
	"net/http"

	"github.com/sovira/vodstore/api"
)

// GetAvailability returns when viewers can play a video.
func (c *Client) GetAvailability(ctx context.Context, id string) (result *api.Availability, err error) {
	err = c.callVideo(ctx, id, request{method: http.MethodGet, path: "/availability"}, nil, &result)
	return result, err
}

// SetPeriod replaces both bounds of a video's period. It does not end a withdrawal.
func (c *Client) SetPeriod(ctx context.Context, id string, period api.Period) (result *api.Availability, err error) {
	err = c.callVideo(ctx, id, request{method: http.MethodPut, path: "/availability"}, period, &result)
	return result, err
}

// WithdrawVideo refuses all playback of a video, running streams included, until PublishVideo.
func (c *Client) WithdrawVideo(ctx context.Context, id string) (result *api.Availability, err error) {
	err = c.callVideo(ctx, id, request{method: http.MethodPost, path: "/withdraw"}, nil, &result)
	return result, err
}

// PublishVideo ends a withdrawal, and removes the bounds of the period that exclude the present.
func (c *Client) PublishVideo(ctx context.Context, id string) (result *api.Availability, err error) {
	err = c.callVideo(ctx, id, request{method: http.MethodPost, path: "/publish"}, nil, &result)
	return result, err
}

// formatPeriodFields returns the parameters of an upload for the bounds that period has.
func formatPeriodFields(period api.Period) map[string]string {
	from, until := period.FormatBounds()
	fields := map[string]string{"available_from": from, "available_until": until}
	maps.DeleteFunc(fields, func(_, bound string) bool { return bound == "" })
	return fields
}
