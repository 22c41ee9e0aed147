package controller

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/sovira/vodstore/internal/controller/health"
	"github.com/sovira/vodstore/internal/controller/mover"
	"github.com/sovira/vodstore/internal/controller/planner"
	"github.com/sovira/vodstore/internal/controller/repair"
	"github.com/sovira/vodstore/internal/controller/replicas"
	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/model"
	"github.com/sovira/vodstore/internal/platform/wait"
	"github.com/sovira/vodstore/internal/rpc/control"
)

const (
	maxPendingReports = 10_000
	// stuckBacklogSeconds tells a disk whose reads hang from one whose writes do.
	stuckBacklogSeconds = 5
)

// planningLoop feeds the planner, publishes its plans and applies its proposals.
type planningLoop struct {
	planner     *planner.Planner
	premieres   *premiereLoader
	placements  *placementLoader
	fleet       *health.Fleet
	peers       *peerSet
	mover       *mover.Mover
	repairer    *repair.Repairer
	replicas    *replicas.Optimizer
	planSeconds prometheus.Observer

	plan         atomic.Pointer[model.Plan]
	observations nodeObservations
	mutex        sync.Mutex
	demand       []model.Demand
}

func (p *planningLoop) addDemand(demand model.Demand) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if len(p.demand) < maxPendingReports {
		p.demand = append(p.demand, demand)
	}
}

func (p *planningLoop) takeInput(view *health.View) planner.Input {
	input := planner.Input{Now: time.Now(), Servers: make([]planner.Server, len(view.Registered)), IsLoadingPlacements: p.placements.isLoading.Load()}
	for index, server := range view.Registered {
		input.Servers[index] = planner.Server{Node: server.Node, Up: server.IsUp() && !areReadsStuck(&server.Status), Status: describeToPlanner(&server.Status)}
		if !server.IsUp() {
			p.observations.applyToServer(&input.Servers[index], input.Now)
		}
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	input.Demand, input.Premieres, p.demand = p.demand, *p.premieres.resolved.Load(), nil
	return input
}

// areReadsStuck reports a node that answers and serves nothing. It is the pause that admission reserves for.
func areReadsStuck(status *control.StorageStatus) bool {
	if len(status.Queues) > 0 && !slices.ContainsFunc(status.Queues, func(queue model.DiskLoad) bool { return !queue.IsStuck }) {
		return true
	}
	return model.AverageBacklogs(status.Queues) > stuckBacklogSeconds &&
		!slices.ContainsFunc(status.Disks, func(disk control.DiskStatus) bool { return !disk.State.IsUnavailable() })
}

func describeToPlanner(status *control.StorageStatus) planner.ServerStatus {
	return planner.ServerStatus{
		Service: status.Service, Model: status.Model, DiskCount: len(status.Queues),
		Utilization: status.Utilization, BacklogSeconds: model.AverageBacklogs(status.Queues),
		BackgroundRate: status.BackgroundRate, UploadRate: status.UploadRate,
		StoredBytes: status.StoredBytes, FreeBytes: status.FreeBytes,
		CacheBytes: status.CacheBytes, FlashBytes: status.FlashBytes, MemoryBytes: status.MemoryBytes - status.AssignedMemoryBytes, UnusedRatio: status.UnusedRatio,
	}
}

// getUploadWeight returns the node's share of new copies in the last plan, or 0.
func (p *planningLoop) getUploadWeight(id video.NodeID) float64 {
	if plan := p.plan.Load(); plan != nil && int(id) < len(plan.Servers) {
		return plan.Servers[id].UploadWeight
	}
	return 0
}

func (p *planningLoop) run(ctx context.Context) {
	var group sync.WaitGroup
	defer group.Wait()
	group.Go(func() { p.premieres.run(ctx) })
	wait.Repeat(ctx, health.PollInterval, func() {
		p.peers.collectReports(ctx, listUnreachableNodes(p.fleet.GetView()))
		view := p.fleet.GetView()
		input := p.takeInput(view)
		input.UsefulCopyFraction = p.replicas.MeasureUsefulFraction(p.planner.GetStatistics().PaybackSeconds)
		repairs, _ := p.mover.GetProgress(p.repairer.CountPendingCopies())
		input.AreReplicasMoving, input.AreRepairsPending = p.mover.IsExpanding(), repairs.Pending+repairs.Running > 0
		p.peers.publishStep(input)
		output := p.planner.Step(input)
		p.planSeconds.Observe(time.Since(input.Now).Seconds())
		// A plan in which most nodes are down would make the gateways refuse every start. Without
		// one they rely on their own observations.
		if 2*view.UpCount >= view.ExpectedCount {
			p.plan.Store(output.Plan)
			p.peers.publishPlan(output.Plan)
		}
		if len(output.Missing) > 0 {
			p.placements.startLoading(ctx, &group, output.Missing)
		}
		for _, proposal := range output.Proposals {
			group.Go(func() { p.planner.Complete(proposal, p.applyProposal(ctx, proposal)) })
		}
	})
}

func (p *planningLoop) applyProposal(ctx context.Context, proposal planner.Proposal) error {
	job := mover.Job{Purpose: mover.PurposeExtra, Placement: proposal.Placement, Target: proposal.Copy, IsUrgent: proposal.Urgent}
	switch proposal.Kind {
	case planner.RemoveExtra:
		return p.repairer.RemoveExtra(ctx, proposal.Placement.Reference(), proposal.Copy)
	case planner.AddExtra:
		return p.mover.CreateCopy(ctx, job)
	}
	job.Purpose = mover.PurposeOptimizer
	return p.repairer.MoveHome(ctx, job)
}
