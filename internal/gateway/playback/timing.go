package playback

import (
	"context"
	"net/http"
	"time"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/format/cmcd"
	"github.com/sovira/vodstore/internal/format/hls"
	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/gateway/deadline"
	"github.com/sovira/vodstore/internal/gateway/shedding"
	"github.com/sovira/vodstore/internal/model"
	"github.com/sovira/vodstore/internal/model/demand"
)

// The nginx example takes a gateway for failed after 8 s without a response, so its Prefer header asks for these timeouts.
const (
	excessSlotTimeout    = 5 * time.Second
	excessSlotPreference = "wait=5"
	slowReadTimeout      = 6500 * time.Millisecond
)

var errSlowRead error = api.NewProblem(http.StatusTooEarly, "the read takes over %s; repeat the request without its Prefer header", slowReadTimeout)

// loadTiming is the state of a request from beginLoad to endLoad.
type loadTiming struct {
	deadline.Timing
	tracked    demand.Request
	hasStarved bool // by the player's report
	isPending  bool // until deadline.Table.EndRequest
	signal     shedding.Signal
	// releaseExcessSlot is set if IsExcess is.
	releaseExcessSlot func()
}

// beginLoad sets the request's timing, and delays it if it is beyond one viewer's rate.
// Unless it fails, the caller must call endLoad.
func (s *streamRequest) beginLoad() error {
	server := s.server
	var report cmcd.Data
	switch s.resource.Kind {
	case hls.KindSegment:
		report = cmcd.Read(s.request)
		s.timing = loadTiming{Timing: server.streams.Advance(s.streamID, deadline.Request{
			Start: s.resource.Start, Duration: s.resource.Duration, Rendition: s.resource.Rendition, Report: report,
		}, s.arrivedAt), isPending: true}
	case hls.KindOther:
		s.timing = loadTiming{Timing: server.streams.RecordFileRead(s.streamID, s.arrivedAt)}
	default:
		s.timing = loadTiming{Timing: deadline.NewStartTiming(s.arrivedAt)}
	}
	if s.timing.IsExcess {
		err := s.acquireExcessSlot()
		if err != nil {
			s.endSegmentRequest()
		}
		return err
	} else if s.resource.Kind != hls.KindSegment {
		return nil
	}
	if !s.timing.IsUrgent {
		server.lateness.beginRequest(&s.timing)
	}
	if s.timing.IsSeek {
		s.timing.Deadline = s.timing.Deadline.Add(server.shedder.GetSeekDelay())
	}
	s.timing.hasStarved = report.HasStarved
	s.selectSignal(report.HasDeadline)
	placement := s.version.GetPlacement()
	s.watchConnection()
	s.timing.tracked = server.demand.BeginRequest(placement, demand.SegmentRequest{
		StreamID: s.streamID, IsFirst: s.timing.IsFirst, Remaining: placement.Duration - s.resource.Start - s.resource.Duration,
		ArrivedAt: s.arrivedAt, PlayedAt: s.timing.PlayedAt,
	})
	return nil
}

func (s *streamRequest) acquireExcessSlot() (err error) {
	ctx := s.request.Context()
	if !s.hasSentSlice && s.request.Header.Get("Prefer") == excessSlotPreference {
		var cancel context.CancelFunc
		ctx, cancel = context.WithDeadline(ctx, s.arrivedAt.Add(excessSlotTimeout))
		defer cancel()
	}
	if s.timing.releaseExcessSlot, err = s.server.streams.AcquireExcessSlot(ctx, s.streamID); err != nil {
		return api.NewProblem(http.StatusServiceUnavailable, "the stream exceeds one viewer's rate; start a stream for each viewer")
	}
	return nil
}

func (s *streamRequest) endSegmentRequest() {
	if s.timing.isPending {
		s.server.streams.EndRequest(s.streamID)
	}
}

func (s *streamRequest) endLoad() {
	s.endSegmentRequest()
	if s.timing.IsExcess {
		s.timing.releaseExcessSlot()
	}
	if s.server.lateness.endRequest(&s.timing) {
		s.server.shedder.RecordSegment(s.timing.PlayedAt)
	}
	s.server.demand.EndRequest(s.timing.tracked)
}

// recordDelivery counts an object of the response. work is zero unless this request read it from disks.
// After an error only the work counts, because the player's next attempt finds its window.
func (s *streamRequest) recordDelivery(objectIndex int, work model.DiskWork, err error) {
	// The renditions of a remuxed file share each object.
	isRepeated := s.version.Layout.Manifest.Package == nil && (s.resource.Rendition > 0 || s.timing.IsRepeated)
	var runs []video.Run
	if m := s.version.Layout.Manifest; m.Package != nil {
		runs = m.ListSegmentRuns()
	}
	s.server.shedder.RecordWork(s.streamID, s.timing.signal, work)
	s.server.demand.RecordDelivery(s.version.GetPlacement(), demand.Delivery{
		ObjectIndex: objectIndex, Position: s.resource.Start, Duration: s.resource.Duration, Runs: runs, Work: work, PlayedAt: s.timing.PlayedAt,
		IsAuxiliary: err != nil || isRepeated || s.resource.Kind != hls.KindSegment, IsExcess: s.timing.IsExcess, IsFirst: s.timing.IsFirst,
	})
}
