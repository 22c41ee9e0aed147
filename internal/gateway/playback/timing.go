package playback

import (
	"github.com/sovira/vodstore/internal/format/cmcd"
	"github.com/sovira/vodstore/internal/format/hls"
	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/gateway/deadline"
	"github.com/sovira/vodstore/internal/model"
	"github.com/sovira/vodstore/internal/model/demand"
)

// loadTiming is the state of a request from beginLoad to endLoad.
type loadTiming struct {
	deadline.Timing
	tracked demand.Request
	// releaseExcessSlot is set if IsExcess is.
	releaseExcessSlot func()
}

// beginLoad sets the request's timing, and delays it if it is beyond one viewer's rate.
// Unless it fails, the caller must call endLoad.
func (s *streamRequest) beginLoad() (err error) {
	if s.resource.Kind != hls.KindSegment {
		dueAt := s.arrivedAt.Add(deadline.StartSlack)
		s.timing = loadTiming{Timing: deadline.Timing{Deadline: dueAt, PlayedAt: dueAt}}
		return nil
	}
	server, ctx := s.server, s.request.Context()
	s.timing = loadTiming{Timing: server.streams.Advance(s.streamID, deadline.Request{
		Start: s.resource.Start, Duration: s.resource.Duration, Rendition: s.resource.Rendition, Report: cmcd.Read(s.request),
	}, s.arrivedAt)}
	if s.timing.IsExcess {
		s.timing.releaseExcessSlot, err = server.streams.AcquireExcessSlot(ctx, s.streamID)
		return err
	}
	placement := s.version.GetPlacement()
	s.timing.tracked = server.demand.BeginRequest(placement, demand.SegmentRequest{
		StreamID: s.streamID, IsFirst: s.timing.IsFirst, Remaining: placement.Duration - s.resource.Start - s.resource.Duration,
		ArrivedAt: s.arrivedAt, PlayedAt: s.timing.PlayedAt,
	})
	return nil
}

func (s *streamRequest) endLoad() {
	if s.timing.IsExcess {
		s.timing.releaseExcessSlot()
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
	s.server.demand.RecordDelivery(s.version.GetPlacement(), demand.Delivery{
		ObjectIndex: objectIndex, Position: s.resource.Start, Duration: s.resource.Duration, Runs: runs, Work: work, PlayedAt: s.timing.PlayedAt,
		IsAuxiliary: err != nil || isRepeated || s.resource.Kind != hls.KindSegment, IsExcess: s.timing.IsExcess, IsFirst: s.timing.IsFirst,
	})
}
