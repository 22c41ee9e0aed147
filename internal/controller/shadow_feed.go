package controller

import (
	"context"
	"sync"

	"github.com/sovira/vodstore/internal/controller/health"
	"github.com/sovira/vodstore/internal/controller/planner"
	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/model/cluster"
	"github.com/sovira/vodstore/internal/rpc/control"
)

// The leader calls these on each standby: repeatReport with each gateway's report, and repeatStep once a second.
const (
	repeatReport control.Procedure[control.EncodedGatewayReport, control.Empty] = "/vodstore.v1.Controller/RepeatReport"
	repeatStep   control.Procedure[planningStep, control.Empty]                 = "/vodstore.v1.Controller/RepeatStep"
)

const (
	// These bound what waits for a slow standby. It misses the rest.
	maxQueuedStepCount, maxQueuedReportCount = 3, 2000
	// concurrentReportCount lets a standby decode on several cores.
	concurrentReportCount = 8
	shadowFormatLevel     = 5
)

// planningStep is the input of one of the leader's steps, without the demand.
type planningStep struct {
	Fence cluster.Fence
	Input planner.Input
	// Changed lists the versions whose placements have changed since the previous step.
	Changed []video.Reference
}

// queueForStandbys requires the mutex.
func queueForStandbys[Message any](s *peerSet, message Message, getQueue func(*peer) chan Message) {
	for _, entry := range s.byName {
		if entry.Role == cluster.RoleController && entry.Level == health.Up && entry.FormatLevel >= shadowFormatLevel {
			select {
			case getQueue(entry) <- message: // The leader's own entry has no channels.
			default:
			}
		}
	}
}

func (s *peerSet) publishReport(report *control.EncodedGatewayReport) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	queueForStandbys(s, report, func(standby *peer) chan *control.EncodedGatewayReport { return standby.reports })
}

// publishStep queues input for each standby. Nobody may modify it afterwards.
func (s *peerSet) publishStep(input planner.Input) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	input.Demand = nil
	queueForStandbys(s, &planningStep{Fence: s.fence, Input: input, Changed: s.changedVersions}, func(standby *peer) chan *planningStep { return standby.steps })
	s.changedVersions = nil
}

func (s *peerSet) recordChangedVersion(reference video.Reference) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.changedVersions) < maxPendingChanges {
		s.changedVersions = append(s.changedVersions, reference)
	}
}

// feedShadow serves one standby until it leaves the registry.
func (s *peerSet) feedShadow(standby *peer) {
	var group sync.WaitGroup
	for range concurrentReportCount {
		group.Go(func() { sendQueued(s, standby, repeatReport, standby.reports) })
	}
	sendQueued(s, standby, repeatStep, standby.steps)
	group.Wait()
}

func sendQueued[Message any](s *peerSet, standby *peer, procedure control.Procedure[Message, control.Empty], queue chan *Message) {
	for {
		select {
		case <-standby.ctx.Done():
			return
		case message := <-queue:
			ctx, cancel := context.WithTimeout(standby.ctx, health.PollTimeout)
			_, err := procedure.Call(ctx, s.client, s.getRegistration(standby).Address, message) // pollStandby reports a failure.
			cancel()
			for err != nil && len(queue) > 0 { // These would be outdated when the standby returns.
				select {
				case <-queue:
				default:
				}
			}
		}
	}
}
