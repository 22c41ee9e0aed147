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

// ErrVersionCurrent means that a version cannot be purged, because it is the current one.
var ErrVersionCurrent = errors.New("it is the current version")

// ListVersions returns a video's current record, which may be nil, and its retained records, the
// most recently replaced first.
func (c *Catalog) ListVersions(ctx context.Context, id string) (current *video.Record, retained []video.Record, err error) {
	results, err := c.getShard(id).read(ctx, clientv3.OpGet(currentPrefix+id), clientv3.OpGet(replacedPrefix+id+"/", clientv3.WithPrefix()))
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
	shard := c.getShard(reference.ID)
	var attemptedExpiry time.Time
	var attempts []*change
	err = shard.update(ctx, func(ctx context.Context) (*change, error) {
		results, err := shard.read(ctx, getVersionKeys(reference)...)
		if err != nil {
			return nil, err
		}
		current, currentErr := decodeCurrent(results[0])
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
		if current.record == nil { // A conditional delete has taken effect, and is purging the retained versions.
			return nil, fmt.Errorf("video %q: %w", reference.ID, ErrNotFound)
		}
		if restored, replaced, attemptedExpiry = &target.Placement, nil, target.ExpiresAt; attemptedExpiry.IsZero() {
			return nil, nil
		}
		if attemptedExpiry.Before(c.Now()) {
			return nil, fmt.Errorf("version %s of video %q has expired: %w", reference.Version, reference.ID, ErrNotFound)
		}
		next := &change{conditions: []clientv3.Cmp{target.isUnchanged()}, operations: []clientv3.Op{clientv3.OpDelete(formatRecordKey(&target.Record))}}
		restored.ExpiresAt, replaced = time.Time{}, current.record
		current.replace(next, &restored.Record, c.Now().Add(retainReplacedFor))
		attempts = append(attempts, next)
		return next, nil
	})
	if err == nil {
		c.writeMarker(ctx, &restored.Record, NewMarker(&restored.Record, false))
	}
	return restored, replaced, err
}

// PurgeVersion retires a retained version. It is idempotent, and may return ErrVersionCurrent.
func (c *Catalog) PurgeVersion(ctx context.Context, reference video.Reference) error {
	return c.retireVersionIf(ctx, reference, func(record *video.Record) error {
		if record != nil && record.ExpiresAt.IsZero() {
			return fmt.Errorf("cannot purge version %s of video %q: %w", reference.Version, reference.ID, ErrVersionCurrent)
		}
		return nil
	})
}

// PurgeVersions retires those of records that have not become current since they were read.
func (c *Catalog) PurgeVersions(ctx context.Context, records ...video.Record) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentRetirements)
	for _, listed := range records {
		group.Go(func() error {
			if err := c.retireIfUnchanged(ctx, &listed); !errors.Is(err, errRoleChanged) {
				return err
			}
			return nil
		})
	}
	return group.Wait()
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

// DeleteVideoIf is DeleteVideo under a precondition. The current version goes first, because
// nothing may be removed unless that transaction satisfies the precondition.
func (c *Catalog) DeleteVideoIf(ctx context.Context, id string, precondition video.Precondition) error {
	if precondition == (video.Precondition{}) {
		return c.DeleteVideo(ctx, id)
	}
	for {
		current, retained, err := c.ListVersions(ctx, id)
		if err != nil {
			return err
		}
		if err = precondition.Check(current); err == nil && current != nil {
			err = c.retireIfUnchanged(ctx, current)
		}
		if err == nil {
			return c.PurgeVersions(ctx, retained...)
		} else if !errors.Is(err, errRoleChanged) {
			return err
		}
	}
}
