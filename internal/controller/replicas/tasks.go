package replicas

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/sovira/vodstore/internal/controller/health"
	"github.com/sovira/vodstore/internal/controller/loop"
	"github.com/sovira/vodstore/internal/controller/mover"
	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/metadata/catalog"
	"github.com/sovira/vodstore/internal/metadata/kv"
	"github.com/sovira/vodstore/internal/model/replica"
	"github.com/sovira/vodstore/internal/platform/wait"
)

const (
	// maxTaskDelay bounds the delay that keeps the mean number of tasks at a limit below 1.
	maxTaskDelay = 5 * time.Second
	// minCountedViews is the estimate for a video with about one counted view.
	minCountedViews = replica.PriorViews + 0.5
)

// errYielded ends a task whose next addition is worth much less than another task.
var errYielded = errors.New("yielded to a task of higher priority")

// watchUploads queues each upload soon after its commit, until ctx ends. The catalog keeps finished intents for minutes.
func (o *Optimizer) watchUploads(ctx context.Context, shardIndex int) {
	var pacer loop.Pacer
	var seen map[video.Version]bool
	wait.Repeat(ctx, time.Second, func() {
		if o.fleet.Load().obstacle != "" || !pacer.HasWaited(loop.BackgroundFactor) {
			return
		}
		pacer.Start(loop.Progress{})
		committed := map[video.Version]bool{}
		err := o.config.Catalog.ScanUploads(ctx, shardIndex, func(reference video.Reference, intent catalog.UploadIntent) error {
			// The first pass finds the uploads of the first scan, and orders them by popularity.
			if committed[reference.Version] = intent.State == catalog.UploadCommitted; committed[reference.Version] && !video.IsStagingID(reference.ID) && seen != nil && !seen[reference.Version] {
				o.queue.pushUrgent(reference.ID, o.estimateNewViews(reference.ID))
			}
			return nil
		})
		if pacer.Finish(len(committed), 0); err == nil {
			seen = committed
		}
	})
}

// ReportChange queues a popular version whose placement has changed, so that a lost replica is made again before the next pass.
func (o *Optimizer) ReportChange(placement *video.Placement) {
	if views := o.popularity.estimateViews(&placement.Record, o.lastPass.Load().ranking.videoCount); o.fleet.Load().obstacle == "" && views >= minRisingViews {
		o.queue.pushUrgent(placement.ID, views)
	}
}

// estimateNewViews returns the views of a video that has just been uploaded.
func (o *Optimizer) estimateNewViews(videoID string) float64 {
	return o.popularity.estimateViews(&video.Record{ID: videoID, CreatedAt: time.Now()}, o.lastPass.Load().ranking.videoCount)
}

// getTaskLimits also returns the limit on the mean number of tasks, which may be below 1.
func (o *Optimizer) getTaskLimits(ranked *ranking) (limits taskLimits, meanLimit float64) {
	fleet, isReplacing := o.fleet.Load(), o.isReplacing()
	switch {
	case o.config.Mover.IsExpanding():
		meanLimit = fleet.getTaskLimit(0)
	case isReplacing || fleet.isRepairing:
		meanLimit = fleet.getTaskLimit(fleet.idleFraction)
	case fleet.isRestoring():
		meanLimit = max(fleet.getTaskLimit(fleet.idleFraction), minFillingTasks*float64(fleet.diskCount))
	default:
		meanLimit = fleet.getFillingTaskLimit()
	}
	limits.count, limits.isThrottled = max(int(meanLimit), 1), isReplacing && !o.allowance.exceeds(passReserve)
	limits.isSpent = o.accounts.getCommitted().bytes > ranked.getRankedBytes()
	return limits, meanLimit
}

// MeasureUsefulFraction returns the fraction of the concurrent copies that can be of missing replicas which save
// their own disk time within paybackSeconds of saturated disks.
func (o *Optimizer) MeasureUsefulFraction(paybackSeconds float64) float64 {
	fleet, ranked := o.fleet.Load(), o.lastPass.Load().ranking
	if paybackSeconds == 0 || ranked.diskLoad == 0 || fleet.obstacle != "" || fleet.isRepairing || fleet.isRestoring() || !o.areReplicasMissing() || o.config.Mover.IsExpanding() {
		return 0
	}
	// The counted views amount to diskLoad seconds of saturated disks.
	return o.queue.measureUsefulFraction(ranked.diskLoad/paybackSeconds, int(fleet.getFillingTaskLimit()))
}

// areReplicasMissing is false where the budget is spent, or most copies would only replace other replicas.
func (o *Optimizer) areReplicasMissing() bool {
	return o.isFilling() && !o.lastPass.Load().areMostAdditionsReplacements
}

// runTasks starts queued tasks until ctx ends, and waits for them.
func (o *Optimizer) runTasks(ctx context.Context) {
	var group sync.WaitGroup
	defer group.Wait()
	for ctx.Err() == nil {
		if ranked := o.lastPass.Load().ranking; ranked.model != nil {
			limits, limit := o.getTaskLimits(ranked)
			if next, found := o.queue.startTask(limits); found {
				reference := next.reference
				group.Go(func() {
					startedAt := time.Now()
					err := o.runTask(ctx, reference)
					hasYielded := errors.Is(err, errYielded)
					if !hasYielded && !errors.Is(err, kv.ErrNotFound) {
						loop.LogFailure(ctx, o.config.Logger, "changing the read replicas of "+reference.ID, err)
					}
					if limit < 1 {
						wait.Sleep(ctx, min(time.Duration((1/limit-1)*float64(time.Since(startedAt))), maxTaskDelay))
					}
					o.queue.finishTask(reference, hasYielded)
				})
				continue
			}
		}
		select {
		case <-ctx.Done():
		case <-o.queue.changed:
		case <-time.After(health.PollInterval):
		}
	}
}

