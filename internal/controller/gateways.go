package controller

import (
	"context"
	"slices"
	"time"

	"github.com/fxamacker/cbor/v2"

	"github.com/sovira/vodstore/internal/controller/health"
	"github.com/sovira/vodstore/internal/controller/loop"
	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/model"
	"github.com/sovira/vodstore/internal/model/cluster"
	"github.com/sovira/vodstore/internal/platform/wait"
	"github.com/sovira/vodstore/internal/rpc/control"
)

const (
	// maxPendingChanges bounds what is kept for one gateway. A gateway that misses a change
	// reloads the placement when a read finds a copy missing.
	maxPendingChanges = 10_000
	minNotifyInterval = 50 * time.Millisecond
	// maxReportWait is how long a step waits for the gateways. Later reports count in the next step.
	maxReportWait = 300 * time.Millisecond
)

func (s *peerSet) forEachGateway(visit func(*peer)) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, entry := range s.byName {
		if entry.Role == cluster.RoleGateway {
			visit(entry)
		}
	}
}

func (s *peerSet) listGatewaysWithSecretsError() (names []string) {
	s.forEachGateway(func(gateway *peer) {
		if gateway.hasSecretsError.Load() {
			names = append(names, gateway.Name)
		}
	})
	slices.Sort(names)
	return names
}

func (s *peerSet) publishPlan(plan *model.Plan) {
	encoded := control.EncodePlan(plan)
	s.forEachGateway(func(gateway *peer) {
		gateway.plan = encoded
		loop.Signal(gateway.notify)
	})
}

// waitForDelivery returns once every gateway that answers has the last plan, or after maxReportWait.
func (s *peerSet) waitForDelivery(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, maxReportWait)
	defer cancel()
	for isPending := true; isPending && wait.Sleep(ctx, maxReportWait/30); {
		isPending = false
		s.forEachGateway(func(gateway *peer) { isPending = isPending || gateway.plan != nil && gateway.FailureCount == 0 })
	}
}

// publishChange tells the gateways of a new generation, at once if isUrgent.
func (s *peerSet) publishChange(placement *video.Placement, isUrgent bool) {
	s.forEachGateway(func(gateway *peer) {
		if len(gateway.changes) < maxPendingChanges || isUrgent && len(gateway.changes) < 2*maxPendingChanges {
			gateway.changes[placement.Version] = max(gateway.changes[placement.Version], placement.Generation)
		}
		if isUrgent {
			loop.Signal(gateway.notify)
		}
	})
}

// collectReports polls every gateway, and waits for those that have answered their previous poll.
func (s *peerSet) collectReports(ctx context.Context, unreachableNodes []video.NodeID) {
	var polls []chan struct{}
	s.forEachGateway(func(gateway *peer) {
		if gateway.awaitedPoll == nil {
			if gateway.awaitedPoll = make(chan struct{}); gateway.FailureCount == 0 {
				polls = append(polls, gateway.awaitedPoll)
			}
		}
		gateway.unreachableNodes = unreachableNodes
		loop.Signal(gateway.pollNow)
	})
	ctx, cancel := context.WithTimeout(ctx, maxReportWait)
	defer cancel()
	for _, poll := range polls {
		select {
		case <-poll:
		case <-ctx.Done():
		}
	}
}

func (s *peerSet) finishPoll(gateway *peer, err error) {
	s.recordPoll(gateway, err)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if gateway.awaitedPoll != nil {
		close(gateway.awaitedPoll)
		gateway.awaitedPoll = nil
	}
}

func (s *peerSet) readReport(gateway *peer) (*control.GatewayReport, error) {
	encoded, err := callGateway(s, gateway, control.Procedure[control.GatewayPoll, control.EncodedGatewayReport](control.PollGateway))
	if err != nil {
		return nil, err
	}
	s.publishReport(encoded)
	return control.DecodeGatewayReport(*encoded)
}

// pollGateway serves one gateway until it leaves the registry.
func (s *peerSet) pollGateway(entry *peer, applyReport func(gatewayName string, report *control.GatewayReport)) {
	registration := s.getRegistration(entry)
	for entry.ctx.Err() == nil {
		select {
		case <-entry.ctx.Done():
		case <-entry.pollNow:
			report, err := s.readReport(entry)
			if err == nil {
				entry.hasSecretsError.Store(report.HasSecretsError)
				entry.uploadRefusal.Store(new(report.UploadRefusal))
				applyReport(registration.Name, report)
			}
			s.finishPoll(entry, err)
		case <-entry.notify:
			_, _ = callGateway(s, entry, control.NotifyGateway) // The next poll repeats what failed.
			wait.Sleep(entry.ctx, minNotifyInterval)
		}
	}
}

// callGateway sends what the gateway has not received yet.
func callGateway[Response any](s *peerSet, gateway *peer, procedure control.Procedure[control.GatewayPoll, Response]) (*Response, error) {
	s.mutex.Lock()
	address, request := gateway.Address, &control.EncodedGatewayPoll{Fence: s.fence, Plan: gateway.plan, UnreachableNodes: gateway.unreachableNodes}
	for version, generation := range gateway.changes {
		request.Changes = append(request.Changes, control.PlacementChange{Version: version, Generation: generation})
	}
	s.mutex.Unlock()

	ctx, cancel := context.WithTimeout(gateway.ctx, health.PollTimeout)
	defer cancel()
	response, err := control.Procedure[control.PackingPoll[*cbor.RawMessage], Response](procedure).Call(ctx, s.client, address, control.NewPackingPoll(request))
	if err != nil {
		return nil, err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if gateway.plan == request.Plan {
		gateway.plan = nil
	}
	for _, change := range request.Changes {
		if gateway.changes[change.Version] == change.Generation {
			delete(gateway.changes, change.Version)
		}
	}
	return response, nil
}
