package videostate

import (
	"fmt"
	"slices"
	"time"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/metadata/schema"
)

// maxCommitDelay bounds how far the order of a write may precede its entry in the change log.
const maxCommitDelay = 15 * time.Second

// mergedAddress marks a delete that a merge has applied, unlike one of a client.
const mergedAddress = "former primary"

// getOrder returns the order of the last write of the ID, apart from its files.
func (s *Snapshot) getOrder() uint64 {
	if s.Current == nil {
		return s.DeletionOrder
	}
	return max(s.DeletionOrder, s.Current.GetCommitOrder())
}

// merger has the two states of an ID after a promotion.
type merger struct {
	local, former *Snapshot
	// A local order from promotionOrder is that of a client's write. A former one below mirroredOrder has been mirrored.
	promotionOrder, mirroredOrder uint64
	merged                        Snapshot
	conflicts                     []string
}

// Merge returns what a promoted site is to have, given the state of the former primary. Writes of one side alone are kept.
// If both have written, the local content stays current, the other is retained, and the takedowns of both apply; conflicts then describes that.
func Merge(local, former *Snapshot, site video.Site) (merged *Snapshot, conflicts []string) {
	m := &merger{local: local, former: former, promotionOrder: schema.EncodeTime(site.Since), merged: *local}
	if !site.MirroredUntil.IsZero() {
		m.mirroredOrder = schema.EncodeTime(site.MirroredUntil.Add(-maxCommitDelay))
	}
	m.mergeVersions()
	m.mergePatterns()
	m.mergeDenyLists()
	return &m.merged, m.conflicts
}

func (m *merger) addConflict(format string, arguments ...any) {
	m.conflicts = append(m.conflicts, fmt.Sprintf(format, arguments...))
}

func (m *merger) mergeVersions() {
	ours, theirs := m.local.Current, m.former.Current
	isUnknown := theirs != nil && m.local.FindVersion(theirs.Version) == nil && !m.local.HasRemoved(theirs.Version)
	switch hasWritten := m.former.getOrder() > 0 && m.former.getOrder() >= m.mirroredOrder; {
	case !hasWritten && !isUnknown:
	case theirs != nil && m.local.HasRemoved(theirs.Version):
		m.addConflict("the former primary has version %s, which was destroyed here", theirs.GetPublicVersion())
		if ours != nil && m.hasTakenDown(ours) {
			m.adoptRestricted(*ours, video.Availability{IsWithdrawn: true})
		}
	case m.local.getOrder() < m.promotionOrder, ours == nil && isUnknown && schema.EncodeTime(theirs.FirstCreatedAt) > m.local.DeletionOrder:
		m.adoptState(theirs)
	case ours == nil && isUnknown && m.local.Deleter.Address == mergedAddress:
		m.adoptRestricted(*theirs, m.local.DeletedAvailability) // An earlier step has applied the delete that preceded it.
		m.addConflict("the former primary has deleted the video, and its next one is current, with the restrictions of both")
	case ours == nil && isUnknown:
		m.addConflict("the former primary has version %s of a video that was deleted here; its trash keeps it", theirs.GetPublicVersion())
	case ours == nil:
	case theirs != nil && m.hasTakenDown(ours):
		m.adoptRestricted(*theirs, ours.Availability)
		m.addConflict("the former primary has deleted or purged the version that was changed here; its own is current, with the restrictions of both")
	case m.hasTakenDown(ours):
		m.adoptState(nil)
		m.addConflict("the former primary has deleted a video that was changed here; it is in the trash")
	case theirs == nil:
		if m.former.DeletionOrder > m.local.DeletionOrder && m.former.DeletionOrder > schema.EncodeTime(ours.FirstCreatedAt) {
			m.addConflict("the former primary has deleted a video that was replaced or undeleted here; it stays")
		}
	default:
		m.mergeLiveVersions(*ours, theirs, isUnknown, hasWritten)
	}
}

func (m *merger) adoptState(current *video.Record) {
	m.merged.Current, m.merged.DeletionOrder, m.merged.Deleter, m.merged.DeletedAvailability = current, m.former.DeletionOrder, m.former.Deleter, m.former.DeletedAvailability
	m.merged.Deleter.Address = mergedAddress
}

