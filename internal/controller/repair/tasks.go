package repair

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/sovira/vodstore/internal/controller/health"
	"github.com/sovira/vodstore/internal/controller/mover"
	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/metadata/kv"
)

func (r *Repairer) runTasks(ctx context.Context, running *sync.WaitGroup) {
	classes, limiter := newPriorityClasses(), newTaskLimiter()
	limit := limiter.update(r.config.Fleet.GetView(), 0)
	for ctx.Err() == nil {
		next := r.queue.pop(func(level priority) bool {
			if level == priorityRebalance && r.isLoadMoving() {
				return classes.countTasksFrom(classRebalance) < max(1, limit/16)
			}
			return classes.countTasksFrom(level.getClass()) < limit
		})
		if next == nil {
			limit = limiter.update(r.config.Fleet.GetView(), classes.countTasksFrom(classRebalance))
			select {
			case <-ctx.Done():
			case <-r.queue.changed:
			case <-time.After(health.PollInterval):
			}
			continue
		}
		class := &classes[next.priority.getClass()]
		class.taskCount.Add(1)
		running.Go(func() {
			if err := r.runTask(ctx, next, class); errors.Is(err, kv.ErrNotFound) {
				r.ForgetVersion(next.reference.Version)
			} else if err != nil {
				r.isScanRequested.Store(true)
			}
			class.taskCount.Add(-1)
			r.queue.release(next.reference.Version)
		})
	}
}

// isLoadMoving reports whether many replicas or watched videos are moving. They give new servers their load much sooner than rebalancing does.
func (r *Repairer) isLoadMoving() bool {
	const minFleetDivisor = 16
	return r.config.Mover.IsExpanding() || minFleetDivisor*int(r.plannedMoveCount.Load()) > r.config.Fleet.GetView().UpCount
}

// runTask does whatever the version needs now. What fails is found again by a scan.
func (r *Repairer) runTask(ctx context.Context, next *task, class *classState) error {
	if next.rebalancing.node != 0 {
		r.runningMoveCount.Add(1)
		defer r.runningMoveCount.Add(-1)
	}
	placement, err := r.config.Mover.LoadVersion(ctx, next.reference)
	if err != nil {
		return err
	}
	copies := placement.ListCopies()
	next.unreferenced = slices.DeleteFunc(next.unreferenced, func(other video.Copy) bool { return containsCopy(copies, other) })
	state := &versionState{Placement: placement, known: r.checkCopies(ctx, placement, next), unreferenced: next.unreferenced}
	needs := r.reassess(state)

	failures, err := r.applyChanges(ctx, state, len(needs.restoredHomes), func(index int) error {
		return r.config.Mover.RestoreHome(ctx, placement, needs.restoredHomes[index])
	})
	if err != nil {
		return err
	}
	if len(failures) > 0 {
		needs = r.reassess(state)
	}
	err = r.replaceCopies(ctx, state, &needs, next, class)
	r.config.Verifier.RemoveStates(state.Version, func(old video.Copy) bool {
		return containsCopy(copies, old) && !containsCopy(state.ListCopies(), old)
	})
	return errors.Join(append(failures, err, r.config.Mover.RetireUnreferencedCopies(ctx, state.Placement, state.unreferenced))...)
}

// reassess assesses state under the current health of the nodes, and updates the version's counts.
func (r *Repairer) reassess(state *versionState) assessment {
	state.view = r.config.Fleet.GetView()
	for stored, copyState := range r.config.Verifier.GetStates(state.Version, state.view) { // found since the task began
		state.known.Set(stored, copyState)
	}
	needs := state.assess()
	r.missingFragments.set(state.Reference(), needs.missingCount)
	zoneHomeCount, _ := findFullestZone(&state.Homes, state.view)
	r.zoneExcess.set(state.Reference(), countZoneExcess(zoneHomeCount, state.view))
	return needs
}

// applyChanges makes count changes concurrently, returns their results and reloads the placement.
func (r *Repairer) applyChanges(ctx context.Context, state *versionState, count int, apply func(index int) error) (results []error, err error) {
	if count == 0 {
		return nil, nil
	}
	results = make([]error, count)
	var group sync.WaitGroup
	for index := range results {
		group.Go(func() { results[index] = apply(index) })
	}
	group.Wait()
	if slices.Contains(results, nil) {
		r.completedCount.Add(1)
	}
	placement, err := r.config.Mover.LoadVersion(ctx, state.Reference())
	if err == nil {
		state.Placement = placement
	}
	return results, err
}

// replaceCopies creates the new homes and retires the extra copies. It queues the version again if
// it has deliberately left work for a later step.
func (r *Repairer) replaceCopies(ctx context.Context, state *versionState, needs *assessment, next *task, class *classState) error {
	zoneLimit := state.view.Topology.CurrentLimit
	planned := state.listReplacements(needs, next.rebalancing, zoneLimit)
	maxJobs := len(planned)
	if needs.missingCount == video.ParityFragments {
		// Every version without redundancy gets one fragment back before any gets a second.
		maxJobs = 1
	}
	jobs := r.assignTargets(state, planned, maxJobs, class)
	results, err := r.applyChanges(ctx, state, len(jobs)+len(needs.retiredExtras), func(index int) error {
		if index >= len(jobs) {
			return r.config.Mover.RemoveExtra(ctx, next.reference, needs.retiredExtras[index-len(jobs)])
		}
		job := jobs[index]
		defer class.acquireTarget(job.Target.Node)()
		if release := class.tryAcquireSource(state.view.Get(state.Homes[job.Target.Fragment].Node)); release != nil {
			defer release()
		} else {
			// One draining node cannot supply its copies as fast as the fleet can decode them.
			job.AvoidsHome = job.Purpose == mover.PurposeDrain && needs.missingCount == 0
		}
		job.IsEndangered = needs.missingCount >= EndangeredMissingCount
		return r.config.Mover.CreateCopy(ctx, job)
	})
	if err != nil || len(results) == 0 {
		return err
	}
	remaining := r.reassess(state)
	r.queue.limitCopyCount(state.Version, len(remaining.replacements))
	zoneHomeCount, _ := findFullestZone(&state.Homes, state.view)
	if len(jobs) > 0 && results[0] == nil && (maxJobs < len(planned) || remaining.isComplete() && zoneHomeCount > zoneLimit) {
		r.queue.push(&task{
			reference: next.reference, priority: remaining.getPriority(), copyCount: max(1, len(remaining.replacements)),
			suspects: next.suspects, absent: next.absent, unreferenced: slices.Clone(next.unreferenced),
		})
	}
	return errors.Join(results...)
}
