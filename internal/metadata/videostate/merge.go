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

// These addresses mark a delete that a merge has applied, unlike one of a client. After conflictAddress, the
// restrictions of the deleted video pass to the former primary's next one.
const mergedAddress, conflictAddress = "former primary", "former primary, in a conflict"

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
	// Each is from the clock of its own site. If the former primary's is ahead, a mirrored order may pass for a client's, which is a conflict.
	promotionOrder, mirroredOrder uint64
	merged                        Snapshot
	conflicts                     []string
}

// Merge returns what a promoted site is to have, given the state of the former primary. Writes of one side alone are kept.
// If both have written, the local content stays current, the other is retained, and the takedowns of both apply; conflicts then describes that.
func Merge(local, former *Snapshot, site video.Site) (merged *Snapshot, conflicts []string) {
	m := &merger{local: local, former: former, promotionOrder: schema.EncodeTime(site.Since), mirroredOrder: getLowestOrder(site.MirroredUntil), merged: *local}
	if site.IsUnmerged {
		m.promotionOrder = max(1, getLowestOrder(site.DivergedAt))
	}
	m.mergeVersions()
	m.mergeRestrictions()
	m.mergePatterns()
	m.mergeDenyLists()
	return &m.merged, m.conflicts
}

// getLowestOrder returns that of a write that may have followed checkpointTime, which is zero without a checkpoint.
func getLowestOrder(checkpointTime time.Time) uint64 {
	if checkpointTime.IsZero() {
		return 0
	}
	return schema.EncodeTime(checkpointTime.Add(-maxCommitDelay))
}

func (m *merger) addConflict(format string, arguments ...any) {
	m.conflicts = append(m.conflicts, fmt.Sprintf(format, arguments...))
}

func (m *merger) mergeVersions() {
	ours, theirs := m.local.Current, m.former.Current
	isUnknown := theirs != nil && m.local.FindVersion(theirs.Version) == nil && !m.local.HasRemoved(theirs.Version)
	switch {
	case !m.hasFormerWritten() && !isUnknown:
	case theirs != nil && m.local.HasRemoved(theirs.Version):
		m.addConflict("the former primary has version %s, which was destroyed here", theirs.GetPublicVersion())
		if ours != nil && m.hasTakenDown(ours) {
			m.adoptRestricted(*ours, video.Availability{IsWithdrawn: true})
		}
	case m.local.getOrder() < m.promotionOrder, ours == nil && theirs != nil && m.local.Deleter.Address == mergedAddress:
		m.adoptState(theirs)
	case ours == nil && theirs != nil && m.local.Deleter.Address == conflictAddress:
		m.adoptRestricted(*theirs, m.local.DeletedAvailability) // An earlier step has applied the delete that preceded it.
		m.addConflict("the former primary has deleted the video, and its next one is current, with the restrictions of both")
	case ours == nil && isUnknown:
		m.merged.CoveredOrder = schema.EncodeTime(theirs.FirstCreatedAt)
		m.addConflict("the former primary has version %s of a video that was deleted here; its trash keeps it", theirs.GetPublicVersion())
	case ours == nil && theirs != nil:
		m.addConflict("the former primary may have changed a video that was deleted here; it stays in the trash")
	case ours == nil:
	case theirs != nil && m.hasTakenDown(ours):
		m.adoptRestricted(*theirs, ours.Availability)
		m.addConflict("the former primary has deleted or purged the version that was changed here; its own is current, with the restrictions of both")
	case m.hasTakenDown(ours):
		m.adoptState(nil)
		m.addConflict("the former primary has deleted a video that was changed here; it is in the trash")
	case theirs == nil:
		m.addConflict("the former primary may have deleted a video that was replaced or undeleted here; it stays")
	default:
		m.mergeLiveVersions(ours, theirs, isUnknown)
	}
}

func (m *merger) adoptState(current *video.Record) {
	m.merged.Current, m.merged.DeletionOrder, m.merged.Deleter, m.merged.DeletedAvailability = current, m.former.DeletionOrder, m.former.Deleter, m.former.DeletedAvailability
	m.merged.Deleter.Address = mergedAddress
}

func (m *merger) adoptRestricted(current video.Record, availability video.Availability) {
	current.Availability = current.Availability.Intersect(availability)
	m.adoptState(&current)
	m.merged.Deleter.Address = conflictAddress
}

