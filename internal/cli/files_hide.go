package cli

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"slices"
	"sync"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/client"
	"github.com/sovira/vodstore/internal/cli/upload"
)

type filesHideCommand struct {
	Change fileChange `embed:""`
}

// Run hides what it can, and then fails for the patterns that match nothing: in a named video, or in all selected ones.
func (c *filesHideCommand) Run(ctx context.Context, connection *client.Client) error {
	var matchedPatterns sync.Map
	c.Change.Selection.includesTrash = true
	err := c.Change.applyChange(ctx, connection, "hidden", func(ctx context.Context, id string, patterns []string) (*api.PublicFiles, error) {
		hide := &fileHide{connection: connection, id: id, isUnmatched: map[string]bool{}}
		unmatched, err := hide.hidePatterns(ctx, patterns, c.Change.From == nil)
		if err != nil {
			return nil, err
		}
		hidden := hide.hidden
		for _, pattern := range patterns {
			if c.Change.From == nil && !slices.Contains(unmatched, pattern) {
				matchedPatterns.Store(pattern, true)
			}
		}
		if len(unmatched) > 0 && len(c.Change.Selection.IDs) > 0 {
			return nil, fmt.Errorf("%d patterns match no unreferenced file of any version: %+.200q; the other patterns have hidden %d files", len(unmatched), unmatched[:min(len(unmatched), maxReportedPatternCount)], len(hidden))
		}
		files := &api.PublicFiles{VideoID: id}
		if len(hidden) > 0 && c.Change.Selection.JSON {
			if listed, err := connection.GetPublicFiles(ctx, id); err == nil {
				files = listed
			} else if !client.HasStatus(err, http.StatusNotFound) { // It may be in the trash.
				return nil, err
			}
		}
		files.Unreferenced = hidden
		return files, nil
	})
	for _, pattern := range c.Change.Patterns {
		if _, isMatched := matchedPatterns.Load(pattern); err == nil && !isMatched {
			err = fmt.Errorf("--pattern %+q matches no unreferenced file of the selected videos", pattern)
		}
	}
	return err
}

// fileHide has the results of the requests for one video.
type fileHide struct {
	connection                       *client.Client
	id                               string
	hidden                           []api.UnreferencedFile
	isUnmatched                      map[string]bool
	isUnlisted, isStoredVersionsOnly bool
}

// hidePatterns returns those that match nothing. If mayBeLiteral, a pattern such as still[1].jpg has a character class only unless it certainly names a file.
func (h *fileHide) hidePatterns(ctx context.Context, patterns []string, mayBeLiteral bool) (unmatched []string, _ error) {
	literals := slices.Clone(patterns)
	for index, pattern := range patterns {
		if forms := upload.AddLiteralPatterns([]string{pattern}); mayBeLiteral {
			literals[index] = forms[len(forms)-1]
		}
	}
	if err := h.sendPatterns(ctx, literals); err != nil {
		return nil, err
	}
	var remaining []string
	for index, pattern := range patterns {
		if literals[index] != pattern && (h.isUnmatched[literals[index]] || h.isUnlisted) {
			remaining = append(remaining, pattern)
		}
	}
	if err := h.sendPatterns(ctx, remaining); err != nil {
		return nil, err
	}
	if h.isUnlisted {
		fmt.Fprintf(os.Stderr, "%s: the files are hidden, but not all can be listed or counted, because a version is unreadable or the catalog is being rebuilt; repeat the command later to check its patterns\n", h.id)
	}
	if h.isStoredVersionsOnly {
		fmt.Fprintf(os.Stderr, "%s: the files are hidden in the stored versions; a registered node runs v0.7.0, so repeat the command after the upgrade to hide them in later uploads too\n", h.id)
	}
	for index, pattern := range patterns {
		if h.isUnmatched[pattern] && h.isUnmatched[literals[index]] {
			unmatched = append(unmatched, pattern)
		}
	}
	return unmatched, nil
}

// sendPatterns repeats each request without the patterns for which the gateway has refused it.
func (h *fileHide) sendPatterns(ctx context.Context, patterns []string) error {
	for batch := range slices.Chunk(patterns, patternBatchSize) {
		for len(batch) > 0 {
			result, err := h.connection.HideFilesWithResult(ctx, h.id, batch)
			if err == nil {
				if len(result.Referenced) > 0 {
					fmt.Fprintf(os.Stderr, "warning: %s: streams can still fetch %q, because a playlist references them\n", h.id, result.Referenced[:min(len(result.Referenced), maxReportedPatternCount)])
				}
				h.hidden, h.isUnlisted, h.isStoredVersionsOnly = append(h.hidden, result.Hidden...), h.isUnlisted || result.Unlisted, h.isStoredVersionsOnly || result.StoredVersionsOnly
				break
			}
			if problem, isProblem := errors.AsType[*api.Problem](err); isProblem {
				for _, pattern := range problem.Unmatched {
					h.isUnmatched[pattern] = true
				}
			}
			remaining := slices.DeleteFunc(slices.Clone(batch), func(pattern string) bool { return h.isUnmatched[pattern] })
			if len(remaining) == len(batch) {
				return err
			}
			batch = remaining
		}
	}
	return nil
}