func (o *Optimizer) loadPlacement(ctx context.Context, reference video.Reference) (*video.Placement, error) {
	if reference.Version == (video.Version{}) {
		return o.config.Catalog.GetVideo(ctx, reference.ID)
	}
	return o.config.Catalog.GetVersion(ctx, reference)
}

// runTask reloads the version and decides again, so a stale task costs only time.
func (o *Optimizer) runTask(ctx context.Context, reference video.Reference) error {
	view := o.getView()
	placement, err := o.loadPlacement(ctx, reference)
	if err != nil || !isReadable(placement, view) {
		return err
	}
	isNew := needsRuns(placement)
	if isNew && o.fleet.Load().obstacle == "" {
		if placement, err = o.config.Mover.StoreRuns(ctx, placement); err != nil {
			return err
		}
	}
	last := o.lastPass.Load()
	ranked := last.ranking
	version := o.assessVersion(ranked, placement, nil)
	if last.conditions.loadCount != o.loadCount.Load() {
		return nil // The threshold belongs to other counts.
	}
	planned := ranked.planChanges(placement, version.ranges, version.views)
	if o.lackingBytes.Load() <= 0 && o.accounts.getCommitted().bytes+max(0, planned.countAddedBytes(placement)) <= ranked.getRankedBytes() {
		planned = planned.omitSavings(version)
	}
	o.lackingBytes.Add(min(planned.countAddedBytes(placement), changes{removals: planned.removals}.countAddedBytes(placement)))
	for _, removed := range planned.removals {
		if err := o.removeReplica(ctx, &version, removed, version.estimateUsage(ranked, removed)); err != nil {
			return err
		}
	}
	ranked.sortAdditions(version, planned.additions)
	for index, next := range planned.additions {
		if o.fleet.Load().obstacle != "" {
			break
		}
		// After a removal, the additions may have to cover its ranges. A new version gets its best file,
		// or the disks would idle until the whole catalog has its runs.
		mayYield := o.isFilling() && len(planned.removals) == 0 && (index > 0 || !isNew)
		if !o.queue.startAddition(reference, next.priority) && mayYield {
			return errYielded
		}
		if err := o.addReplica(ctx, ranked, &version, next, !isNew && o.isReplacing()); err != nil {
			return err
		}
	}
	return nil
}

// removeReplica also removes it from version.
func (o *Optimizer) removeReplica(ctx context.Context, version *assessedVersion, removed video.Copy, freed replicaUsage) error {
	if err := o.config.Mover.RemoveExtra(ctx, version.Reference(), removed); err != nil {
		return err
	}
	*version = version.omitReplica(removed)
	o.accounts.recordRemoval(removed.Node, freed)
	return nil
}

// addReplica does nothing if the budget or the nodes have no room for the replica. isCharged applies to the allowance.
func (o *Optimizer) addReplica(ctx context.Context, ranked *ranking, version *assessedVersion, next addition, isCharged bool) error {
	// The new and the replaced replica are estimated apart, since they will not share the reads.
	added, previous, target := version.omitReplica(next.replaced).estimateUsage(ranked, next.target), *version, next.target
	if target.Node = o.accounts.reserveNode(o.getView(), o.fleet.Load().capacities, version.Placement, next, added, ranked.budgetBytes); target.Node == 0 {
		return nil
	}
	if cost := o.fleet.Load().convertToAllowance(added.nodeUsage); isCharged {
		o.allowance.chargeCost(cost)
	} else if o.isFilling() && o.lastPass.Load().isUnsettled() {
		o.allowance.chargeCost(-correctionShare * cost)
	}
	// The many copies of a fill would starve all others if they were preferred.
	isPreferred := version.views >= minCountedViews && !o.fleet.Load().isRepairing && !o.isFilling()
	job := mover.Job{Target: target, IsPreferred: isPreferred}
	if err := o.createReplica(ctx, version, job, added); err != nil || !next.replaced.IsReplica() {
		return err
	}
	return o.removeReplica(ctx, version, next.replaced, previous.estimateUsage(ranked, next.replaced))
}

// createReplica gives the job's target a new ID of its kind, ends its reservation, and adds it to version.
func (o *Optimizer) createReplica(ctx context.Context, version *assessedVersion, job mover.Job, reserved replicaUsage) error {
	job.Purpose, job.Placement, job.Target.ID = mover.PurposeReplica, version.Placement, newID(job.Target)
	err := o.config.Mover.CreateCopy(ctx, job)
	if o.accounts.endReservation(job.Target.Node, reserved, err == nil); err == nil {
		*version = version.replaceExtras(append([]video.Copy{job.Target}, version.Extras...))
	}
	return err
}

func newID(target video.Copy) video.CopyID {
	if target.IsAlternate() {
		return video.NewAlternateID()
	}
	return video.NewReplicaID()
}