// hasTakenDown reports whether a purge or a delete of the former primary that was not mirrored covers the bytes of ours.
func (m *merger) hasTakenDown(ours *video.Record) bool {
	isDeleted := m.former.Current == nil || !m.former.Current.FirstCreatedAt.Equal(ours.FirstCreatedAt)
	createdOrder := schema.EncodeTime(ours.CreatedAt)
	isShared := createdOrder < m.promotionOrder || m.former.FindVersion(ours.Version) != nil || m.former.HasRemoved(ours.Version)
	// An expiry is recorded like a purge, and must not destroy the target of a rollback. mergeRestrictions withdraws that.
	mayBeRolledBack := !isDeleted && len(m.local.Versions)+len(m.local.Removed) > 1
	// The order of a local client's delete is from another clock, so it cannot show that this site has had the former one.
	isUnmirrored := m.former.DeletionOrder > m.local.DeletionOrder || m.local.DeletionOrder >= m.promotionOrder && m.former.DeletionOrder >= m.mirroredOrder
	return m.former.Current != nil && m.former.HasRemoved(ours.Version) && !mayBeRolledBack ||
		isDeleted && isShared && isUnmirrored && m.former.DeletionOrder > createdOrder
}

func (m *merger) mergeLiveVersions(ours, theirs *video.Record, isUnknown bool) {
	if isUnknown {
		m.merged.Conflicting = theirs
		m.addConflict("both sites have written; version %s of the former primary is retained", theirs.GetPublicVersion())
	} else if !ours.Version.IsSibling(theirs.Version) && video.IsLaterCommit(theirs.GetCommitOrder(), schema.EncodeTime(theirs.CreatedAt)) {
		m.addConflict("both sites may have written; the former primary had version %s", theirs.GetPublicVersion())
	}
}

// mergeRestrictions applies the former primary's to the version that mergeVersions has selected, whichever that is.
func (m *merger) mergeRestrictions() {
	if m.merged.Current == nil {
		return
	}
	current, theirs := *m.merged.Current, m.former.Current
	if theirs != nil && m.hasFormerWritten() && current.FirstCreatedAt.Equal(theirs.FirstCreatedAt) && theirs.Availability.Restricts(current.Availability) {
		current.Availability = current.Availability.Intersect(theirs.Availability)
		m.addConflict("both sites may have changed the availability; the restrictions of both apply")
	}
	if m.former.HasPurged(&current) && !current.Availability.IsWithdrawn { // Its bytes stay, because the removal may be an expiry.
		current.Availability.IsWithdrawn = true
		m.addConflict("the former primary has purged or expired version %s, which is current here; the video is withdrawn", current.GetPublicVersion())
	}
	m.merged.Current = &current
}

// hasFormerWritten ignores purges and the rules of files.
func (m *merger) hasFormerWritten() bool {
	return m.former.getOrder() > 0 && m.former.getOrder() >= m.mirroredOrder
}

func (m *merger) mergePatterns() {
	m.merged.Versions = nil
	for _, ours := range m.local.Versions {
		theirs := m.former.FindVersion(ours.Version)
		if ours.Availability = (video.Availability{}); theirs != nil && m.hasFormerWritten() {
			ours.Availability = theirs.Availability
		}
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
	if isChanged, isFull := AddHides(ours, theirs); isFull {
		m.addConflict("the hidden files of both sites exceed the limit of one list; all files are hidden")
	} else if isChanged && hasChanged {
		m.addConflict("both sites may have changed the hidden files; the hides of both apply")
	}
}

// AddHides makes list hide all files that other does. If that exceeds its limits, it hides every file.
func AddHides(list, other *video.DenyList) (isChanged, isFull bool) {
	var patterns []string
	for _, entry := range other.Entries {
		if !slices.ContainsFunc(list.Entries, func(stored video.DenyEntry) bool {
			return stored.Pattern == "*" && len(stored.Exceptions) == 0 ||
				stored.Pattern == entry.Pattern && !slices.ContainsFunc(stored.Exceptions, func(exception string) bool { return !slices.Contains(entry.Exceptions, exception) })
		}) {
			patterns = append(patterns, entry.Pattern)
		}
	}
	previous := *list
	if len(patterns) > 0 && list.Hide(patterns, true) != nil {
		list.Entries, isFull = []video.DenyEntry{{Pattern: "*"}}, true
	}
	return !list.HasSameContent(&previous), isFull
}
