package gateway

import (
	"context"
	"math/rand/v2"
	"net/http"
	"strconv"
	"time"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/format/cmcd"
	"github.com/sovira/vodstore/internal/format/hls"
	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/gateway/admission"
	"github.com/sovira/vodstore/internal/gateway/deadline"
	"github.com/sovira/vodstore/internal/model"
	"github.com/sovira/vodstore/internal/model/demand"
	"github.com/sovira/vodstore/internal/platform/wait"
)

// admitStart returns a problem unless the stream fits, now or under the next plan.
func (g *gateway) admitStart(ctx context.Context, header http.Header, placement *video.Placement) error {
	hold := g.admission.Admit(placement)
	if hold == nil {
		return nil
	}
	select {
	case <-ctx.Done():
		return ctx.Err()
	case <-hold.NextPlan:
	case <-time.After(admission.MaxHold):
	}
	if g.admission.AdmitHeld(hold) {
		return nil
	}
	g.metrics.refusals.Inc()
	// A random delay keeps refused viewers from returning together.
	header.Set("Retry-After", strconv.Itoa(2+rand.IntN(4)))
	return api.NewProblem(http.StatusServiceUnavailable, "the storage nodes of video %q have no capacity for another stream", placement.ID)
}

// loadTiming is the state of a request from beginLoad to endLoad.
type loadTiming struct {
	deadline.Timing
	tracked demand.Request
	// releaseExcessSlot is set if IsExcess is.
	releaseExcessSlot func()
}

// beginLoad sets the request's timing, and delays it if it is elastic or beyond one viewer's rate.
// Unless it fails, the caller must call endLoad.
func (s *streamRequest) beginLoad() (err error) {
	if s.resource.Kind != hls.KindSegment {
		dueAt := s.arrivedAt.Add(deadline.StartSlack)
		s.timing = loadTiming{Timing: deadline.Timing{Deadline: dueAt, PlayedAt: dueAt}}
		return nil
	}
	g, ctx := s.gateway, s.request.Context()
	s.timing = loadTiming{Timing: g.streams.Advance(s.streamID, deadline.Request{
		Start: s.resource.Start, Duration: s.resource.Duration, Rendition: s.resource.Rendition, Report: cmcd.Read(s.request),
		MaxDelay: g.admission.GetMaxDelay(s.resource.Duration, s.version.layout.Manifest.Package != nil, s.arrivedAt),
	}, s.arrivedAt)}
	if s.timing.IsExcess {
		s.timing.releaseExcessSlot, err = g.streams.AcquireExcessSlot(ctx, s.streamID)
		return err
	}
	if s.timing.Delay > 0 && !wait.Sleep(ctx, s.timing.Delay) {
		return ctx.Err()
	}
	s.timing.tracked = g.demand.BeginRequest(s.version.placement.Load(), s.arrivedAt, s.timing.PlayedAt)
	return nil
}

func (s *streamRequest) endLoad() {
	if s.timing.IsExcess {
		s.timing.releaseExcessSlot()
	}
	s.gateway.demand.EndRequest(s.timing.tracked)
}

// recordDelivery counts an object of the response. work is zero unless this request read it from disks.
func (s *streamRequest) recordDelivery(objectIndex int, work model.DiskWork) {
	// The renditions of a remuxed file share each object.
	isRepeated := s.version.layout.Manifest.Package == nil && (s.resource.Rendition > 0 || s.timing.IsRepeated)
	s.gateway.demand.RecordDelivery(s.version.placement.Load(), demand.Delivery{
		ObjectIndex: objectIndex, Position: s.resource.Start, Work: work, PlayedAt: s.timing.PlayedAt,
		IsAuxiliary: isRepeated || s.resource.Kind != hls.KindSegment, IsExcess: s.timing.IsExcess,
	})
}
