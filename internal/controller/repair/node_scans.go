package repair

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/sovira/vodstore/internal/controller/health"
	"github.com/sovira/vodstore/internal/controller/loop"
	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/model/cluster"
	"github.com/sovira/vodstore/internal/platform/wait"
)

// maxShortScanNodes is the number of nodes whose scan the catalog's client runs ahead of the full scans.
const maxShortScanNodes = 16

var errNodesReturned = errors.New("most nodes of the scan have returned")

// nodeScanner is the part of the catalog that finds the records of nodes.
type nodeScanner interface {
	ShardCount() int
	ScanNodePlacements(ctx context.Context, shardIndex int, nodes []video.NodeID, visit func(*video.Placement) error) error
}

// nodeCondition is the part of an impaired node's state that decides whether its copies are repaired.
type nodeCondition struct {
	level                               health.Level
	isLeaving, isInMaintenance          bool
	isSettling                          bool
	unavailableDiskCount, lostDiskCount int
}

// getConditions returns the conditions of the nodes that are down or lack a disk, or are not registered although
// a record names them or they have left in this term without a drain.
func (r *Repairer) getConditions(view *health.View) map[video.NodeID]nodeCondition {
	r.undrainedMutex.Lock()
	defer r.undrainedMutex.Unlock()
	conditions := map[video.NodeID]nodeCondition{}
	for id, isUndrained := range r.isUndrained {
		if isUndrained && view.Get(id).Name == "" {
			conditions[id] = nodeCondition{level: health.Lost}
		}
	}
	for key := range r.unregisteredNodes.Range {
		if id := key.(video.NodeID); view.Get(id).Name == "" {
			conditions[id] = nodeCondition{level: health.Lost}
		}
	}
	for _, server := range view.Registered {
		r.isUndrained[server.ID] = server.Mode != cluster.ModeDrained
		if diskCount, lostCount := view.CountUnavailableDisks(server); diskCount > 0 || !server.IsAvailable() {
			conditions[server.ID] = nodeCondition{server.Level, server.IsLeaving(), server.IsInMaintenance(view.GetClusterTime()), view.IsSettling, diskCount, lostCount}
		}
	}
	return conditions
}

// scanChangedNodes reads the records of each node as soon as it is impaired, or impaired differently. A scan of
// a few nodes waits for no long one, so their repair starts within seconds however large the catalog is.
func (r *Repairer) scanChangedNodes(ctx context.Context) {
	var group sync.WaitGroup
	defer group.Wait()
	var previous map[video.NodeID]nodeCondition
	unscanned, longScanSlot := map[video.NodeID]bool{}, make(chan []video.NodeID, 1)
	longScanSlot <- nil
	wait.Repeat(ctx, loop.CheckInterval, func() {
		view := r.config.Fleet.GetView()
		current := r.getConditions(view)
		var changed []video.NodeID
		for id, condition := range current {
			if before, found := previous[id]; !found || before != condition {
				changed = append(changed, id)
			}
		}
		if len(changed) <= maxShortScanNodes && !maps.Equal(current, previous) {
			_, _ = r.scanNodes(ctx, view, changed, &loop.Pacer{}) // The requested scan repeats what fails.
			r.isScanRequested.Store(true)
			changed = nil
		}
		previous = current
		for _, id := range changed {
			unscanned[id] = true
		}
		select {
		case abandoned := <-longScanSlot:
			nodes := slices.DeleteFunc(slices.AppendSeq(abandoned, maps.Keys(unscanned)), func(id video.NodeID) bool {
				_, isImpaired := current[id]
				return !isImpaired
			})
			if clear(unscanned); len(nodes) == 0 {
				longScanSlot <- nil
				return
			}
			slices.Sort(nodes)
			group.Go(func() { longScanSlot <- r.runLongScan(ctx, view, slices.Compact(nodes)) })
		default:
		}
	})
}

// runLongScan returns nodes if it has abandoned their scan.
func (r *Repairer) runLongScan(ctx context.Context, view *health.View, nodes []video.NodeID) (abandoned []video.NodeID) {
	defer r.isScanRequested.Store(true)
	if _, err := r.scanNodes(ctx, view, nodes, &loop.Pacer{}); errors.Is(err, errNodesReturned) {
		return nodes
	}
	return nil
}

// scanImpairedNodes reads the records of all impaired nodes while work is outstanding. It finds the
// tasks again that failed or did not fit in the queue, and recounts the missing fragments.
func (r *Repairer) scanImpairedNodes(ctx context.Context) {
	var pacer loop.Pacer
	var previous map[video.NodeID]nodeCondition
	wait.Repeat(ctx, loop.CheckInterval, func() {
		view := r.config.Fleet.GetView()
		current := r.getConditions(view)
		isDue := pacer.IsRepeatDue(r.GetProgress()) || !maps.Equal(current, previous) && pacer.HasWaited(loop.UrgentFactor)
		if !isDue || !r.isScanRequested.Swap(false) && !r.areCountsStale(view) {
			return
		}
		previous = current
		nodes := r.config.Verifier.FindNodesWithBadCopies()
		for id := range current {
			nodes[id] = true
		}
		scan, err := r.scanNodes(ctx, view, slices.Collect(maps.Keys(nodes)), &pacer)
		if err == nil {
			r.missingFragments.removeOlder(scan.missingGeneration, scan.missingOverflow, nil)
			r.droppedRepairCount.Store(scan.droppedRepairCount)
			r.countedConditions.Store(current)
		}
		if err != nil || scan.summary.TaskCount > 0 {
			r.isScanRequested.Store(true)
		}
	})
}

// scanNodes fails with errNodesReturned if most of many nodes return meanwhile, as after the restart of a zone.
func (r *Repairer) scanNodes(ctx context.Context, view *health.View, nodes []video.NodeID, pacer *loop.Pacer) (*Scan, error) {
	pacer.Start(r.GetProgress())
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	if impairedCount := countImpaired(view, nodes); impairedCount > maxShortScanNodes {
		go wait.Repeat(ctx, loop.CheckInterval, func() {
			if 2*countImpaired(r.config.Fleet.GetView(), nodes) < impairedCount {
				cancel(errNodesReturned)
			}
		})
	}
	scan := r.StartScan(view, nil)
	var recordCount atomic.Int64
	err := loop.ForEachShard(r.scanner.ShardCount(), func(shardIndex int) error {
		return r.scanner.ScanNodePlacements(ctx, shardIndex, nodes, func(placement *video.Placement) error {
			recordCount.Add(1)
			scan.Visit(ctx, placement, nil, nil)
			return nil
		})
	})
	r.config.RecordScan(int(recordCount.Load()), pacer.Finish(int(recordCount.Load()), 0))
	if err != nil && errors.Is(context.Cause(ctx), errNodesReturned) {
		pacer.Finish(0, 0) // The next scan reads fewer records, and corrects the counts.
		return scan, errNodesReturned
	}
	loop.LogFailure(ctx, r.config.Logger, "scanning the records of impaired nodes", err)
	return scan, err
}

func countImpaired(view *health.View, nodes []video.NodeID) (count int) {
	for _, id := range nodes {
		if isImpaired(view, view.Get(id)) {
			count++
		}
	}
	return count
}
