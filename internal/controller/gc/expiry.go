package gc

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/sovira/vodstore/internal/controller/loop"
	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/fragment/markers"
	"github.com/sovira/vodstore/internal/metadata/catalog"
	"github.com/sovira/vodstore/internal/metadata/changelog"
	"github.com/sovira/vodstore/internal/metadata/schema"
	"github.com/sovira/vodstore/internal/platform/wait"
)

const (
	expiryInterval    = 5 * time.Second
	tombstoneInterval = time.Hour
)

// runExpiry ends the shard's overdue uploads, replaced versions and tombstones.
func (c *Collector) runExpiry(ctx context.Context, shardIndex int) {
	var nextTombstoneScan time.Time
	for ctx.Err() == nil {
		var pacer loop.Pacer
		pacer.Start(loop.Progress{})
		now := c.config.Catalog.Now()
		includesTombstones := now.After(nextTombstoneScan)
		entryCount, err := c.ExpireEntries(ctx, shardIndex, now, includesTombstones)
		loop.LogFailure(ctx, c.config.Logger, "expiry", err)
		if err != nil {
			wait.Sleep(ctx, expiryInterval)
			continue
		}
		if includesTombstones {
			nextTombstoneScan = now.Add(tombstoneInterval)
		}
		pacer.Finish(entryCount, 0)
		wait.Sleep(ctx, max(expiryInterval, pacer.GetDelay(loop.BackgroundFactor)))
	}
}

// ExpireEntries is one pass of the expiry of a shard. It returns the number of entries that it scanned.
func (c *Collector) ExpireEntries(ctx context.Context, shardIndex int, now time.Time, includesTombstones bool) (entryCount int, err error) {
	var updates errgroup.Group
	updates.SetLimit(loop.ConcurrentCalls)
	uploadsErr := c.config.Catalog.ScanUploads(ctx, shardIndex, func(reference video.Reference, intent catalog.UploadIntent) error {
		entryCount++
		if intent.Deadline.Before(now) && c.CanExpireUpload(intent) {
			if intent.State == catalog.UploadPending {
				c.config.Logger.Warn("aborting an upload that its gateway has not renewed", "video_id", reference.ID, "version", reference.Version, "deadline", intent.Deadline)
			}
			updates.Go(func() error { return c.config.Catalog.ExpireUpload(ctx, reference, now) })
		}
		return nil
	})
	// After a restore, a replaced version may be the target of a rollback that the backup lacks.
	isSuspended, suspensionErr := c.config.Catalog.IsDeletionSuspended(ctx, shardIndex)
	// An expiry whose markers fail makes its video unavailable, so none is begun without a quorum or after a failure.
	checkQuorum := sync.OnceValue(func() error { return c.config.Catalog.CheckMarkerQuorum(ctx) })
	var hasFailedMarkers atomic.Bool
	var trash TrashTotals
	replacedErr := c.config.Catalog.ScanReplaced(ctx, shardIndex, func(record *video.Record, isTrashed bool) error {
		if entryCount++; isTrashed {
			trash.VersionCount, trash.StoredBytes = trash.VersionCount+1, trash.StoredBytes+video.TotalFragments*record.FragmentBytes
		}
		if expired := *record; expired.ExpiresAt.Before(now) && !isSuspended {
			quorumErr := checkQuorum() // A goroutine that waits for its mutex would stop the simulated time of test/model.
			updates.Go(func() error {
				if quorumErr != nil || hasFailedMarkers.Load() {
					return quorumErr
				} else if err := c.config.Catalog.ConfirmExpiry(ctx, shardIndex, &expired); err != nil {
					return err
				}
				err := c.config.Catalog.PurgeVersions(ctx, expired)
				if errors.Is(err, catalog.ErrTooFewMarkers) {
					hasFailedMarkers.Store(true)
				}
				return schema.SkipDecodeError(ctx, err)
			})
		}
		return nil
	})
	if replacedErr == nil {
		c.shards[shardIndex].trash.Store(&trash)
	}
	var auditedAt time.Time
	var auditErr, tombstonesErr, requestsErr error
	if includesTombstones {
		auditedAt, auditErr = c.getOldestAuditTime(ctx, shardIndex, now)
		tombstonesErr = c.config.Catalog.ScanTombstones(ctx, shardIndex, func(version video.Version, collectedAt time.Time) error {
			entryCount++
			if auditedAt.Sub(collectedAt) > c.config.TombstoneRetention {
				updates.Go(func() error { return c.config.Catalog.RemoveTombstone(ctx, shardIndex, version) })
			}
			return nil
		})
		var requestCount int
		requestCount, requestsErr = c.config.Catalog.ExpireUsedRequests(ctx, shardIndex, now)
		entryCount += requestCount
	}
	var deletionsErr error
	changesErr := c.config.Catalog.ExpireChanges(ctx, shardIndex, now, changelog.MaxEntryCount)
	if includesTombstones && !isSuspended {
		var deletionCount int
		deletionCount, deletionsErr = c.config.Catalog.ExpireDeletions(ctx, shardIndex, auditedAt)
		entryCount += deletionCount
	}
	return entryCount, errors.Join(uploadsErr, deletionsErr, suspensionErr, replacedErr, auditErr, tombstonesErr, requestsErr, changesErr, updates.Wait())
}

// CanExpireUpload reports whether too few of the intent's nodes are absent to hide the marker of a commit, which a catalog on
// old disks lacks. The members compare a node that is up with the catalog, and the operator has given up a leaving one.
func (c *Collector) CanExpireUpload(intent catalog.UploadIntent) bool {
	view, absentCount := c.config.Fleet.GetView(), 0
	for _, intended := range intent.Copies {
		if server := view.Get(intended.Node); server.Name != "" && !server.IsUp() && !server.IsLeaving() {
			absentCount++
		}
	}
	return absentCount <= markers.MaxUnreadNodes
}

// getOldestAuditTime returns the time, at most now, by which tombstones and deletions expire. A node that has been
// absent since then may hold files and markers of deleted versions, from which a rebuild would recover them.
func (c *Collector) getOldestAuditTime(ctx context.Context, shardIndex int, now time.Time) (time.Time, error) {
	if c.config.GetAuditTimes == nil {
		return now, nil
	}
	auditedAt, err := c.config.Catalog.RecordAuditTimes(ctx, shardIndex, c.config.GetAuditTimes())
	if auditedAt.After(now) {
		auditedAt = now
	}
	return auditedAt, err
}

// TrashTotals describes the versions of deleted videos.
type TrashTotals struct {
	VersionCount int
	StoredBytes  int64
}

// GetTrashTotals returns those of the last pass of the expiry. They are unknown until every shard has had one.
func (c *Collector) GetTrashTotals() (totals TrashTotals, isKnown bool) {
	for index := range c.shards {
		trash := c.shards[index].trash.Load()
		if trash == nil {
			return TrashTotals{}, false
		}
		totals.VersionCount, totals.StoredBytes = totals.VersionCount+trash.VersionCount, totals.StoredBytes+trash.StoredBytes
	}
	return totals, true
}
