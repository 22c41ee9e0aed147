package client

import (
	"context"
	"net/http"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/format/video"
)

// Precondition makes a write conditional: HasStatus(err, 412) means that it has changed nothing.
// The zero value is always satisfied.
type Precondition struct {
	// IfAbsent requires that the video does not exist.
	IfAbsent bool
	// IfVersion requires that this is the video's current version.
	IfVersion string
	// IfNotDeleted requires that Upload, UploadStream or UploadResumable does not create a video whose ID
	// was deleted in the last 90 days.
	IfNotDeleted bool
	// IfPublicRevision, with IfVersion, requires that such an upload replaces only a version with this
	// api.PublicFiles.Revision, so that it undoes no later hide.
	IfPublicRevision string
}

func (p Precondition) formatHeader() http.Header {
	header := http.Header{}
	if p.IfAbsent {
		header.Set("If-None-Match", "*")
	}
	if p.IfVersion != "" {
		header.Set("If-Match", `"`+p.IfVersion+`"`)
	}
	if p.IfNotDeleted {
		header.Set(api.IfNotDeletedHeader, "true")
	}
	if p.IfPublicRevision != "" {
		header.Set(api.IfPublicRevisionHeader, p.IfPublicRevision)
	}
	return header
}

// DeleteVideoIf deletes a video under a precondition.
func (c *Client) DeleteVideoIf(ctx context.Context, id string, precondition Precondition) error {
	return c.callVideo(ctx, id, request{method: http.MethodDelete, header: precondition.formatHeader()}, nil, nil)
}

// ListVersions returns a video's current version and its 1,000 most recently replaced ones.
func (c *Client) ListVersions(ctx context.Context, id string) (list *api.VersionList, err error) {
	err = c.callVideo(ctx, id, request{method: http.MethodGet, path: "/versions"}, nil, &list)
	return list, err
}

// GetRetention returns the space that all retained versions hold, with the 1,000 videos that hold the most.
func (c *Client) GetRetention(ctx context.Context) (report *api.RetentionReport, err error) {
	err = c.callJSON(ctx, request{method: http.MethodGet, path: "/v1/retained-versions", slowResponse: true}, nil, &report)
	return report, err
}

// RollBack makes a retained version current. The version that it replaces is retained in turn.
func (c *Client) RollBack(ctx context.Context, id, version string, precondition Precondition) (record *api.Video, err error) {
	if _, err := video.ParseVersion(version); err != nil {
		return nil, err
	}
	err = c.callVideo(ctx, id, request{method: http.MethodPost, path: "/versions/" + version + "/rollback", header: precondition.formatHeader()}, nil, &record)
	return record, err
}

// ConfirmVideo makes a record that a lookup returned as durable as an acknowledged upload. Its upload may have
// failed after the commit, and would then not survive the loss of the catalog. The status is 412 or 404 if it is no longer current.
func (c *Client) ConfirmVideo(ctx context.Context, record *api.Video) error {
	// A rollback to the current version only writes its markers.
	header := Precondition{IfVersion: record.Version}.formatHeader()
	return c.callVideo(ctx, record.ID, request{method: http.MethodPost, path: "/versions/" + record.Version + "/rollback", header: header, hasNoEffect: true}, nil, nil)
}

// PurgeVersion removes one retained version, which ends its streams.
func (c *Client) PurgeVersion(ctx context.Context, id, version string) (purge *api.Purge, err error) {
	if _, err := video.ParseVersion(version); err != nil {
		return nil, err
	}
	err = c.callVideo(ctx, id, request{method: http.MethodDelete, path: "/versions/" + version}, nil, &purge)
	return purge, err
}

// PurgeVersions removes all retained versions of a video, which ends their streams.
func (c *Client) PurgeVersions(ctx context.Context, id string, precondition Precondition) (purge *api.Purge, err error) {
	err = c.callVideo(ctx, id, request{method: http.MethodDelete, path: "/versions", header: precondition.formatHeader(), slowResponse: true}, nil, &purge)
	return purge, err
}
