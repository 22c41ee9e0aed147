// Package gc deletes files on positive evidence: a retirement or a tombstone that a majority of the
// metadata members confirms, never an absent record.
package gc

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/controller/health"
	"github.com/sovira/vodstore/internal/controller/loop"
	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/metadata/catalog"
	"github.com/sovira/vodstore/internal/metadata/registry"
	"github.com/sovira/vodstore/internal/metadata/schema"
	"github.com/sovira/vodstore/internal/platform/wait"
)

const (
	collectInterval     = time.Second
	retirementBatchSize = 2000
	keysPerDeletion     = 1000
	deletionTimeout     = 30 * time.Second
	// The retirements are counted after countCostFactor times the cost of the last count.
	countCostFactor = 200
	// deletionRetryLimit is how long a deletion is retried on a node that is up. Afterwards, as on
	// a node that is down, the file is left to the node's next audit.
	deletionRetryLimit = time.Minute
)

// Config holds a Collector's dependencies and settings.
type Config struct {
	Catalog *catalog.Leadership
	Fleet   *health.Fleet
	Logger  *slog.Logger
	// IsCopyActive reports whether the mover is working on an intent. All others are passed to AbortCopy.
	IsCopyActive func(catalog.CopyIntent) bool
	AbortCopy    func(context.Context, catalog.CopyIntent) error
	// ForgetVersion receives each removed version whose files have been collected.
	ForgetVersion      func(video.Version)
	DeletedCopies      prometheus.Counter
	TombstoneRetention time.Duration
	// GetAuditTimes, unless nil, makes tombstones and deletions expire only once every storage node has been audited after their retention.
	GetAuditTimes func() registry.AuditTimes
}

// Collector is safe for concurrent use.
type Collector struct {
	config       Config
	shards       []shardState
	deletedCount atomic.Int64
}

type shardState struct {
	pendingCount atomic.Int64
	isSuspended  atomic.Bool
	trash        atomic.Pointer[TrashTotals]
}

// New returns a Collector that does nothing until Run.
func New(config Config) *Collector {
	return &Collector{config: config, shards: make([]shardState, config.Catalog.ShardCount())}
}

// Run collects the garbage of all shards until ctx ends.
func (c *Collector) Run(ctx context.Context) {
	var group sync.WaitGroup
	for shardIndex := range c.shards {
		group.Go(func() { c.runCollection(ctx, shardIndex) })
		group.Go(func() { c.runExpiry(ctx, shardIndex) })
		group.Go(func() { wait.Repeat(ctx, collectInterval, func() { c.finishDeletes(ctx, shardIndex) }) })
	}
	group.Wait()
}

// GetStatus returns the collector's progress.
func (c *Collector) GetStatus() api.GarbageStatus {
	status := api.GarbageStatus{DeletedCopies: c.deletedCount.Load()}
	for index := range c.shards {
		status.PendingCopies += int(c.shards[index].pendingCount.Load())
		status.DeletionSuspended = status.DeletionSuspended || c.shards[index].isSuspended.Load()
	}
	return status
}

// IsSuspended reports whether a shard was restored and has not been reconciled since.
func (c *Collector) IsSuspended() bool { return c.GetStatus().DeletionSuspended }

// ResumeDeletion records that the catalog has been reconciled with the nodes' inventories.
func (c *Collector) ResumeDeletion(ctx context.Context) error {
	for shardIndex := range c.shards {
		if !c.shards[shardIndex].isSuspended.Load() {
			continue
		}
		if err := c.config.Catalog.ResumeDeletion(ctx, shardIndex); err != nil {
			return err
		}
		c.config.Logger.Info("inventories reconciled; deletion resumes", "shard", shardIndex)
		c.shards[shardIndex].isSuspended.Store(false)
	}
	return nil
}

func (c *Collector) runCollection(ctx context.Context, shardIndex int) {
	var countPacer loop.Pacer
	for ctx.Err() == nil {
		err := c.collectShard(ctx, shardIndex)
		if err == nil && countPacer.HasWaited(countCostFactor) {
			err = c.countPendingCopies(ctx, shardIndex, &countPacer)
		}
		loop.LogFailure(ctx, c.config.Logger, "garbage collection", err)
		wait.Sleep(ctx, collectInterval)
	}
}

// finishDeletes also runs while deletion is suspended, because it ends streams that a user has taken down.
func (c *Collector) finishDeletes(ctx context.Context, shardIndex int) {
	if err := c.config.Catalog.FinishDeletes(ctx, shardIndex); !errors.Is(err, registry.ErrRebuilding) {
		loop.LogFailure(ctx, c.config.Logger, "finishing deletes", err)
	}
}

// countPendingCopies reads all retirements of the shard, for the status only.
func (c *Collector) countPendingCopies(ctx context.Context, shardIndex int, pacer *loop.Pacer) error {
	pacer.Start(loop.Progress{})
	retirementCount, copyCount := 0, 0
	err := c.config.Catalog.ScanRetirements(ctx, shardIndex, func(retirement catalog.StoredRetirement) error {
		retirementCount, copyCount = retirementCount+1, copyCount+len(retirement.Copies)
		return nil
	})
	if pacer.Finish(retirementCount, 0); err == nil {
		c.shards[shardIndex].pendingCount.Store(int64(copyCount))
	}
	return err
}

// collectShard aborts the shard's abandoned copy intents and deletes its retired copies that are due.
func (c *Collector) collectShard(ctx context.Context, shardIndex int) error {
	isSuspended, err := c.config.Catalog.IsDeletionSuspended(ctx, shardIndex)
	if err != nil {
		return err
	}
	c.shards[shardIndex].isSuspended.Store(isSuspended)
	var aborts errgroup.Group
	aborts.SetLimit(loop.ConcurrentCalls)
	err = c.config.Catalog.ScanCopyIntents(ctx, shardIndex, func(intent catalog.CopyIntent) error {
		if !c.config.IsCopyActive(intent) {
			aborts.Go(func() error { return schema.SkipDecodeError(ctx, c.config.AbortCopy(ctx, intent)) })
		}
		return nil
	})
	if err := errors.Join(err, aborts.Wait()); err != nil || isSuspended {
		return err
	}

	var due []catalog.StoredRetirement
	deleteBatch := func(batch []catalog.StoredRetirement) error {
		return c.deleteRetired(ctx, shardIndex, slices.Clone(batch))
	}
	err = c.config.Catalog.ScanDueRetirements(ctx, shardIndex, c.config.Catalog.Now(), func(retirement catalog.StoredRetirement) (err error) {
		if due = append(due, retirement); len(due) == retirementBatchSize {
			err, due = schema.ProcessDecodableItems(ctx, due, deleteBatch), nil
		}
		return err
	})
	if err != nil {
		return err
	}
	return schema.ProcessDecodableItems(ctx, due, deleteBatch)
}
