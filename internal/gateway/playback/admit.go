package playback

import (
	"context"
	"math/rand/v2"
	"net/http"
	runtimemetrics "runtime/metrics"
	"strconv"
	"time"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/gateway/admission"
	"github.com/sovira/vodstore/internal/gateway/forwarding"
	"github.com/sovira/vodstore/internal/platform/wait"
)

// admitStart returns a forwarding.RefusalError unless the stream fits, now or under the next plan.
func (s *Server) admitStart(ctx context.Context, placement *video.Placement) error {
	if s.lacksDescriptors.Load() {
		return forwarding.RefusalError{Resource: api.ResourceDescriptors}
	}
	if s.Versions.IsFull() && !s.Versions.IsOpen(placement.Version) {
		return forwarding.RefusalError{Resource: api.ResourceGatewayCPU}
	}
	hold := s.admission.Admit(placement)
	if hold == nil {
		return nil
	}
	select {
	case <-ctx.Done():
		return ctx.Err()
	case <-hold.NextPlan:
	case <-time.After(admission.MaxHold):
	}
	if s.admission.AdmitHeld(hold) {
		return nil
	}
	return forwarding.RefusalError{Resource: hold.Resource}
}

// isFull reports whether this gateway's own resources allow no start.
func (s *Server) isFull() bool {
	return s.lacksDescriptors.Load() || s.admission.IsAtGatewayLimit() || s.admission.IsLateDespiteHeadroom() || s.Versions.IsFull()
}

// refuseStart counts a refusal, and returns its problem.
func (s *Server) refuseStart(header http.Header, videoID string, lacking api.Resource) error {
	s.metrics.refusals.Inc()
	s.recordShortage(lacking)
	// A random delay keeps refused viewers from returning together.
	header.Set("Retry-After", strconv.Itoa(2+rand.IntN(4)))
	if lacking == api.ResourceDescriptors {
		header.Set("Connection", "close")
		return api.NewProblem(http.StatusServiceUnavailable, "this gateway has no capacity for another stream: it uses over %.0f%% of its limit on open files", 100*maxDescriptorShare)
	}
	return api.NewProblem(http.StatusServiceUnavailable, "this gateway or the storage nodes of video %q have no capacity for another stream: %s", videoID, lacking.Describe())
}

// SampleBacklog shows admission and the other gateways the queues inside this process, until ctx ends.
func (s *Server) SampleBacklog(ctx context.Context) {
	go s.Forwarder.MonitorLoad(ctx, s.isFull)
	runnable := []runtimemetrics.Sample{{Name: "/sched/goroutines/runnable:goroutines"}}
	wait.Repeat(ctx, admission.SampleInterval, func() {
		runtimemetrics.Read(runnable)
		s.admission.RecordBacklog(int(runnable[0].Value.Uint64())+s.Cache.CountWaitingReads(), s.Sender.GetWakeupDelay())
	})
}

func (s *Server) getServerState(id video.NodeID) admission.ServerState {
	state := s.Reader.GetServerState(id)
	return admission.ServerState{
		Suspected: state.Suspected, AreDisksStuck: state.AreDisksStuck, Utilization: state.Utilization, Rate: state.Rate,
		BacklogSeconds: state.BacklogSeconds - time.Since(state.ReportedAt).Seconds(),
	}
}
