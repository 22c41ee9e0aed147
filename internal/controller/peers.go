package controller

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/sovira/vodstore/internal/cluster"
	"github.com/sovira/vodstore/internal/control"
	"github.com/sovira/vodstore/internal/video"
	"github.com/sovira/vodstore/internal/wait"
)

const (
	// maxPendingChanges bounds what is kept for one gateway. A gateway that misses a change
	// reloads the placement when a read finds a copy missing.
	maxPendingChanges = 10_000
	minNotifyInterval = 50 * time.Millisecond
	probeCount        = 8
	// isolatedPollCount is how many consecutive probes must show that a standby reaches more nodes.
	isolatedPollCount = 3
)

// peer is a gateway or a controller. peerSet.mutex guards its fields.
type peer struct {
	cluster.Node
	liveness
	ctx     context.Context // ends when the node leaves the registry
	stop    context.CancelFunc
	pollNow chan struct{}
	notify  chan struct{}
	// plan and changes have not been delivered yet.
	plan    *control.Plan
	changes map[video.Version]uint64
}

// peerSet tracks the registered gateways and controllers.
type peerSet struct {
	clock  *runningClock
	mutex  sync.Mutex
	byName map[string]*peer
}

// setNodes applies the registry and returns the peers that need a poller.
func (s *peerSet) setNodes(ctx context.Context, nodes []cluster.Node, leaderName string) (added []*peer) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	previous := s.byName
	s.byName = map[string]*peer{}
	for _, registration := range nodes {
		if registration.Role == cluster.RoleStorage {
			continue
		}
		entry := previous[registration.Name]
		if entry == nil {
			entry = &peer{liveness: newLiveness(s.clock.read()), pollNow: make(chan struct{}, 1), notify: make(chan struct{}, 1), changes: map[video.Version]uint64{}}
			entry.ctx, entry.stop = context.WithCancel(ctx)
			if registration.Name == leaderName {
				entry.health = healthUp
			} else {
				added = append(added, entry)
			}
		}
		entry.Node = registration
		s.byName[registration.Name] = entry
		delete(previous, registration.Name)
	}
	for _, removed := range previous {
		removed.stop()
	}
	return added
}

func (s *peerSet) forEachGateway(visit func(*peer)) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, entry := range s.byName {
		if entry.Role == cluster.RoleGateway {
			visit(entry)
		}
	}
}

func (s *peerSet) publishPlan(plan *control.Plan) {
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

func (s *peerSet) getRegistration(entry *peer) cluster.Node {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return entry.Node
}

func (s *peerSet) recordPoll(entry *peer, err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	entry.recordPoll(s.clock.read(), err)
}

// pollPeer serves one gateway or standby until it leaves the registry.
func (l *leader) pollPeer(entry *peer) {
	registration := l.peers.getRegistration(entry)
	if registration.Role == cluster.RoleController {
		l.pollStandby(entry)
		return
	}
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

// pollStandby checks a standby's liveness. While most storage nodes look down it asks the standby
// to try some of them, and resigns if the standby reaches most of those.
func (l *leader) pollStandby(standby *peer) {
	isolatedCount := 0
	wait.Repeat(standby.ctx, pollInterval, func() {
		var request control.ProbeRequest
		if view := l.fleet.getView(); view.isMostlyDown() {
			down := slices.DeleteFunc(slices.Clone(view.registered), func(server *server) bool { return server.failureCount == 0 })
			for _, index := range rand.Perm(len(down))[:min(len(down), probeCount)] {
				request.Addresses = append(request.Addresses, down[index].Address)
			}
		}
		ctx, cancel := context.WithTimeout(standby.ctx, pollTimeout)
		defer cancel()
		result, err := control.ProbeNodes.Call(ctx, l.client, l.peers.getRegistration(standby).Address, &request)
		l.peers.recordPoll(standby, err)
		if isolatedCount++; err != nil || 2*result.ReachableCount <= len(request.Addresses) {
			isolatedCount = 0
		}
		if isolatedCount >= isolatedPollCount {
			l.resign(errIsolated)
		}
	})
}
