package videostate

import (
	"cmp"
	"slices"
	"time"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/metadata/schema"
)

// MaxDeleteAge keeps the record of a mirrored delete, which expires by its order, for longer than the trash.
const MaxDeleteAge = 20 * 24 * time.Hour

// conflictOfForgottenDelete describes the effect of MayLackDeletes.
const conflictOfForgottenDelete = "one site has no record of the video, and may have forgotten its delete; the video is withdrawn"

// Mirror makes one step toward the state of another site, takedowns first. It changes nothing once only bytes are
// missing. Its commit orders follow those of Source instead of the time, so they stay below those of any later local write.
type Mirror struct {
	Source *Snapshot
	// Copy, unless nil, is a sibling whose files are durable.
	Copy *video.Record
	// Unreadable has the versions whose local files are lost, so that a Copy replaces them.
	Unreadable []video.Version
	// RetainFor applies to replaced and to deleted versions: a mirror destroys no video.
	RetainFor time.Duration
	// MayLackDeletes means that the last news from the source is older than its records of deletes.
	MayLackDeletes bool
	// AppliedDeletionOrder is the DeletionOrder of the last applied snapshot, or 0.
	AppliedDeletionOrder uint64
}

// FindConflict describes what Apply must decide in state without evidence, or returns "".
func (a Mirror) FindConflict(state *State) string {
	if a.MayLackDeletes && a.Source.IsUnknown() && state.Current != nil && !state.Current.Availability.IsWithdrawn {
		return conflictOfForgottenDelete
	}
	return ""
}

// ListMissing returns the versions whose bytes state lacks, the current one first.
func (a Mirror) ListMissing(state *State) (missing []SnapshotVersion) {
	current := a.Source.Current
	if current == nil {
		return nil
	} else if a.lacksBytes(state, current.Version) {
		missing = append(missing, SnapshotVersion{Version: current.Version, FragmentBytes: current.FragmentBytes})
	}
	for _, version := range a.Source.Versions {
		if !version.Version.IsSibling(current.Version) && !version.CreatedAt.IsZero() && (!version.IsTrashed || version.IsConflicting) && a.lacksBytes(state, version.Version) {
			missing = append(missing, version)
		}
	}
	return missing
}

func (a Mirror) lacksBytes(state *State, version video.Version) bool {
	if a.Copy != nil && a.Copy.Version.IsSibling(version) && state.HasVersion(a.Copy.Version) {
		return false
	}
	return state.FindSibling(version) == nil || slices.ContainsFunc(a.Unreadable, version.IsSibling)
}

// HasVersion reports whether version itself is current or retained.
func (s *State) HasVersion(version video.Version) bool {
	return s.Current != nil && s.Current.Version == version || s.FindRetained(version) != nil
}

