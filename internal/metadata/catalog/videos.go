package catalog

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/sovira/vodstore/internal/format/video"
)

// GetVideo returns the current version, or ErrNotFound.
func (c *Catalog) GetVideo(ctx context.Context, id string) (*video.Placement, error) {
	placement, _, err := c.readCurrentVersion(ctx, id)
	return placement, err
}

// readCurrentVersion also returns the results of otherReads, from the same revision.
func (c *Catalog) readCurrentVersion(ctx context.Context, id string, otherReads ...clientv3.Op) (*video.Placement, [][]*mvccpb.KeyValue, error) {
	reads := []clientv3.Op{clientv3.OpGet(currentPrefix + id), clientv3.OpGet(extrasPrefix+id+"/", clientv3.WithPrefix())}
	results, err := c.getShard(id).readComplete(ctx, append(reads, otherReads...)...)
	if err != nil {
		return nil, nil, err
	}
	if len(results[0]) == 0 {
		return nil, nil, fmt.Errorf("video %q: %w", id, ErrNotFound)
	}
	stored, err := decodeVersion(results[0][0], results[1])
	if err != nil {
		return nil, nil, err
	}
	return &stored.Placement, results[len(reads):], nil
}

// GetVersion returns a current or replaced version, or ErrNotFound.
func (c *Catalog) GetVersion(ctx context.Context, reference video.Reference) (*video.Placement, error) {
	stored, err := c.getShard(reference.ID).readVersion(ctx, reference)
	if err != nil {
		return nil, err
	}
	return &stored.Placement, nil
}

// retireVersionIf returns the error of check, which sees the record that the transaction would remove,
// or nil if another caller has removed it.
func (c *Catalog) retireVersionIf(ctx context.Context, reference video.Reference, check func(*video.Record) error) error {
	var retired *video.Record
	var marker video.Marker
	var attempts []*change
	now := c.Now()
	err := c.updateVersionIfPresent(ctx, reference, func(ctx context.Context, stored *storedVersion) (*change, error) {
		retired = &stored.Record
		event, deletionOrder := EventVersionPurged, uint64(0)
		if retired.ExpiresAt.IsZero() {
			var deletedAt time.Time
			if _, err := c.getShard(reference.ID).readValue(ctx, deletionPrefix+reference.ID, &deletedAt); err != nil {
				return nil, err
			}
			// No version's CreatedAt exceeds the commit order of the current one.
			event, deletionOrder = EventVideoDeleted, max(retired.GetCommitOrder(), encodeTime(deletedAt), encodeTime(now))
		}
		marker = newRemovalMarker(reference, getRemovalOrder(retired, now))
		marker.CommitOrder, marker.DeletesEarlierVersions, marker.Notice = deletionOrder, deletionOrder > 0, c.newNotice(event, retired, 0)
		next := c.addPurgeNotice(stored.retire(now), reference.ID, marker.Notice)
		if deletionOrder > 0 {
			next.operations = append(next.operations, putDeletionOrder(reference.ID, deletionOrder), recordUnfinishedDelete(reference.ID, now))
		}
		attempts = append(attempts, next)
		return next, check(retired)
	})
	if err != nil {
		return err
	}
	if !mayHaveSucceeded(attempts) {
		return cmp.Or(check(nil), c.rewriteMarkers(ctx, reference.ID))
	}
	// After an unknown outcome, another caller may have removed the version, with another order.
	if !marker.DeletesEarlierVersions || !attempts[len(attempts)-1].wasApplied {
		return c.writePurgeMarkers(ctx, reference.ID, map[video.Version]*video.MarkerNotice{reference.Version: marker.Notice})
	}
	return c.writeMarkers(ctx, MarkerBatch{VideoID: reference.ID, Markers: []video.Marker{marker}, Homes: retired.Homes[:]})
}

// updateVersionIfPresent applies the change that prepare derives from a current or replaced version.
func (c *Catalog) updateVersionIfPresent(ctx context.Context, reference video.Reference, prepare func(context.Context, *storedVersion) (*change, error)) error {
	shard := c.getShard(reference.ID)
	return shard.update(ctx, func(ctx context.Context) (*change, error) {
		stored, err := shard.readVersion(ctx, reference)
		if errors.Is(err, ErrNotFound) {
			return nil, nil
		} else if err != nil {
			return nil, err
		}
		return prepare(ctx, stored)
	})
}
