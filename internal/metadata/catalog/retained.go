package catalog

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"

	"github.com/sovira/vodstore/internal/format/video"
)

const (
	// purgesPerWrite keeps a transaction within etcd's 128 operations.
	purgesPerWrite      = 16
	maxConcurrentPurges = 8
)

// ErrVersionCurrent means that a version cannot be purged, because it is the current one.
var ErrVersionCurrent = errors.New("it is the current version")

// ListVersions returns a video's current record, which may be nil, and its retained records, the
// most recently replaced first.
func (c *Catalog) ListVersions(ctx context.Context, id string) (current *video.Record, retained []video.Record, err error) {
	results, err := c.getShard(id).readComplete(ctx, clientv3.OpGet(currentPrefix+id), clientv3.OpGet(replacedPrefix+id+"/", clientv3.WithPrefix()))
	if err != nil {
		return nil, nil, err
	}
	for _, entry := range slices.Concat(results...) {
		var record video.Record
		if err := decodeRecord(entry, &record); err != nil {
			return nil, nil, err
		}
		if record.ExpiresAt.IsZero() {
			current = &record
		} else {
			retained = append(retained, record)
		}
	}
	slices.SortFunc(retained, func(x, y video.Record) int { return y.ExpiresAt.Compare(x.ExpiresAt) })
	return current, retained, nil
}

// RollBack makes a retained version the current one, and retains the version that this replaces.
// It changes nothing, and replaced is nil, if the version is current already.
func (c *Catalog) RollBack(ctx context.Context, reference video.Reference, precondition video.Precondition, retainReplacedFor time.Duration) (restored *video.Placement, replaced *video.Record, err error) {
	err = c.runConfirmed(ctx, reference.ID, func(ctx context.Context) (err error) {
		restored, replaced, err = c.rollBack(ctx, reference, precondition, retainReplacedFor)
		return err
	})
	return restored, replaced, err
}

func (c *Catalog) rollBack(ctx context.Context, reference video.Reference, precondition video.Precondition, retainReplacedFor time.Duration) (restored *video.Placement, replaced *video.Record, err error) {
	shard := c.getShard(reference.ID)
	var attemptedExpiry time.Time
	var attempts []*change
	err = shard.update(ctx, func(ctx context.Context) (*change, error) {
		results, err := shard.readComplete(ctx, append(getVersionKeys(reference), clientv3.OpGet(deletionPrefix+reference.ID))...)
		if err != nil {
			return nil, err
		}
		current, currentErr := decodeCurrent(results[0], results[len(results)-1])
		target, targetErr := selectVersion(reference, results)
		if err := cmp.Or(currentErr, targetErr); err != nil {
			return nil, err
		}
		if mayHaveSucceeded(attempts) && !target.ExpiresAt.Equal(attemptedExpiry) {
			return nil, nil // The version has been current since the last attempt.
		}
		if err := precondition.Check(current.record); err != nil {
			return nil, err
		}
		if current.isDeleted(&target.Record) {
			return nil, fmt.Errorf("version %s of video %q was deleted: %w", reference.Version, reference.ID, ErrNotFound)
		}
		if restored, replaced, attemptedExpiry = &target.Placement, nil, target.ExpiresAt; attemptedExpiry.IsZero() {
			return nil, nil
		}
		if attemptedExpiry.Before(c.Now()) {
			return nil, fmt.Errorf("version %s of video %q has expired: %w", reference.Version, reference.ID, ErrNotFound)
		}
		next := &change{conditions: []clientv3.Cmp{target.isUnchanged()}, operations: []clientv3.Op{clientv3.OpDelete(formatRecordKey(&target.Record))}}
		restored.ExpiresAt, replaced = time.Time{}, current.record
		current.replace(next, &restored.Record, c.Now(), retainReplacedFor)
		attempts = append(attempts, next)
		return next, nil
	})
	if err == nil {
		err = c.writeVersionMarkers(ctx, &restored.Record)
	}
	return restored, replaced, err
}

// PurgeVersion retires a retained version. It is idempotent, and may return ErrVersionCurrent.
// A client's request calls it, like PurgeVersions, within RunRepeatableWrite.
func (c *Catalog) PurgeVersion(ctx context.Context, reference video.Reference) error {
	return c.retireVersionIf(ctx, reference, func(record *video.Record) error {
		if record != nil && record.ExpiresAt.IsZero() {
			return fmt.Errorf("cannot purge version %s of video %q: %w", reference.Version, reference.ID, ErrVersionCurrent)
		}
		return nil
	})
}

