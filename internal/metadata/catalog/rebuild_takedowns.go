package catalog

import (
	"cmp"
	"context"
	"errors"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/metadata/kv"
	"github.com/sovira/vodstore/internal/metadata/registry"
	"github.com/sovira/vodstore/internal/metadata/schema"
	"github.com/sovira/vodstore/internal/metadata/videostate"
)

const (
	// maxClusterTimeError bounds the difference between two nodes' values of the cluster's time.
	maxClusterTimeError = 4 * time.Second
	// takedownOrderMargin matters only if the catalog is lost again before the rebuild has applied a takedown.
	// Where video.Marker.TakedownAfter is absent or proves nothing, its order must exceed orders that were unknown, which videostate.MaxCreationLead bounds.
	takedownOrderMargin = videostate.MaxCreationLead + maxClusterTimeError
	// MaxTakedownLead is the time after a takedown from which every new commit has a higher order.
	MaxTakedownLead = takedownOrderMargin + maxClusterTimeError
)

// addTakedown extends the commit of a delete so that the rebuild deletes the versions of id that it has yet to find.
func (c *Catalog) addTakedown(ctx context.Context, next *change, id string, takedown Takedown) error {
	suspensionRevision, isIncomplete, err := c.readRebuildPhase(ctx, id, func(state *registry.RebuildState) bool { return state.IsIncomplete })
	if err != nil || !isIncomplete {
		return err
	}
	var earlier Takedown
	revision, err := c.getShard(id).ReadValue(ctx, schema.TakedownPrefix+id, &earlier)
	if _, isUndecodable := errors.AsType[*schema.DecodeError](err); err != nil && !isUndecodable {
		return err
	} else if err == nil && revision != 0 {
		takedown = *earlier.Merge(&takedown)
	}
	// The delete's other conditions include the ID's deletion key, which every takedown writes.
	next.conditions = append(next.conditions, kv.HasRevision(schema.ReconcileKey, suspensionRevision))
	next.operations = append(next.operations, clientv3.OpPut(schema.TakedownPrefix+id, schema.EncodeValue(takedown)))
	if marker := &next.markers.Markers[len(next.markers.Markers)-1]; marker.Notice == nil {
		marker.NeedsNotices = takedown.NeedsNotices
	}
	return nil
}

// renewUncopiedAvailability is keepUncopiedAvailability during a rebuild, which may have passed the ID. The stored
// deny list may also be outdated, so it keeps its sequence, and a later one from the markers replaces it.
func (c *Catalog) renewUncopiedAvailability(ctx context.Context, state *storedState, deleted transition) error {
	if state.Current != nil {
		return nil
	}
	var list video.DenyList
	key := formatDenyListKey(state.ID)
	revision, err := c.getShard(state.ID).ReadValue(ctx, key, &list)
	if _, isUndecodable := errors.AsType[*schema.DecodeError](err); isUndecodable {
		return nil
	} else if err != nil {
		return err
	}
	deleted.change.conditions = append(deleted.change.conditions, kv.HasRevision(key, revision))
	if !list.Uncopied.GetAvailability(c.Now(), state.GetLastOrder()).IsZero() {
		list.Uncopied.RenewedOrder = deleted.GetLastOrder()
		deleted.change.operations = append(deleted.change.operations, putDenyList(state.ID, &list))
	}
	return nil
}

// readRebuildPhase reports whether the shard of id is closed, or in a rebuild whose state isInPhase. It also returns the revision of ReconcileKey.
func (c *Catalog) readRebuildPhase(ctx context.Context, id string, isInPhase func(*registry.RebuildState) bool) (int64, bool, error) {
	var suspendedIn uint64
	revision, err := c.getShard(id).ReadValue(ctx, schema.ReconcileKey, &suspendedIn)
	if err != nil {
		return 0, false, err
	}
	if isClosed := revision != 0 && suspendedIn == 0; !isClosed {
		if state, err := c.GetRebuildState(ctx); err != nil || !isInPhase(&state) {
			return 0, false, err
		} else if revision == 0 || suspendedIn < state.FirstIncarnation {
			return 0, false, registry.ErrRebuilding // The shard has yet to enter the incarnation, which drops its takedowns.
		}
	}
	return revision, true, nil
}

// writeTakedownMarkers writes batch and then, if the pass has yet to apply the takedown of state, a marker that needs no order.
// It must run within runConfirmed.
func (c *Catalog) writeTakedownMarkers(ctx context.Context, batch MarkerBatch, state *VideoState) error {
	batch.RebuiltIncarnation = new(uint64)
	if err := c.writeMarkers(ctx, batch); err != nil {
		return err
	}
	// These checks follow the nodes' answers, so every upload after the takedown is of a higher incarnation than they reported.
	if _, isPending, err := c.readRebuildPhase(ctx, state.ID, (*registry.RebuildState).HasPendingPartitions); err != nil || !isPending {
		return err
	} else if err := c.getShard(state.ID).checkHistory(ctx, getHistory(ctx)); err != nil {
		return err
	}
	marker := state.NewDeletionMarker(state.GetLastOrder(), state.TrashOrder > 0)
	marker.TakedownAfter, marker.HasReservedIncarnations = batch.RebuiltIncarnation, true
	if marker.IsTrash && state.Takedown != nil {
		marker.TakedownActor = new(cmp.Or(state.Takedown.Deletion.OtherActor, state.Takedown.Deletion.Actor)) // The first delete has a marker too.
	}
	return c.writeMarkers(ctx, MarkerBatch{VideoID: state.ID, Markers: []video.Marker{marker}})
}

// Takedown is a client's delete during a rebuild.
type Takedown struct {
	// NeedsNotices means that the gateway has a purge hook.
	NeedsNotices bool
	// Deletion is zero unless the versions go to the trash, where they stay until ExpiresAt.
	Deletion  video.Deletion `cbor:",omitzero"`
	ExpiresAt time.Time      `cbor:",omitzero"`
}

// Merge returns an erasure if either is one, and otherwise keeps both deleters. t may be nil.
func (t *Takedown) Merge(other *Takedown) *Takedown {
	merged := *other
	if t == nil {
		return &merged
	}
	merged.NeedsNotices = merged.NeedsNotices || t.NeedsNotices
	if t.Deletion.IsZero() || other.Deletion.IsZero() {
		return &Takedown{NeedsNotices: merged.NeedsNotices}
	}
	if t.ExpiresAt.After(merged.ExpiresAt) {
		merged.ExpiresAt = t.ExpiresAt
	}
	// A storage node of v0.8.0 has dropped the actor.
	first, second := t.Deletion, other.Deletion
	first.Actor, second.Actor = cmp.Or(first.Actor, second.Actor), cmp.Or(second.Actor, first.Actor)
	merged.Deletion = first.Merge(second)
	return &merged
}

// ListTakedowns returns the IDs of a shard that clients have deleted during the present rebuild.
func (c *Catalog) ListTakedowns(ctx context.Context, shardIndex int) (map[string]bool, error) {
	return c.shards[shardIndex].findVideoIDs(ctx, schema.TakedownPrefix)
}

// HasPublishedTakedown reports whether id is among ListTakedowns and has no pending write. It returns false after an error.
func (c *Catalog) HasPublishedTakedown(ctx context.Context, id string) bool {
	results, err := c.getShard(id).Read(ctx, append(listRangeReads([]kv.Range{getPendingRange(id)}, clientv3.WithKeysOnly()), clientv3.OpGet(schema.TakedownPrefix+id))...)
	return err == nil && len(results[0]) == 0 && len(results[1]) > 0
}
