package replicas

import (
	"context"
	"slices"
	"time"

	"github.com/sovira/vodstore/internal/controller/loop"
	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/platform/wait"
)

const (
	// minIdlePassInterval spaces the passes over a small catalog while nothing is known to have changed.
	minIdlePassInterval = 5 * time.Second
	// Over a large catalog, the next pass begins after at most maxPassDelay, or maxUrgentPassDelay if the fleet has changed.
	maxPassDelay, maxUrgentPassDelay = 30 * time.Minute, 5 * time.Minute
	// Ordinary drift gives at most settledTaskFraction of the versions a task.
	settledTaskFraction = 0.05
	// From minReplacingIdleFraction, or after a load of view counts, one pass makes room for all its additions.
	minReplacingIdleFraction = 0.5
)

// passConditions are the inputs whose change calls for an early pass.
type passConditions struct {
	obstacle                        string
	loadCount, flashBytes           int64
	lostNodeCount, cachingNodeCount int
}

func (o *Optimizer) getPassConditions() passConditions {
	fleet := o.fleet.Load()
	return passConditions{fleet.obstacle, o.loadCount.Load(), fleet.flashBytes, fleet.lostNodeCount, fleet.cachingNodeCount}
}

// passResult is immutable.
type passResult struct {
	ranking *ranking // without a model until the first pass
	// conditions and unbalancedNodeCount are of the start of the pass.
	conditions           passConditions
	unbalancedNodeCount  int
	taskCount, moveCount int
	isFilling            map[video.NodeID]bool
	finishedAt           time.Time
	// isPartial means that the pass has ranked a sample, and is still scanning the catalog.
	isPartial bool
	// areMostAdditionsReplacements means that their priorities overstate their gains, which are net of the removed replicas.
	areMostAdditionsReplacements bool
}

func (r *passResult) isTruncated() bool { return r.taskCount > maxPassTasks }

func (r *passResult) isUnsettled() bool { return !isSettled(r.taskCount, r.ranking) }

func isSettled(taskCount int, ranked *ranking) bool {
	return float64(taskCount) <= settledTaskFraction*float64(ranked.videoCount)
}

func (o *Optimizer) isNextPassDue(last *passResult, conditions passConditions, isQueueEmpty bool, pacer *loop.Pacer) bool {
	hasWaited := func(factor int, maxDelay time.Duration) bool {
		return pacer.HasWaited(factor) || time.Since(last.finishedAt) >= maxDelay && !last.isPartial
	}
	switch {
	case conditions.loadCount != last.conditions.loadCount, last.isTruncated() && isQueueEmpty:
		return hasWaited(1, maxUrgentPassDelay)
	case !hasWaited(loop.UrgentFactor, maxUrgentPassDelay):
		return false
	case conditions != last.conditions, o.queue.countMoves() == 0 && (last.moveCount > 0 || o.startMovePlanner().countUnbalancedNodes() != last.unbalancedNodeCount):
		return true
	}
	return hasWaited(loop.BackgroundFactor, maxPassDelay) && (time.Since(last.finishedAt) >= minIdlePassInterval || last.taskCount > 0 && isQueueEmpty)
}

func (o *Optimizer) startMovePlanner() *movePlanner {
	return newMovePlanner(o.getView(), o.fleet.Load().capacities, o.accounts.copyUsage(), o.lastPass.Load().isFilling)
}

func (o *Optimizer) newTaskFinder(ranked *ranking, conditions passConditions) taskFinder {
	return taskFinder{
		ranking: ranked, view: o.getView(), canCreate: conditions.obstacle == "", lacksRoom: conditions.obstacle == noRoomObstacle,
		roomBytes: ranked.getRankedBytes() - o.accounts.getCommitted().bytes,
	}
}

func (o *Optimizer) runPasses(ctx context.Context) {
	var pacer loop.Pacer
	refillCount, hasFailed := 0, false
	wait.Repeat(ctx, loop.CheckInterval, func() {
		last, conditions := o.lastPass.Load(), o.getPassConditions()
		switch waitingCount, _ := o.queue.countTasks(); {
		case !o.popularity.hasDisk(): // There has never been a replica.
			o.lastPass.Store(&passResult{ranking: last.ranking, conditions: conditions})
		case !o.fleet.Load().hasSpaceReports: // The budget would be too low.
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
	if ranked.isSampled {
		o.publishSampledRanking(*ranked, conditions)
	}
	o.restoreAssignments(ctx)
	planner := o.startMovePlanner()
	o.accounts.startScan()
	compared, err := o.compareCatalog(ctx, o.newTaskFinder(ranked, conditions), planner)
	if err != nil {
		return err
	}
	ranked.budgetBytes = o.getBudgetBytes(float64(compared.storedBytes)) // The limit is exact, unlike the sample.
	lackingBytes := compared.used.total.bytes + compared.addedBytes - ranked.getRankedBytes()
	if lackingBytes <= 0 {
		compared.dropSavings()
	}
	if o.fleet.Load().idleFraction < minReplacingIdleFraction && conditions.loadCount == o.grantedLoadCount {
		lackingBytes = compared.limitRemovals(lackingBytes)
	}
	o.lackingBytes.Store(lackingBytes)
	if o.accounts.finishScan(compared.used); conditions.loadCount == o.loadCount.Load() {
		// Flash writes are limited, so spare room stays unassigned while better replicas may be on their way.
		minScore := ranked.cacheThreshold
		if isSettled(compared.foundCount, ranked) {
			minScore /= cacheSlack
		}
		o.caches.setLists(compared.cacheLists, minScore)
	}
	if conditions.loadCount != o.grantedLoadCount { // Loaded counts may replace every replica at once.
		o.grantedLoadCount = conditions.loadCount
		o.allowance.grantCost(o.fleet.Load().convertToAllowance(compared.used.total))
	}
	planner.setUsage(o.accounts.copyUsage()) // The scan has corrected the loads, against which each move is checked when it runs.
	moves := planner.planMoves()
	if !isSettled(compared.foundCount, ranked) && float64(compared.used.total.bytes) < filledFraction*float64(ranked.budgetBytes) {
		moves = slices.DeleteFunc(moves, func(next move) bool { return !next.isExpansion }) // The missing replicas will level the load.
	}
	o.lastPass.Store(&passResult{
		ranking: ranked, conditions: conditions, unbalancedNodeCount: planner.countUnbalancedNodes(),
		taskCount: compared.foundCount, moveCount: len(moves), isFilling: planner.findFillingNodes(), finishedAt: time.Now(),
		areMostAdditionsReplacements: compared.areMostAdditionsReplacements(),
	})
	if compared.hasQueuedTasks {
		compared.tasks = append(compared.tasks, o.queue.takePassTasks()...)
	}
	o.queue.replacePassTasks(compared.tasks)
	o.queue.replaceMoves(moves)
	return nil
}

// publishSampledRanking lets tasks run while a large catalog is scanned. Until a new leader's first scan has
// ended, its accounts hold the bytes that the nodes report, and no loads.
func (o *Optimizer) publishSampledRanking(ranked ranking, conditions passConditions) {
	partial := *o.lastPass.Load()
	if partial.ranking.model == nil {
		o.accounts.startScan()
		o.accounts.finishScan(usageTable{total: nodeUsage{bytes: int64(o.fleet.Load().replicaBytes)}})
	}
	partial.ranking, partial.conditions, partial.isPartial = &ranked, conditions, true
	o.lastPass.Store(&partial)
}
