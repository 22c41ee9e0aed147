package videostate

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/metadata/schema"
)

// Recover is Adopt for a version that the catalog has lost, and so keeps the ID's restrictions: one that
// precedes a delete goes to the trash. It needs all retained records, and Held.
type Recover struct{ Adopt }

func (a Recover) apply(t *transition) error {
	if t.Current != nil && t.Current.Version == a.Record.Version || t.FindRetained(a.Record.Version) != nil {
		return nil
	}
	// The current video has followed the last delete, unless it was undeleted or an earlier release has created it.
	hasLaterVideo := t.Current != nil && schema.EncodeTime(t.Current.FirstCreatedAt) > max(t.GetLastOrder(), a.Record.GetMaxPlacementOrder())
	if a.Record.GetCommitOrder() <= t.GetLastOrder() && (t.Current == nil || hasLaterVideo || a.isOfOtherDeletedVideo(t)) {
		a.addToTrash(t)
		return nil
	}
	if a.Record.Availability = a.Record.Availability.Intersect(t.GetAvailability(t.Now)); t.Current != nil { // No upload withdraws a video.
		a.Record.Availability.IsWithdrawn = t.Current.Availability.IsWithdrawn
	}
	return a.Adopt.apply(t)
}

// isOfOtherDeletedVideo reports whether the version was deleted with another video than the current one, which an undelete has restored.
func (a Recover) isOfOtherDeletedVideo(t *transition) bool {
	isOfSameVideo := func(record *video.Record) bool { return record.FirstCreatedAt.Equal(a.Record.FirstCreatedAt) }
	isDeleted := !a.Record.Deletion.IsZero() || slices.ContainsFunc(t.ListTrashEntries(t.Now), isOfSameVideo)
	return isDeleted && !isOfSameVideo(t.Current) && t.Current.GetCommitOrder() > max(t.GetLastOrder(), a.Record.GetMaxPlacementOrder())
}

// addToTrash joins the version to the entry of its video. Without one it is an entry of its own.
func (a Recover) addToTrash(t *transition) {
	record, entries := a.Record, t.ListTrashEntries(t.Now)
	record.FirstCreatedAt = cmp.Or(record.FirstCreatedAt, record.CreatedAt)
	record.Generation, record.ExpiresAt = max(record.GetCommitOrder(), t.ErasureOrder+1), t.Now.Add(a.RetainFor)
	record.Availability = record.Availability.Intersect(t.GetAvailability(t.Now))
	record.Deletion = cmp.Or(record.Deletion, video.Deletion{DeletedAt: schema.DecodeTime(t.GetLastOrder())})
	if index := slices.IndexFunc(entries, func(entry *video.Record) bool { return entry.FirstCreatedAt.Equal(record.FirstCreatedAt) }); index >= 0 {
		if entry := *entries[index]; a.Record.Deletion.IsZero() || entry.CreatedAt.After(record.CreatedAt) {
			record.Deletion, record.Generation = video.Deletion{}, max(min(record.Generation, entry.GetMaxPredecessorOrder()), t.ErasureOrder+1)
		} else { // The version had replaced that of the entry.
			record.Availability, record.Generation = record.Availability.Intersect(entry.Availability), max(record.Generation, entry.GetMaxPlacementOrder())
			entry.Deletion, entry.Generation = video.Deletion{}, entry.Generation+1
			t.replaceRetained(entry.Version, &entry)
			t.Markers = []video.Marker{NewRecordMarker(&entry)}
		}
	}
	t.replaceRetained(record.Version, &record)
	t.Markers, t.Homes = slices.Insert(t.Markers, 0, NewRecordMarker(&record)), record.Homes[:]
	if order := record.GetMaxPlacementOrder(); order > t.TrashOrder { // No move may raise its order above that of the delete.
		t.TrashOrder, t.Markers = order, append(t.Markers, NewDeletionMarker(t.ID, order, true))
	}
	t.logChange(OperationAdopt, &record)
}

// ReplaceTrashEntry makes Successor, a replaced version of a deleted video, the one that an undelete restores instead of Entry.
type ReplaceTrashEntry struct{ Entry, Successor video.Version }

func (a ReplaceTrashEntry) apply(t *transition) error {
	entry, successor := t.FindRetained(a.Entry), t.FindRetained(a.Successor)
	if entry == nil || successor == nil || entry.Deletion.IsZero() || !t.IsTrashed(successor) {
		return fmt.Errorf("versions %s and %s of video %q in the trash: %w", a.Entry, a.Successor, t.ID, ErrNotFound)
	}
	demoted, promoted := *entry, *successor
	demoted.Deletion, demoted.Generation = video.Deletion{}, entry.GetCommitOrder()+1
	// The order stays within that of the delete, as after a move.
	promoted.Lifecycle, promoted.ExpiresAt, promoted.Generation = entry.Lifecycle, entry.ExpiresAt, max(demoted.Generation, successor.GetCommitOrder())+1
	promoted.Deletion.Actor.ObjectDelete = video.ObjectDelete{} // It names a key of the entry.
	t.replaceRetained(a.Entry, &demoted)
	t.replaceRetained(a.Successor, &promoted)
	t.Markers, t.Homes = []video.Marker{NewRecordMarker(&promoted), NewRecordMarker(&demoted)}, promoted.Homes[:]
	if t.Current == nil {
		t.logChange(OperationDelete, &promoted)
	} else { // The ID's present video is not deleted.
		t.logChange(OperationErase, &demoted)
	}
	return nil
}

// ReorderReplaced makes Version, which a lost write has made current at Order, the last replaced one. It needs all retained records.
type ReorderReplaced struct {
	Version video.Version
	Order   uint64
}

func (a ReorderReplaced) apply(t *transition) error {
	const ordersForMoves = 256
	target := t.FindRetained(a.Version)
	if t.Current == nil || target == nil || t.IsTrashed(target) || t.IsErased(target) {
		return fmt.Errorf("replaced version %s of video %q: %w", a.Version, t.ID, ErrNotFound)
	}
	raised := *target
	raised.Generation = max(a.Order, slices.MaxFunc(t.Retained, compareCommitOrders).GetCommitOrder()+ordersForMoves)
	if raised.Generation >= t.Current.GetCommitOrder() {
		return fmt.Errorf("version %s of video %q has the order %d, expected less than %d: select the upload that has replaced it too", a.Version, t.ID, raised.Generation, t.Current.GetCommitOrder())
	}
	t.replaceRetained(raised.Version, &raised)
	t.Markers, t.Homes = []video.Marker{NewRecordMarker(&raised)}, raised.Homes[:]
	t.logChange(OperationAdopt, &raised)
	return nil
}
