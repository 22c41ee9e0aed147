package catalog

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/metadata/kv"
	"github.com/sovira/vodstore/internal/metadata/schema"
	"github.com/sovira/vodstore/internal/metadata/videostate"
)

const (
	// purgesPerWrite keeps a transaction within etcd's 128 operations.
	purgesPerWrite      = 16
	maxConcurrentPurges = 8
)

// ErrVersionCurrent means that a version cannot be purged, because it is the current one.
var ErrVersionCurrent = errors.New("it is the current version")

// ErrVersionTrashed refuses a purge that an undelete would undo.
var ErrVersionTrashed = errors.New("it is in the trash: erase that, or undelete the video first")

// Purge describes a client's purge of retained versions.
type Purge struct {
	// Count and FragmentBytes are the sums over the purged records.
	Count         int
	FragmentBytes int64
	// PublicVersion is nil for a purge of all retained versions.
	PublicVersion *video.Version
	// CurrentOrder is the commit order of the version that was current. That version and later ones are kept.
	CurrentOrder uint64
	// Trash selects the records that were in the trash. The purge removes only those if IsErasure, and otherwise only the others.
	Trash     videostate.TrashFilter `cbor:",omitzero"`
	IsErasure bool                   `cbor:",omitempty"`
}

// removal is what the batches of a purge have in common.
type removal struct {
	operation    videostate.Operation
	needsNotices bool
}

// newRemoval omits the events of an erasure, because its delete had them.
func (p *Purge) newRemoval(needsNotices bool) removal {
	if p.IsErasure {
		return removal{operation: videostate.OperationErase}
	}
	return removal{videostate.OperationPurge, needsNotices}
}

func (p *Purge) isSelected(record *video.Record) bool {
	return (p.PublicVersion == nil || record.GetPublicVersion() == *p.PublicVersion) && p.Trash.Includes(record) == p.IsErasure
}

// includesRecord reports whether record was retained at the commit of the purge, and is selected.
func (p *Purge) includesRecord(record *video.Record) bool {
	return p.isSelected(record) && (p.IsErasure || record.GetCommitOrder() < p.CurrentOrder)
}

// unfinishedPurge is a purge of several batches. No rollback may restore its records.
type unfinishedPurge struct {
	Purge        Purge
	CommittedAt  time.Time
	NeedsNotices bool
}

// checkNotPurged takes the unfinished purges of the ID of record, and returns the condition that there is no later one.
func checkNotPurged(record *video.Record, entries []*mvccpb.KeyValue) (condition clientv3.Cmp, err error) {
	var lastRevision int64
	for _, entry := range entries {
		var unfinished unfinishedPurge
		if err := schema.DecodeValue(entry, &unfinished); err != nil {
			return condition, err
		} else if unfinished.Purge.includesRecord(record) {
			return condition, fmt.Errorf("version %s of video %q was purged: %w", record.Version, record.ID, ErrVersionNotFound)
		}
		lastRevision = max(lastRevision, entry.ModRevision)
	}
	return kv.HasNoWriteAfter(schema.UnfinishedPurgePrefix+record.ID+"/", lastRevision), nil
}

func (p *Purge) setSums(records []*video.Record) {
	p.Count, p.FragmentBytes = len(records), 0
	for _, record := range records {
		p.FragmentBytes += record.FragmentBytes
	}
}

// PurgeRetainedVersions retires the retained records of id that have publicVersion, or all for nil.
// It returns ErrVersionCurrent if only the current record has publicVersion.
func (c *Catalog) PurgeRetainedVersions(ctx context.Context, id string, publicVersion *video.Version, precondition video.Precondition) (*Purge, error) {
	purge := &Purge{PublicVersion: publicVersion}
	return purge, c.RunRepeatableWrite(ctx, id, func(ctx context.Context) error {
		if _, err := c.applySteps(ctx, id, func(ctx context.Context) (*change, error) {
			return c.prepareExpiredPurge(ctx, id, publicVersion, precondition)
		}); err != nil {
			return err
		}
		return c.purgeOnce(ctx, id, purge, func(state *storedState) ([]*video.Record, error) {
			current, retained := state.Current, state.selectRetained(purge.isSelected)
			switch {
			case len(retained) > 0:
			case publicVersion == nil && current == nil:
				return nil, newVideoNotFoundError(id)
			case publicVersion != nil && current != nil && current.GetPublicVersion() == *publicVersion:
				return nil, newVersionCurrentError(current)
			case publicVersion != nil && slices.ContainsFunc(state.selectRetained(state.IsTrashed), func(record *video.Record) bool { return record.GetPublicVersion() == *publicVersion }):
				return nil, fmt.Errorf("cannot purge version %s of video %q: %w", publicVersion, id, ErrVersionTrashed)
			}
			return retained, precondition.Check(current)
		})
	})
}