func (a Mirror) apply(t *transition) error {
	source, deletionOrder := a.Source.Current, max(schema.EncodeTime(t.Now.Add(-MaxDeleteAge)), a.Source.DeletionOrder)
	switch {
	case t.Current != nil && a.isDeleted(t.Current):
		deleted := *t.Current
		deleted.Availability = deleted.Availability.Intersect(a.Source.DeletedAvailability) // An undelete after a promotion must not publish it.
		deleted.Availability.IsWithdrawn = deleted.Availability.IsWithdrawn || a.Source.HasRemoved(deleted.Version) && len(a.Source.Versions) > 0
		t.Current, t.Actor = &deleted, cmp.Or(a.Source.Deleter, t.Actor)
		return Delete{TrashRetention: a.RetainFor, Order: deletionOrder, DeletedAt: a.Source.Deletion.DeletedAt}.apply(t)
	case a.FindConflict(&t.State) != "":
		a.restrictCurrent(t, video.Availability{IsWithdrawn: true})
		return nil
	case source == nil && t.Current != nil:
		return nil
	case source == nil && a.Source.DeletionOrder > t.GetLastOrder() && !a.hasSourceDelete(t):
		t.Actor = cmp.Or(a.Source.Deleter, t.Actor)
		return Delete{TrashRetention: a.RetainFor, Order: deletionOrder, MayLackVersions: true}.apply(t)
	case source == nil:
		if a.restrictTrash(t); len(t.Changes) == 0 {
			Restrict{Restrictions: a.Source.GetTrashRestrictions()}.restrictTrash(t)
		}
		if len(t.Changes) == 0 {
			a.alignTrashAvailability(t)
		}
		if len(t.Changes) == 0 {
			return a.alignTrashEntry(t)
		}
		return nil
	case t.Current == nil && a.repeatDeletes(t):
		return nil
	case a.isCopyOf(t, source.Version):
		a.setCurrent(t, OperationUpload, *a.Copy, source)
		a.expireUnreadable(t)
	case t.FindSibling(source.Version) != nil:
		a.restoreSibling(t, t.FindSibling(source.Version), source)
	case t.Current == nil:
		a.restrictTrash(t)
		return nil
	default: // The outdated version gets no permission that was meant for its successor. Its expiry ends it too, because a later purge has no record.
		a.restrictCurrent(t, source.Availability.Intersect(video.Availability{IsWithdrawn: a.Source.HasRemoved(t.Current.Version)}))
	}
	if a.alignRetained(t); len(t.Changes) > 0 || !t.Current.Version.IsSibling(source.Version) {
		return nil
	}
	for _, missing := range a.ListMissing(&t.State) {
		if a.isCopyOf(t, missing.Version) {
			a.retainCopy(t, &missing)
			break
		}
	}
	return nil
}

func (Mirror) restrictCurrent(t *transition, availability video.Availability) {
	restricted := *t.Current
	if restricted.Availability = restricted.Availability.Intersect(availability); restricted.Lifecycle != t.Current.Lifecycle {
		restricted.OrderAfter(t.Current, time.Unix(0, 0))
		t.setCurrent(OperationAvailability, &restricted, 0)
	}
}

// restrictTrash keeps an undelete from ending a restriction that the source has made since the local delete.
func (a Mirror) restrictTrash(t *transition) {
	for _, trashed := range t.Retained {
		for _, version := range a.Source.Versions {
			if trashed.Deletion.IsZero() || !t.IsTrashed(trashed) || !version.FirstCreatedAt.Equal(trashed.FirstCreatedAt) || !version.Availability.Restricts(trashed.GetVideoAvailability()) {
				continue
			}
			t.setEntryAvailability(trashed, trashed.Availability.Intersect(version.Availability), trashed.Deletion.IsWithdrawalLocal && !version.Availability.IsWithdrawn)
			return
		}
	}
}

// isDeleted reports whether the source has recorded a delete and has no video, has another video with the ID, or has current in its trash.
func (a Mirror) isDeleted(current *video.Record) bool {
	if a.Source.Current == nil {
		// A source that has lost a later upload still has the delete before it.
		isLaterCopy := current.IsConverted() && a.Source.DeletionOrder <= a.AppliedDeletionOrder && schema.EncodeTime(current.FirstCreatedAt) > a.Source.DeletionOrder
		return a.Source.DeletionOrder > 0 && !isLaterCopy
	} else if listed := a.Source.FindVersion(current.Version); listed != nil && a.Source.IsTrashed(listed) {
		return true
	}
	return !a.Source.Current.FirstCreatedAt.Equal(current.FirstCreatedAt) && !a.Source.Current.Version.IsSibling(current.Version)
}

// hasSourceDelete reports whether the source's last delete is the last local one, whose order has risen when the source applied it.
func (a Mirror) hasSourceDelete(t *transition) bool {
	entries := t.ListTrashEntries(t.Now)
	if len(entries) == 0 || !entries[0].Deletion.DeletedAt.Equal(a.Source.Deletion.DeletedAt) || !a.Source.Deletion.RepeatedAt.IsZero() {
		return false
	}
	return a.Source.findLastDeleted() != nil // It may be an earlier version, if the last was never copied.
}

