package videostate

import (
	"cmp"
	"fmt"
	"time"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/metadata/schema"
)

// MaxCreationLead is how far a gateway's clock may put a new version ahead of the cluster's time.
const MaxCreationLead = 10 * time.Second

// Apply returns the state after command. It modifies neither argument, and a record that is unchanged keeps its address.
func Apply(state State, command Command) (State, Result, Events, error) {
	t := &transition{State: state, Command: command}
	if err := command.Action.apply(t); err != nil {
		return state, Result{}, Events{}, err
	}
	if len(t.Changes) > 0 {
		t.Changes[0].AddNotices(t.Markers)
	}
	return t.State, t.Result, t.Events, nil
}

// transition accumulates the results of Apply.
type transition struct {
	State
	Command
	Result
	Events
}

func (t *transition) logChange(operation Operation, record *video.Record) {
	t.Changes = append(t.Changes, NewChange(t.ID, operation, record, t.Actor, t.Now))
}

// newNotice returns nil without a purge hook.
func (t *transition) newNotice(event string, record *video.Record, order uint64) *video.MarkerNotice {
	if !t.NeedsNotices {
		return nil
	}
	return NewMarkerNotice(event, record, int64(order))
}

// setCurrent makes successor the current version, and retains the one that it replaces for retainFor.
func (t *transition) setCurrent(operation Operation, successor *video.Record, retainFor time.Duration) {
	previous, marker := t.Current, NewRecordMarker(successor)
	if previous != nil && previous.Version != successor.Version {
		t.Replaced = new(*previous)
		t.Replaced.ExpiresAt = t.Now.Add(retainFor)
	}
	if previous != nil && !successor.Availability.Equal(previous.Availability) {
		if marker.Availability = &successor.Availability; successor.Availability.Restricts(previous.Availability) {
			t.RestrictionOrder, marker.Notice = successor.GetCommitOrder(), t.newNotice(EventAvailabilityRestricted, successor, successor.GetCommitOrder())
		} else {
			t.ExtensionOrder = successor.GetCommitOrder()
		}
	}
	t.replaceRetained(successor.Version, t.Replaced)
	t.Current, t.Markers, t.Homes = successor, append(t.Markers, marker), successor.Homes[:]
	t.logChange(operation, successor)
}

// inheritFromCurrent gives successor the next commit order, and what belongs to the video instead of a version.
// A new video takes only the availability of the one in the trash.
func (t *transition) inheritFromCurrent(successor *video.Record) {
	successor.OrderAfter(t.Current, t.Now)
	if successor.Lifecycle = (video.Lifecycle{Availability: t.GetAvailability(t.Now)}); t.Current != nil {
		successor.SourceName, successor.Lifecycle = cmp.Or(successor.SourceName, t.Current.SourceName), t.Current.Lifecycle
	}
}

// orderCreation makes the CreatedAt of a new version follow the deletions and the current version,
// whatever the gateway's clock says: playback paths carry it. It is idempotent.
func (t *transition) orderCreation(created *video.Record) {
	if created.CreatedAt.Sub(t.Now) > MaxCreationLead {
		created.CreatedAt = t.Now.UTC()
	}
	predecessor := schema.DecodeTime(t.GetLastOrder())
	if t.Current != nil && t.Current.CreatedAt.After(predecessor) {
		predecessor = t.Current.CreatedAt
	}
	if !created.CreatedAt.After(predecessor) {
		created.CreatedAt = predecessor.Add(time.Nanosecond)
	}
	if created.FirstCreatedAt = created.CreatedAt; t.Current != nil {
		created.FirstCreatedAt = t.Current.FirstCreatedAt
	}
}

func (a Upload) apply(t *transition) error {
	if err := t.Precondition.Check(t.Current); err != nil {
		return err
	} else if t.Precondition.IfNotDeleted && t.Current == nil && t.GetLastOrder() > 0 {
		return fmt.Errorf("%w: video %q was deleted", video.ErrPreconditionFailed, t.ID)
	} else if limit := t.Precondition.IfOrderBelow; limit > 0 && (t.GetLastOrder() >= limit || t.Current != nil && t.Current.GetCommitOrder() >= limit) {
		return fmt.Errorf("%w: video %q has been written since its lookup", video.ErrPreconditionFailed, t.ID)
	}
	t.orderCreation(&a.Record)
	if t.inheritFromCurrent(&a.Record); a.Period != nil {
		period, err := a.Record.Availability.ReplaceBounds(*a.Period)
		if err != nil {
			return err
		}
		a.Record.Availability.Period = period
	}
	t.setCurrent(OperationUpload, &a.Record, a.RetainReplacedFor)
	return nil
}

