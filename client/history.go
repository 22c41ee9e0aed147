package client

import (
	"context"
	"iter"
	"net/http"
	"net/url"
	"strconv"
	"time"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/format/video"
)

// ChangeOptions selects entries of the change log. A zero field selects all.
type ChangeOptions struct {
	// After is the cursor of an earlier page, api.CursorNow, or empty for the oldest entry.
	After      string
	ID, Token  string
	Operations []string
	Since      time.Time
	// Limit bounds the page, by default to 1,000.
	Limit int
}

// ListChanges returns one page of the change log. HasStatus(err, 410) means that entries after the cursor may be lost:
// get api.CursorNow, compare the listings, and continue from there.
func (c *Client) ListChanges(ctx context.Context, options ChangeOptions) (list *api.ChangeList, err error) {
	query := buildQuery(map[string]string{"after": options.After, "id": options.ID, "token": options.Token, "since": formatQueryTime(options.Since)})
	if query["operation"] = options.Operations; options.Limit > 0 {
		query.Set("limit", strconv.Itoa(options.Limit))
	}
	err = c.callJSON(ctx, request{method: http.MethodGet, path: "/v1/changes?" + query.Encode(), probeTimeout: takedownProbeTimeout}, nil, &list)
	return list, err
}

// TrashOptions selects the deletes of one ID, of one token, or from Since until before Until. A zero field selects all.
type TrashOptions struct {
	ID, DeletedBy string
	Since, Until  time.Time
}

// ListTrash yields the deletes that can be undone. Those of one ID are adjacent.
func (c *Client) ListTrash(ctx context.Context, options TrashOptions) iter.Seq2[api.DeletedVideo, error] {
	return func(yield func(api.DeletedVideo, error) bool) {
		query := buildQuery(map[string]string{"id": options.ID, "deleted_by": options.DeletedBy, "since": formatQueryTime(options.Since), "until": formatQueryTime(options.Until)})
		for {
			var page api.TrashList
			if err := c.callJSON(ctx, request{method: http.MethodGet, path: "/v1/trash?" + query.Encode(), slowResponse: true}, nil, &page); err != nil {
				yield(api.DeletedVideo{}, err)
				return
			}
			for _, deleted := range page.Videos {
				if !yield(deleted, nil) {
					return
				}
			}
			if query.Set("after", page.Cursor); page.Cursor == "" {
				return
			}
		}
	}
}

// UndeleteVideo undoes the last delete of id, or the one of version unless that is empty. The
// status is 409 if the ID is in use, and 404 if the trash lacks the video.
func (c *Client) UndeleteVideo(ctx context.Context, id, version string) (record *api.Video, err error) {
	path := "/undelete"
	if version != "" {
		path += "?version=" + url.QueryEscape(version)
	}
	err = c.callVideo(ctx, id, request{method: http.MethodPost, path: path}, nil, &record)
	return record, err
}

// EraseVideo destroys the versions of id that are in the trash. It needs the scope erase.
func (c *Client) EraseVideo(ctx context.Context, id string) (purge *api.Purge, err error) {
	if err := video.ValidateID(id); err != nil {
		return nil, err
	}
	err = c.callJSON(ctx, request{method: http.MethodDelete, path: "/v1/trash/" + id, slowResponse: true}, nil, &purge)
	return purge, err
}

// EraseVersion destroys one version that is in the trash. An undelete then restores the last remaining version of its video.
func (c *Client) EraseVersion(ctx context.Context, id, version string) (purge *api.Purge, err error) {
	if err := video.ValidateID(id); err != nil {
		return nil, err
	}
	err = c.callJSON(ctx, request{method: http.MethodDelete, path: "/v1/trash/" + id + "/versions/" + url.PathEscape(version), slowResponse: true}, nil, &purge)
	return purge, err
}

// buildQuery omits the empty values.
func buildQuery(values map[string]string) url.Values {
	query := url.Values{}
	for name, value := range values {
		if value != "" {
			query.Set(name, value)
		}
	}
	return query
}

func formatQueryTime(value time.Time) string {
	if value.IsZero() {
		return ""
	}
	return value.Format(time.RFC3339Nano)
}
