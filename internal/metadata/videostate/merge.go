package videostate

import (
	"fmt"
	"slices"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/metadata/schema"
)

// MergeInput has the two states of an ID after a promotion.
type MergeInput struct {
	Local, Former *Snapshot
	// Divergence is that of the local site. Merge sets its Current and its Availability, which the steps toward the result must store.
	Divergence *Divergence
	// MayLackDeletes means that the promotion is so old that either site may have forgotten a later delete.
	MayLackDeletes bool
}

type merger struct {
	MergeInput
	base                      *Base
	localWrites, formerWrites Writes
	merged                    Snapshot
	conflicts                 []string
}

// Merge returns what a promoted site is to have, given the state of the former primary. Writes of one side alone are kept.
// If both have written, the local content stays current, the other is retained, and the takedowns of both apply; conflicts then describes that.
// It reads no time, and gives the same result after any of the steps toward that.
func Merge(input MergeInput) (merged *Snapshot, conflicts []string) {
	divergence := input.Divergence
	m := &merger{MergeInput: input, base: &divergence.Base, localWrites: divergence.Writes, formerWrites: divergence.Base.FindWrites(input.Former), merged: *input.Local}
	if recorded := input.Former.Divergence; recorded != nil && recorded.Epoch == divergence.Epoch && !divergence.IsMerged {
		m.formerWrites = recorded.Writes
	}
	if divergence.Current == nil {
		divergence.Current = new(NewBase(input.Local).Current)
	}
	if divergence.Availability == nil {
		divergence.Availability = new(input.Local.GetAvailability())
	}
	m.selectCurrent()
	m.mergeAvailability()
	m.mergeVersions()
	m.mergeDenyLists()
	return &m.merged, m.conflicts
}

func (m *merger) addConflict(format string, arguments ...any) {
	m.conflicts = append(m.conflicts, fmt.Sprintf(format, arguments...))
}

func (m *merger) selectCurrent() {
	theirs, local, former := m.Former.Current, &m.localWrites, &m.formerWrites
	hasFormerVersion := theirs != nil && former.HasVersion
	if former.HasDelete && !m.hasSameLastDelete() {
		m.merged.DeletionOrder, m.merged.Deleter, m.merged.Deletion = max(m.Local.DeletionOrder, m.Former.DeletionOrder), m.Former.Deleter, m.Former.Deletion
	}
	switch {
	case local.IsDeleted:
		// The record of the delete may have expired, and the mirror needs it.
		if m.merged.DeletionOrder = max(1, m.merged.DeletionOrder); hasFormerVersion {
			m.addConflict("the former primary has version %s of a video that was deleted here; its trash keeps it", theirs.GetPublicVersion())
		} else if theirs != nil && (former.HasDelete || former.HasAvailability || former.HasFiles || slices.ContainsFunc(m.Former.Versions, m.isNew)) {
			m.addConflict("the former primary has changed a video that was deleted here; it stays in the trash")
		}
	case !local.HasVersion && former.IsDeleted:
		if m.merged.Current, m.merged.TrashEntry = nil, m.Former.TrashEntry; m.base.Current != (video.Version{}) && (local.HasAvailability || local.HasFiles) {
			m.addConflict("the former primary has deleted a video that was changed here; it is in the trash")
		}
	case !local.HasVersion:
		if hasFormerVersion || theirs != nil && theirs.Version.IsSibling(*m.Divergence.Current) && !m.Divergence.IsMerged {
			m.merged.Current = theirs
		}
	case m.hasFormerDeleted(*m.Divergence.Current) && theirs == nil:
		m.merged.Current = nil
		m.addConflict("the former primary has deleted the version that was restored here; it is in the trash")
	case m.hasFormerDeleted(*m.Divergence.Current):
		m.merged.Current = theirs
		m.addConflict("the former primary has deleted the version that was restored here; its own is current, with the restrictions of both")
	case former.IsDeleted:
		m.addConflict("the former primary has deleted a video that was replaced here; the new version stays, and the deleted ones are in the trash")
	case theirs != nil && (former.HasVersion || former.HasDelete) && !theirs.Version.IsSibling(*m.Divergence.Current):
		m.addConflict("both sites have written; version %s of the former primary is retained, or in a trash if it was taken down here", theirs.GetPublicVersion())
	}
}

