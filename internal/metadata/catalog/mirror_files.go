package catalog

import (
	"context"
	"errors"
	"slices"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/metadata/kv"
	"github.com/sovira/vodstore/internal/metadata/videostate"
)

const (
	// maxFileStepBytes fits maxBytesPerEdit together with the markers, and so does any single list.
	maxFileStepBytes = 512 << 10
	// versionOverheadBytes covers the keys of one version's patterns and their purge event.
	versionOverheadBytes = 1 << 10
)

// patternUpdate replaces the patterns of one of FileEdit.Versions.
type patternUpdate struct {
	version  *VersionPatterns
	patterns []string
}

// prepareFileStep copies the deny list and the patterns of all versions, and reports whether no further step follows.
func (m *mirroring) prepareFileStep(ctx context.Context) (next *change, isLast bool, err error) {
	files, conditions, err := m.readFileEdit(ctx, m.id, video.Precondition{})
	if errors.Is(err, kv.ErrNotFound) {
		return nil, false, errNoCurrentVersion
	} else if err != nil {
		return nil, false, err
	}
	guard, site, err := m.prepareGuard(ctx)
	if err != nil {
		return nil, false, err
	}
	target, err := m.resolveTarget(ctx, site)
	if err != nil || target.IsUnknown() {
		return nil, true, err
	}
	m.result.MissingPatterns = m.findMissingPatterns(files, target)
	isChanged, isLast := m.editFileStep(files, target)
	if !isChanged {
		return nil, true, nil
	}
	if next, _, err = m.prepareFileChange(ctx, m.id, files, conditions); err != nil {
		return nil, false, err
	}
	return m.addGuard(ctx, next, guard), isLast, nil
}

// findMissingPatterns returns the first version of the source whose omitted patterns differ from the stored ones, or nil.
// A merge may store fewer patterns than its source has, so it skips the versions that earlier requests have covered.
func (m *mirroring) findMissingPatterns(files *FileEdit, target *videostate.Snapshot) *video.Version {
	for index, listed := range m.Source.Versions {
		if listed.OmittedPatternHash == 0 || m.IsMerge && index < m.Source.PatternStartIndex {
			continue
		}
		mirrored := target.FindVersion(listed.Version)
		if mirrored != nil && mirrored.OmittedPatternHash != 0 && slices.ContainsFunc(files.Versions, func(stored VersionPatterns) bool {
			return stored.Record.Version.IsSibling(listed.Version) && !mirrored.HasPatterns(stored.Patterns)
		}) {
			return &listed.Version
		}
	}
	return nil
}

// editFileStep moves files toward target by one transaction. A larger change adds the hides first, then replaces the
// patterns, and removes hides last, so that no step publishes a file which neither state does.
func (m *mirroring) editFileStep(files *FileEdit, target *videostate.Snapshot) (isChanged, isLast bool) {
	list := files.DenyList
	list.Entries = target.DenyList.Entries
	list.IsIncomplete = target.DenyList.IsIncomplete || target.DenyList.Sequence == 0 && list.IsIncomplete
	hasSameHides := slices.EqualFunc(files.DenyList.Entries, list.Entries, func(a, b video.DenyEntry) bool {
		return a.Pattern == b.Pattern && slices.Equal(a.Exceptions, b.Exceptions)
	})
	updates := m.listPatternUpdates(files, target, !hasSameHides && len(files.DenyList.Entries) > 0)
	if hasSameHides && len(updates) == 0 {
		return false, true
	}
	listBytes := 0
	if !list.HasSameContent(&files.DenyList) {
		listBytes = list.CountBytes()
	}
	if isLast = m.result.MissingPatterns == nil && countFittingUpdates(updates, listBytes) == len(updates); isLast {
		files.DenyList = list
	} else {
		if files.DenyList.Sequence == 0 { // This step creates the list.
			files.DenyList.IsIncomplete = list.IsIncomplete
		}
		if hasNewHides, _ := files.DenyList.AddHides(&list); hasNewHides {
			return true, false
		} else if len(updates) == 0 {
			return false, true
		}
		updates = updates[:max(1, countFittingUpdates(updates, 0))]
	}
	for _, update := range updates {
		update.version.Patterns = update.patterns
	}
	return true, isLast
}

// listPatternUpdates removes outdated patterns whose successors target omits, because the next step may release the video.
// A merge keeps them, since it compares them with its base.
func (m *mirroring) listPatternUpdates(files *FileEdit, target *videostate.Snapshot, removesHides bool) (updates []patternUpdate) {
	for index := range files.Versions {
		version := &files.Versions[index]
		mirrored := target.FindVersion(version.Record.Version)
		switch {
		case mirrored == nil && removesHides && len(version.Patterns) > 0: // The source could not copy the entries that it has removed into these patterns.
			updates = append(updates, patternUpdate{version, nil})
		case mirrored != nil && (mirrored.OmittedPatternHash == 0 || !m.IsMerge && len(version.Patterns) > 0) && !mirrored.HasPatterns(version.Patterns):
			updates = append(updates, patternUpdate{version, mirrored.Patterns})
		}
	}
	return updates
}

// countFittingUpdates returns the length of the prefix of updates that fits a step which already has byteCount.
func countFittingUpdates(updates []patternUpdate, byteCount int) int {
	for index, update := range updates {
		if byteCount += videostate.CountPatternBytes(update.patterns) + versionOverheadBytes; byteCount > maxFileStepBytes {
			return index
		}
	}
	return len(updates)
}
