package client

import (
	"context"
	"io"
	"net/http"
	"net/url"

	"github.com/sovira/vodstore/api"
)

// ListTracks returns the files from which a video is made.
func (c *Client) ListTracks(ctx context.Context, id string) (list *api.TrackList, err error) {
	err = c.callVideo(ctx, id, request{method: http.MethodGet, path: "/tracks", slowResponse: true}, nil, &list)
	return list, err
}

// PutTrack adds or replaces a video, audio or subtitle file, and returns the new version. It creates a missing video.
func (c *Client) PutTrack(ctx context.Context, id, name string, source io.ReaderAt, size int64, precondition Precondition) (*api.Video, error) {
	return c.sendTrack(ctx, id, url.PathEscape(name), source, size, precondition)
}

// AddTrack is PutTrack, but fails with status 409 if the video has a file of this name with other content.
func (c *Client) AddTrack(ctx context.Context, id, name string, source io.ReaderAt, size int64, precondition Precondition) (*api.Video, error) {
	return c.sendTrack(ctx, id, url.PathEscape(name)+"?replace=false", source, size, precondition)
}

func (c *Client) sendTrack(ctx context.Context, id, relativeURL string, source io.ReaderAt, size int64, precondition Precondition) (record *api.Video, err error) {
	call := request{method: http.MethodPut, header: precondition.formatHeader(), size: size, slowResponse: true}
	if call.path, err = formatVideoPath(id, "/tracks/"+relativeURL); err != nil {
		return nil, err
	}
	err = c.retry(ctx, c.config.RetryTimeout, func(gateway string) error {
		call.body = io.NewSectionReader(source, 0, size)
		return c.sendAndDecode(ctx, gateway, call, &record)
	})
	return record, err
}

// DeleteTrack removes a file that ListTracks names, and returns the new version.
func (c *Client) DeleteTrack(ctx context.Context, id, name string, precondition Precondition) (record *api.Video, err error) {
	call := request{method: http.MethodDelete, path: "/tracks/" + url.PathEscape(name), header: precondition.formatHeader(), slowResponse: true}
	err = c.callVideo(ctx, id, call, nil, &record)
	return record, err
}
