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
	obstacle              string
	loadCount, flashBytes int64
	lostNodeCount         int
}

func (o *Optimizer) getPassConditions() passConditions {
	fleet := o.fleet.Load()
	return passConditions{fleet.obstacle, o.loadCount.Load(), fleet.flashBytes, fleet.lostNodeCount}
}

// passResult is immutable.
type passResult struct {
	ranking *ranking // without a model until the first pass
	// conditions and unbalancedNodeCount are of the start of the pass.
	conditions           passConditions
	unbalancedNodeCount  int
	taskCount, moveCount int
	finishedAt           time.Time
}

func (r *passResult) isTruncated() bool { return r.taskCount > maxPassTasks }

func (o *Optimizer) isNextPassDue(last *passResult, conditions passConditions, isQueueEmpty bool, pacer *loop.Pacer) bool {
	switch {
	case conditions.loadCount != last.conditions.loadCount, last.isTruncated() && isQueueEmpty:
		return pacer.HasWaited(1)
	case !pacer.HasWaited(loop.UrgentFactor):
		return false
	case conditions != last.conditions, o.queue.countMoves() == 0 && (last.moveCount > 0 || o.startMovePlanner().countUnbalancedNodes() != last.unbalancedNodeCount):
		return true
	}
	return pacer.HasWaited(loop.BackgroundFactor) && (time.Since(last.finishedAt) >= minIdlePassInterval || last.taskCount > 0 && isQueueEmpty)
}

func (o *Optimizer) startMovePlanner() *movePlanner {
	return newMovePlanner(o.config.Fleet.GetView(), o.fleet.Load().capacities, o.accounts.copyUsage())
}

func (o *Optimizer) newTaskFinder(ranked *ranking, conditions passConditions) taskFinder {
	return taskFinder{ranking: ranked, view: o.config.Fleet.GetView(), canCreate: conditions.obstacle == ""}
}

func (o *Optimizer) runPasses(ctx context.Context) {
	var pacer loop.Pacer
	refillCount, hasFailed := 0, false
	wait.Repeat(ctx, loop.CheckInterval, func() {
		last, conditions := o.lastPass.Load(), o.getPassConditions()
		switch waitingCount, _ := o.queue.countTasks(); {
		case !o.popularity.hasDisk(): // There has never been a replica.
			o.lastPass.Store(&passResult{ranking: last.ranking, conditions: conditions})
		// A ranking without load has seen no runs, so it would create no replicas.
		case last.isTruncated() && waitingCount == 0 && conditions == last.conditions && last.ranking.diskLoad > 0 && refillCount < o.scanner.ShardCount():
			loop.LogFailure(ctx, o.config.Logger, "finding missing read replicas", o.refillQueue(ctx, refillCount, o.newTaskFinder(last.ranking, conditions)))
			refillCount++
		case o.isNextPassDue(last, conditions, waitingCount == 0, &pacer), hasFailed && pacer.HasWaited(loop.UrgentFactor):
			pacer.Start(loop.Progress{})
			err := o.runPass(ctx, last.ranking, conditions)
			loop.LogFailure(ctx, o.config.Logger, "ranking read replicas", err)
			pacer.Finish(2*o.lastPass.Load().ranking.videoCount, 0)
			refillCount, hasFailed = 0, err != nil
		}
	})
}

// refillQueue queues the tasks of one shard. It lets a backlog of many queue lengths cost few passes.
func (o *Optimizer) refillQueue(ctx context.Context, shardIndex int, finder taskFinder) error {
	err := o.scanShard(ctx, shardIndex, finder.ranking, finder.considerVersion)
	o.queue.replacePassTasks(finder.tasks)
	return err
}

// runPass publishes a new ranking, and queues the tasks and the moves that it calls for.
func (o *Optimizer) runPass(ctx context.Context, previous *ranking, conditions passConditions) error {
	ranked, err := o.rankCatalog(ctx, *previous, o.fleet.Load().fleetSummary)
	if err != nil {
		return err
	}
	o.restoreFlashAssignments(ctx)
	planner := o.startMovePlanner()
	o.accounts.startScan()
	compared, err := o.compareCatalog(ctx, o.newTaskFinder(ranked, conditions), planner)
	if err != nil {
		return err
	}
	ranked.budgetBytes = o.getBudgetBytes(float64(compared.storedBytes)) // The limit is exact, unlike the sample.
	if o.accounts.finishScan(compared.used); conditions.loadCount == o.loadCount.Load() {
		// Flash writes are limited, so spare flash stays empty while better replicas may be on their way.
		minScore := ranked.flashThreshold
		if float64(compared.foundCount) <= settledTaskFraction*float64(ranked.videoCount) {
			minScore /= hysteresis
		}
		o.flash.setLists(compared.flashLists, minScore)
	}
	if conditions.loadCount != o.lastPass.Load().conditions.loadCount { // Loaded counts may replace every replica at once.
		o.allowance.grantCost(o.fleet.Load().convertToAllowance(compared.used.total))
	}
	o.lastPass.Store(&passResult{ranked, conditions, planner.countUnbalancedNodes(), compared.foundCount, len(planner.moves), time.Now()})
	o.queue.replacePassTasks(compared.tasks)
	o.queue.replaceMoves(planner.moves)
	return nil
}
