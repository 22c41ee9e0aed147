package cli

import (
	"context"
	"errors"
	"fmt"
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
	err := c.Change.applyChange(ctx, connection, "hidden", func(ctx context.Context, id string, patterns []string) (*api.PublicFiles, error) {
		listForms := func(pattern string) []string { return upload.AddLiteralPatterns([]string{pattern}) }
		if c.Change.From != nil {
			listForms = func(pattern string) []string { return []string{pattern} }
		}
		var forms, unmatched []string
		for _, pattern := range patterns {
			forms = append(forms, listForms(pattern)...)
		}
		hidden, isUnmatched, err := hideMatchingPatterns(ctx, connection, id, forms)
		if err != nil {
			return nil, err
		}
		for _, pattern := range patterns {
			if !slices.ContainsFunc(listForms(pattern), func(form string) bool { return !isUnmatched[form] }) {
				unmatched = append(unmatched, pattern)
			} else if c.Change.From == nil {
				matchedPatterns.Store(pattern, true)
			}
		}
		if len(unmatched) > 0 && len(c.Change.Selection.IDs) > 0 {
			return nil, fmt.Errorf("%d patterns match no unreferenced file of any version: %+.200q; the other patterns have hidden %d files", len(unmatched), unmatched[:min(len(unmatched), maxReportedPatternCount)], len(hidden))
		}
		files := &api.PublicFiles{VideoID: id}
		if len(hidden) > 0 && c.Change.Selection.JSON {
			if files, err = connection.GetPublicFiles(ctx, id); err != nil {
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

// hideMatchingPatterns repeats each request without the patterns for which the gateway has refused it.
func hideMatchingPatterns(ctx context.Context, connection *client.Client, id string, patterns []string) (hidden []api.UnreferencedFile, isUnmatched map[string]bool, _ error) {
	isUnmatched = map[string]bool{}
	var isUnlisted, isStoredVersionsOnly bool
	for batch := range slices.Chunk(patterns, patternBatchSize) {
		for len(batch) > 0 {
			result, err := connection.HideFilesWithResult(ctx, id, batch)
			if err == nil {
				if len(result.Referenced) > 0 {
					fmt.Fprintf(os.Stderr, "warning: %s: streams can still fetch %q, because a playlist references them\n", id, result.Referenced[:min(len(result.Referenced), maxReportedPatternCount)])
				}
				hidden, isUnlisted, isStoredVersionsOnly = append(hidden, result.Hidden...), isUnlisted || result.Unlisted, isStoredVersionsOnly || result.StoredVersionsOnly
				break
			}
			if problem, isProblem := errors.AsType[*api.Problem](err); isProblem {
				for _, pattern := range problem.Unmatched {
					isUnmatched[pattern] = true
				}
			}
			remaining := slices.DeleteFunc(slices.Clone(batch), func(pattern string) bool { return isUnmatched[pattern] })
			if len(remaining) == len(batch) {
				return nil, nil, err
			}
			batch = remaining
		}
	}
	if isUnlisted {
		fmt.Fprintf(os.Stderr, "%s: the files are hidden, but not all can be listed or counted, because a version is unreadable or the catalog is being rebuilt; repeat the command later to check its patterns\n", id)
	}
	if isStoredVersionsOnly {
		fmt.Fprintf(os.Stderr, "%s: the files are hidden in the stored versions; a registered node runs v0.7.0, so repeat the command after the upgrade to hide them in later uploads too\n", id)
	}
	return hidden, isUnmatched, nil
}
