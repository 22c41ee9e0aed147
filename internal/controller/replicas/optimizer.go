// Package replicas decides which ranges of which videos get read replicas, on which nodes, and which of
// them stay on flash. See docs/replicas.md.
//
// It is level-triggered. A pass scans the catalog twice: to find the score at which the budget is
// spent, and to queue the versions that differ from that ranking. Only the view counts survive a failover.
package replicas

import (
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/controller/health"
	"github.com/sovira/vodstore/internal/controller/loop"
	"github.com/sovira/vodstore/internal/controller/mover"
	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/metadata/catalog"
	"github.com/sovira/vodstore/internal/model/cluster"
	"github.com/sovira/vodstore/internal/platform/wait"
)

// minIdlePassInterval spaces the passes over a small catalog while nothing is known to have changed.
const minIdlePassInterval = 5 * time.Second

// Config holds an Optimizer's dependencies and settings.
type Config struct {
	Catalog *catalog.Leadership
	Fleet   *health.Fleet
	Mover   *mover.Mover
	Logger  *slog.Logger
	// Without IsEnabled, existing replicas are removed.
	IsEnabled bool
	// BudgetFraction of the homes' bytes is shared with the copies for crowds, which take precedence.
	BudgetFraction float64
	GetCrowdBytes  func() int64
	// IsRepairing reports whether repairs need the idle disk time.
	IsRepairing func() bool
	// IsRecovering reports whether the catalog is being reconciled with the storage nodes.
	IsRecovering func() bool
}

// state is what the main loop publishes. It is immutable.
type state struct {
	fleet fleetSummary
	// obstacle says why no replica may be created, or is empty.
	obstacle  string
	taskLimit int
	// ranking has no model before the first pass. It reflects rankedLoadCount calls of LoadViewCounts.
	ranking         *ranking
	rankedLoadCount int64
	// isConverged means that the last pass has found nothing to do.
	isConverged bool
}

// Optimizer is safe for concurrent use.
type Optimizer struct {
	config     Config
	popularity popularity
	queue      *taskQueue
	accounts   accounts
	flash      flashAssignments

	state        atomic.Pointer[state]
	outdatedNode atomic.Pointer[cluster.Node] // one that cannot read replicas, or nil
	isRestored   atomic.Bool
	// loadCount counts the calls of LoadViewCounts, of which savedLoadCount are saved.
	loadCount, savedLoadCount atomic.Int64
}

// New returns an Optimizer that does nothing until Run.
func New(config Config) *Optimizer {
	o := &Optimizer{config: config, queue: newTaskQueue()}
	o.accounts.random = rand.New(rand.NewPCG(rand.Uint64(), 0))
	o.flash.byNode = map[video.NodeID]flashAssignment{}
	o.state.Store(&state{obstacle: "the saved view counts are being read", ranking: &ranking{videoCount: 1}})
	return o
}

func (o *Optimizer) getState() *state { return o.state.Load() }

// SetNodes applies the registry. It must precede Run.
func (o *Optimizer) SetNodes(nodes []cluster.Node) {
	var outdated *cluster.Node
	if index := slices.IndexFunc(nodes, func(node cluster.Node) bool { return node.FormatLevel < cluster.ReplicaFormatLevel }); index >= 0 {
		outdated = new(nodes[index])
	}
	o.outdatedNode.Store(outdated)
}

// GetStatus summarizes the replicas.
func (o *Optimizer) GetStatus() api.ReplicaStatus {
	current, committed, loadCount := o.getState(), o.accounts.getCommitted(), o.loadCount.Load()
	waitingCount, runningCount := o.queue.countTasks()
	status := api.ReplicaStatus{
		Count: max(committed.count, 0), Bytes: max(committed.bytes, 0), BudgetBytes: current.ranking.budgetBytes,
		Progress: o.config.Mover.GetReplicaProgress(waitingCount), Detail: current.obstacle,
	}
	status.FlashBytes, status.FlashPendingBytes = o.flash.sumBytes(o.config.Fleet.GetView())
	status.Converged = current.isConverged && waitingCount+runningCount == 0 && status.FlashPendingBytes == 0 &&
		current.rankedLoadCount == loadCount && o.savedLoadCount.Load() == loadCount
	return status
}

