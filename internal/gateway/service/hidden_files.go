package service

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"maps"
	"net/http"
	"slices"
	"time"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/metadata/catalog"
	"github.com/sovira/vodstore/internal/metadata/registry"
)

// maxStoredHiddenBytes bounds the list of hidden files in a receipt.
const maxStoredHiddenBytes = 64 << 10

// maxReferencedCount bounds api.HiddenFiles.Referenced.
const maxReferencedCount = 100

// HideFiles adds patterns to the video's deny list, also during a rebuild.
func (s *Service) HideFiles(ctx context.Context, id string, precondition video.Precondition, patterns []string) (result api.HiddenFiles, _ error) {
	if err := video.CheckNewPatterns(patterns, nil); err != nil {
		return result, api.NewProblem(http.StatusBadRequest, "%s", err)
	}
	lister, err := s.newFileLister(ctx, optionalListingTimeout)
	if err != nil {
		return result, err
	}
	err = s.Catalog.HideFiles(ctx, id, precondition, func(ctx context.Context, edit *catalog.FileEdit) (err error) {
		result, err = (&fileEditor{lister, edit}).hideCheckedPatterns(ctx, patterns)
		stored := result
		if encoded, _ := json.Marshal(result); len(encoded) > maxStoredHiddenBytes {
			stored.Hidden, stored.Unlisted = []api.UnreferencedFile{}, true
		}
		SetStoredBody(ctx, stored)
		return err
	})
	if errors.Is(err, registry.ErrRebuilding) && precondition == (video.Precondition{}) {
		result = api.HiddenFiles{Hidden: []api.UnreferencedFile{}, Unlisted: true}
		SetStoredBody(ctx, result)
		err = s.Catalog.HideDuringRebuild(ctx, id, patterns)
	}
	return result, describeEditError(err)
}

func describeEditError(err error) error {
	if errors.Is(err, video.ErrDenyListFull) || errors.Is(err, catalog.ErrEditTooLarge) {
		return api.NewProblem(http.StatusConflict, "%s", err)
	}
	return err
}

// fileEditor is one pass of an edit of a video's public files.
type fileEditor struct {
	*fileLister
	*catalog.FileEdit
}

// hideCheckedPatterns refuses patterns unless each matches a file of a version or was hidden before. It cannot if a version is unreadable.
func (e *fileEditor) hideCheckedPatterns(ctx context.Context, patterns []string) (api.HiddenFiles, error) {
	result := api.HiddenFiles{Hidden: []api.UnreferencedFile{}, StoredVersionsOnly: !e.CanExtendDenyList}
	matcher, startedAt := video.NewPatternMatcher(patterns), time.Now()
	isUnmatched, isListed, isUnreadable := map[string]bool{}, map[string]bool{}, false
	for _, pattern := range patterns {
		if !e.DenyList.HasVerifiedEntry(pattern) {
			isUnmatched[pattern] = true
		}
	}
	for index := range e.Versions {
		version := &e.Versions[index]
		if len(version.Patterns) == 0 && len(isUnmatched) == 0 {
			continue
		}
		files, err := e.readVersionFiles(ctx, version)
		served, parseErr := video.ParseServedFiles(version.Patterns, &e.DenyList)
		if err != nil || parseErr != nil {
			isUnreadable, result.Unlisted = true, result.Unlisted || len(version.Patterns) > 0
			continue
		}
		for fileIndex, file := range files.listAll() {
			if !matcher.Hides(file.Path) {
				continue
			}
			isReferenced := fileIndex >= len(files.unreferenced)
			if isReferenced && len(result.Referenced) < maxReferencedCount && !slices.Contains(result.Referenced, file.Path) {
				result.Referenced = append(result.Referenced, file.Path)
			}
			if isReferenced && !served.HasLiteral(file.Path) { // It has no file link, which is all that a hide could end.
				continue
			}
			for patternIndex := range matcher.FindEntries(file.Path) {
				delete(isUnmatched, patterns[patternIndex])
			}
			if time.Since(startedAt) > 2*optionalListingTimeout { // Thousands of stored wildcards must not delay a takedown.
				result.Unlisted = true
			} else if !isListed[file.Path] && served.Contains(file.Path) {
				result.Hidden, isListed[file.Path] = append(result.Hidden, api.UnreferencedFile{Path: file.Path, Size: file.Size}), true
			}
		}
	}
	unmatched := slices.Sorted(maps.Keys(isUnmatched))
	if len(unmatched) > 0 && !isUnreadable {
		problem := api.NewProblem(http.StatusUnprocessableEntity, "nothing was hidden: %d of %d patterns, such as %+.200q, match no file of any version of video %q, except playlists and what they reference, which every stream can fetch",
			len(unmatched), len(patterns), unmatched[0], e.Versions[0].Record.ID)
		problem.Unmatched = unmatched
		return result, problem
	}
	result.Unlisted = result.Unlisted || len(unmatched) > 0
	if !e.CanExtendDenyList {
		e.DenyList.IsIncomplete = true
		e.excludeFiles(ctx, e.Versions, matcher, patterns)
		return result, nil
	}
	e.checkInheritedPatterns(ctx)
	verified := slices.DeleteFunc(slices.Clone(patterns), func(pattern string) bool { return isUnmatched[pattern] })
	return result, cmp.Or(e.DenyList.Hide(verified, false), e.DenyList.Hide(unmatched, true))
}

// checkInheritedPatterns marks a new list as incomplete if a track edit may have copied patterns that recorded a hide.
func (e *fileEditor) checkInheritedPatterns(ctx context.Context) {
	if current := &e.Versions[0]; e.DenyList.Sequence == 0 && hasPredecessor(current.Record) {
		files, err := e.readVersionFiles(ctx, current)
		e.DenyList.IsIncomplete = e.DenyList.IsIncomplete || err != nil || files.isTitle
	}
}

// excludeFiles removes the files of matcher from the patterns of versions. An unreadable version excludes patterns, which must cover them.
func (e *fileEditor) excludeFiles(ctx context.Context, versions []catalog.VersionPatterns, matcher *video.DenyMatcher, patterns []string) {
	for index := range versions {
		version := &versions[index]
		if version.IsExplicit = !e.CanExtendDenyList; len(version.Patterns) == 0 {
			continue
		}
		if files, err := e.listFiles(ctx, version, &video.DenyList{}); err != nil {
			version.Patterns = video.ExcludePatterns(version.Patterns, video.AddNormalForms(patterns))
		} else if files.hideFiles(matcher.Hides) > 0 {
			version.Patterns, _ = files.encodePatterns(version.Patterns) // Inexact patterns hide more files.
		}
	}
}
