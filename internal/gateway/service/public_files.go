package service

import (
	"context"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strconv"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/metadata/catalog"
)

// ListPublicFiles describes the files of the current version.
func (s *Service) ListPublicFiles(ctx context.Context, id string) (*api.PublicFiles, error) {
	placement, stored, err := s.Catalog.GetCurrentPatterns(ctx, id)
	if err != nil {
		return nil, err
	}
	files, err := s.readMarkedFiles(ctx, placement, stored)
	if err != nil {
		return nil, err
	}
	list := &api.PublicFiles{
		VideoID: id, Version: placement.GetPublicVersion().String(), Revision: formatPatternRevision(stored),
		Patterns: files.listPatterns(stored.Patterns), Unreferenced: files.unreferenced,
		// Neither v0.6.0 nor a marker distinguishes a track edit from the upload of a title over another version.
		MayBeInherited: files.isTitle && hasPredecessor(&placement.Record),
	}
	denyList := stored.GetDenyList()
	list.HidesAreListed = denyList.Sequence > 0 && (!denyList.IsIncomplete || !stored.IsEdited() && !list.MayBeInherited)
	for _, entry := range denyList.Entries {
		list.HiddenPatterns = append(list.HiddenPatterns, entry.Pattern)
	}
	return list, nil
}

func hasPredecessor(record *video.Record) bool { return !record.CreatedAt.Equal(record.FirstCreatedAt) }

func formatPatternRevision(version *catalog.VersionPatterns) string {
	return strconv.FormatInt(version.GetRevision(), 10)
}

// UpdatePublicFiles takes the parsed update.Patterns as selected.
func (s *Service) UpdatePublicFiles(ctx context.Context, id string, precondition video.Precondition, update *api.PublicFilesUpdate, selected *video.PublicFiles) error {
	if update.KeepHidden && !update.Additive {
		return api.NewProblem(http.StatusBadRequest, "keep_hidden requires additive")
	}
	timeout := optionalListingTimeout
	_, sizeErr := video.ParsePublicFiles(update.Patterns)
	if update.Additive || sizeErr != nil {
		timeout = fileListingTimeout
	}
	lister, err := s.newFileLister(ctx, timeout)
	if err != nil {
		return err
	}
	err = s.Catalog.EditFiles(ctx, id, precondition, func(ctx context.Context, edit *catalog.FileEdit) error {
		return (&fileEditor{lister, edit}).applyUpdate(ctx, update, selected, sizeErr != nil)
	})
	return describeEditError(err)
}

// applyUpdate takes the parsed update.Patterns. isLong means that they exceed the limits of a stored list.
func (e *fileEditor) applyUpdate(ctx context.Context, update *api.PublicFilesUpdate, selected *video.PublicFiles, isLong bool) error {
	current := &e.Versions[0]
	if revision := formatPatternRevision(current); update.IfRevision != "" && update.IfRevision != revision {
		return fmt.Errorf("%w: if_revision is %.40q, but the public files of video %q have revision %q", video.ErrPreconditionFailed, update.IfRevision, current.Record.ID, revision)
	} else if err := video.CheckNewPatterns(update.Patterns, current.Patterns); err != nil {
		return api.NewProblem(http.StatusBadRequest, "%s", err)
	}
	if e.checkInheritedPatterns(ctx); update.Additive {
		return e.publishFiles(ctx, update, selected)
	}
	unlisted, err := e.withdrawOtherFiles(ctx, selected)
	if err != nil {
		return err
	} else if isLong { // The list is stored as the files that it selects.
		current.Patterns = []string{}
		return e.publishFiles(ctx, update, selected)
	}
	current.Patterns = update.Patterns
	if err := e.endHides(ctx, update, selected); err != nil || len(unlisted) == 0 {
		return err
	}
	// Either update.Patterns is empty, or the current version is unreadable, which endHides accepts only for an empty deny list.
	return e.DenyList.HideExcept(unlisted, update.Patterns)
}

// publishFiles adds the files of selected to the public files of the current version.
func (e *fileEditor) publishFiles(ctx context.Context, update *api.PublicFilesUpdate, selected *video.PublicFiles) error {
	current, previous := &e.Versions[0], e.DenyList
	if !update.KeepHidden {
		if err := e.endHides(ctx, update, selected); err != nil {
			return err
		}
	}
	// The patterns then omit the files that were hidden and are not selected, which a removed entry may have covered too.
	files, err := e.listFiles(ctx, current, &previous)
	if err != nil || files.publishFiles(selected) == 0 && e.DenyList.HasSameContent(&previous) {
		return err
	}
	var isExact bool
	if current.Patterns, isExact = files.encodePatterns(slices.Concat(current.Patterns, update.Patterns)); !isExact {
		return api.NewProblem(http.StatusBadRequest, "the paths of the public files of video %q would exceed the limits of a list: publish whole directories", current.Record.ID)
	}
	return nil
}

