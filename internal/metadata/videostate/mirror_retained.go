package videostate

import (
	"cmp"
	"slices"
	"time"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/metadata/schema"
)

// alignRetained gives each retained version of an existing video the source's side of the trash. One that the source
// does not know goes to the trash too, because no purge there could name it.
func (a Mirror) alignRetained(t *transition) {
	isCurrentEqual := t.Current.Version.IsSibling(a.Source.Current.Version)
	var changed, trashed *video.Record
	var order uint64
	for _, record := range t.Retained {
		listed, next := a.Source.FindVersion(record.Version), *record
		isServed := listed != nil && !a.Source.IsTrashed(listed)
		switch {
		case len(t.Markers) >= MaxRecordsPerStep || t.IsErased(record) || isServed != t.IsTrashed(record) || a.Source.HasRemoved(record.Version) || isServed && !isCurrentEqual:
			continue
		case isServed:
			next.Deletion, next.FirstCreatedAt = video.Deletion{}, t.Current.FirstCreatedAt
		default:
			a.setDeletion(t, &next)
			trashed = &next
		}
		next.OrderAfter(record, time.Unix(0, 0))
		t.replaceRetained(next.Version, &next)
		changed, order, t.Markers = &next, max(order, next.GetMaxPlacementOrder()), append(t.Markers, NewRecordMarker(&next))
		if !isServed {
			t.Markers[len(t.Markers)-1].Notice = t.newNotice(EventVersionPurged, &next, order)
		}
	}
	if trashed != nil {
		a.raiseOrders(t, order, true)
		t.logChange(OperationDelete, trashed)
	} else if changed != nil {
		a.raiseOrders(t, order, false)
		t.logChange(OperationUndelete, changed)
	}
}

// alignTrashEntry makes an undelete restore the source's version if that is stored. A rollback before the source's delete was not mirrored.
func (a Mirror) alignTrashEntry(t *transition) error {
	entries, successor := t.ListTrashEntries(t.Now), t.FindSibling(a.Source.TrashEntry)
	if len(entries) == 0 || successor == nil || !successor.Deletion.IsZero() || !t.IsTrashed(successor) ||
		successor.Version.IsSibling(entries[0].Version) || !successor.FirstCreatedAt.Equal(entries[0].FirstCreatedAt) {
		return nil
	} else if a.Source.FindVersion(entries[0].Version) == nil { // The source has not preferred its version to this one, which only this trash keeps.
		return nil
	}
	return ReplaceTrashEntry{Entry: entries[0].Version, Successor: successor.Version}.apply(t)
}

// alignTrashAvailability ends the restrictions of the last entry that the source's entry of the same video lacks, which would
// return to it after a switch. A version that the source does not have may be purged, so it stays withdrawn by itself.
func (a Mirror) alignTrashAvailability(t *transition) {
	entries, sourceEntry := t.ListTrashEntries(t.Now), a.Source.FindVersion(a.Source.TrashEntry)
	if len(entries) == 0 || sourceEntry == nil || !sourceEntry.FirstCreatedAt.Equal(entries[0].FirstCreatedAt) {
		return
	}
	entry, availability := entries[0], a.Source.DeletedAvailability
	for _, version := range a.Source.Versions { // restrictTrash applies these.
		if version.FirstCreatedAt.Equal(entry.FirstCreatedAt) {
			availability = availability.Intersect(version.Availability)
		}
	}
	listed := a.Source.FindVersion(entry.Version)
	isLocal := entry.Availability.IsWithdrawn && !availability.IsWithdrawn && (listed == nil || listed.IsWithdrawalLocal || entry.Deletion.IsWithdrawalLocal)
	if availability.IsWithdrawn = availability.IsWithdrawn || isLocal; !availability.Equal(entry.Availability) || isLocal != entry.Deletion.IsWithdrawalLocal {
		t.setEntryAvailability(entry, availability, isLocal)
	}
}

