package controller

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/sovira/vodstore/internal/controller/health"
	"github.com/sovira/vodstore/internal/controller/loop"
	"github.com/sovira/vodstore/internal/model/cluster"
	"github.com/sovira/vodstore/internal/platform/wait"
	"github.com/sovira/vodstore/internal/rpc/control"
)

const (
	// probeCount is the number of storage nodes that a standby tries.
	probeCount = 8
	// isolatedPollCount is how many consecutive probes must show that a standby reaches more nodes.
	isolatedPollCount = 3
	// stoppedProbeTimeout adds at most 0.6 s to the takeover from a leader that is silent.
	stoppedProbeTimeout = 50 * time.Millisecond
)

// errIsolated ends the term of a leader that reaches fewer storage nodes than a standby does.
var errIsolated = errors.New("many storage nodes answer a standby controller but not this one")

// pollStandby checks a standby's liveness, and resigns if it reaches clearly more storage nodes.
func (s *peerSet) pollStandby(standby *peer, fleet *health.Fleet, resign context.CancelCauseFunc) {
	isolatedCount := 0
	wait.Repeat(standby.ctx, health.PollInterval, func() {
		if isolatedCount++; !s.isStandbyBetterConnected(standby, fleet.GetView()) {
			isolatedCount = 0
		}
		if isolatedCount >= isolatedPollCount {
			resign(errIsolated)
		}
	})
}

// isStandbyBetterConnected polls standby. It reports whether the leader misses at least a quarter of the
// storage nodes, and standby under half as many. A sample of probeCount would often overlook a smaller
// fraction, and two controllers could then resign in turn.
func (s *peerSet) isStandbyBetterConnected(standby *peer, view *health.View) bool {
	var failing, answering []*health.Server
	for _, server := range view.Registered {
		if server.FailureCount == 0 {
			answering = append(answering, server)
		} else if server.IsFailing() && 4*view.FailingCount >= view.ExpectedCount {
			failing = append(failing, server)
		}
	}
	unreachableCount, limit := s.estimateUnreachable(standby, failing), float64(len(failing))/2
	return unreachableCount < limit && (view.IsMostlyDown() || unreachableCount+s.estimateUnreachable(standby, answering) < limit)
}

// estimateUnreachable returns how many of servers standby does not reach, from a random sample.
func (s *peerSet) estimateUnreachable(standby *peer, servers []*health.Server) float64 {
	var request control.ProbeRequest
	for _, index := range rand.Perm(len(servers))[:min(len(servers), probeCount)] {
		request.Addresses = append(request.Addresses, servers[index].Address)
	}
	ctx, cancel := context.WithTimeout(standby.ctx, health.PollTimeout)
	defer cancel()
	result, err := control.ProbeNodes.Call(ctx, s.client, s.getRegistration(standby).Address, &request)
	if s.recordPoll(standby, err); err != nil || len(servers) == 0 {
		return float64(len(servers))
	}
	return float64(len(servers)*(len(request.Addresses)-result.ReachableCount)) / float64(len(request.Addresses))
}

func (p *Process) serveProbe(ctx context.Context, request *control.ProbeRequest) (*control.ProbeResult, error) {
	ctx, cancel := context.WithTimeout(ctx, health.PollTimeout/2)
	defer cancel()
	var reachableCount atomic.Int32
	var group sync.WaitGroup
	for _, address := range request.Addresses[:min(len(request.Addresses), probeCount)] {
		group.Go(func() {
			if _, err := control.PollStorage.Call(ctx, p.Client, address, &control.StoragePoll{}); err == nil {
				reachableCount.Add(1)
			}
		})
	}
	group.Wait()
	return &control.ProbeResult{ReachableCount: int(reachableCount.Load())}, nil
}

// isStopped reports whether the machine of leader refuses connections to its address. If it does not answer, a standby makes interim plans.
func (p *Process) isStopped(ctx context.Context, leader cluster.Node) bool {
	ctx, cancel := context.WithTimeout(ctx, stoppedProbeTimeout)
	defer cancel()
	_, err := control.ProbeNodes.Call(ctx, p.Client, leader.Address, &control.ProbeRequest{})
	isRefused := errors.Is(err, syscall.ECONNREFUSED)
	if err != nil && !isRefused {
		loop.Signal(p.isLeaderSilent)
	}
	return isRefused
}
