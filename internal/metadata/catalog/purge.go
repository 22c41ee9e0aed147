package catalog

import (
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
)

const (
	// purgesPerWrite keeps a transaction within etcd's 128 operations.
	purgesPerWrite      = 16
	maxConcurrentPurges = 8
)

// ErrVersionCurrent means that a version cannot be purged, because it is the current one.
var ErrVersionCurrent = errors.New("it is the current version")

// Purge describes a client's purge of retained versions.
type Purge struct {
	// Count and FragmentBytes are the sums over the purged records.
	Count         int
	FragmentBytes int64
	// PublicVersion is nil for a purge of all retained versions.
	PublicVersion *video.Version
	// CurrentOrder is the commit order of the version that was current. That version and later ones are kept.
	CurrentOrder uint64
}

func (p *Purge) isExcluded(record video.Record) bool {
	return p.PublicVersion != nil && record.GetPublicVersion() != *p.PublicVersion
}

// includesRecord reports whether record was retained at the commit of the purge, and is not excluded.
func (p *Purge) includesRecord(record video.Record) bool {
	return !p.isExcluded(record) && record.GetCommitOrder() < p.CurrentOrder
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
		} else if unfinished.Purge.includesRecord(*record) {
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
		return c.purgeOnce(ctx, id, purge, func(current *video.Record, retained []video.Record) ([]video.Record, error) {
			switch retained = slices.DeleteFunc(retained, purge.isExcluded); {
			case len(retained) > 0:
			case publicVersion == nil && current == nil:
				return nil, fmt.Errorf("video %q: %w", id, kv.ErrNotFound)
			case publicVersion != nil && current != nil && current.GetPublicVersion() == *publicVersion:
				return nil, newVersionCurrentError(current)
			}
			return retained, precondition.Check(current)
		})
	})
}

// PurgeVersion is PurgeRetainedVersions for one record of a version that may have been converted. Call it within RunRepeatableWrite.
func (c *Catalog) PurgeVersion(ctx context.Context, reference video.Reference) error {
	return c.purgeOnce(ctx, reference.ID, &Purge{PublicVersion: &reference.Version}, func(current *video.Record, retained []video.Record) ([]video.Record, error) {
		if current != nil && current.Version == reference.Version {
			return nil, newVersionCurrentError(current)
		}
		return slices.DeleteFunc(retained, func(record video.Record) bool { return record.Version != reference.Version }), nil
	})
}

func newVersionCurrentError(current *video.Record) error {
	return fmt.Errorf("cannot purge version %s of video %q: %w", current.GetPublicVersion(), current.ID, ErrVersionCurrent)
}

