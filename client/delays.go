package client

import (
	"context"
	"net/http"
	"net/url"
	"strconv"
	"time"

	"github.com/sovira/vodstore/api"
)

// ListDelays returns the newest late segments and refused starts of all gateways.
func (c *Client) ListDelays(ctx context.Context, filter api.DelayFilter) (list *api.DelayList, err error) {
	query := url.Values{}
	for name, value := range map[string]string{"session": filter.Session, "stream": filter.Stream, "id": filter.VideoID, "kind": string(filter.Kind)} {
		if value != "" {
			query.Set(name, value)
		}
	}
	for name, bound := range map[string]time.Time{"since": filter.Since, "until": filter.Until} {
		if !bound.IsZero() {
			query.Set(name, bound.Format(time.RFC3339Nano))
		}
	}
	if filter.Limit != 0 {
		query.Set("limit", strconv.Itoa(filter.Limit))
	}
	err = c.callJSON(ctx, request{method: http.MethodGet, path: "/v1/delays?" + query.Encode()}, nil, &list)
	return list, err
}
