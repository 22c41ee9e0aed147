package replicas

import (
	"context"
	"errors"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/sovira/vodstore/internal/controller/loop"
	"github.com/sovira/vodstore/internal/metadata/kv"
	"github.com/sovira/vodstore/internal/platform/wait"
)

// runMoves starts the queued moves while the disks have idle time, until ctx ends, and waits for them.
func (o *Optimizer) runMoves(ctx context.Context) {
	var group errgroup.Group
	group.SetLimit(maxPullsPerNode) // All may have the same target.
	wait.Repeat(ctx, loop.CheckInterval, func() {
		for fleet := o.fleet.Load(); ctx.Err() == nil && fleet.obstacle == "" && fleet.idleFraction > 0 && o.allowance.exceeds(moveReserve); fleet = o.fleet.Load() {
			next, found := o.queue.startMove()
			if !found {
				return
			}
			group.Go(func() error {
				defer o.queue.finishTask(next.reference)
				if err := o.runMove(ctx, next); !errors.Is(err, kv.ErrNotFound) {
					loop.LogFailure(ctx, o.config.Logger, "moving a read replica of "+next.reference.ID, err)
				}
				return nil
			})
		}
	})
	_ = group.Wait() // The errors are logged.
}

// runMove does nothing if the replica is gone, or if moving it no longer improves the balance.
func (o *Optimizer) runMove(ctx context.Context, next move) error {
	view := o.config.Fleet.GetView()
	placement, err := o.loadPlacement(ctx, next.reference)
	if err != nil || !isReadable(placement, view) || !slices.Contains(placement.Extras, next.stored) {
		return err
	}
	ranked := o.lastPass.Load().ranking
	version := o.assessVersion(ranked, placement, nil)
	moved, target := version.estimateNodeUsage(ranked, next.stored), next.stored
	target.Node = next.target
	if !canReceive(view.Get(target.Node), placement, target.Objects, moved.bytes) || !o.accounts.reserveMove(o.fleet.Load().capacities, next, moved) {
		return nil
	}
	o.allowance.chargeCost(o.fleet.Load().convertToAllowance(moved))
	if err := o.createReplica(ctx, &version, target, moved); err != nil {
		return err
	}
	return o.removeReplica(ctx, &version, next.stored, moved)
}