// PurgeVersions retires those of one video's retained records that have not become current since
// they were read. It removes all records, which ends their streams, before it writes their markers.
func (c *Catalog) PurgeVersions(ctx context.Context, records ...video.Record) error {
	if len(records) == 0 {
		return nil
	}
	batches := divideIntoPurgeBatches(records)
	purges, purgeContext := errgroup.WithContext(ctx)
	purges.SetLimit(maxConcurrentPurges)
	for index, batch := range batches {
		purges.Go(func() (err error) {
			batches[index], err = c.purgeBatch(purgeContext, batch)
			return err
		})
	}
	err := purges.Wait()
	notices := map[video.Version]*video.MarkerNotice{}
	for _, purged := range slices.Concat(batches...) {
		notices[purged.Version] = c.newNotice(EventVersionPurged, purged, 0)
	}
	return errors.Join(err, c.writePurgeMarkers(ctx, records[0].ID, notices))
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

// purgeBatch returns the records that are certainly gone.
func (c *Catalog) purgeBatch(ctx context.Context, batch []*video.Record) (purged []*video.Record, err error) {
	shard := c.getShard(batch[0].ID)
	var reads []clientv3.Op
	for _, listed := range batch {
		reads = append(reads, getVersionKeys(listed.Reference())...)
	}
	err = shard.update(ctx, func(ctx context.Context) (*change, error) {
		results, err := shard.readComplete(ctx, reads...)
		if err != nil {
			return nil, err
		}
		next, keyCount := &change{}, len(results)/len(batch)
		purged = nil
		for index, listed := range batch {
			stored, err := selectVersion(listed.Reference(), results[index*keyCount:][:keyCount])
			switch {
			case errors.Is(err, ErrNotFound):
				purged = append(purged, listed)
			case err != nil:
				return nil, err
			case stored.ExpiresAt.Equal(listed.ExpiresAt):
				removal := c.addPurgeNotice(stored.retire(c.Now()), stored.ID, c.newNotice(EventVersionPurged, &stored.Record, 0))
				next.conditions, next.operations = append(next.conditions, removal.conditions...), append(next.operations, removal.operations...)
				purged = append(purged, &stored.Record)
			}
		}
		if len(next.operations) == 0 {
			return nil, nil
		}
		return next, nil
	})
	if err != nil {
		return nil, err
	}
	return purged, nil
}

var errRoleChanged = errors.New("the version was replaced, rolled back or removed")

func (c *Catalog) retireIfUnchanged(ctx context.Context, listed *video.Record) error {
	return c.retireVersionIf(ctx, listed.Reference(), func(stored *video.Record) error {
		// A current version that was replaced and rolled back has a new generation.
		if stored == nil || !stored.ExpiresAt.Equal(listed.ExpiresAt) || listed.ExpiresAt.IsZero() && stored.Generation != listed.Generation {
			return errRoleChanged
		}
		return nil
	})
}

// DeleteVideo is DeleteVideoIf without a precondition.
func (c *Catalog) DeleteVideo(ctx context.Context, id string) error {
	return c.DeleteVideoIf(ctx, id, video.Precondition{})
}

// DeleteVideoIf retires the current version, and then the retained ones. It returns ErrNotFound if
// there is no current version, after it has finished an interrupted delete. It takes effect when it
// retires a version that is current, so a retry after an unknown outcome cannot delete a later upload.
func (c *Catalog) DeleteVideoIf(ctx context.Context, id string, precondition video.Precondition) error {
	return c.runConfirmed(ctx, id, func(ctx context.Context) error { return c.deleteVideoIf(ctx, id, precondition) })
}

func (c *Catalog) deleteVideoIf(ctx context.Context, id string, precondition video.Precondition) error {
	for {
		current, retained, err := c.ListVersions(ctx, id)
		if errors.Is(err, ErrRebuilding) && precondition == (video.Precondition{}) {
			if err = c.recordTakedown(ctx, id); err == nil {
				return c.deleteVideoIf(bypassRebuildGate(ctx), id, precondition)
			}
		}
		if err != nil {
			return err
		}
		err = precondition.Check(current)
		if current == nil {
			if err == nil {
				err = c.recordDeletionOfAbsentVideo(ctx, id)
			}
			return cmp.Or(c.PurgeVersions(ctx, retained...), c.rewriteMarkers(ctx, id), err, fmt.Errorf("video %q: %w", id, ErrNotFound))
		} else if err != nil {
			return err
		}
		if err := c.retireIfUnchanged(ctx, current); err == nil || errors.Is(err, ErrTooFewMarkers) {
			return cmp.Or(err, c.PurgeVersions(context.WithoutCancel(ctx), retained...))
		} else if !errors.Is(err, errRoleChanged) {
			return err
		}
	}
}
