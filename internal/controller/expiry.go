package controller

import (
	"context"
	"errors"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/sovira/vodstore/internal/catalog"
	"github.com/sovira/vodstore/internal/video"
	"github.com/sovira/vodstore/internal/wait"
)

const (
	expiryInterval    = 5 * time.Second
	tombstoneInterval = time.Hour
	// scanCostFactor keeps a repeated scan from taking more than a tenth of the time.
	scanCostFactor = 10
)

// runExpiry ends the shard's overdue uploads, replaced versions and tombstones.
func (l *leader) runExpiry(ctx context.Context, shardIndex int) {
	var nextTombstoneScan time.Time
	for ctx.Err() == nil {
		now := time.Now()
		includesTombstones := now.After(nextTombstoneScan)
		err := l.expire(ctx, shardIndex, now, includesTombstones)
		l.logFailure(ctx, "expiry", err)
		if err != nil {
			wait.Sleep(ctx, expiryInterval)
			continue
		}
		if includesTombstones {
			nextTombstoneScan = now.Add(tombstoneInterval)
		}
		wait.Sleep(ctx, max(expiryInterval, time.Since(now)*scanCostFactor))
	}
}

func (l *leader) expire(ctx context.Context, shardIndex int, now time.Time, includesTombstones bool) error {
	var updates errgroup.Group
	updates.SetLimit(concurrentCalls)
	uploadsErr := l.catalog.ScanUploads(ctx, shardIndex, func(reference video.Reference, intent catalog.UploadIntent) error {
		if intent.Deadline.Before(now) {
			updates.Go(func() error { return l.catalog.ExpireUpload(ctx, reference, now) })
		}
		return nil
	})
	replacedErr := l.catalog.ScanReplaced(ctx, shardIndex, func(record *video.Record) error {
		if reference := record.Reference(); record.ExpiresAt.Before(now) {
			updates.Go(func() error { return l.catalog.RetireVersion(ctx, reference) })
		}
		return nil
	})
	var tombstonesErr error
	if includesTombstones {
		tombstonesErr = l.catalog.ScanTombstones(ctx, shardIndex, func(version video.Version, collectedAt time.Time) error {
			if now.Sub(collectedAt) > l.settings.TombstoneRetention {
				updates.Go(func() error { return l.catalog.RemoveTombstone(ctx, shardIndex, version) })
			}
			return nil
		})
	}
	return errors.Join(uploadsErr, replacedErr, tombstonesErr, updates.Wait())
}