// hasSameLastDelete reports whether the last delete of the former primary is the one that has made the last entry of the local trash. Each site has its own order for it.
func (m *merger) hasSameLastDelete() bool {
	deletedAt := m.Former.Deletion.DeletedAt
	return !deletedAt.IsZero() && deletedAt.Equal(m.Local.Deletion.DeletedAt) && m.Former.Deletion.RepeatedAt.IsZero() && m.Former.findLastDeleted() != nil
}

// isNew disregards the trash, which a mirror does not copy.
func (m *merger) isNew(version SnapshotVersion) bool {
	return m.base.findVersion(version.Version) == nil && !m.Former.IsTrashed(&version)
}

// hasFormerDeleted reports whether a delete of the former primary that was not mirrored covers version.
func (m *merger) hasFormerDeleted(version video.Version) bool {
	shared, theirs, ours := m.base.findVersion(version), m.Former.FindVersion(version), m.Local.FindVersion(version)
	if theirs != nil {
		return m.Former.IsTrashed(theirs) && (m.formerWrites.HasDelete || shared != nil && !shared.IsTrashed)
	}
	isOfCurrentVideo := m.Former.Current != nil && ours != nil && ours.FirstCreatedAt.Equal(m.Former.Current.FirstCreatedAt)
	// The base lacks a version that was deleted before its copy.
	precedesBase := ours != nil && schema.EncodeTime(ours.CreatedAt) <= min(m.base.Orders.Deletion, m.Local.DeletionOrder)
	return (shared != nil || precedesBase) && m.formerWrites.HasDelete && !isOfCurrentVideo
}

// mergeAvailability applies to the version that selectCurrent has selected, whichever that is, or else to the trash.
// A write of a version counts as one of the availability, because a release on the other site has not seen that version.
func (m *merger) mergeAvailability() {
	availability, theirs, local, former := *m.Divergence.Availability, m.Former.GetAvailability(), &m.localWrites, &m.formerWrites
	switch {
	case !former.HasAvailability && !former.HasVersion || availability.Equal(theirs):
	case !local.HasAvailability && !local.HasVersion && !local.IsDeleted && (m.Former.Current != nil || m.Former.TrashEntry != video.Version{}):
		availability = theirs
	default:
		if availability = availability.Intersect(theirs); m.merged.Current != nil {
			m.addConflict("the sites have different availabilities; the restrictions of both apply")
		}
	}
	if m.merged.Current == nil {
		m.merged.DeletedAvailability = availability
		return
	} else if former.HasDelete {
		m.merged.DeletedAvailability = m.Former.DeletedAvailability
	}
	current := *m.merged.Current
	switch {
	case former.hasPurged(current.Version) || local.hasPurged(current.Version):
		availability.IsWithdrawn = true
		m.addConflict("one site has purged version %s, which is current on the other; the video is withdrawn", current.GetPublicVersion())
	case m.MayLackDeletes && (m.Former.IsUnknown() && current.Version.IsSibling(m.base.Current) || m.Divergence.IsEstimate && m.base.Current == (video.Version{}) && !local.HasVersion):
		availability.IsWithdrawn = true
		m.addConflict(conflictOfForgottenDelete)
	}
	current.Availability, m.merged.Current = availability, &current
}

// mergeVersions decides for each version whether it is stored, whether it is in the trash, and which patterns it has.
func (m *merger) mergeVersions() {
	m.merged.Versions, m.merged.Removed, m.merged.Expired = nil, nil, nil
	for _, ours := range m.Local.Versions {
		if m.formerWrites.hasPurged(ours.Version) && !m.isCurrent(ours.Version) {
			m.merged.Removed = append(m.merged.Removed, ours.Version)
			continue
		}
		shared, theirs := m.base.findVersion(ours.Version), m.Former.FindVersion(ours.Version)
		if ours.IsTrashed = m.hasFormerDeleted(ours.Version) || ours.IsTrashed && (theirs == nil || !m.mayServe(theirs)); theirs == nil {
			m.merged.Versions = append(m.merged.Versions, ours)
			continue
		}
		if ours.Availability = (video.Availability{}); m.formerWrites.HasAvailability || m.formerWrites.HasDelete {
			ours.Availability = theirs.Availability
		}
		switch {
		case theirs.HasPatterns(ours.Patterns):
		case shared == nil || hashPatterns(ours.Patterns) == shared.PatternHash:
			ours.Patterns, ours.OmittedPatternHash = theirs.Patterns, theirs.OmittedPatternHash
		case theirs.getPatternHash() != shared.PatternHash:
			m.addConflict("both sites have changed the public files; those of this site stay")
		}
		m.merged.Versions = append(m.merged.Versions, ours)
	}
	for _, theirs := range m.Former.Versions {
		if m.Local.FindVersion(theirs.Version) == nil {
			m.addFormerVersion(theirs)
		}
	}
}