func (m *merger) adoptRestricted(current video.Record, availability video.Availability) {
	current.Availability = current.Availability.Intersect(availability)
	m.adoptState(&current)
}

// hasTakenDown reports whether a purge or a delete of the former primary that was not mirrored covers the bytes of ours.
func (m *merger) hasTakenDown(ours *video.Record) bool {
	isDeleted := m.former.Current == nil || !m.former.Current.FirstCreatedAt.Equal(ours.FirstCreatedAt)
	return m.former.Current != nil && m.former.HasRemoved(ours.Version) ||
		isDeleted && m.former.DeletionOrder > m.local.DeletionOrder && schema.EncodeTime(ours.CreatedAt) < min(m.promotionOrder, m.former.DeletionOrder)
}

func (m *merger) mergeLiveVersions(ours video.Record, theirs *video.Record, isUnknown, hasWritten bool) {
	if isUnknown {
		m.merged.Conflicting = theirs
		m.addConflict("both sites have written; version %s of the former primary is retained", theirs.GetPublicVersion())
	} else if !ours.Version.IsSibling(theirs.Version) && video.IsLaterCommit(theirs.GetCommitOrder(), schema.EncodeTime(theirs.CreatedAt)) {
		m.addConflict("both sites may have written; the former primary had version %s", theirs.GetPublicVersion())
	}
	if hasWritten && ours.FirstCreatedAt.Equal(theirs.FirstCreatedAt) && theirs.Availability.Restricts(ours.Availability) {
		ours.Availability, m.merged.Current = ours.Availability.Intersect(theirs.Availability), &ours
		m.addConflict("both sites may have changed the availability; the restrictions of both apply")
	}
}

func (m *merger) mergePatterns() {
	m.merged.Versions = nil
	for _, ours := range m.local.Versions {
		theirs := m.former.FindVersion(ours.Version)
		switch {
		case m.former.HasRemoved(ours.Version) && (m.merged.Current == nil || m.local.Current == nil || m.local.Current.Version != ours.Version):
			m.merged.Removed = append(slices.Clip(m.merged.Removed), ours.Version)
			continue
		case theirs == nil || slices.Equal(ours.Patterns, theirs.Patterns):
		case uint64(ours.PatternOrder) < m.promotionOrder:
			ours.Patterns = theirs.Patterns
		case uint64(theirs.PatternOrder) >= m.mirroredOrder:
			m.addConflict("both sites may have changed the public files; those of this site stay")
		}
		m.merged.Versions = append(m.merged.Versions, ours)
	}
	for _, theirs := range m.former.Versions {
		if m.local.FindVersion(theirs.Version) == nil && !m.local.HasRemoved(theirs.Version) {
			m.merged.Versions = append(m.merged.Versions, theirs)
		}
	}
}

// mergeDenyLists takes the former list unless this site has changed its own, or has a version whose files the former primary has not seen.
func (m *merger) mergeDenyLists() {
	ours, theirs := &m.merged.DenyList, &m.former.DenyList
	hasChanged := ours.ChangeOrder >= m.promotionOrder
	if current := m.merged.Current; !hasChanged && theirs.Sequence > 0 && (current == nil || m.former.FindVersion(current.Version) != nil) {
		*ours = *theirs
		return
	} else if hasChanged && theirs.ChangeOrder < m.mirroredOrder {
		return
	}
	var patterns []string
	for _, entry := range theirs.Entries {
		if !slices.ContainsFunc(ours.Entries, func(other video.DenyEntry) bool {
			return other.Pattern == entry.Pattern && !slices.ContainsFunc(other.Exceptions, func(exception string) bool { return !slices.Contains(entry.Exceptions, exception) })
		}) {
			patterns = append(patterns, entry.Pattern)
		}
	}
	if len(patterns) > 0 && ours.Hide(patterns, true) != nil {
		ours.Entries = []video.DenyEntry{{Pattern: "*"}}
		m.addConflict("the hidden files of both sites exceed the limit of one list; all files are hidden")
	} else if len(patterns) > 0 && hasChanged {
		m.addConflict("both sites may have changed the hidden files; the hides of both apply")
	}
}