// repeatDeletes applies the deletes that the source has made between the last local one and its current version. It reports whether there was any.
func (a Mirror) repeatDeletes(t *transition) bool {
	entries := t.ListTrashEntries(t.Now)
	if len(entries) == 0 {
		return false
	}
	deletion := entries[0].Deletion
	for _, version := range a.Source.Versions {
		if version.RepeatedAt.After(deletion.GetLastTime()) {
			deletion.RepeatedAt = version.RepeatedAt
		}
	}
	last := a.Source.findLastDeleted()
	if deletion.RepeatedAt.IsZero() && last != nil && a.Source.DeletionOrder > t.GetLastOrder() && !last.FirstCreatedAt.Equal(entries[0].FirstCreatedAt) {
		deletion.RepeatedAt = t.Now.UTC()
	}
	if deletion != entries[0].Deletion {
		Restrict{Restrictions: Restrictions{Deletion: deletion}}.restrictTrash(t)
	}
	return len(t.Changes) > 0
}

func (a Mirror) isCopyOf(t *transition, version video.Version) bool {
	return a.Copy != nil && a.Copy.Version.IsSibling(version) && a.lacksBytes(&t.State, version)
}

func (a Mirror) restoreSibling(t *transition, sibling, source *video.Record) {
	switch {
	case t.Current == nil:
		a.setCurrent(t, OperationUndelete, *sibling, source)
	case sibling != t.Current:
		a.setCurrent(t, OperationRollback, *sibling, source)
	case !sibling.Availability.Equal(source.Availability) || sibling.LinkGaps != source.LinkGaps || !sibling.FirstCreatedAt.Equal(source.FirstCreatedAt) || sibling.GetPublicVersion() != source.GetPublicVersion():
		a.setCurrent(t, OperationAvailability, *sibling, source)
	}
}

// setCurrent gives successor all that playback paths depend on.
func (a Mirror) setCurrent(t *transition, operation Operation, successor video.Record, source *video.Record) {
	predecessor := video.Record{Generation: t.GetLastOrder()}
	if t.Current != nil {
		predecessor.Generation = max(predecessor.Generation, t.Current.GetCommitOrder())
	}
	successor.CreatedAt, successor.FirstCreatedAt, successor.SourceName, successor.Lifecycle = source.CreatedAt, source.FirstCreatedAt, source.SourceName, source.Lifecycle
	successor.ExpiresAt, successor.Generation = time.Time{}, max(successor.Generation, source.GetCommitOrder())
	if successor.GetPublicVersion() != source.GetPublicVersion() { // An operator has adopted an interrupted copy.
		successor.Origin = source.GetPublicVersion()
	}
	successor.OrderAfter(&predecessor, time.Unix(0, 0))
	t.setCurrent(operation, &successor, a.RetainFor)
}

// ListPurged returns the retained records that source has destroyed while it kept their video. The trash keeps an erased video.
func (s *State) ListPurged(source *Snapshot) []*video.Record {
	records := append(slices.Clip(s.Retained), s.Current)
	isKept := func(firstCreatedAt time.Time) bool {
		return source.Current != nil && source.Current.FirstCreatedAt.Equal(firstCreatedAt) || slices.ContainsFunc(records, func(other *video.Record) bool {
			return other != nil && other.FirstCreatedAt.Equal(firstCreatedAt) && source.FindVersion(other.Version) != nil
		})
	}
	return slices.DeleteFunc(slices.Clone(s.Retained), func(record *video.Record) bool {
		switch {
		case !source.HasRemoved(record.Version):
			return true
		case !record.Deletion.IsZero() && !record.Availability.IsWithdrawn && source.HasPurged(record): // An undelete would publish it.
			return false
		case !record.Deletion.IsZero():
			return source.Current == nil || !source.Current.FirstCreatedAt.Equal(record.FirstCreatedAt)
		case s.Current != nil && !s.IsTrashed(record):
			return !isKept(s.Current.FirstCreatedAt)
		}
		return !isKept(record.FirstCreatedAt)
	})
}