func (m *merger) isCurrent(version video.Version) bool {
	return m.merged.Current != nil && m.merged.Current.Version.IsSibling(version)
}

// mayServe reports whether a version that the former primary serves has been neither taken down here, nor decided by an earlier merge.
func (m *merger) mayServe(theirs *SnapshotVersion) bool {
	shared := m.base.findVersion(theirs.Version)
	isDeletedHere := m.localWrites.HasDelete && (m.merged.Current == nil || !theirs.FirstCreatedAt.Equal(m.merged.Current.FirstCreatedAt))
	isDecided := m.Divergence.IsMerged && shared != nil && !shared.IsTrashed
	return !m.Former.IsTrashed(theirs) && !isDeletedHere && !isDecided && !m.localWrites.hasPurged(theirs.Version)
}

// addFormerVersion takes one that the local site lacks. The former primary's trash keeps those that are not copied.
func (m *merger) addFormerVersion(theirs SnapshotVersion) {
	current := m.Former.Current
	theirs.IsTrashed = !m.mayServe(&theirs)
	if current != nil && current.Version == theirs.Version && m.formerWrites.HasVersion {
		theirs.IsConflicting, theirs.CreatedAt, theirs.CommitOrder, theirs.FragmentBytes = true, current.CreatedAt, current.GetCommitOrder(), current.FragmentBytes
	} else if !m.formerWrites.HasAvailability && !m.formerWrites.HasDelete {
		theirs.Availability = video.Availability{}
	}
	m.merged.Versions = append(m.merged.Versions, theirs)
}

// mergeDenyLists lets a publish apply only to the versions that its site has had, as it does without a failover.
func (m *merger) mergeDenyLists() {
	list, theirs := &m.merged.DenyList, &m.Former.DenyList
	isCurrentShared := m.merged.Current == nil || m.Former.FindVersion(m.merged.Current.Version) != nil
	switch {
	case !m.formerWrites.HasFiles:
	case !m.localWrites.HasFiles && isCurrentShared && theirs.Sequence > 0:
		*list = *theirs
	default:
		if _, isFull := list.AddHides(theirs); isFull {
			m.addConflict("the hidden files of both sites exceed the limit of one list; all files are hidden")
		} else if m.merged.Current != nil && hashDenyList(&m.Local.DenyList) != hashDenyList(theirs) && (m.localWrites.HasFiles || hashDenyList(list) != hashDenyList(theirs)) {
			m.addConflict("the sites have different hidden files; the hides of both apply")
		}
	}
	publishedHere, publishedThere := listEndedHides(theirs, list), listEndedHides(&m.Local.DenyList, list)
	for index := range m.merged.Versions {
		if version := &m.merged.Versions[index]; m.Former.FindVersion(version.Version) == nil {
			version.Patterns = video.ExcludePatterns(version.Patterns, publishedThere)
		} else if m.base.findVersion(version.Version) == nil {
			version.Patterns = video.ExcludePatterns(version.Patterns, publishedHere)
		}
	}
}

// listEndedHides returns the patterns of the entries of list that hide a file which successor may not.
func listEndedHides(list, successor *video.DenyList) (patterns []string) {
	exceptions := make(map[string][]string, len(successor.Entries))
	for _, entry := range successor.Entries {
		exceptions[entry.Pattern] = entry.Exceptions
	}
	for _, entry := range list.Entries {
		later, found := exceptions[entry.Pattern]
		if !found || slices.ContainsFunc(later, func(exception string) bool { return !slices.Contains(entry.Exceptions, exception) }) {
			patterns = append(patterns, entry.Pattern)
		}
	}
	return video.AddNormalForms(patterns)
}