// purgeOnce takes effect with its first batch, which is conditional on the current record that selectRecords has seen.
func (c *Catalog) purgeOnce(ctx context.Context, id string, purge *Purge, selectRecords func(current *video.Record, retained []video.Record) ([]video.Record, error)) error {
	var purged []*video.Record
	var batches [][]*video.Record
	err := c.updateOnce(ctx, id, &Receipt{Purge: purge}, func(ctx context.Context) (next *change, err error) {
		current, retained, err := c.getShard(id).readVersions(ctx, id)
		if err != nil {
			return nil, err
		}
		if purge.CurrentOrder = 0; current.record != nil {
			purge.CurrentOrder = current.record.GetCommitOrder()
		}
		if retained, err = selectRecords(current.record, retained); err != nil {
			return nil, err
		}
		if purged, batches = nil, divideIntoPurgeBatches(retained); len(batches) > 0 {
			if next, purged, err = c.preparePurge(ctx, batches[0], c.needsNotices()); err != nil {
				return nil, err
			}
			next.conditions, batches = append(next.conditions, kv.HasRevision(schema.CurrentPrefix+id, current.revision)), batches[1:]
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
	purged, err = c.purgeBatches(ctx, id, purged, batches, c.needsNotices())
	purge.setSums(purged)
	return err
}

// resumePurge retires the records that an interrupted purge has left.
func (c *Catalog) resumePurge(ctx context.Context, id string, purge *Purge, needsNotices bool) error {
	current, retained, err := c.getShard(id).readVersions(ctx, id)
	if err != nil {
		return err
	}
	remaining := slices.DeleteFunc(retained, func(record video.Record) bool { return !purge.includesRecord(record) && !current.isDeleted(&record) })
	_, err = c.purgeBatches(ctx, id, nil, divideIntoPurgeBatches(remaining), needsNotices)
	return err
}

// PurgeVersions retires those of one video's retained records that have not become current since they were read.
func (c *Catalog) PurgeVersions(ctx context.Context, records ...video.Record) error {
	if len(records) == 0 {
		return nil
	}
	return c.runConfirmed(ctx, records[0].ID, func(ctx context.Context) error {
		_, err := c.purgeBatches(ctx, records[0].ID, nil, divideIntoPurgeBatches(records), c.needsNotices())
		return err
	})
}

// purgeBatches appends the records that are certainly removed to purged. It must run within runConfirmed.
func (c *Catalog) purgeBatches(ctx context.Context, id string, purged []*video.Record, batches [][]*video.Record, needsNotices bool) ([]*video.Record, error) {
	results := make([][]*video.Record, len(batches))
	purges, purgeContext := errgroup.WithContext(ctx)
	purges.SetLimit(maxConcurrentPurges)
	for index, batch := range batches {
		purges.Go(func() error {
			var removed []*video.Record
			err := c.getShard(id).update(purgeContext, func(ctx context.Context) (next *change, err error) {
				if next, removed, err = c.preparePurge(ctx, batch, needsNotices); err != nil || len(next.operations) == 0 {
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
func divideIntoPurgeBatches(records []video.Record) (batches [][]*video.Record) {
	var countBySlot [removalSlotCount]int
	rounds := map[int][]*video.Record{}
	for index := range records {
		count := &countBySlot[getRemovalSlot(records[index].Version)]
		rounds[*count] = append(rounds[*count], &records[index])
		*count++
	}
	for _, round := range rounds {
		batches = slices.AppendSeq(batches, slices.Chunk(round, purgesPerWrite))
	}
	return batches
}

// preparePurge returns the change that retires batch, and the records that are gone once it is applied.
func (c *Catalog) preparePurge(ctx context.Context, batch []*video.Record, needsNotices bool) (next *change, purged []*video.Record, err error) {
	var reads []clientv3.Op
	for _, listed := range batch {
		reads = append(reads, getVersionKeys(listed.Reference())...)
	}
	results, err := c.getShard(batch[0].ID).readComplete(ctx, reads...)
	if err != nil {
		return nil, nil, err
	}
	id, now := batch[0].ID, c.Now()
	next, keyCount := &change{markers: MarkerBatch{VideoID: id}}, len(results)/len(batch)
	for index, listed := range batch {
		stored, err := selectVersion(listed.Reference(), results[index*keyCount:][:keyCount])
		switch {
		case errors.Is(err, kv.ErrNotFound):
			purged = append(purged, listed)
		case err != nil:
			return nil, nil, err
		case stored.ExpiresAt.Equal(listed.ExpiresAt):
			marker := newRemovalMarker(stored.Reference(), getRemovalOrder(&stored.Record, now))
			marker.Notice = newNotice(needsNotices, EventVersionPurged, &stored.Record)
			removal := c.addPurgeNotice(stored.retire(now), id, marker.Notice)
			next.markers.Markers = append(next.markers.Markers, marker)
			next.conditions, next.operations = append(next.conditions, removal.conditions...), append(next.operations, removal.operations...)
			purged = append(purged, &stored.Record)
		}
	}
	// v0.7.0 may have committed the current version without markers. A rebuild must not find only the removal of its predecessor.
	current, err := decodeCurrent(results[0], nil)
	if current.record != nil && len(next.operations) > 0 {
		next.markers.Markers = slices.Insert(next.markers.Markers, 0, NewRecordMarker(current.record))
	}
	return next, purged, err
}
