package controller

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/sovira/vodstore/internal/controller/health"
	"github.com/sovira/vodstore/internal/platform/wait"
	"github.com/sovira/vodstore/internal/rpc/control"
)

const (
	// probeCount is the number of storage nodes that a standby tries.
	probeCount = 8
	// isolatedPollCount is how many consecutive probes must show that a standby reaches more nodes.
	isolatedPollCount = 3
)

// errIsolated ends the term of a leader that reaches fewer storage nodes than a standby does.
var errIsolated = errors.New("most storage nodes answer a standby controller but not this one")

// pollStandby checks a standby's liveness. While most storage nodes look down it asks the standby
// to try some of them, and resigns if the standby reaches most of those.
func (s *peerSet) pollStandby(standby *peer, fleet *health.Fleet, resign context.CancelCauseFunc) {
	isolatedCount := 0
	wait.Repeat(standby.ctx, health.PollInterval, func() {
		var request control.ProbeRequest
		if view := fleet.GetView(); view.IsMostlyDown() {
			down := slices.DeleteFunc(slices.Clone(view.Registered), func(server *health.Server) bool { return !server.IsFailing() })
			for _, index := range rand.Perm(len(down))[:min(len(down), probeCount)] {
				request.Addresses = append(request.Addresses, down[index].Address)
			}
		}
		ctx, cancel := context.WithTimeout(standby.ctx, health.PollTimeout)
		defer cancel()
		result, err := control.ProbeNodes.Call(ctx, s.client, s.getRegistration(standby).Address, &request)
		s.recordPoll(standby, err)
		if isolatedCount++; err != nil || 2*result.ReachableCount <= len(request.Addresses) {
			isolatedCount = 0
		}
		if isolatedCount >= isolatedPollCount {
			resign(errIsolated)
		}
	})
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
