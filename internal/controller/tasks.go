package controller

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/catalog"
	"github.com/sovira/vodstore/internal/optimizer"
	"github.com/sovira/vodstore/internal/video"
)

// minTargetWeight keeps a node eligible for repairs when the planner would not upload to it.
const minTargetWeight = 1e-9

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
	bad := l.confirmBadCopies(ctx, placement, next, strays)
	view := l.fleet.getView()
	needs := assess(placement, view, bad, strays)
	l.degraded.set(placement.Version, needs.missingCount)

	jobs := l.assignTargets(placement, l.listReplacements(placement, next, &needs, view), strays, view, state)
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
			failures[index] = l.mover.createCopy(ctx, job)
		})
	}
	for index, extra := range needs.retiredExtras {
		group.Go(func() { failures[len(jobs)+index] = l.mover.removeExtra(ctx, next.reference, extra) })
	}
	group.Wait()
	if len(failures) > 0 {
		if placement, err = l.loadVersion(ctx, next.reference); err != nil {
			return err
		}
		l.degraded.set(placement.Version, assess(placement, l.fleet.getView(), bad, nil).missingCount)
		l.findings.removeIf(placement.Version, func(old finding) bool {
			return containsCopy(copies, old.copy) && !containsCopy(placement.ListCopies(), old.copy)
		})
	}
	return errors.Join(append(failures, l.retireStrays(ctx, placement, strays, bad))...)
}

// confirmBadCopies returns the referenced copies that their own nodes report as corrupt or absent.
func (l *leader) confirmBadCopies(ctx context.Context, placement *video.Placement, next *task, strays []video.Copy) []video.Copy {
	bad := l.findings.list(placement.Version, l.fleet.getView(), true)
	copies := placement.ListCopies()
	states := make([]api.CopyState, len(copies))
	var group sync.WaitGroup
	for index, candidate := range copies {
		isSuspect := containsCopy(next.suspects, candidate)
		// A stray may be where a home went after the restored backup was taken.
		hasStray := index < video.TotalFragments && slices.ContainsFunc(strays, func(stray video.Copy) bool { return stray.Fragment == candidate.Fragment })
		if (isSuspect || hasStray || containsCopy(next.absent, candidate)) && !containsCopy(bad, candidate) {
			group.Go(func() { states[index], _ = l.verifyCopy(ctx, placement, candidate, !isSuspect) })
		}
	}
	group.Wait()
	for index, state := range states {
		if state == api.CopyMissing || state == api.CopyCorrupt {
			bad = append(bad, copies[index])
		}
	}
	return bad
}

// plannedReplacement is a replacement with a restriction on its target.
type plannedReplacement struct {
	replacement
	accepts func(video.NodeID) bool // nil accepts every node
}

// listReplacements adds to the necessary replacements an optional one, if the version is complete.
func (l *leader) listReplacements(placement *video.Placement, next *task, needs *assessment, view *fleetView) []plannedReplacement {
	var planned []plannedReplacement
	for _, necessary := range needs.replacements {
		planned = append(planned, plannedReplacement{replacement: necessary})
	}
	if len(planned) > 0 || needs.missingCount > 0 {
		return planned
	}
	move := next.rebalancing
	if index := findZoneExcess(&placement.Homes, view); index >= 0 {
		move = video.Copy{Fragment: uint8(index)}
	} else if move.Node == 0 {
		return nil
	}
	return []plannedReplacement{{replacement{move.Fragment, purposeRebalance}, func(id video.NodeID) bool {
		return (move.Node == 0 || id == move.Node) && id != placement.Homes[move.Fragment].Node &&
			fitsZone(&placement.Homes, video.Copy{Node: id, Fragment: move.Fragment}, view)
	}}}
}

// assignTargets chooses a node for each replacement that can get one. A home that is bad on a
// healthy node may be replaced in place, which is the only choice in a cluster of 12 nodes.
func (l *leader) assignTargets(placement *video.Placement, planned []plannedReplacement, strays []video.Copy, view *fleetView, state *laneState) []copyJob {
	var chosen []optimizer.Candidate
	fragmentByNode := map[video.NodeID]uint8{}
	for _, home := range placement.Homes {
		fragmentByNode[home.Node] = home.Fragment
		if !slices.ContainsFunc(planned, func(next plannedReplacement) bool { return next.fragment == home.Fragment }) {
			chosen = append(chosen, optimizer.Candidate{Node: home.Node, Zone: view.get(home.Node).Zone})
		}
	}
	// Replacements that cannot be made in place choose first, since spare nodes may be scarce.
	getRank := func(next plannedReplacement) int {
		if view.get(placement.Homes[next.fragment].Node).canStore(placement.FragmentBytes) {
			return 1
		}
		return 0
	}
	slices.SortStableFunc(planned, func(a, b plannedReplacement) int { return getRank(a) - getRank(b) })

	state.mutex.Lock()
	defer state.mutex.Unlock()
	var jobs []copyJob
	for _, next := range planned {
		candidates := make([]optimizer.Candidate, 0, len(view.registered))
		for _, server := range view.registered {
			fragment, isHolder := fragmentByNode[server.ID]
			if !server.canStore(placement.FragmentBytes) || isHolder && fragment != next.fragment || next.accepts != nil && !next.accepts(server.ID) {
				continue
			}
			weight := max(l.planning.getUploadWeight(server.ID), minTargetWeight)
			if target := state.targets[server.ID]; target != nil {
				weight /= float64((1 + target.assignedCount) * (1 + target.assignedCount))
			}
			candidates = append(candidates, optimizer.Candidate{Node: server.ID, Zone: server.Zone, Weight: weight})
		}
		selected, err := optimizer.ChooseServers(candidates, chosen, 1, nil)
		if err != nil {
			continue // The status names the shortage of nodes.
		}
		chosen = append(chosen, selected[0])
		id := selected[0].Node
		if state.targets[id] == nil {
			state.targets[id] = &targetState{slots: make(chan struct{}, pullsPerTarget)}
		}
		state.targets[id].assignedCount++
		jobs = append(jobs, copyJob{
			purpose: next.purpose, placement: placement, strays: strays,
			target: video.Copy{Node: id, Fragment: next.fragment, ID: video.NewCopyID()},
		})
	}
	return jobs
}

// retireStrays retires each stray whose fragment has a home that is confirmed to exist.
func (l *leader) retireStrays(ctx context.Context, placement *video.Placement, strays, bad []video.Copy) error {
	for _, stray := range strays {
		home := placement.Homes[stray.Fragment]
		if containsCopy(bad, home) {
			continue
		}
		if state, _ := l.verifyCopy(ctx, placement, home, true); state != api.CopyHealthy {
			continue
		}
		_, err := l.mover.edit(ctx, placement.Reference(), catalog.Edit{Kind: catalog.RetireStray, Copy: stray, Home: home})
		if err != nil && !errors.Is(err, catalog.ErrEditConflict) {
			return err
		}
	}
	return nil
}
