package controller

import (
	"context"
	"errors"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/metadata/catalog"
	"github.com/sovira/vodstore/internal/platform/wait"
)

const (
	expiryInterval    = 5 * time.Second
	tombstoneInterval = time.Hour
)

// runExpiry ends the shard's overdue uploads, replaced versions and tombstones.
func (l *leader) runExpiry(ctx context.Context, shardIndex int) {
	var nextTombstoneScan time.Time
	for ctx.Err() == nil {
		now := time.Now()
		includesTombstones := now.After(nextTombstoneScan)
		entryCount, err := l.expire(ctx, shardIndex, now, includesTombstones)
		l.logFailure(ctx, "expiry", err)
		if err != nil {
			wait.Sleep(ctx, expiryInterval)
			continue
		}
		if includesTombstones {
			nextTombstoneScan = now.Add(tombstoneInterval)
		}
		wait.Sleep(ctx, max(expiryInterval, estimateScanCost(time.Since(now), entryCount, 0)*scanCostFactor))
	}
}

// expire returns the number of entries that it scanned.
func (l *leader) expire(ctx context.Context, shardIndex int, now time.Time, includesTombstones bool) (entryCount int, err error) {
	var updates errgroup.Group
	updates.SetLimit(concurrentCalls)
	uploadsErr := l.catalog.ScanUploads(ctx, shardIndex, func(reference video.Reference, intent catalog.UploadIntent) error {
		entryCount++
		if intent.Deadline.Before(now) {
			updates.Go(func() error { return l.catalog.ExpireUpload(ctx, reference, now) })
		}
		return nil
	})
	// After a restore, a replaced version may be the target of a rollback that the backup lacks.
	isSuspended, suspensionErr := l.catalog.IsDeletionSuspended(ctx, shardIndex)
	replacedErr := l.catalog.ScanReplaced(ctx, shardIndex, func(record *video.Record) error {
		entryCount++
		if expired := *record; expired.ExpiresAt.Before(now) && !isSuspended {
			updates.Go(func() error { return l.catalog.PurgeVersions(ctx, expired) })
		}
		return nil
	})
	var tombstonesErr error
	if includesTombstones {
		tombstonesErr = l.catalog.ScanTombstones(ctx, shardIndex, func(version video.Version, collectedAt time.Time) error {
			entryCount++
			if now.Sub(collectedAt) > l.settings.TombstoneRetention {
				updates.Go(func() error { return l.catalog.RemoveTombstone(ctx, shardIndex, version) })
			}
			return nil
		})
	}
	return entryCount, errors.Join(uploadsErr, suspensionErr, replacedErr, tombstonesErr, updates.Wait())
}
