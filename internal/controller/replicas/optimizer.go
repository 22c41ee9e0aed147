// Package replicas decides which ranges of which videos get read replicas, on which nodes, and which parts
// of them stay in memory and on flash. See docs/design.md.
//
// It is level-triggered. A pass finds the score at which the budget is spent from a sample of the catalog.
// It then scans the catalog, and queues the versions that differ from that ranking and the replicas that
// should move. Only the view counts survive a failover.
package replicas

import (
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/controller/health"
	"github.com/sovira/vodstore/internal/controller/loop"
	"github.com/sovira/vodstore/internal/controller/mover"
	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/metadata/catalog"
	"github.com/sovira/vodstore/internal/model/replica"
	"github.com/sovira/vodstore/internal/platform/wait"
)

// Config holds an Optimizer's dependencies and settings.
type Config struct {
	Catalog *catalog.Leadership
	Fleet   *health.Fleet
	Mover   *mover.Mover
	Logger  *slog.Logger
	// Without IsEnabled, existing replicas are removed.
	IsEnabled bool
	// BudgetFraction of the homes' bytes is shared with the copies for crowds, which take precedence.
	// With nil, only the free space limits the replicas.
	BudgetFraction *float64
	GetCrowdBytes  func() int64
	// IsRepairing reports whether repairs wait for the idle disk time, and IsRestoring whether many copies of repairs or drains are running.
	IsRepairing, IsRestoring func() bool
	// IsRecovering reports whether the catalog is being reconciled with the storage nodes.
	IsRecovering func() bool
}

// restorationHoldTime keeps a fill from starting its tasks between two copies of a drain.
const restorationHoldTime = 10 * time.Second

var noRoomObstacle = fmt.Sprintf("no storage node has free space of %g%% of its stored bytes", 100*replica.SpareFraction)

// fleetState is immutable.
type fleetState struct {
	fleetSummary
	// obstacle says why no replica may be created, or is empty.
	obstacle     string
	idleFraction float64
	isRepairing  bool
	// restoredAt is when Config.IsRestoring was last true.
	restoredAt time.Time
	capacities capacityTable
}

func (f *fleetState) isRestoring() bool { return time.Since(f.restoredAt) < restorationHoldTime }

// Optimizer is safe for concurrent use.
type Optimizer struct {
	config        Config
	scanner       placementScanner
	getView       func() *health.View
	minSampleSize int
	popularity    popularity
	queue         *taskQueue
	accounts      accounts
	allowance     allowance
	caches        cacheAssignments

	fleet      atomic.Pointer[fleetState]
	lastPass   atomic.Pointer[passResult]
	isRestored atomic.Bool
	loadMutex  sync.Mutex
	// loadCount counts the calls of LoadViewCounts, of which savedLoadCount are saved.
	loadCount, savedLoadCount atomic.Int64
	saveFailureCount          atomic.Int64
	// lackingBytes is what must still be removed so that the next additions of the last pass fit.
	lackingBytes atomic.Int64
	// grantedLoadCount is the loadCount for which the allowance has been granted. Only runPass uses it.
	grantedLoadCount int64
}

// New returns an Optimizer that does nothing until Run.
func New(config Config) *Optimizer {
	o := &Optimizer{config: config, scanner: config.Catalog, getView: config.Fleet.GetView, minSampleSize: minSampleSize, queue: newTaskQueue()}
	o.accounts.random = rand.New(rand.NewPCG(rand.Uint64(), 0))
	o.caches.byNode = map[video.NodeID]cacheAssignment{}
	o.fleet.Store(&fleetState{obstacle: "the saved view counts are being read"})
	o.lastPass.Store(&passResult{ranking: &ranking{videoCount: 1}})
	return o
}

// GetStatus summarizes the replicas.
func (o *Optimizer) GetStatus() api.ReplicaStatus {
	last, committed, conditions := o.lastPass.Load(), o.accounts.getCommitted(), o.getPassConditions()
	waitingCount, runningCount := o.queue.countTasks()
	status := api.ReplicaStatus{
		Count: max(committed.count, 0), Bytes: max(committed.bytes, 0), BudgetBytes: last.ranking.budgetBytes,
		Progress: o.config.Mover.GetReplicaProgress(waitingCount + o.queue.countMoves()), Detail: conditions.obstacle,
	}
	cached := o.caches.sumProgress(o.getView())
	status.FlashBytes, status.FlashPendingBytes, status.FlashDeferredBytes = cached.flashBytes, cached.flashPendingBytes, cached.flashDeferredBytes
	status.MemoryBytes, status.MemoryPendingBytes = cached.memoryBytes, cached.memoryPendingBytes
	status.Converged = !last.isPartial && last.taskCount == 0 && waitingCount+runningCount == 0 && cached.flashPendingBytes+cached.memoryPendingBytes == 0 &&
		last.conditions == conditions && o.savedLoadCount.Load() == conditions.loadCount
	return status
}

// Run returns when ctx and all tasks have ended.
func (o *Optimizer) Run(ctx context.Context) {
	o.restorePopularity(ctx)
	o.updateFleet()
	var group sync.WaitGroup
	group.Go(func() { wait.Repeat(ctx, loop.CheckInterval, o.updateFleet) })
	for _, run := range []func(context.Context){o.runPasses, o.runTasks, o.runMoves, o.savePopularity, o.deliverAssignments} {
		group.Go(func() { run(ctx) })
	}
	for shardIndex := range o.config.Catalog.ShardCount() {
		group.Go(func() { o.watchUploads(ctx, shardIndex) })
	}
	group.Wait()
}

func (o *Optimizer) updateFleet() {
	view := o.getView()
	next := &fleetState{fleetSummary: summarizeFleet(view, o.popularity.getDisk())}
	ranked := o.lastPass.Load().ranking
	next.transferFraction = ranked.mix.transferFraction
	next.capacities = o.fleet.Load().capacities.addSample(view, &next.fleetSummary, float64(loop.CheckInterval)/float64(capacityTimeConstant))
	next.capacities.assignClassWeights(view, ranked)
	if o.config.IsEnabled && next.isSeeking() {
		o.popularity.setDisk(next.disk)
	}
	next.isRepairing = o.config.IsRepairing()
	next.obstacle, next.idleFraction = o.findObstacle(&next.fleetSummary), next.getIdleFraction(next.isRepairing)
	previous := o.fleet.Load()
	if next.restoredAt = previous.restoredAt; o.config.IsRestoring() {
		next.restoredAt = time.Now()
	}
	o.fleet.Store(next)
	o.allowance.addTime(loop.CheckInterval)
}

func (o *Optimizer) findObstacle(fleet *fleetSummary) string {
	switch {
	case !o.config.IsEnabled || o.config.BudgetFraction != nil && *o.config.BudgetFraction == 0:
		return "they are turned off by --policy or --extra-copy-fraction"
	case !fleet.prefersWindows || !o.popularity.hasDisk():
		return "the storage nodes have measured no seeks"
	case o.config.IsRecovering():
		return "the catalog is being recovered"
	case !fleet.hasRoom:
		return noRoomObstacle
	}
	return ""
}
