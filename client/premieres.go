package client

import (
	"context"
	"net/http"
	"net/url"
	"strconv"

	"github.com/sovira/vodstore/api"
)

// AnnouncePremiere prepares the cluster for a peak of demand for a video.
func (c *Client) AnnouncePremiere(ctx context.Context, id string, premiere api.Premiere) error {
	return c.callVideo(ctx, id, request{method: http.MethodPut, path: "/premiere"}, premiere, nil)
}

// CancelPremiere withdraws the announcement for a video.
func (c *Client) CancelPremiere(ctx context.Context, id string) error {
	return c.callVideo(ctx, id, request{method: http.MethodDelete, path: "/premiere"}, nil, nil)
}

// GetPremiere returns the announcement for a video. Without one the error has status 404.
func (c *Client) GetPremiere(ctx context.Context, id string) (premiere *api.Premiere, err error) {
	err = c.callVideo(ctx, id, request{method: http.MethodGet, path: "/premiere"}, nil, &premiere)
	return premiere, err
}

// ListPremieres returns the premieres whose ramp has not ended, in video ID order.
func (c *Client) ListPremieres(ctx context.Context) ([]api.Premiere, error) {
	premieres, query := []api.Premiere{}, url.Values{"limit": {strconv.Itoa(listPageSize)}}
	for {
		var page api.PremiereList
		err := c.callJSON(ctx, request{method: http.MethodGet, path: "/v1/premieres?" + query.Encode()}, nil, &page)
		if premieres = append(premieres, page.Premieres...); err != nil || len(page.Premieres) < listPageSize {
			return premieres, err
		}
		query.Set("after", premieres[len(premieres)-1].VideoID)
	}
}
