package controller

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/sovira/vodstore/internal/format/video"
)

// A new leader publishes no admission budget until it has the placements of nearly all active videos. Each
// batch is a sequence of round trips to every shard, so several run at once (journal/controller-failover.md).
const placementBatchLength, maxConcurrentPlacementBatches = 8192, 8

// placementLoader loads the placements that the planner lacks, one list at a time.
type placementLoader struct {
	loadBatch func(context.Context, []video.Reference)
	isLoading atomic.Bool
}

// startLoading loads references in their order, in a goroutine of group. isLoading must be false.
func (l *placementLoader) startLoading(ctx context.Context, group *sync.WaitGroup, references []video.Reference) {
	l.isLoading.Store(true)
	group.Go(func() {
		defer l.isLoading.Store(false)
		var batches errgroup.Group
		batches.SetLimit(maxConcurrentPlacementBatches)
		for batch := range slices.Chunk(references, placementBatchLength) {
			batches.Go(func() error {
				l.loadBatch(ctx, batch)
				return nil
			})
		}
		_ = batches.Wait() // The planner lists a placement again if it was not loaded.
	})
}
