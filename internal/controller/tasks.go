package controller

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/metadata/catalog"
)

func (l *leader) runTasks(ctx context.Context) {
	lanes, limiter := newLanes(), taskLimiter{}
	limit := limiter.update(l.fleet.getView(), 0)
	for ctx.Err() == nil {
		next := l.queue.pop(func(level priority) bool { return lanes.countTasksFrom(level.getLane()) < limit })
		if next == nil {
			limit = limiter.update(l.fleet.getView(), lanes.countTasksFrom(laneRebalance))
			select {
			case <-ctx.Done():
			case <-l.queue.changed:
			case <-time.After(pollInterval):
			}
			continue
		}
		state := &lanes[next.priority.getLane()]
		state.taskCount.Add(1)
		l.goroutines.Go(func() {
			if err := l.runTask(ctx, next, state); errors.Is(err, catalog.ErrNotFound) {
				l.degraded.set(next.reference.Version, 0)
			} else if err != nil {
				l.surveyRequested.Store(true)
			}
			state.taskCount.Add(-1)
			l.queue.release(next.reference.Version)
		})
	}
}

// runTask does whatever the version needs now. What fails is found again by a survey.
func (l *leader) runTask(ctx context.Context, next *task, state *laneState) error {
	placement, err := l.loadVersion(ctx, next.reference)
	if err != nil {
		return err
	}
	copies := placement.ListCopies()
	strays := slices.DeleteFunc(next.strays, func(stray video.Copy) bool { return containsCopy(copies, stray) })
	known := l.checkCopies(ctx, placement, next, strays)
	view := l.fleet.getView()
	needs := assess(placement, view, known, strays)
	l.degraded.set(placement.Version, needs.missingCount)

	planned := l.listReplacements(placement, next, &needs, view)
	maxJobs := len(planned)
	if needs.missingCount == video.ParityFragments {
		// Every version without redundancy gets one fragment back before any gets a second.
		maxJobs = 1
	}
	jobs := l.assignTargets(placement, planned, maxJobs, strays, view, state)
	failures := make([]error, len(jobs)+len(needs.retiredExtras))
	var group sync.WaitGroup
	for index, job := range jobs {
		group.Go(func() {
			defer state.acquireTarget(job.target.Node)()
			if release := state.tryAcquireSource(view.get(placement.Homes[job.target.Fragment].Node)); release != nil {
				defer release()
			} else {
				// One draining node cannot supply its copies as fast as the fleet can decode them.
				job.avoidsHome = job.purpose == purposeDrain && needs.missingCount == 0
			}
			job.isEndangered = needs.missingCount >= endangeredMissingCount
			failures[index] = l.mover.createCopy(ctx, job)
		})
	}
	for index, extra := range needs.retiredExtras {
		group.Go(func() { failures[len(jobs)+index] = l.mover.removeExtra(ctx, next.reference, extra) })
	}
	group.Wait()
	if len(failures) > 0 {
		if slices.Contains(failures, nil) {
			l.effectiveTaskCount.Add(1)
		}
		if placement, err = l.loadVersion(ctx, next.reference); err != nil {
			return err
		}
		remaining := assess(placement, l.fleet.getView(), known, nil)
		l.degraded.set(placement.Version, remaining.missingCount)
		if maxJobs < len(planned) && len(jobs) > 0 && failures[0] == nil {
			l.queue.push(&task{
				reference: next.reference, priority: remaining.getPriority(), copyCount: len(remaining.replacements),
				suspects: next.suspects, absent: next.absent, strays: strays,
			})
		}
		l.findings.removeIf(placement.Version, func(old finding) bool {
			return containsCopy(copies, old.copy) && !containsCopy(placement.ListCopies(), old.copy)
		})
	}
	return errors.Join(append(failures, l.mover.retireUnreferencedCopies(ctx, placement, strays))...)
}
