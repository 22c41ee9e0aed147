package repair

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/controller/health"
	"github.com/sovira/vodstore/internal/controller/mover"
	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/model/optimizer"
)

// Scan assesses the versions of one pass over the catalog, and queues those that need work.
type Scan struct {
	repairer   *Repairer
	view       *health.View
	rebalancer *Rebalancer
	// isImpaired, by NodeID, marks the nodes that are down, unregistered, draining or without a disk.
	isImpaired []bool
	// The generations of the repairer's counts that this scan started.
	missingGeneration, excessGeneration uint32

	mutex                           sync.Mutex // guards rebalancer and the following fields
	summary                         ScanSummary
	missingOverflow, excessOverflow histogram
	displacedCount                  int64
	// The copies of the tasks that the queue could not hold.
	droppedRepairCount, droppedMoveCount int64
}

// ScanSummary is the work that a scan has found.
type ScanSummary struct {
	TaskCount int
	// HasZoneWork means that a version can be spread more evenly over the zones, now or when they are up.
	HasZoneWork bool
}

func isImpaired(view *health.View, server *health.Server) bool {
	diskCount, _ := view.CountUnavailableDisks(server)
	return !server.IsAvailable() || server.IsLeaving() || diskCount > 0
}

// StartScan begins a scan. rebalancer may be nil.
func (r *Repairer) StartScan(view *health.View, rebalancer *Rebalancer) *Scan {
	s := &Scan{
		repairer: r, view: view, rebalancer: rebalancer, isImpaired: make([]bool, len(view.ByID)),
		missingGeneration: r.missingFragments.startGeneration(), excessGeneration: r.zoneExcess.startGeneration(),
	}
	for id := range view.ByID {
		s.isImpaired[id] = isImpaired(view, &view.ByID[id])
	}
	return s
}

// Visit assesses one version, and returns the number of fragments that it lacks. absent and
// unreferenced are the differences that an audit has found. An absent copy counts once its node has confirmed
// that. It may be called concurrently.
func (s *Scan) Visit(ctx context.Context, placement *video.Placement, absent, unreferenced []video.Copy) (missingCount int) {
	verifier := s.repairer.config.Verifier
	missing := slices.DeleteFunc(slices.Clone(absent), func(presumed video.Copy) bool { return !verifier.ConfirmMissing(ctx, placement.Version, presumed) })
	state := versionState{placement, s.view, verifier.GetStates(placement.Version, s.view), unreferenced}
	isOnImpairedNode := func(stored video.Copy) bool {
		return int(stored.Node) >= len(s.isImpaired) || s.isImpaired[stored.Node]
	}
	needsAssessment := len(state.known)+len(absent)+len(unreferenced) > 0 || slices.ContainsFunc(placement.Homes[:], isOnImpairedNode) ||
		slices.ContainsFunc(placement.Extras, isOnImpairedNode) || slices.ContainsFunc(placement.Extras, mover.IsDisplacedHome)
	zoneHomeCount := 0
	if s.view.Topology.HasZones {
		zoneHomeCount, _ = findFullestZone(&placement.Homes, s.view)
	}
	isUneven, excessCount := zoneHomeCount > s.view.Topology.CurrentLimit, countZoneExcess(zoneHomeCount, s.view)
	if !needsAssessment && !isUneven && excessCount == 0 && s.rebalancer == nil {
		return 0
	}
	var needs assessment
	if needsAssessment {
		// A long scan would otherwise overwrite a count with one that omits the latest failures.
		state.view = s.repairer.config.Fleet.GetView()
		state.known = verifier.GetStates(placement.Version, state.view)
		for _, confirmed := range missing { // The verifier may be full.
			state.known.Set(confirmed, api.CopyMissing)
		}
		needs = state.assess()
	}
	missingCount = needs.missingCount
	next := &task{reference: placement.Reference(), priority: needs.getPriority(), copyCount: len(needs.replacements), absent: absent, unreferenced: unreferenced}

	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.recordCounts(placement, missingCount, excessCount)
	if needs.isComplete() && isUneven {
		next.copyCount, s.summary.HasZoneWork = 1, true
	} else if needs.isComplete() {
		if next.rebalancing = s.rebalancer.proposeMove(placement, s.view, s.view.Topology.CurrentLimit); next.rebalancing.node != 0 {
			next.copyCount = 1
		}
	}
	if next.copyCount+len(needs.restoredHomes)+len(needs.retiredExtras)+len(absent)+len(unreferenced) > 0 {
		s.queueTask(next)
	}
	return missingCount
}

func (s *Scan) recordCounts(placement *video.Placement, missingCount, excessCount int) {
	// The record may be old, so only a task or removeOlder may clear a count.
	if missingCount > 0 && !s.repairer.missingFragments.set(placement.Reference(), missingCount) {
		s.missingOverflow[missingCount]++
	}
	if excessCount > 0 && s.view.Topology.RegisteredLimit <= optimizer.MaxPerZone {
		s.summary.HasZoneWork = true
	}
	if !s.repairer.zoneExcess.set(placement.Reference(), excessCount) {
		s.excessOverflow[excessCount]++
	}
	for _, home := range placement.Homes {
		if missingCount > 0 && s.view.Get(home.Node).Name == "" {
			s.repairer.unregisteredNodes.Store(home.Node, nil)
		}
	}
	for _, extra := range placement.Extras {
		if mover.IsDisplacedHome(extra) {
			s.displacedCount++
		}
	}
}

func (s *Scan) queueTask(next *task) {
	s.summary.TaskCount++
	switch isRepair, copyCount := next.priority >= priorityRepair, int64(next.copyCount); {
	case s.repairer.queue.push(next):
	case isRepair:
		s.droppedRepairCount += copyCount
	default:
		s.droppedMoveCount += copyCount
	}
}

// RemoveUnconfirmedStates follows an audit that began at auditedAt and has succeeded. isCompared selects the copies
// that it has passed to Visit if they are absent.
func (s *Scan) RemoveUnconfirmedStates(auditedAt time.Time, isCompared func(video.NodeID, video.Version) bool) {
	if s.repairer.config.Verifier.RemoveUnconfirmedStates(auditedAt, isCompared) {
		s.repairer.isScanRequested.Store(true)
	}
}

// Finish ends an audit's scan. isFull means that it has visited every version.
func (s *Scan) Finish(isFull bool) ScanSummary {
	r := s.repairer
	if len(r.missingFragments.getHistogram()) > 0 {
		r.isScanRequested.Store(true) // corrects the counts from old records, and those of the copies that have returned
	}
	r.rebalance.finishScan(s.rebalancer, r.config.MoveGrace)
	r.droppedMoveCount.Store(s.droppedMoveCount)
	if isFull {
		r.zoneExcess.removeOlder(s.excessGeneration, s.excessOverflow, r.queue.contains)
		r.displacedCount.Store(s.displacedCount)
	}
	return s.summary
}
