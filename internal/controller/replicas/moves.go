package replicas

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/sovira/vodstore/internal/controller/loop"
	"github.com/sovira/vodstore/internal/controller/mover"
	"github.com/sovira/vodstore/internal/metadata/kv"
)

// runMoves starts the queued moves while the disks have idle time, until ctx ends, and waits for them.
func (o *Optimizer) runMoves(ctx context.Context) {
	var group sync.WaitGroup
	defer group.Wait()
	for ctx.Err() == nil {
		if fleet := o.fleet.Load(); fleet.obstacle == "" && fleet.idleFraction > 0 {
			if next, found := o.queue.startMove(o.getView(), o.allowance.exceeds(moveReserve)); found {
				group.Go(func() {
					startedAt := time.Now()
					defer func() { o.queue.finishMove(next, time.Since(startedAt)) }()
					if err := o.runMove(ctx, next); !errors.Is(err, kv.ErrNotFound) {
						loop.LogFailure(ctx, o.config.Logger, "moving a read replica of "+next.reference.ID, err)
					}
				})
				continue
			}
		}
		select {
		case <-ctx.Done():
		case <-o.queue.moveFinished:
		case <-time.After(loop.CheckInterval):
		}
	}
}

// runMove does nothing if the replica is gone, or if moving it no longer improves the balance.
func (o *Optimizer) runMove(ctx context.Context, next move) error {
	view := o.getView()
	placement, err := o.loadPlacement(ctx, next.reference)
	if err != nil || !isReadable(placement, view) || !slices.Contains(placement.Extras, next.stored) {
		return err
	}
	ranked := o.lastPass.Load().ranking
	version := o.assessVersion(ranked, placement, nil)
	moved, target := version.estimateUsage(ranked, next.stored), next.stored
	target.Node = next.target
	if !canReceive(view.Get(target.Node), placement, target, moved.bytes) || !o.accounts.reserveMove(o.fleet.Load().capacities, next, moved) {
		return nil
	}
	if !next.isExpansion {
		o.allowance.chargeCost(o.fleet.Load().convertToAllowance(moved.nodeUsage))
	}
	if err := o.createReplica(ctx, &version, mover.Job{Target: target, IsExpansion: next.isExpansion}, moved); err != nil {
		return err
	}
	return o.removeReplica(ctx, &version, next.stored, moved)
}
