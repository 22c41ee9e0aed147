package controller

import (
	"context"

	"github.com/sovira/vodstore/internal/controller/health"
	"github.com/sovira/vodstore/internal/controller/planner"
	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/model/cluster"
	"github.com/sovira/vodstore/internal/rpc/control"
)

const (
	// repeatStep is called by the leader on each standby once a second.
	repeatStep control.Procedure[planningStep, control.Empty] = "/vodstore.v1.Controller/RepeatStep"
	// maxQueuedStepCount bounds the steps that wait for a slow standby. It misses the others.
	maxQueuedStepCount = 3
	shadowFormatLevel  = 5
)

// planningStep is the input of one of the leader's steps.
type planningStep struct {
	Fence cluster.Fence
	Input planner.Input
	// Changed lists the versions whose placements have changed since the previous step.
	Changed []video.Reference
}

// publishStep queues input for each standby. Nobody may modify it afterwards.
func (s *peerSet) publishStep(input planner.Input) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	step := &planningStep{Fence: s.fence, Input: input, Changed: s.changedVersions}
	s.changedVersions = nil
	for _, entry := range s.byName {
		if entry.Role == cluster.RoleController && entry.Level == health.Up && entry.FormatLevel >= shadowFormatLevel {
			select {
			case entry.steps <- step: // The leader's own entry has no channel.
			default:
			}
		}
	}
}

func (s *peerSet) recordChangedVersion(reference video.Reference) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.changedVersions) < maxPendingChanges {
		s.changedVersions = append(s.changedVersions, reference)
	}
}

// sendSteps serves one standby until it leaves the registry.
func (s *peerSet) sendSteps(standby *peer) {
	for {
		select {
		case <-standby.ctx.Done():
			return
		case step := <-standby.steps:
			ctx, cancel := context.WithTimeout(standby.ctx, health.PollTimeout)
			_, _ = repeatStep.Call(ctx, s.client, s.getRegistration(standby).Address, step) // pollStandby reports a failure.
			cancel()
		}
	}
}
