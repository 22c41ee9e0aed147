package catalog

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/metadata/kv"
	"github.com/sovira/vodstore/internal/metadata/schema"
	"github.com/sovira/vodstore/internal/metadata/videostate"
)

func (s *VideoState) getState() *videostate.State {
	list := cmp.Or(s.DenyList, &video.DenyList{})
	state := &videostate.State{ID: s.ID, Deletions: s.Deletions, Held: list.Held, Uncopied: list.Uncopied}
	for _, version := range s.Versions {
		if version == s.GetCurrent() {
			state.Current = &version.Record
		} else {
			state.Retained = append(state.Retained, &version.Record)
		}
	}
	return state
}

// GetRestrictions returns all takedowns of the ID.
func (s *VideoState) GetRestrictions(now time.Time) videostate.Restrictions {
	restrictions := s.getState().GetRestrictions(now)
	restrictions.Removals, restrictions.DenyList = maps.Clone(s.RemovalOrders), *cmp.Or(s.DenyList, &video.DenyList{})
	for _, version := range s.Expired {
		delete(restrictions.Removals, version)
	}
	return restrictions
}

// ListServedVersions returns the current version and those that it has replaced.
func (s *VideoState) ListServedVersions() []*video.Record {
	state := s.getState()
	if state.Current == nil {
		return nil
	}
	return append(slices.DeleteFunc(state.Retained, func(record *video.Record) bool { return state.IsTrashed(record) || state.IsErased(record) }), state.Current)
}

// ListTrashedVersions returns the entries of the trash and the versions that they have replaced.
func (s *VideoState) ListTrashedVersions() []*video.Record {
	state := s.getState()
	return slices.DeleteFunc(state.Retained, func(record *video.Record) bool { return !state.IsTrashed(record) })
}

// GetRestoredTakedowns returns the zero value if no restore has restricted the ID.
func (s *VideoState) GetRestoredTakedowns() video.RestoredTakedowns {
	return cmp.Or(s.DenyList, &video.DenyList{}).Restored
}

// IsDeleteRestored reports whether the ID has no video because of a restore's delete, which no client has repeated.
func (s *VideoState) IsDeleteRestored(now time.Time) bool {
	return s.GetCurrent() == nil && s.GetRestoredTakedowns().CoversDelete(s.GetLastOrder(), s.GetRestrictions(now).Deletion)
}

// RestoreRestrictions is ApplyRestrictions for those of an export, and then stores next. If isDeleted, it records a delete unless id has a video.
func (c *Catalog) RestoreRestrictions(ctx context.Context, id string, restrictions videostate.Restrictions, isDeleted bool, next video.RestoreState) (isChanged bool, err error) {
	order := schema.EncodeTime(c.Now())
	state, err := c.GetVideoState(ctx, id)
	if err != nil {
		return false, err
	}
	restored, clearsHeld := state.GetRestoredTakedowns(), false
	if state.IsDeleteRestored(c.Now()) {
		// Only a restore can have set Held, so a later record of the export supersedes it.
		restored.TrashOrder, clearsHeld = state.GetLastOrder(), !isDeleted && restrictions.Availability.IsZero()
	} else if isDeleted && state.GetCurrent() == nil && state.GetLastOrder() == 0 {
		// The order is stored before the delete, which would look like a client's after a crash.
		restrictions.Deletions.TrashOrder, restored.TrashOrder, restored.State.DeleteOrder = order, order, next.DeleteOrder
		if err := c.storeRestoredTakedowns(ctx, id, restored, false); err != nil {
			return false, err
		}
	}
	if isChanged, err = c.ApplyRestrictions(ctx, id, restrictions, c.trashRetention); err != nil {
		return isChanged, err
	}
	restored.State = next
	return isChanged, c.storeRestoredTakedowns(ctx, id, restored, clearsHeld)
}

func (c *Catalog) storeRestoredTakedowns(ctx context.Context, id string, restored video.RestoredTakedowns, clearsHeld bool) error {
	return c.runConfirmed(ctx, id, func(ctx context.Context) error {
		return c.getShard(id).update(ctx, func(ctx context.Context) (*change, error) {
			state, err := c.getShard(id).readState(ctx, id)
			if err != nil {
				return nil, err
			}
			return c.prepareDenyListEdit(ctx, state, func(list *video.DenyList) (isChanged bool, _ videostate.Operation) {
				isChanged, list.Restored = list.Restored != restored, restored
				if clearsHeld && !list.Held.Availability.IsZero() {
					isChanged, list.Held = true, video.HeldAvailability{}
				}
				return isChanged, ""
			})
		})
	})
}

