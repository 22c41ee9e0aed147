package videostate

import (
	"cmp"
	"slices"
	"time"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/metadata/schema"
)

// MaxRecordsPerStep keeps a transaction within etcd's 128 operations.
const MaxRecordsPerStep = 32

// Restrict makes one step toward a state that has the deletes and the availability of Restrictions, and changes nothing
// in such a state. It ends no restriction, and destroys no version. It needs all retained records.
type Restrict struct {
	Restrictions
	// RetainFor is the retention in the trash.
	RetainFor time.Duration
	// IsForced records a change of the availability in the last entry of the trash even if that is unchanged.
	IsForced bool
}

func (a Restrict) apply(t *transition) error {
	order := a.Deletions.GetLastOrder()
	switch {
	case t.Current != nil && a.restrictAvailability(t.Current) != t.Current.Availability: // It precedes the delete, so that no undelete can come between them.
		return SetAvailability{Availability: a.restrictAvailability(t.Current)}.apply(t)
	case order <= t.GetLastOrder():
		a.restrictTrash(t)
	case t.Current == nil || a.IsDeleted(t.Current):
		t.Actor = cmp.Or(a.Deletion.Actor, t.Actor)
		return Delete{TrashRetention: a.RetainFor, Order: order, DeletedAt: a.DeletedAt, MayLackVersions: true}.apply(t)
	default:
		a.deleteEarlierVersions(t)
	}
	return nil
}

// restrictAvailability withdraws a purged version.
func (a Restrict) restrictAvailability(record *video.Record) video.Availability {
	return record.Availability.Intersect(a.Availability).Intersect(video.Availability{IsWithdrawn: a.IsPurged(record)})
}

// restrictTrash keeps the commit order of each entry, as a change of its homes does, so that it stays in the trash.
func (a Restrict) restrictTrash(t *transition) {
	if t.Current != nil {
		return
	}
	for index, entry := range t.ListTrashEntries(t.Now) {
		restricted, isForced := *entry, a.IsForced && index == 0
		restricted.Availability, restricted.Deletion = a.restrictAvailability(entry), entry.Deletion.AddDeletes(a.Deletion)
		restricted.Deletion.IsWithdrawalLocal = entry.Deletion.IsWithdrawalLocal && !a.Availability.IsWithdrawn
		if restricted.Lifecycle == entry.Lifecycle && !isForced {
			continue
		}
		restricted.Generation++
		restricted.Deletion.ChangeOrder = max(entry.Deletion.ChangeOrder+1, schema.EncodeTime(t.Now))
		if isForced { // The order alone shows the write, and the previous one may be from a clock that is ahead.
			restricted.Deletion.ChangeOrder = video.GetNextCommitOrder(max(entry.Deletion.ChangeOrder, t.GetLastOrder()), t.Now)
		}
		t.replaceRetained(restricted.Version, &restricted)
		if t.Markers = append(t.Markers, NewRecordMarker(&restricted)); len(t.Markers) == MaxRecordsPerStep {
			return
		} else if len(t.Changes) > 0 {
			continue
		}
		if t.Homes = restricted.Homes[:]; restricted.GetVideoAvailability() != entry.GetVideoAvailability() || isForced {
			t.logChange(OperationAvailability, &restricted)
		} else {
			t.logChange(OperationDelete, &restricted)
		}
	}
}

// deleteEarlierVersions records a delete that has preceded the current version. That and the other
// later versions become a new video, as if they had been uploaded after the delete.
func (a Restrict) deleteEarlierVersions(t *transition) {
	order, current := a.Deletions.GetLastOrder(), *t.Current
	var deleted, later []*video.Record
	for _, record := range t.Retained {
		switch {
		case t.IsTrashed(record) || t.IsErased(record):
		case a.IsDeleted(record):
			deleted = append(deleted, record)
		default:
			later = append(later, record)
		}
	}
	var entry *video.Record
	if len(deleted) > 0 {
		entry = new(*slices.MaxFunc(deleted, compareCommitOrders))
		entry.Availability, entry.Generation = current.Availability, max(order, entry.GetMaxPlacementOrder())
		entry.Deletion, entry.ExpiresAt = video.Deletion{DeletedAt: t.Now.UTC(), Actor: cmp.Or(a.Deletion.Actor, t.Actor)}, t.Now.Add(a.RetainFor)
		order = entry.GetMaxPlacementOrder()
		t.replaceRetained(entry.Version, entry)
		t.Markers = []video.Marker{NewRecordMarker(entry)}
	}
	if a.IsDeleted(&video.Record{CreatedAt: current.FirstCreatedAt, FirstCreatedAt: current.FirstCreatedAt}) {
		current.FirstCreatedAt = slices.MinFunc(append(later, t.Current), func(x, y *video.Record) int { return x.CreatedAt.Compare(y.CreatedAt) }).CreatedAt
		// Those with the highest orders stay out of the trash even without the change.
		slices.SortFunc(later, compareCommitOrders)
		for _, record := range later[:min(len(later), MaxRecordsPerStep)] {
			renamed := *record
			renamed.FirstCreatedAt, renamed.Generation = current.FirstCreatedAt, max(record.GetCommitOrder(), order)+1
			t.replaceRetained(renamed.Version, &renamed)
			t.Markers = append(t.Markers, NewRecordMarker(&renamed))
		}
	}
	current.OrderAfter(&video.Record{Generation: max(order, current.GetCommitOrder())}, t.Now)
	marker := NewDeletionMarker(t.ID, order, true)
	if entry != nil {
		marker.Notice = t.newNotice(EventVideoDeleted, entry, order)
	}
	t.Markers = slices.Concat([]video.Marker{NewRecordMarker(&current)}, t.Markers, []video.Marker{marker})
	t.Current, t.Homes, t.TrashOrder, t.RestrictionOrder = &current, current.Homes[:], order, current.GetCommitOrder()
	t.logChange(OperationDelete, entry)
}
