package client

import (
	"context"
	"io"
	"maps"
	"net/http"
	"net/url"
	"strconv"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/platform/digest"
)

// ListTracks returns the files from which a video is made.
func (c *Client) ListTracks(ctx context.Context, id string) (list *api.TrackList, err error) {
	err = c.callVideo(ctx, id, request{method: http.MethodGet, path: "/tracks", slowResponse: true}, nil, &list)
	return list, err
}

// TrackAttributes are the values to set for an audio or subtitle track. An empty or nil field is unchanged.
type TrackAttributes struct {
	// Stream selects one of a file's tracks, such as audio:0 or subtitles:1, if it has several.
	Stream string
	// Label is the name in a player's menu.
	Label, Language string
	// Role is none, caption, commentary, description, dub, easyreader or enhanced-audio-intelligibility.
	Role            string
	Default, Forced *bool
}

func (a *TrackAttributes) formatQuery() url.Values {
	query := url.Values{"stream": {a.Stream}, "label": {a.Label}, "language": {a.Language}, "role": {a.Role}}
	maps.DeleteFunc(query, func(_ string, values []string) bool { return values[0] == "" })
	for name, flag := range map[string]*bool{"default": a.Default, "forced": a.Forced} {
		if flag != nil {
			query.Set(name, strconv.FormatBool(*flag))
		}
	}
	return query
}

// TrackOptions are the optional parameters of UploadTrack.
type TrackOptions struct {
	Attributes TrackAttributes
	// Without Replace, a file of the same name with other content gives status 409.
	Replace      bool
	Precondition Precondition
	// OnProgress is like that of UploadOptions.
	OnProgress func(sentBytes int64)
}

// PutTrack is UploadTrack with Replace.
func (c *Client) PutTrack(ctx context.Context, id, name string, source io.ReaderAt, size int64, precondition Precondition) (*api.Video, error) {
	return c.UploadTrack(ctx, id, name, source, size, TrackOptions{Replace: true, Precondition: precondition})
}

// AddTrack is UploadTrack without Replace.
func (c *Client) AddTrack(ctx context.Context, id, name string, source io.ReaderAt, size int64, precondition Precondition) (*api.Video, error) {
	return c.UploadTrack(ctx, id, name, source, size, TrackOptions{Precondition: precondition})
}

// UploadTrack adds a video, audio or subtitle file, and returns the new version. It creates a missing video.
func (c *Client) UploadTrack(ctx context.Context, id, name string, source io.ReaderAt, size int64, options TrackOptions) (record *api.Video, err error) {
	query := options.Attributes.formatQuery()
	query.Set("replace", strconv.FormatBool(options.Replace))
	call := request{method: http.MethodPut, header: options.Precondition.formatHeader(), size: size, slowResponse: true}
	if call.path, err = formatVideoPath(id, "/tracks/"+url.PathEscape(name)+"?"+query.Encode()); err != nil {
		return nil, err
	}
	sum, err := digest.Compute(ctx, source, size)
	if err != nil {
		return nil, err
	}
	call.header.Set(api.DigestHeader, api.FormatDigest(sum[:]))
	ctx = ensureIdempotencyKey(ctx)
	err = c.retry(ctx, c.config.RetryTimeout, func(gateway string) error {
		call.body = io.TeeReader(io.NewSectionReader(source, 0, size), &progressWriter{onProgress: options.OnProgress})
		return c.sendAndDecode(ctx, gateway, call, &record)
	})
	return record, err
}

// SetTrackAttributes changes a track of a file that ListTracks names, and returns the new version.
func (c *Client) SetTrackAttributes(ctx context.Context, id, name string, attributes TrackAttributes, precondition Precondition) (record *api.Video, err error) {
	call := request{method: http.MethodPatch, path: "/tracks/" + url.PathEscape(name) + "?" + attributes.formatQuery().Encode(), header: precondition.formatHeader(), slowResponse: true}
	err = c.callVideo(ctx, id, call, nil, &record)
	return record, err
}

// DeleteTrack removes a file that ListTracks names, and returns the new version.
func (c *Client) DeleteTrack(ctx context.Context, id, name string, precondition Precondition) (record *api.Video, err error) {
	call := request{method: http.MethodDelete, path: "/tracks/" + url.PathEscape(name), header: precondition.formatHeader(), slowResponse: true}
	err = c.callVideo(ctx, id, call, nil, &record)
	return record, err
}
