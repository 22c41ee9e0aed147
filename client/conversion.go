package client

import (
	"context"
	"net/http"

	"github.com/sovira/vodstore/api"
)

// ConvertVideo has a package with interleaved renditions stored again by rendition. Its version and
// its URLs do not change. HasStatus(err, 412) means that it was replaced or deleted meanwhile.
func (c *Client) ConvertVideo(ctx context.Context, id string) (conversion *api.Conversion, err error) {
	err = c.callVideo(ctx, id, request{method: http.MethodPost, path: "/convert", slowResponse: true}, nil, &conversion)
	return conversion, err
}