// prepareExpiredPurge records the purge of a batch of versions that have expired, because a restored cluster or another site may still have them.
// It returns nil if none is left, or if the purge is to be refused.
func (c *Catalog) prepareExpiredPurge(ctx context.Context, id string, publicVersion *video.Version, precondition video.Precondition) (*change, error) {
	stored, err := c.GetVideoState(ctx, id)
	if err != nil {
		return nil, err
	}
	state := stored.getState()
	expired := slices.DeleteFunc(stored.Expired, func(version video.Version) bool {
		return publicVersion != nil && !version.IsSibling(*publicVersion) || state.FindSibling(version) != nil
	})
	if len(expired) == 0 || publicVersion == nil && state.Current == nil || precondition.Check(state.Current) != nil {
		return nil, nil
	}
	getHistory(ctx).requiresRange = true
	next := &change{markers: MarkerBatch{VideoID: id}}
	for _, version := range expired[:min(len(expired), purgesPerWrite)] {
		reference, order := video.Reference{ID: id, Version: version}, max(stored.RemovalOrders[version], schema.EncodeTime(c.Now()))
		next.conditions = append(next.conditions, kv.HasRevision(schema.FormatVersionKey(schema.DeletionPrefix, reference), stored.removalRevisions[version]))
		next.operations = append(next.operations, putRemovedVersion(reference, order))
		next.markers.Markers = append(next.markers.Markers, videostate.NewRemovalMarker(reference, order))
		entry := videostate.NewChange(id, videostate.OperationPurge, nil, getActor(ctx), c.Now())
		entry.Version, entry.IsAfterExpiry = *cmp.Or(publicVersion, &version), true
		next.changes = append(next.changes, entry)
	}
	return next, nil
}

// PurgeVersion is PurgeRetainedVersions for one record of a version that may have been converted. Call it within RunRepeatableWrite.
func (c *Catalog) PurgeVersion(ctx context.Context, reference video.Reference) error {
	return c.purgeOnce(ctx, reference.ID, &Purge{PublicVersion: &reference.Version}, func(state *storedState) ([]*video.Record, error) {
		if state.Current != nil && state.Current.Version == reference.Version {
			return nil, newVersionCurrentError(state.Current)
		}
		return state.selectRetained(func(record *video.Record) bool {
			return record.Version == reference.Version && !state.IsTrashed(record)
		}), nil
	})
}

func newVersionCurrentError(current *video.Record) error {
	return fmt.Errorf("cannot purge version %s of video %q: %w", current.GetPublicVersion(), current.ID, ErrVersionCurrent)
}

// purgeOnce takes effect with its first batch, which is conditional on the current record that selectRecords has seen.
func (c *Catalog) purgeOnce(ctx context.Context, id string, purge *Purge, selectRecords func(*storedState) ([]*video.Record, error)) error {
	if current := getHistory(ctx); current != nil {
		current.requiresRange = true
	}
	var purged []*video.Record
	var batches [][]*video.Record
	err := c.updateOnce(ctx, id, &Receipt{Purge: purge}, func(ctx context.Context) (next *change, err error) {
		state, err := c.getShard(id).readAllVersions(ctx, id)
		if err != nil {
			return nil, err
		}
		if purge.CurrentOrder, purge.Trash = 0, state.GetTrashFilter(); state.Current != nil {
			purge.CurrentOrder = state.Current.GetCommitOrder()
		}
		retained, err := selectRecords(state)
		if err != nil {
			return nil, err
		}
		if purged, batches = nil, divideIntoPurgeBatches(retained); len(batches) > 0 {
			if next, purged, err = c.preparePurge(ctx, batches[0], purge.newRemoval(c.needsNotices())); err != nil {
				return nil, err
			}
			next.conditions, batches = append(next.conditions, state.areUnchanged()...), batches[1:]
		}
		purge.setSums(append(slices.Concat(batches...), purged...))
		if len(batches) > 0 {
			unfinished := unfinishedPurge{Purge: *purge, CommittedAt: c.Now(), NeedsNotices: c.needsNotices()}
			next.operations = append(next.operations, clientv3.OpPut(schema.UnfinishedPurgePrefix+id+"/"+rand.Text(), schema.EncodeValue(unfinished)))
		}
		return next, nil
	})
	if err != nil {
		return err
	}
	purged, err = c.purgeBatches(ctx, id, purged, batches, purge.newRemoval(c.needsNotices()))
	purge.setSums(purged)
	return err
}

