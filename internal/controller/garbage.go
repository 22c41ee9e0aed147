package controller

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/metadata/catalog"
	"github.com/sovira/vodstore/internal/platform/wait"
	"github.com/sovira/vodstore/internal/rpc/control"
)

const (
	collectInterval     = time.Second
	retirementBatchSize = 2000
	keysPerDeletion     = 1000
	deletionTimeout     = 30 * time.Second
	// deletionRetryLimit is how long a deletion is retried on a node that is up. Afterwards, as on
	// a node that is down, the file is left to the node's next audit.
	deletionRetryLimit = time.Minute
)

// garbageState is the collectors' progress.
type garbageState struct {
	shards       []shardGarbage
	deletedCount atomic.Int64
}

type shardGarbage struct {
	pendingCount atomic.Int64
	isSuspended  atomic.Bool
}

func (s *garbageState) isSuspended() bool {
	for index := range s.shards {
		if s.shards[index].isSuspended.Load() {
			return true
		}
	}
	return false
}

// runCollector aborts the shard's abandoned copy intents and deletes its retired copies.
func (l *leader) runCollector(ctx context.Context, shardIndex int) {
	for ctx.Err() == nil {
		l.logFailure(ctx, "garbage collection", l.collect(ctx, shardIndex))
		wait.Sleep(ctx, collectInterval)
	}
}

func (l *leader) collect(ctx context.Context, shardIndex int) error {
	state := &l.garbage.shards[shardIndex]
	isSuspended, err := l.catalog.IsDeletionSuspended(ctx, shardIndex)
	if err != nil {
		return err
	}
	if !state.isSuspended.Swap(isSuspended) && isSuspended {
		l.surveyRequested.Store(true)
	}
	var aborts errgroup.Group
	aborts.SetLimit(concurrentCalls)
	err = l.catalog.ScanCopyIntents(ctx, shardIndex, func(intent catalog.CopyIntent) error {
		if !l.mover.isActive(intent) {
			aborts.Go(func() error { return l.catalog.AbortCopy(ctx, intent) })
		}
		return nil
	})
	if err := errors.Join(err, aborts.Wait()); err != nil {
		return err
	}

	var due []catalog.StoredRetirement
	pendingCount := 0
	flush := func() error {
		remainingCount, err := l.deleteRetired(ctx, shardIndex, due)
		pendingCount, due = pendingCount+remainingCount, due[:0]
		return err
	}
	err = l.catalog.ScanRetirements(ctx, shardIndex, func(retirement catalog.StoredRetirement) error {
		if isSuspended || time.Now().Before(retirement.NotBefore) {
			pendingCount += len(retirement.Copies)
		} else if due = append(due, retirement); len(due) == retirementBatchSize {
			return flush()
		}
		return nil
	})
	if err == nil {
		err = flush()
		state.pendingCount.Store(int64(pendingCount))
	}
	return err
}

// deleteRetired deletes the copies and completes their retirements. It returns the number of
// copies in the retirements that have to be tried again.
func (l *leader) deleteRetired(ctx context.Context, shardIndex int, retirements []catalog.StoredRetirement) (remainingCount int, err error) {
	keys := map[video.NodeID][]video.CopyKey{}
	for _, retirement := range retirements {
		for _, retired := range retirement.Copies {
			keys[retired.Node] = append(keys[retired.Node], retired.Key(retirement.Reference.Version))
		}
	}
	hasFailed := l.deleteCopies(ctx, keys)
	var completed []catalog.StoredRetirement
	for _, retirement := range retirements {
		if time.Since(retirement.NotBefore) < deletionRetryLimit &&
			slices.ContainsFunc(retirement.Copies, func(retired video.Copy) bool { return hasFailed[retired.Node] }) {
			remainingCount += len(retirement.Copies)
		} else {
			completed = append(completed, retirement)
		}
	}
	removed, err := l.catalog.CompleteRetirements(ctx, shardIndex, completed)
	for _, version := range removed {
		l.planner.Forget(version)
		l.degraded.set(version, 0)
	}
	return remainingCount, err
}

// deleteCopies deletes files that are proven garbage. It returns the nodes that failed although
// they are not down.
func (l *leader) deleteCopies(ctx context.Context, keys map[video.NodeID][]video.CopyKey) map[video.NodeID]bool {
	hasFailed := map[video.NodeID]bool{}
	var mutex sync.Mutex
	var group sync.WaitGroup
	for id, nodeKeys := range keys {
		group.Go(func() {
			for chunk := range slices.Chunk(nodeKeys, keysPerDeletion) {
				_, err := callStorage(ctx, l, id, deletionTimeout, control.DeleteCopies, &control.DeleteRequest{Fence: l.catalog.Fence, Node: id, Keys: chunk})
				if err != nil {
					l.logger.Debug("deletion failed", "error", err)
					mutex.Lock()
					defer mutex.Unlock()
					hasFailed[id] = !errors.Is(err, errNodeDown)
					return
				}
				l.garbage.deletedCount.Add(int64(len(chunk)))
				l.metrics.deletedCopies.Add(float64(len(chunk)))
			}
		})
	}
	group.Wait()
	return hasFailed
}