// setEntryAvailability keeps the commit order of entry, as a change of its homes does, so that it stays in the trash.
func (t *transition) setEntryAvailability(entry *video.Record, availability video.Availability, isWithdrawalLocal bool) {
	changed := *entry
	changed.Availability, changed.Deletion.IsWithdrawalLocal, changed.Generation = availability, isWithdrawalLocal, entry.Generation+1
	t.replaceRetained(changed.Version, &changed)
	t.Markers, t.Homes = []video.Marker{NewRecordMarker(&changed)}, changed.Homes[:]
	t.logChange(OperationAvailability, &changed)
}

// setDeletion makes record an entry of the trash, once TrashOrder covers it.
func (a Mirror) setDeletion(t *transition, record *video.Record) {
	record.Availability, record.LinkGaps = t.Current.Availability, t.Current.LinkGaps
	record.Deletion, record.ExpiresAt = video.Deletion{DeletedAt: t.Now.UTC(), Actor: cmp.Or(a.Source.Deleter, t.Actor)}, t.Now.Add(a.RetainFor)
}

// raiseOrders puts the current version above order and, if isTrash, the trash between them. A rebuild relies on both.
func (Mirror) raiseOrders(t *transition, order uint64, isTrash bool) {
	current := *t.Current
	current.OrderAfter(&video.Record{Generation: max(order, current.GetCommitOrder())}, time.Unix(0, 0))
	t.Current, t.Homes, t.Markers = &current, current.Homes[:], append(t.Markers, NewRecordMarker(&current))
	if isTrash {
		t.TrashOrder, t.RestrictionOrder = max(t.GetLastOrder()+1, order), current.GetCommitOrder()
		t.Markers = append(t.Markers, NewDeletionMarker(t.ID, t.TrashOrder, true))
	}
}

// retainCopy stores Copy as the version listed, after a step that raises the orders if that is needed.
func (a Mirror) retainCopy(t *transition, listed *SnapshotVersion) {
	record, lowestOrder := *a.Copy, t.GetLastOrder() // A rebuild would take a version of a lower order for a deleted one.
	record.CreatedAt, record.FirstCreatedAt, record.SourceName, record.ExpiresAt = listed.CreatedAt, t.Current.FirstCreatedAt, t.Current.SourceName, t.Now.Add(a.RetainFor)
	if listed.IsTrashed {
		a.setDeletion(t, &record)
		lowestOrder = t.ErasureOrder
	}
	record.Generation = max(listed.CommitOrder, schema.EncodeTime(record.FirstCreatedAt), lowestOrder+1)
	if order := record.GetMaxPlacementOrder(); order >= t.Current.GetCommitOrder() || listed.IsTrashed && order > t.TrashOrder {
		a.raiseOrders(t, order, listed.IsTrashed)
		t.logChange(OperationAvailability, t.Current)
		return
	}
	t.replaceRetained(record.Version, &record)
	a.expireUnreadable(t)
	t.Markers, t.Homes = []video.Marker{NewRecordMarker(&record)}, record.Homes[:]
	t.logChange(OperationAdopt, &record)
}

// expireUnreadable ends the retention of the record that Copy has replaced. ListSuperseded then returns it.
func (a Mirror) expireUnreadable(t *transition) {
	for _, record := range t.Retained {
		if record.Version != a.Copy.Version && record.Version.IsSibling(a.Copy.Version) {
			expired := *record
			expired.ExpiresAt, expired.Generation = t.Now, record.Generation+1
			t.replaceRetained(expired.Version, &expired)
		}
	}
}

// ListSuperseded returns the retained records that a later copy of the same version has replaced.
func (s *State) ListSuperseded() []*video.Record {
	return slices.DeleteFunc(slices.Clone(s.Retained), func(record *video.Record) bool {
		return (s.Current == nil || !s.Current.Version.IsSibling(record.Version)) && !slices.ContainsFunc(s.Retained, func(other *video.Record) bool {
			return other.Version.IsSibling(record.Version) && other.ExpiresAt.After(record.ExpiresAt) && !s.IsErased(other)
		})
	})
}
