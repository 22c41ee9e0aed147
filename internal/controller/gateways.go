package controller

import (
	"context"
	"time"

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

func (s *peerSet) publishPlan(plan *model.Plan) {
	s.forEachGateway(func(gateway *peer) {
		gateway.plan = plan
		signal(gateway.notify)
	})
}

// publishChange tells the gateways of a new generation, at once if isUrgent.
func (s *peerSet) publishChange(placement *video.Placement, isUrgent bool) {
	s.forEachGateway(func(gateway *peer) {
		if len(gateway.changes) < maxPendingChanges || isUrgent && len(gateway.changes) < 2*maxPendingChanges {
			gateway.changes[placement.Version] = max(gateway.changes[placement.Version], placement.Generation)
		}
		if isUrgent {
			signal(gateway.notify)
		}
	})
}

// pollGateway serves one gateway until it leaves the registry.
func (l *leader) pollGateway(entry *peer) {
	registration := l.peers.getRegistration(entry)
	for entry.ctx.Err() == nil {
		select {
		case <-entry.ctx.Done():
		case <-entry.pollNow:
			report, err := callGateway(l, entry, control.PollGateway)
			l.peers.recordPoll(entry, err)
			if err == nil {
				l.applyGatewayReport(registration.Name, report)
			}
		case <-entry.notify:
			_, _ = callGateway(l, entry, control.NotifyGateway) // The next poll repeats what failed.
			wait.Sleep(entry.ctx, minNotifyInterval)
		}
	}
}

// callGateway sends what the gateway has not received yet.
func callGateway[Response any](l *leader, gateway *peer, procedure control.Procedure[control.GatewayPoll, Response]) (*Response, error) {
	l.peers.mutex.Lock()
	address, request := gateway.Address, &control.GatewayPoll{Fence: l.catalog.Fence, Plan: gateway.plan}
	for version, generation := range gateway.changes {
		request.Changes = append(request.Changes, control.PlacementChange{Version: version, Generation: generation})
	}
	l.peers.mutex.Unlock()

	ctx, cancel := context.WithTimeout(gateway.ctx, pollTimeout)
	defer cancel()
	response, err := procedure.Call(ctx, l.client, address, request)
	if err != nil {
		return nil, err
	}
	l.peers.mutex.Lock()
	defer l.peers.mutex.Unlock()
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

func (l *leader) applyGatewayReport(gatewayName string, report *control.GatewayReport) {
	l.planning.addDemand(report.Demand)
	l.playback.add(time.Now(), gatewayName, report.Playback)
	for _, bad := range report.BadCopies {
		l.reportSuspect(bad.Reference, bad.Copy)
	}
}
