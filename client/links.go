package client

import (
	"context"
	"math"
	"net/http"
	"net/url"
	"strconv"
	"time"

	"github.com/sovira/vodstore/api"
)

// LinkOptions describes a link. The zero value is a playback path with the gateway's default lifetime.
type LinkOptions struct {
	Type api.LinkType
	// File is the path of a package's public file, for api.LinkFile.
	File string
	// Lifetime is rounded up to seconds. Without it, an api.LinkFile does not expire.
	Lifetime time.Duration
	// Preview makes the link work whatever the video's availability. It needs the scope upload or download too.
	Preview bool
}

// GetLink returns a signed path of a video.
func (c *Client) GetLink(ctx context.Context, id string, options LinkOptions) (link *api.Link, err error) {
	query := url.Values{"type": {string(options.Type)}, "file": {options.File}}
	if options.Preview {
		query.Set("preview", "true")
	}
	if options.Lifetime != 0 {
		query.Set("lifetime_seconds", strconv.Itoa(int(math.Ceil(options.Lifetime.Seconds()))))
	}
	err = c.callVideo(ctx, id, request{method: http.MethodGet, path: "/link?" + query.Encode()}, nil, &link)
	return link, err
}