func (a Rollback) apply(t *transition) error {
	if t.Current != nil && t.Current.Version == a.Version {
		return t.Precondition.Check(t.Current)
	}
	target := t.FindRetained(a.Version)
	switch {
	case target == nil:
		return fmt.Errorf("version %s of video %q: %w", a.Version, t.ID, ErrNotFound)
	case t.Current == nil || t.IsErased(target) || t.IsTrashed(target):
		return fmt.Errorf("version %s of video %q was deleted: %w", a.Version, t.ID, ErrNotFound)
	case target.ExpiresAt.Before(t.Now):
		return fmt.Errorf("version %s of video %q has expired: %w", a.Version, t.ID, ErrNotFound)
	}
	// ErrNotFound takes precedence, whether or not the removal of the record has finished.
	if err := t.Precondition.Check(t.Current); err != nil {
		return err
	}
	restored := *target
	if restored.ExpiresAt = (time.Time{}); t.TrashOrder > 0 { // That of an adopted version could admit the links of a deleted video.
		restored.FirstCreatedAt = t.Current.FirstCreatedAt
	}
	if t.inheritFromCurrent(&restored); a.RecordsOrder {
		restored.RollbackOrder = restored.GetCommitOrder()
	}
	t.setCurrent(OperationRollback, &restored, a.RetainReplacedFor)
	return nil
}

func (a Adopt) apply(t *transition) error {
	record, current := a.Record, t.Current
	if current != nil && current.Version == record.Version || t.FindRetained(record.Version) != nil {
		return nil
	}
	if record.Lifecycle = (video.Lifecycle{Availability: record.Availability}); current != nil && (!a.MayBeCurrent || record.GetCommitOrder() <= current.GetCommitOrder()) {
		// A rebuild would take a version of a lower order for a deleted one. The current
		// version lacks FirstCreatedAt after a rollback to an adopted one.
		record.Generation = max(record.Generation, cmp.Or(schema.EncodeTime(current.FirstCreatedAt), current.GetMaxPredecessorOrder()), t.GetLastOrder()+1)
		record.ExpiresAt = t.Now.Add(a.RetainFor)
		t.replaceRetained(record.Version, &record)
		t.Markers, t.Homes = []video.Marker{NewRecordMarker(&record)}, record.Homes[:]
		t.logChange(OperationAdopt, &record)
		return nil
	}
	if t.orderCreation(&record); current != nil {
		record.LinkGaps, record.Availability = current.LinkGaps, record.Availability.Intersect(current.Availability)
	} else if first := a.Record.FirstCreatedAt; first.IsZero() && t.TrashOrder == 0 || schema.EncodeTime(first) > t.GetLastOrder() {
		record.FirstCreatedAt = first // The version may have playback paths with an earlier time.
	}
	record.OrderAfter(current, record.CreatedAt)
	t.setCurrent(OperationAdopt, &record, a.RetainFor)
	return nil
}

func (a SetAvailability) apply(t *transition) error {
	if t.Current == nil {
		return fmt.Errorf("video %q: %w", t.ID, ErrNotFound)
	} else if err := t.Precondition.Check(t.Current); err != nil || a.Availability.Equal(t.Current.Availability) && !a.IsForced {
		return err
	}
	changed := *t.Current
	t.inheritFromCurrent(&changed)
	changed.Availability = a.Availability
	t.setCurrent(OperationAvailability, &changed, 0)
	return nil
}

func (a Remove) apply(t *transition) error {
	for _, listed := range a.Records {
		if stored := t.FindRetained(listed.Version); stored != nil && stored.ExpiresAt.Equal(listed.ExpiresAt) {
			marker := t.removeVersion(stored)
			t.Removals[len(t.Removals)-1].IsExpiry = a.RecordsExpiry
			marker.Notice = t.newNotice(EventVersionPurged, stored, 0)
			t.Markers = append(t.Markers, marker)
			t.logChange(a.Operation, stored)
		}
	}
	// v0.7.0 may have committed the current version without markers. A rebuild must not find only the removal of its predecessor.
	if t.Current != nil && len(t.Markers) > 0 {
		t.Markers = append([]video.Marker{NewRecordMarker(t.Current)}, t.Markers...)
	}
	return nil
}

// removeVersion returns the marker of the removal.
func (t *transition) removeVersion(record *video.Record) video.Marker {
	order := max(record.GetCommitOrder(), schema.EncodeTime(t.Now))
	t.replaceRetained(record.Version)
	t.Removals = append(t.Removals, Removal{Version: record.Version, Order: order})
	return NewRemovalMarker(record.Reference(), order)
}