// Run returns when ctx and all tasks have ended.
func (o *Optimizer) Run(ctx context.Context) {
	o.restorePopularity(ctx)
	var group sync.WaitGroup
	for _, run := range []func(context.Context){o.runPasses, o.runTasks, o.savePopularity, o.deliverFlashAssignments} {
		group.Go(func() { run(ctx) })
	}
	for shardIndex := range o.config.Catalog.ShardCount() {
		group.Go(func() { o.watchUploads(ctx, shardIndex) })
	}
	group.Wait()
}

// passConditions are the inputs whose change calls for a pass as soon as its cost allows.
type passConditions struct {
	obstacle                     string
	loadCount, flashBytes        int64
	fullNodeCount, lostNodeCount int
}

func (o *Optimizer) getPassConditions(view *health.View, current *state) passConditions {
	conditions := passConditions{obstacle: current.obstacle, loadCount: o.loadCount.Load()}
	for _, server := range view.Registered {
		if conditions.flashBytes += server.Status.FlashBytes; isFull(server) {
			conditions.fullNodeCount++
		} else if server.Level == health.Lost || server.IsLeaving() {
			conditions.lostNodeCount++
		}
	}
	return conditions
}

func (o *Optimizer) runPasses(ctx context.Context) {
	var pacer loop.Pacer
	var passedAt time.Time
	var passed passConditions
	wasTruncated := false
	wait.Repeat(ctx, loop.CheckInterval, func() {
		view, next := o.config.Fleet.GetView(), *o.getState()
		if next.fleet = summarizeFleet(view); o.config.IsEnabled && next.fleet.isSeeking() {
			o.popularity.setDisk(next.fleet.disk)
		}
		next.obstacle, next.taskLimit = o.findObstacle(&next.fleet), next.fleet.getTaskLimit(o.config.IsRepairing())
		conditions := o.getPassConditions(view, &next)
		if !o.popularity.hasDisk() { // There has never been a replica.
			next.isConverged, next.rankedLoadCount = true, conditions.loadCount
			o.state.Store(&next)
			return
		}
		next.isConverged = next.isConverged && conditions == passed
		o.state.Store(new(next))

		waitingCount, _ := o.queue.countTasks()
		isUrgent := conditions != passed || wasTruncated && waitingCount == 0
		isRoutine := time.Since(passedAt) >= minIdlePassInterval || !next.isConverged && waitingCount == 0
		if isUrgent && pacer.HasWaited(1) || isRoutine && pacer.HasWaited(loop.BackgroundFactor) {
			pacer.Start(loop.Progress{})
			taskCount, err := o.runPass(ctx, view, next, conditions.loadCount)
			loop.LogFailure(ctx, o.config.Logger, "ranking read replicas", err)
			if pacer.Finish(2*o.getState().ranking.videoCount, 0); err == nil {
				passedAt, passed, wasTruncated = time.Now(), conditions, taskCount >= maxPassTasks
			}
		}
	})
}

func (o *Optimizer) findObstacle(fleet *fleetSummary) string {
	switch outdated := o.outdatedNode.Load(); {
	case !o.config.IsEnabled || o.config.BudgetFraction == 0:
		return "they are turned off by --policy or --extra-copy-fraction"
	case outdated != nil:
		return fmt.Sprintf("%s %q is registered by a release that cannot read them; upgrade and restart it, or remove it", outdated.Role, outdated.Name)
	case !fleet.prefersWindows || !o.popularity.hasDisk():
		return "the storage nodes have measured no seeks"
	case o.config.IsRecovering():
		return "the catalog is being recovered"
	}
	return ""
}

// runPass publishes next with a new ranking, and queues the tasks that it calls for.
func (o *Optimizer) runPass(ctx context.Context, view *health.View, next state, loadCount int64) (taskCount int, err error) {
	if next.ranking, err = o.rankCatalog(ctx, *next.ranking, next.fleet); err != nil {
		return 0, err
	}
	o.accounts.startScan()
	compared, err := o.compareCatalog(ctx, next.ranking, view, next.obstacle == "")
	if err != nil {
		return 0, err
	}
	o.accounts.finishScan(compared.used)
	o.flash.setLists(compared.flashLists)
	next.rankedLoadCount, next.isConverged = loadCount, len(compared.tasks) == 0
	o.state.Store(&next)
	o.queue.replacePassTasks(compared.tasks)
	return len(compared.tasks), nil
}
