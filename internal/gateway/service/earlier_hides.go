package service

import (
	"context"
	"errors"
	"slices"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/metadata/catalog"
	"github.com/sovira/vodstore/internal/metadata/kv"
)

// recordEarlierHides must precede an upload with patterns. v0.7.0 stored a hide only in the patterns of the existing
// versions, so it puts each selected file that an edit may have removed from them on the deny list.
func (s *Service) recordEarlierHides(ctx context.Context, id string, patterns []string) error {
	selected, err := video.ParseStoredPublicFiles(patterns)
	if err != nil || len(patterns) == 0 {
		return err
	}
	lister, err := s.newFileLister(ctx, fileListingTimeout)
	if err != nil {
		return err
	}
	var hidden []string
	ctx = catalog.WithAttempt(ctx, nil) // The upload needs the receipt.
	files, _, err := s.Catalog.ReadFiles(ctx, id)
	if err == nil {
		hidden = (&fileEditor{lister, files}).listEarlierHides(ctx, selected)
	}
	if len(hidden) > 0 {
		err = s.Catalog.HideFiles(ctx, id, video.Precondition{}, func(ctx context.Context, edit *catalog.FileEdit) error {
			return edit.DenyList.Hide((&fileEditor{lister, edit}).listEarlierHides(ctx, selected), false)
		})
	}
	if errors.Is(err, kv.ErrNotFound) {
		return nil
	}
	return describeEditError(err)
}

// listEarlierHides returns patterns for the selected files that are not public in the last version with them, if its patterns were edited.
func (e *fileEditor) listEarlierHides(ctx context.Context, selected *video.PublicFiles) (patterns []string) {
	if !e.CanExtendDenyList || !e.DenyList.IsIncomplete {
		return nil
	}
	isDecided := map[string]bool{}
	for index := range e.Versions {
		if !slices.ContainsFunc(e.Versions[index:], func(version catalog.VersionPatterns) bool { return version.MayRecordHides() }) {
			break
		}
		files, err := e.listFiles(ctx, &e.Versions[index], &e.DenyList)
		if err != nil { // An upload must be able to replace an unreadable version.
			continue
		}
		for _, file := range files.listSelected(selected) {
			if isDecided[file.Path] || !file.Public && !e.Versions[index].MayRecordHides() {
				continue
			} else if isDecided[file.Path] = true; !file.Public && !file.Denied {
				patterns = append(patterns, api.EscapePattern(file.Path))
			}
		}
	}
	return patterns
}