// ApplyRestrictions adds restrictions to those of id, which need not have a video. It is idempotent. Deleted versions stay in the trash for retainFor.
func (c *Catalog) ApplyRestrictions(ctx context.Context, id string, restrictions videostate.Restrictions, retainFor time.Duration) (isChanged bool, err error) {
	err = c.runConfirmed(ctx, id, func(ctx context.Context) error {
		getHistory(ctx).requiresRange = true
		stepCount, err := c.applySteps(ctx, id, func(ctx context.Context) (*change, error) {
			return c.prepareRestrictionStep(ctx, id, restrictions, retainFor)
		})
		isChanged = isChanged || stepCount > 0
		return err
	})
	return isChanged, err
}

// applySteps commits the changes of prepare until it returns nil. It must run within runConfirmed.
func (c *Catalog) applySteps(ctx context.Context, id string, prepare func(context.Context) (*change, error)) (stepCount int, err error) {
	for previousCount := -1; stepCount > previousCount && err == nil; {
		previousCount = stepCount
		err = c.getShard(id).update(ctx, func(ctx context.Context) (*change, error) {
			next, err := prepare(ctx)
			if next != nil {
				stepCount++
			}
			return next, err
		})
	}
	return stepCount, err
}

// prepareRestrictionStep returns nil once id has all of restrictions.
func (c *Catalog) prepareRestrictionStep(ctx context.Context, id string, restrictions videostate.Restrictions, retainFor time.Duration) (*change, error) {
	state, err := c.getShard(id).readAllVersions(ctx, id)
	if err != nil {
		return nil, err
	}
	if next, err := c.prepareDenyListStep(ctx, state, &restrictions, retainFor); next != nil || err != nil {
		return next, err
	}
	applied, err := state.prepareCommand(c.newCommand(ctx, videostate.Restrict{Restrictions: restrictions, RetainFor: retainFor}, video.Precondition{}))
	if next := applied.change; next != nil && applied.Current != nil {
		patterns, listErr := c.ListPatternMarkers(ctx, applied.Current.Reference())
		next.markers.Markers = append(patterns, next.markers.Markers...)
		return next, cmp.Or(listErr, c.getShard(id).addMarkerRepair(ctx, next, applied.Current.Reference()))
	} else if next != nil {
		return next, c.keepUncopiedAvailability(ctx, state, applied, retainFor)
	} else if err != nil {
		return nil, err
	}
	batches := divideIntoPurgeBatches(state.ListPurgedBy(&restrictions))
	if len(batches) == 0 {
		return nil, nil
	}
	next, _, err := c.preparePurge(ctx, batches[0], removal{videostate.OperationPurge, c.needsNotices()})
	return next, err
}

// keepUncopiedAvailability extends the change of a delete that finds no video, which would end the uncopied availability of the ID.
// An upload inherits that for retainFor, as it would from the trash.
func (c *Catalog) keepUncopiedAvailability(ctx context.Context, state *storedState, deleted transition, retainFor time.Duration) error {
	if state.Current != nil || deleted.GetLastOrder() == state.GetLastOrder() || retainFor == 0 {
		return nil
	}
	withoutTrash := *state
	withoutTrash.Deletions = schema.Deletions{} // The delete writes their key, which a transaction may do only once.
	edit, err := c.prepareDenyListEdit(ctx, &withoutTrash, func(list *video.DenyList) (bool, videostate.Operation) {
		availability := list.Uncopied.GetAvailability(c.Now(), state.GetLastOrder())
		list.Uncopied = video.UncopiedAvailability{Held: video.HeldAvailability{Availability: availability, ExpiresAt: c.Now().Add(retainFor)}, DeletionOrder: deleted.GetLastOrder()}
		return !availability.IsZero(), ""
	})
	if edit != nil {
		deleted.change.addChange(edit)
		deleted.change.markers.Markers = append(edit.markers.Markers, deleted.change.markers.Markers...)
	}
	return err
}

