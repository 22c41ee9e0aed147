package controller

import (
	"context"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/sovira/vodstore/internal/controller/health"
	"github.com/sovira/vodstore/internal/controller/planner"
	"github.com/sovira/vodstore/internal/model"
	"github.com/sovira/vodstore/internal/model/cluster"
	"github.com/sovira/vodstore/internal/platform/pause"
	"github.com/sovira/vodstore/internal/rpc/control"
)

// An election waits 4 s for a leader that is silent, because a needless one aborts every copy in progress. A plan changes
// no data, so meanwhile a standby makes them under the leader's fence, which every gateway refuses after the election.

// minInterimDelay follows the leader's last step and poll. Two controllers that poll would each see a part of the demand.
const minInterimDelay = health.PollInterval + health.PollInterval/4

// interimState is what a standby has learned from the gateways since the leader's last step.
type interimState int

const (
	interimUnchecked   interimState = iota
	interimAllowed                  // nobody had polled the gateways for minInterimDelay
	interimLeaderPolls              // the leader is only cut off from the standby and the catalog
)

// runInterimPlans makes a plan for each signal of isLeaderSilent, at most one in a health.PollInterval, until ctx ends.
func (s *shadowPlanner) runInterimPlans(ctx context.Context, client *http.Client, isLeaderSilent <-chan struct{}) {
	var plannedAt time.Time
	for {
		select {
		case <-ctx.Done():
			return
		case <-isLeaderSilent:
		}
		if startedAt := time.Now(); startedAt.Sub(plannedAt) >= health.PollInterval && s.publishInterimPlan(ctx, client) {
			plannedAt = startedAt
		}
	}
}

// publishInterimPlan reports whether it has polled the gateways.
func (s *shadowPlanner) publishInterimPlan(ctx context.Context, client *http.Client) bool {
	s.mutex.Lock()
	fence, isOverdue := s.fence, s.isCurrent(s.fence) && s.interim != interimLeaderPolls && time.Since(s.steppedAt) >= minInterimDelay
	s.mutex.Unlock()
	if forwardedAt := s.forwardedAt.Load(); !isOverdue || forwardedAt != nil && time.Since(*forwardedAt) < minInterimDelay {
		return false
	}
	var group sync.WaitGroup
	defer group.Wait()
	ctx, cancel := context.WithTimeout(ctx, health.PollTimeout)
	defer cancel()
	nodes, err := s.catalog.ListNodes(ctx)
	if err != nil {
		return false
	}
	peers := &peerSet{clock: &pause.Clock{MaxTickGap: health.PollTimeout}, fence: fence, client: client}
	gateways := peers.setNodes(ctx, slices.DeleteFunc(nodes, func(node cluster.Node) bool { return node.Role != cluster.RoleGateway }), "")
	for _, gateway := range gateways {
		group.Go(func() {
			peers.pollGateway(gateway, func(_ string, report *control.GatewayReport) { s.addDemand(report.Demand) })
		})
	}
	peers.collectReports(ctx, nil)
	if plan := s.repeatLastStep(); plan != nil {
		peers.publishPlan(plan)
		peers.waitForDelivery(ctx)
	}
	return true
}

// repeatLastStep uses the new demand and the leader's last view of the storage nodes. Like the leader, it returns no plan if most are down.
func (s *shadowPlanner) repeatLastStep() *model.Plan {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	input := s.lastInput
	downCount := len(slices.DeleteFunc(slices.Clone(input.Servers), func(server planner.Server) bool { return server.Up }))
	if !s.isCurrent(s.fence) || 2*downCount > len(input.Servers) {
		return nil
	}
	input.Now, input.Demand, input.IsLoadingPlacements = time.Now(), s.takeDemand(), true
	if s.interim == interimUnchecked {
		s.interim = interimLeaderPolls
		if slices.ContainsFunc(input.Demand, func(report model.Demand) bool { return report.Interval >= minInterimDelay }) {
			s.interim = interimAllowed
		}
	}
	if s.interim != interimAllowed {
		return nil
	}
	return s.planner.Step(input).Plan
}
