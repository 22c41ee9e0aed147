package client

import (
	"context"
	"net/http"
	"net/url"
	"strconv"

	"github.com/sovira/vodstore/api"
)

// SearchVideos scans a bounded number of the IDs greater than after, and returns up to limit videos
// whose IDs contain the words of text. Pass the result's NextAfter to continue.
func (c *Client) SearchVideos(ctx context.Context, text, after string, limit int) (result *api.SearchResult, err error) {
	query := url.Values{"text": {text}, "after": {after}, "limit": {strconv.Itoa(limit)}}
	err = c.callJSON(ctx, request{method: http.MethodGet, path: "/v1/search?" + query.Encode()}, nil, &result)
	return result, err
}
