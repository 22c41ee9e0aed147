package client

import (
	"context"
	"net/http"

	"github.com/sovira/vodstore/api"
)

// GetPublicFiles lists the files of a package that no playlist references, and which of them are public.
func (c *Client) GetPublicFiles(ctx context.Context, id string) (files *api.PublicFiles, err error) {
	err = c.callVideo(ctx, id, request{method: http.MethodGet, path: "/public-files", slowResponse: true}, nil, &files)
	return files, err
}

// SetPublicFiles replaces the patterns (api.PublicPatterns) of a video's current version.
func (c *Client) SetPublicFiles(ctx context.Context, id string, patterns []string, precondition Precondition) error {
	return c.UpdatePublicFiles(ctx, id, api.PublicFilesUpdate{Patterns: patterns}, precondition)
}

// UpdatePublicFiles is SetPublicFiles with the options that preserve a concurrent hide.
func (c *Client) UpdatePublicFiles(ctx context.Context, id string, update api.PublicFilesUpdate, precondition Precondition) error {
	update.Patterns = append([]string{}, update.Patterns...)
	return c.callVideo(ctx, id, request{method: http.MethodPut, path: "/public-files", header: precondition.formatHeader(), slowResponse: true}, update, nil)
}

// HideFiles hides the files that patterns select in every version of a video and in its later uploads, and returns those that were public.
// If a pattern matches no file, it hides nothing and returns an api.Problem with Unmatched.
// The list is incomplete during a rebuild of the catalog or if a version is unreadable, which HideFilesWithResult reports.
func (c *Client) HideFiles(ctx context.Context, id string, patterns []string) ([]api.UnreferencedFile, error) {
	result, err := c.HideFilesWithResult(ctx, id, patterns)
	return result.Hidden, err
}

// HideFilesWithResult is HideFiles with the whole response.
func (c *Client) HideFilesWithResult(ctx context.Context, id string, patterns []string) (result api.HiddenFiles, err error) {
	err = c.callVideo(ctx, id, request{method: http.MethodPost, path: "/hidden-files", slowResponse: true}, api.PublicPatterns{Patterns: patterns}, &result)
	return result, err
}