// endHides takes the current version's files of selected off the deny list. They stay hidden in the retained versions.
func (e *fileEditor) endHides(ctx context.Context, update *api.PublicFilesUpdate, selected *video.PublicFiles) error {
	if len(e.DenyList.Entries) == 0 || len(update.Patterns) == 0 {
		return nil
	}
	files, err := e.readVersionFiles(ctx, &e.Versions[0])
	if err != nil {
		return err
	}
	var filePaths []string
	for _, file := range files.listSelected(selected) {
		filePaths = append(filePaths, file.Path)
	}
	previous := e.DenyList.NewMatcher()
	changed, err := e.DenyList.Publish(update.Patterns, filePaths, update.Additive)
	if len(changed) > 0 {
		e.excludeFiles(ctx, e.Versions[1:], previous, changed)
	}
	return err
}

// withdrawOtherFiles hides the public files that public, the next list of the current version, omits.
// A file that the current version neither has nor selected stays public in the retained versions, unless public is empty.
// unlisted has the patterns that the deny list still needs, because a version is unreadable.
func (e *fileEditor) withdrawOtherFiles(ctx context.Context, public *video.PublicFiles) (unlisted []string, _ error) {
	patterns, isCurrent := e.Versions[0].Patterns, map[string]bool{}
	current, currentErr := e.listFiles(ctx, &e.Versions[0], &e.DenyList)
	if currentErr == nil {
		patterns = current.listPatterns(patterns)
		for _, file := range current.listAll() {
			isCurrent[file.Path] = true
		}
	}
	previous, err := video.ParseStoredPublicFiles(patterns)
	if err != nil {
		return nil, err
	}
	coversAllPaths, usesDenyList := currentErr != nil || public.CountPatterns() == 0, e.CanExtendDenyList && currentErr == nil
	isWithdrawn := map[string]bool{}
	withdrawFiles := func(files []api.UnreferencedFile, isListed func(filePath string) bool) (changedCount int) {
		return setPublic(files, func(filePath string) bool {
			isOmitted := (coversAllPaths || isCurrent[filePath] || previous.Contains(filePath)) && !isListed(filePath)
			isWithdrawn[filePath] = isWithdrawn[filePath] || isOmitted
			return isOmitted
		}, false)
	}
	for index := range e.Versions {
		version := &e.Versions[index]
		if version.IsExplicit = !usesDenyList; len(version.Patterns) == 0 {
			continue
		}
		if files, err := e.listFiles(ctx, version, &e.DenyList); err != nil {
			if coversAllPaths {
				unlisted = append(unlisted, video.ListCoveringPatterns(version.Patterns)...)
			}
			version.Patterns = video.RestrictPatterns(version.Patterns, public)
		} else if withdrawFiles(files.unreferenced, public.Contains)+withdrawFiles(files.referenced, public.HasLiteral) > 0 && !usesDenyList {
			version.Patterns, _ = files.encodePatterns(version.Patterns) // Inexact patterns hide more files.
		}
	}
	if !e.CanExtendDenyList {
		e.DenyList.IsIncomplete = true
		return nil, nil
	} else if usesDenyList {
		return unlisted, e.hidePaths(isWithdrawn)
	}
	for filePath, isOmitted := range isWithdrawn {
		if isOmitted {
			unlisted = append(unlisted, api.EscapePattern(filePath))
		}
	}
	return unlisted, nil
}

// hidePaths adds the selected paths to the deny list, or their directories and common prefixes if they are too many.
// isSelected also has the paths that stay public.
func (e *fileEditor) hidePaths(isSelected map[string]bool) error {
	var patterns []string
	selection := packageFiles{unreferenced: []api.UnreferencedFile{{}}} // The empty path is not selected, so neither is *.
	for _, filePath := range slices.Sorted(maps.Keys(isSelected)) {
		if selection.unreferenced = append(selection.unreferenced, api.UnreferencedFile{Path: filePath, Public: isSelected[filePath]}); isSelected[filePath] {
			patterns = append(patterns, api.EscapePattern(filePath))
		}
	}
	if e.DenyList.Hide(patterns, false) == nil {
		return nil
	}
	return e.DenyList.Hide(selection.buildPatterns(), false)
}
