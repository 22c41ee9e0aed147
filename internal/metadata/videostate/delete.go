package videostate

import (
	"cmp"
	"fmt"
	"time"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/metadata/schema"
)

func (a Delete) apply(t *transition) error {
	if err := t.Precondition.Check(t.Current); err != nil {
		return err
	} else if a.Order == 0 { // No undelete of another client's deletes may undo this one.
		Restrict{Restrictions: NewRepeatedDelete(t.Actor, t.Now)}.restrictTrash(t)
	}
	if t.Current == nil && !a.MayLackVersions {
		return nil
	}
	order := max(t.GetLastOrder(), cmp.Or(a.Order, schema.EncodeTime(t.Now)))
	if t.Current != nil {
		t.Homes = t.Current.Homes[:]
	}
	if len(t.Changes) == 0 {
		t.logChange(OperationDelete, t.Current)
	}
	if a.TrashRetention > 0 {
		a.moveToTrash(t, order)
	} else {
		a.eraseVideo(t, order)
	}
	t.Replaced, t.Current = t.Current, nil
	return nil
}

// NewRepeatedDelete returns what a delete adds to the entries of the trash.
func NewRepeatedDelete(actor video.Actor, now time.Time) Restrictions {
	return Restrictions{Deletion: video.Deletion{DeletedAt: now.UTC(), Actor: actor}}
}

func (a Delete) eraseVideo(t *transition, order uint64) {
	marker := NewDeletionMarker(t.ID, order, false)
	if erased := t.Current; erased != nil {
		order = max(erased.GetCommitOrder(), order) // No version's CreatedAt exceeds the commit order of the current one.
		var noticeOrder uint64
		if marker = t.removeVersion(erased); a.IsStateOutdated { // The event of an earlier delete of this version does not cover the later ones.
			noticeOrder = order
		}
		marker.CommitOrder, marker.DeletesEarlierVersions, marker.Notice = order, true, t.newNotice(EventVideoDeleted, erased, noticeOrder)
	}
	t.Deletions, t.Markers = schema.Deletions{ErasureOrder: order}, []video.Marker{marker}
}

// moveToTrash changes only the current record. The order of the deletion covers the replaced ones.
func (a Delete) moveToTrash(t *transition, order uint64) {
	var notice *video.MarkerNotice
	if t.Current != nil {
		trashed := *t.Current
		if trashed.Generation++; !a.IsStateOutdated {
			trashed.OrderAfter(t.Current, schema.DecodeTime(order))
		}
		order = max(order, trashed.GetMaxPlacementOrder())
		trashed.Deletion, trashed.ExpiresAt = video.Deletion{DeletedAt: cmp.Or(a.DeletedAt, t.Now).UTC(), Actor: t.Actor}, t.Now.Add(a.TrashRetention)
		t.replaceRetained(trashed.Version, &trashed)
		t.Markers, notice = []video.Marker{NewRecordMarker(&trashed)}, t.newNotice(EventVideoDeleted, &trashed, order)
	}
	marker := NewDeletionMarker(t.ID, order, true)
	marker.Notice = notice
	t.TrashOrder, t.Markers, t.RestrictionOrder = order, append(t.Markers, marker), order
}

// IsRestorable reports whether an Undelete of retained succeeds at now if the ID is free.
func (s *State) IsRestorable(retained *video.Record, now time.Time) bool {
	return !retained.Deletion.IsZero() && s.IsTrashed(retained) && !retained.ExpiresAt.Before(now)
}

func (a Undelete) apply(t *transition) error {
	target := t.FindRetained(a.Version)
	if t.Current != nil {
		return fmt.Errorf("cannot undelete video %q: %w by version %s", t.ID, ErrIDInUse, t.Current.GetPublicVersion())
	} else if target == nil || !t.IsRestorable(target, t.Now) {
		return fmt.Errorf("video %q in the trash: %w", t.ID, ErrNotFound)
	}
	restored := *target
	restored.Deletion, restored.ExpiresAt = video.Deletion{}, time.Time{}
	if t.Actor != (video.Actor{}) { // A salvage has no actor.
		restored.UndeletedAt = schema.EncodeTime(t.Now)
	}
	if t.TrashOrder > target.GetMaxPlacementOrder() { // A later delete may be that of another video.
		restored.AddLinkGap(video.OrderRange{After: target.GetCommitOrder(), Last: t.TrashOrder})
	}
	restored.OrderAfter(&video.Record{Generation: t.GetLastOrder()}, t.Now)
	t.setCurrent(OperationUndelete, &restored, 0)
	return nil
}
