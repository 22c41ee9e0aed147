package gateway

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"slices"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/metadata/catalog"
)

// maxStoredHiddenBytes bounds the list of hidden files in a receipt.
const maxStoredHiddenBytes = 64 << 10

// maxExclusionMatchCount bounds the product of a version's files and wildcard exclusions to about 1 s of matching.
const maxExclusionMatchCount = 1_000_000

func (g *gateway) postHiddenFiles(writer http.ResponseWriter, request *http.Request, id string, precondition video.Precondition) error {
	var body api.PublicPatterns
	selected, err := readPatterns(writer, request, &body, &body.Patterns, video.ParsePublicFiles)
	if err != nil {
		return err
	} else if err := video.CheckNewPatterns(body.Patterns, nil); err != nil {
		return api.NewProblem(http.StatusBadRequest, "%s", err)
	}
	ctx, patterns := request.Context(), body.Patterns
	lister, err := g.newFileLister(ctx, optionalListingTimeout)
	if err != nil {
		return err
	}
	result, unlisted := api.HiddenFiles{}, api.HiddenFiles{Hidden: []api.UnreferencedFile{}, Unlisted: true}
	err = g.catalog.HideFiles(ctx, id, precondition, patterns, func(ctx context.Context, versions []catalog.VersionPatterns) (err error) {
		result, err = hideInVersions(ctx, lister, versions, patterns, selected)
		if encoded, _ := json.Marshal(result); len(encoded) <= maxStoredHiddenBytes {
			setStoredBody(ctx, result)
		} else {
			setStoredBody(ctx, unlisted)
		}
		return err
	})
	if errors.Is(err, catalog.ErrRebuilding) && precondition == (video.Precondition{}) {
		setStoredBody(ctx, unlisted)
		result, err = unlisted, g.catalog.HideDuringRebuild(ctx, id, patterns)
	}
	if err != nil {
		return err
	}
	return writeJSON(writer, http.StatusOK, result)
}

// exceedsMatchLimit reports whether a takedown must not match the files against the exclusions of stored patterns.
func (f *packageFiles) exceedsMatchLimit(stored []string) bool {
	count := video.CountWildcardExclusions(stored)
	return count > video.MaxWildcardPatternCount && len(f.unreferenced)+len(f.referenced) > maxExclusionMatchCount/count
}

// listFilesForTakedown is listFiles, but fails if exceedsMatchLimit is true for version.
// Matching every file can then take minutes, and a takedown also works without the files.
func (l *fileLister) listFilesForTakedown(ctx context.Context, version *catalog.VersionPatterns) (*packageFiles, error) {
	files, err := l.readVersionFiles(ctx, version)
	if err != nil {
		return nil, err
	} else if l.canExclude && files.exceedsMatchLimit(version.Patterns) {
		return nil, fmt.Errorf("version %s has over %d pairs of a file and a wildcard exclusion", version.Record.Version, maxExclusionMatchCount)
	}
	return files, files.applyPatterns(version.Patterns)
}

// hideInVersions replaces the patterns of versions so that they omit the files of patterns, which selected has parsed.
func hideInVersions(ctx context.Context, lister *fileLister, versions []catalog.VersionPatterns, patterns []string, selected *video.PublicFiles) (api.HiddenFiles, error) {
	result, isListed := api.HiddenFiles{Hidden: []api.UnreferencedFile{}}, map[string]bool{}
	for index := range versions {
		version := &versions[index]
		hasPatterns := len(version.Patterns) > 0
		if index > 0 && !hasPatterns {
			version.IsExplicit = true
			continue
		}
		files, err := lister.listFilesForTakedown(ctx, version)
		if err != nil {
			if hasPatterns && !lister.canExclude {
				return result, err
			}
			version.Patterns, version.IsExplicit = video.ExcludePatterns(version.Patterns, patterns), true
			result.Unlisted = result.Unlisted || hasPatterns
			continue
		}
		version.IsExplicit = slices.ContainsFunc(files.unreferenced, func(file api.UnreferencedFile) bool { return selected.Contains(file.Path) })
		previous := files.listPublic()
		if files.hideFiles(selected.Contains) == 0 {
			continue
		}
		version.Patterns, _ = lister.encodePublicFiles(files) // Inexact patterns hide more files, which the result lists.
		remaining, err := video.ParseStoredPublicFiles(version.Patterns)
		if err != nil {
			return result, err
		}
		for _, file := range previous {
			if file.Public = false; !isListed[file.Path] && (selected.Contains(file.Path) || !remaining.Contains(file.Path)) {
				result.Hidden, isListed[file.Path] = append(result.Hidden, file), true
			}
		}
	}
	return result, nil
}