// prepareDenyListStep adds the hides of restrictions, and its availability if no record can store that.
func (c *Catalog) prepareDenyListStep(ctx context.Context, state *storedState, restrictions *videostate.Restrictions, retainFor time.Duration) (*change, error) {
	return c.prepareDenyListEdit(ctx, state, func(list *video.DenyList) (bool, videostate.Operation) {
		if list.Sequence == 0 {
			list.IsIncomplete = restrictions.DenyList.IsIncomplete
		}
		if hasNewHides, _ := list.AddHides(&restrictions.DenyList); hasNewHides {
			return true, videostate.OperationPublicFiles
		} else if !c.Now().Before(list.Held.ExpiresAt) {
			list.Held = video.HeldAvailability{}
		}
		previous := list.Held.Availability
		list.Held = video.HeldAvailability{Availability: previous.Intersect(restrictions.Availability), ExpiresAt: c.Now().Add(retainFor)}
		lacksRecord := restrictions.Deletions.GetLastOrder() > 0 && state.Current == nil && len(state.ListTrashEntries(c.Now())) == 0
		return lacksRecord && retainFor > 0 && list.Held.Availability != previous, videostate.OperationAvailability
	})
}

// prepareDenyListEdit returns nil unless edit reports a change. An empty operation has no entry in the change log, and no purge event.
func (c *Catalog) prepareDenyListEdit(ctx context.Context, state *storedState, edit func(*video.DenyList) (bool, videostate.Operation)) (*change, error) {
	var list video.DenyList
	key := formatDenyListKey(state.ID)
	revision, err := c.getShard(state.ID).ReadValue(ctx, key, &list)
	if err != nil {
		return nil, err
	}
	isChanged, operation := edit(&list)
	if !isChanged {
		return nil, nil
	} else if list.Sequence == 0 {
		files, _, err := c.ReadFiles(ctx, state.ID)
		if err != nil && !errors.Is(err, kv.ErrNotFound) {
			return nil, err
		}
		list.IsIncomplete = list.IsIncomplete || err == nil && files.DenyList.IsIncomplete
	}
	next := c.replaceDenyList(state.ID, &list, getHistory(ctx).incarnation, state.Current, c.needsNotices() && operation != "")
	next.conditions = append(state.areUnchanged(), kv.HasRevision(key, revision))
	if state.Current == nil && state.TrashOrder > 0 { // A concurrent upload must read Held again.
		next.operations = append(next.operations, putDeletions(state.ID, state.Deletions))
	}
	if operation != "" {
		next.changes = []videostate.Change{videostate.NewChange(state.ID, operation, state.Current, getActor(ctx), c.Now())}
		next.changes[0].AddNotices(next.markers.Markers)
	}
	return next, nil
}

// prepareTrash returns a state whose trash one step can restrict. It applies restrictions to the entries beyond that step.
func (c *Catalog) prepareTrash(ctx context.Context, id string, restrictions videostate.Restrictions) (state *storedState, err error) {
	_, err = c.applySteps(ctx, id, func(ctx context.Context) (*change, error) {
		if state, err = c.getShard(id).readAllVersions(ctx, id); err != nil {
			return nil, err
		} else if state.Current != nil { // A delete needs its extra copies.
			state, err = c.getShard(id).readCurrentState(ctx, id)
			return nil, err
		}
		entries, older := state.ListTrashEntries(c.Now()), *state
		older.Retained = entries[min(len(entries), videostate.MaxRecordsPerStep):]
		next, err := older.prepareCommand(c.newCommand(ctx, videostate.Restrict{Restrictions: restrictions}, video.Precondition{}))
		return next.change, err
	})
	return state, err
}

// readInheritedState is readState with all that State.GetAvailability needs.
func (s *shard) readInheritedState(ctx context.Context, id string) (*storedState, error) {
	state, err := s.readStateWithDenyList(ctx, id, listStateReads(id)...)
	if err != nil || state.Current != nil || state.TrashOrder == 0 {
		return state, err
	}
	return s.readStateWithDenyList(ctx, id, append(listStateReads(id), clientv3.OpGet(schema.ReplacedPrefix+id+"/", clientv3.WithPrefix()))...)
}

// readStateWithDenyList is readStateKeys with the availabilities that the deny list holds.
func (s *shard) readStateWithDenyList(ctx context.Context, id string, reads ...clientv3.Op) (*storedState, error) {
	results, err := s.readComplete(ctx, append(reads, clientv3.OpGet(formatDenyListKey(id)))...)
	if err != nil {
		return nil, err
	}
	state, err := decodeState(id, results[:len(reads)]...)
	if err != nil || state.Current != nil {
		return state, err
	}
	var list video.DenyList
	_, err = schema.DecodeOptionalValue(results[len(reads)], &list)
	state.Held, state.Uncopied = list.Held, list.Uncopied
	return state, err
}
