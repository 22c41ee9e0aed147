package repair

import (
	"context"
	"maps"
	"slices"
	"sync/atomic"

	"github.com/sovira/vodstore/internal/controller/health"
	"github.com/sovira/vodstore/internal/controller/loop"
	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/model/cluster"
	"github.com/sovira/vodstore/internal/platform/wait"
)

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

// scanChangedNodes reads the records of each node as soon as it is impaired, or impaired differently.
// It waits for no other scan, so a repair starts within seconds however large the catalog is.
func (r *Repairer) scanChangedNodes(ctx context.Context) {
	var previous map[video.NodeID]nodeCondition
	wait.Repeat(ctx, loop.CheckInterval, func() {
		view := r.config.Fleet.GetView()
		current := r.getConditions(view)
		if maps.Equal(current, previous) {
			return
		}
		var changed []video.NodeID
		for id, condition := range current {
			if before, found := previous[id]; !found || before != condition {
				changed = append(changed, id)
			}
		}
		previous = current
		_, _ = r.scanNodes(ctx, view, changed, &loop.Pacer{}) // The requested scan repeats what fails.
		r.isScanRequested.Store(true)
	})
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
			r.missingFragments.removeOlder(scan.missingGeneration, scan.missingOverflow, r.queue.contains)
			r.droppedRepairCount.Store(scan.droppedRepairCount)
			r.countedConditions.Store(current)
		}
		if err != nil || scan.summary.TaskCount > 0 {
			r.isScanRequested.Store(true)
		}
	})
}

func (r *Repairer) scanNodes(ctx context.Context, view *health.View, nodes []video.NodeID, pacer *loop.Pacer) (*Scan, error) {
	pacer.Start(r.GetProgress())
	scan := r.StartScan(view, nil)
	var recordCount atomic.Int64
	err := loop.ForEachShard(r.config.Catalog.ShardCount(), func(shardIndex int) error {
		return r.config.Catalog.ScanNodePlacements(ctx, shardIndex, nodes, func(placement *video.Placement) error {
			recordCount.Add(1)
			scan.Visit(placement, nil, nil)
			return nil
		})
	})
	r.config.RecordScan(int(recordCount.Load()), pacer.Finish(int(recordCount.Load()), 0))
	loop.LogFailure(ctx, r.config.Logger, "scanning the records of impaired nodes", err)
	return scan, err
}
