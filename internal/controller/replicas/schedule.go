package replicas

import (
	"context"
	"time"

	"github.com/sovira/vodstore/internal/controller/loop"
	"github.com/sovira/vodstore/internal/platform/wait"
)

const (
	// minIdlePassInterval spaces the passes over a small catalog while nothing is known to have changed.
	minIdlePassInterval = 5 * time.Second
	// Ordinary drift gives at most settledTaskFraction of the versions a task.
	settledTaskFraction = 0.05
)

// passConditions are the inputs whose change calls for an early pass.
type passConditions struct {
	obstacle                     string
	loadCount, flashBytes        int64
	fullNodeCount, lostNodeCount int
}

func (o *Optimizer) getPassConditions() passConditions {
	fleet := o.fleet.Load()
	return passConditions{fleet.obstacle, o.loadCount.Load(), fleet.flashBytes, fleet.fullNodeCount, fleet.lostNodeCount}
}

// passResult is immutable.
type passResult struct {
	ranking    *ranking       // without a model until the first pass
	conditions passConditions // at the start of the pass
	taskCount  int
	finishedAt time.Time
}

func (r *passResult) isNextPassDue(conditions passConditions, isQueueEmpty bool, pacer *loop.Pacer) bool {
	switch {
	case conditions.loadCount != r.conditions.loadCount, r.taskCount >= maxPassTasks && isQueueEmpty:
		return pacer.HasWaited(1)
	case conditions != r.conditions:
		return pacer.HasWaited(loop.UrgentFactor)
	}
	return pacer.HasWaited(loop.BackgroundFactor) && (time.Since(r.finishedAt) >= minIdlePassInterval || r.taskCount > 0 && isQueueEmpty)
}

func (o *Optimizer) runPasses(ctx context.Context) {
	var pacer loop.Pacer
	wait.Repeat(ctx, loop.CheckInterval, func() {
		last, conditions := o.lastPass.Load(), o.getPassConditions()
		if waitingCount, _ := o.queue.countTasks(); !o.popularity.hasDisk() { // There has never been a replica.
			o.lastPass.Store(&passResult{ranking: last.ranking, conditions: conditions})
		} else if last.isNextPassDue(conditions, waitingCount == 0, &pacer) {
			pacer.Start(loop.Progress{})
			loop.LogFailure(ctx, o.config.Logger, "ranking read replicas", o.runPass(ctx, last.ranking, conditions))
			pacer.Finish(2*o.lastPass.Load().ranking.videoCount, 0)
		}
	})
}

// runPass publishes a new ranking, and queues the tasks that it calls for.
func (o *Optimizer) runPass(ctx context.Context, previous *ranking, conditions passConditions) error {
	ranked, err := o.rankCatalog(ctx, *previous, o.fleet.Load().fleetSummary)
	if err != nil {
		return err
	}
	o.restoreFlashAssignments(ctx)
	o.accounts.startScan()
	compared, err := o.compareCatalog(ctx, ranked, o.config.Fleet.GetView(), conditions.obstacle == "")
	if err != nil {
		return err
	}
	if o.accounts.finishScan(compared.used); conditions.loadCount == o.loadCount.Load() {
		// Flash writes are limited, so spare flash stays empty while better replicas may be on their way.
		minScore := ranked.flashThreshold
		if float64(len(compared.tasks)) <= settledTaskFraction*float64(ranked.videoCount) {
			minScore /= hysteresis
		}
		o.flash.setLists(compared.flashLists, minScore)
	}
	o.lastPass.Store(&passResult{ranked, conditions, len(compared.tasks), time.Now()})
	o.queue.replacePassTasks(compared.tasks)
	return nil
}
