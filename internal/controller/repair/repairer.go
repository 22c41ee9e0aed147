// Package repair decides which homes to replace, and runs those replacements in order of urgency:
// repairs, drains, zone corrections and rebalancing.
//
// It is level-triggered. A scan of the catalog queues the versions that need work, and a task reloads
// its version and decides again, so a lost or stale task costs only time.
package repair

import (
	"context"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/sovira/vodstore/internal/controller/health"
	"github.com/sovira/vodstore/internal/controller/loop"
	"github.com/sovira/vodstore/internal/controller/mover"
	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/metadata/catalog"
)

// Config holds a Repairer's dependencies and settings.
type Config struct {
	Catalog  *catalog.Catalog
	Fleet    *health.Fleet
	Verifier *health.Verifier
	Mover    *mover.Mover
	Logger   *slog.Logger
	// GetUploadWeight returns a node's share of new copies in the last plan, or 0.
	GetUploadWeight func(video.NodeID) float64
	// RecordScan receives the size and the duration of each scan.
	RecordScan func(recordCount int, duration time.Duration)
	Rebalance  bool
	MoveGrace  time.Duration
}

// Repairer is safe for concurrent use.
type Repairer struct {
	config  Config
	scanner nodeScanner
	queue   *taskQueue
	// missingFragments and zoneExcess count each version's unavailable homes, and those beyond
	// optimizer.MaxPerZone in one zone.
	missingFragments, zoneExcess *versionCounts
	rebalance                    rebalanceState

	completedCount   atomic.Int64 // tasks that changed a placement
	displacedCount   atomic.Int64 // an upper bound of the displaced homes
	runningMoveCount atomic.Int64 // the running tasks with a move for rebalancing
	plannedMoveCount atomic.Int64 // the running copies of MoveHome
	isScanRequested  atomic.Bool
	// countedConditions is the result of getConditions under which missingFragments was last complete.
	countedConditions atomic.Value
	// isUndrained has each node that was registered in this term.
	isUndrained    map[video.NodeID]bool
	undrainedMutex sync.Mutex
	// unregisteredNodes is the set of video.NodeID that records name and the registry lacks.
	unregisteredNodes sync.Map
	// The copies of the tasks that the queue could not hold in the last scans.
	droppedRepairCount, droppedMoveCount atomic.Int64
}

// New returns a Repairer that does nothing until Run.
func New(config Config) *Repairer {
	return &Repairer{config: config, scanner: config.Catalog, isUndrained: map[video.NodeID]bool{}, queue: newTaskQueue(maxQueuedTasks), missingFragments: newVersionCounts(), zoneExcess: newVersionCounts()}
}

// Run returns when ctx and all tasks have ended.
func (r *Repairer) Run(ctx context.Context) {
	var group sync.WaitGroup
	group.Go(func() { r.scanChangedNodes(ctx) })
	group.Go(func() { r.scanImpairedNodes(ctx) })
	r.runTasks(ctx, &group)
	group.Wait()
}

// GetProgress returns the state of the tasks.
func (r *Repairer) GetProgress() loop.Progress {
	return loop.Progress{CompletedCount: r.completedCount.Load(), QueuedCount: r.queue.getLength()}
}

// CountPendingCopies returns the estimated copies of the waiting repairs and of the other waiting tasks.
func (r *Repairer) CountPendingCopies() (repairCount, moveCount int) {
	repairCount, moveCount = r.queue.countCopies()
	return repairCount + int(r.droppedRepairCount.Load()), moveCount + int(r.droppedMoveCount.Load())
}

// ForgetVersion stops counting a version that has no record.
func (r *Repairer) ForgetVersion(version video.Version) {
	r.missingFragments.set(video.Reference{Version: version}, 0)
	r.zoneExcess.set(video.Reference{Version: version}, 0)
}

// MoveHome runs job, unless the homes of its placement have changed or are changing.
func (r *Repairer) MoveHome(ctx context.Context, job mover.Job) error {
	// The claim keeps a task from changing other homes while the zone rule is being relied on.
	proposed := job.Placement
	if !r.queue.claim(proposed.Version) {
		return fmt.Errorf("version %s is being repaired or moved", proposed.Version)
	}
	defer r.queue.release(proposed.Version)
	current, err := r.config.Mover.LoadVersion(ctx, proposed.Reference())
	if err != nil {
		return err
	}
	if current.Homes != proposed.Homes {
		return fmt.Errorf("%w: version %s has generation %d, expected %d", catalog.ErrEditConflict, current.Version, current.Generation, proposed.Generation)
	}
	job.Placement = current
	r.plannedMoveCount.Add(1)
	defer r.plannedMoveCount.Add(-1)
	return r.config.Mover.CreateCopy(ctx, job)
}

// RemoveExtra retires an extra copy, and has its home repaired if that turns out to be bad.
func (r *Repairer) RemoveExtra(ctx context.Context, reference video.Reference, extra video.Copy) error {
	err := r.config.Mover.RemoveExtra(ctx, reference, extra)
	if err != nil {
		r.isScanRequested.Store(true)
	}
	return err
}
