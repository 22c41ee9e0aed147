package client

import (
	"context"
	"iter"
	"net/http"
	"net/url"
	"strconv"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/format/video"
)

const listPageSize = 1000

func formatVideoPath(id, suffix string) (string, error) {
	return "/v1/videos/" + id + suffix, video.ValidateID(id)
}

func (c *Client) callVideo(ctx context.Context, id string, call request, input, output any) (err error) {
	if call.path, err = formatVideoPath(id, call.path); err != nil {
		return err
	}
	return c.callJSON(ctx, call, input, output)
}

// GetVideo returns the record of a video. HasStatus(err, 404) means that there is none.
func (c *Client) GetVideo(ctx context.Context, id string) (record *api.Video, err error) {
	err = c.callVideo(ctx, id, request{method: http.MethodGet}, nil, &record)
	return record, err
}

// DeleteVideo deletes a video.
func (c *Client) DeleteVideo(ctx context.Context, id string) error {
	return c.callVideo(ctx, id, request{method: http.MethodDelete}, nil, nil)
}

// GetSchedule returns a video's read probabilities and stall bounds.
func (c *Client) GetSchedule(ctx context.Context, id string) (schedule *api.Schedule, err error) {
	err = c.callVideo(ctx, id, request{method: http.MethodGet, path: "/schedule"}, nil, &schedule)
	return schedule, err
}

// VerifyVideo has every copy of a video read and checked.
func (c *Client) VerifyVideo(ctx context.Context, id string) (verification *api.Verification, err error) {
	err = c.callVideo(ctx, id, request{method: http.MethodPost, path: "/verify", slowResponse: true}, nil, &verification)
	return verification, err
}

// ListOptions selects videos. The zero value selects all.
type ListOptions struct {
	Prefix string
	After  string // exclusive
	Limit  int    // 0 is unlimited
}

// ListVideos yields videos in ID order, fetching pages as needed. It ends after an error.
func (c *Client) ListVideos(ctx context.Context, options ListOptions) iter.Seq2[api.Video, error] {
	return func(yield func(api.Video, error) bool) {
		after, count := options.After, 0
		for options.Limit <= 0 || count < options.Limit {
			pageSize := listPageSize
			if options.Limit > 0 {
				pageSize = min(pageSize, options.Limit-count)
			}
			query := url.Values{"after": {after}, "prefix": {options.Prefix}, "limit": {strconv.Itoa(pageSize)}}
			var page api.VideoList
			if err := c.callJSON(ctx, request{method: http.MethodGet, path: "/v1/videos?" + query.Encode()}, nil, &page); err != nil {
				yield(api.Video{}, err)
				return
			}
			for _, record := range page.Videos {
				if !yield(record, nil) {
					return
				}
				after, count = record.ID, count+1
			}
			if len(page.Videos) < pageSize {
				return
			}
		}
	}
}

// GetClusterID returns the ID that `vodstore init` gave the cluster.
func (c *Client) GetClusterID(ctx context.Context) (string, error) {
	var page api.VideoList
	err := c.callJSON(ctx, request{method: http.MethodGet, path: "/v1/videos?limit=1&with_cluster_id=true"}, nil, &page)
	return page.ClusterID, err
}

// GetSettings returns what is needed, besides the source, to store the current version again.
func (c *Client) GetSettings(ctx context.Context, id string) (settings *api.VideoSettings, err error) {
	err = c.callVideo(ctx, id, request{method: http.MethodGet, path: "/settings", slowResponse: true}, nil, &settings)
	return settings, err
}

// GetSettingsIfReadable is GetSettings, but has the status 409 if the video has too few fragments to be read.
// Unless readsAll, the gateway reads only a part, and relies on the damage that the storage nodes have found.
func (c *Client) GetSettingsIfReadable(ctx context.Context, id string, readsAll bool) (settings *api.VideoSettings, err error) {
	path := "/settings?if_readable=true"
	if readsAll {
		path = "/settings?read_all=true"
	}
	err = c.callVideo(ctx, id, request{method: http.MethodGet, path: path, slowResponse: true}, nil, &settings)
	return settings, err
}
