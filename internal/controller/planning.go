package controller

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/sovira/vodstore/internal/controller/planner"
	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/metadata/catalog"
	"github.com/sovira/vodstore/internal/model"
	"github.com/sovira/vodstore/internal/platform/wait"
	"github.com/sovira/vodstore/internal/rpc/control"
)

const (
	// reportWait is how long a step waits for the gateways. Later reports count in the next step.
	reportWait        = 100 * time.Millisecond
	maxPendingReports = 10_000
)

// planningState connects the planner's loop with the goroutines that feed it.
type planningState struct {
	mutex     sync.Mutex
	demand    []model.Demand
	premieres []planner.Premiere
	// missing holds the newest list of placements to load.
	missing chan []video.Reference
	plan    atomic.Pointer[model.Plan]
}

func (s *planningState) addDemand(demand model.Demand) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.demand) < maxPendingReports {
		s.demand = append(s.demand, demand)
	}
}

func (s *planningState) takeInput(view *fleetView) planner.Input {
	input := planner.Input{Now: time.Now(), Servers: make([]planner.Server, len(view.registered))}
	for index, server := range view.registered {
		input.Servers[index] = planner.Server{Node: server.Node, Up: server.isUp(), Status: describeToPlanner(&server.status)}
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	input.Demand, input.Premieres, s.demand = s.demand, s.premieres, nil
	return input
}

func describeToPlanner(status *control.StorageStatus) planner.ServerStatus {
	return planner.ServerStatus{
		Service: status.Service, Utilization: status.Utilization, QueueLength: status.QueueLength,
		BackgroundRate: status.BackgroundRate, UploadRate: status.UploadRate,
		StoredBytes: status.StoredBytes, FreeBytes: status.FreeBytes,
	}
}

// getUploadWeight returns the node's share of new copies in the last plan, or 0.
func (s *planningState) getUploadWeight(id video.NodeID) float64 {
	if plan := s.plan.Load(); plan != nil && int(id) < len(plan.Servers) {
		return plan.Servers[id].UploadWeight
	}
	return 0
}

func (l *leader) runPlanner(ctx context.Context) {
	wait.Repeat(ctx, pollInterval, func() {
		l.peers.forEachGateway(func(gateway *peer) { signal(gateway.pollNow) })
		wait.Sleep(ctx, reportWait)
		view := l.fleet.getView()
		input := l.planning.takeInput(view)
		output := l.planner.Step(input)
		l.metrics.planSeconds.Observe(time.Since(input.Now).Seconds())
		// A plan in which most nodes are down would make the gateways refuse every start. Without
		// one they rely on their own observations.
		if 2*view.upCount >= len(view.registered) {
			l.planning.plan.Store(output.Plan)
			l.peers.publishPlan(output.Plan)
		}
		select {
		case <-l.planning.missing:
		default:
		}
		l.planning.missing <- output.Missing
		for _, proposal := range output.Proposals {
			l.goroutines.Go(func() { l.planner.Complete(proposal, l.applyProposal(ctx, proposal)) })
		}
	})
}

func (l *leader) applyProposal(ctx context.Context, proposal planner.Proposal) error {
	placement := proposal.Placement
	job := copyJob{placement: placement, target: proposal.Copy, isUrgent: proposal.Urgent}
	switch proposal.Kind {
	case planner.RemoveExtra:
		return l.mover.removeExtra(ctx, placement.Reference(), proposal.Copy)
	case planner.AddExtra:
		job.purpose = purposeExtra
		return l.mover.createCopy(ctx, job)
	}
	// The claim keeps a repair from changing other homes while the zone rule is being relied on.
	if !l.queue.claim(placement.Version) {
		return fmt.Errorf("version %s is being repaired or moved", placement.Version)
	}
	defer l.queue.release(placement.Version)
	current, err := l.loadVersion(ctx, placement.Reference())
	if err != nil {
		return err
	}
	if current.Homes != placement.Homes {
		return fmt.Errorf("%w: version %s has generation %d, expected %d", catalog.ErrEditConflict, current.Version, current.Generation, placement.Generation)
	}
	job.purpose, job.placement = purposeOptimizer, current
	return l.mover.createCopy(ctx, job)
}