// resumePurge retires the records that an interrupted purge has left.
func (c *Catalog) resumePurge(ctx context.Context, id string, purge *Purge, needsNotices bool) error {
	state, err := c.getShard(id).readAllVersions(ctx, id)
	if err != nil {
		return err
	}
	remaining := state.selectRetained(func(record *video.Record) bool { return purge.includesRecord(record) || state.IsErased(record) })
	_, err = c.purgeBatches(ctx, id, nil, divideIntoPurgeBatches(remaining), purge.newRemoval(needsNotices))
	return err
}

// PurgeVersions retires those of one video's expired records that have not become current since they were read.
// The replaced versions of a deleted video follow it, because an undelete can precede only its removal.
func (c *Catalog) PurgeVersions(ctx context.Context, records ...video.Record) error {
	if len(records) == 0 {
		return nil
	}
	id, kind := records[0].ID, removal{videostate.OperationExpire, c.needsNotices()}
	return c.runConfirmed(ctx, id, func(ctx context.Context) error {
		var expired []*video.Record
		for _, record := range records {
			expired = append(expired, &record)
		}
		if _, err := c.purgeBatches(ctx, id, nil, divideIntoPurgeBatches(expired), kind); err != nil {
			return err
		}
		replaced, err := c.getShard(id).listExpiredWith(ctx, expired)
		if err == nil {
			_, err = c.purgeBatches(ctx, id, nil, divideIntoPurgeBatches(replaced), kind)
		}
		return err
	})
}

// purgeBatches appends the records that are certainly removed to purged. It must run within runConfirmed.
func (c *Catalog) purgeBatches(ctx context.Context, id string, purged []*video.Record, batches [][]*video.Record, kind removal) ([]*video.Record, error) {
	results := make([][]*video.Record, len(batches))
	purges, purgeContext := errgroup.WithContext(ctx)
	purges.SetLimit(maxConcurrentPurges)
	for index, batch := range batches {
		purges.Go(func() error {
			var removed []*video.Record
			err := c.getShard(id).update(purgeContext, func(ctx context.Context) (next *change, err error) {
				if next, removed, err = c.preparePurge(ctx, batch, kind); err != nil || len(next.operations) == 0 {
					return nil, err
				}
				return next, nil
			})
			if err == nil {
				results[index] = removed
			}
			return err
		})
	}
	err := purges.Wait()
	return append(purged, slices.Concat(results...)...), err
}

// divideIntoPurgeBatches gives the records of a batch distinct removal slots, because a transaction
// may write a key only once.
func divideIntoPurgeBatches(records []*video.Record) (batches [][]*video.Record) {
	var countBySlot [removalSlotCount]int
	rounds := map[int][]*video.Record{}
	for _, record := range records {
		count := &countBySlot[getRemovalSlot(record.Version)]
		rounds[*count] = append(rounds[*count], record)
		*count++
	}
	for _, round := range rounds {
		batches = slices.AppendSeq(batches, slices.Chunk(round, purgesPerWrite))
	}
	return batches
}

// preparePurge returns the change that retires batch, and the records that are gone once it is applied.
func (c *Catalog) preparePurge(ctx context.Context, batch []*video.Record, kind removal) (_ *change, purged []*video.Record, err error) {
	var versions []video.Version
	for _, listed := range batch {
		versions = append(versions, listed.Version)
	}
	state, err := c.getShard(batch[0].ID).readState(ctx, batch[0].ID, versions...)
	if err != nil {
		return nil, nil, err
	}
	action := videostate.Remove{Operation: kind.operation, Records: batch}
	if kind.operation == videostate.OperationExpire {
		if action.RecordsExpiry, err = c.RecordsSiteFacts(ctx); err != nil {
			return nil, nil, err
		}
	}
	command := c.newCommand(ctx, action, video.Precondition{})
	command.NeedsNotices = kind.needsNotices
	next, err := state.prepareCommand(command)
	purged = slices.DeleteFunc(slices.Clone(batch), func(listed *video.Record) bool {
		return next.FindRetained(listed.Version) != nil || next.Current != nil && next.Current.Version == listed.Version
	})
	return cmp.Or(next.change, &change{}), purged, err
}
