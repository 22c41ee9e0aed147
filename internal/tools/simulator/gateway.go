package simulator

import (
	"sync"
	"time"

	"github.com/sovira/vodstore/internal/format/cmcd"
	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/fragment/selection"
	"github.com/sovira/vodstore/internal/gateway/admission"
	"github.com/sovira/vodstore/internal/gateway/deadline"
	"github.com/sovira/vodstore/internal/gateway/shedding"
	"github.com/sovira/vodstore/internal/model"
	"github.com/sovira/vodstore/internal/model/demand"
)

// joinTolerance is how much later than its own deadline a request accepts that of a shared read.
const joinTolerance = 500 * time.Millisecond

type gateway struct {
	*simulation
	isDown     bool
	tracker    *demand.Tracker
	admission  *admission.Controller
	shedder    *shedding.Shedder
	hedger     *selection.Hedger
	cacheBytes int64
	cache      *cache
	reads      map[objectKey]*read
	heldStarts []func()
}

// request is a viewer's request for one segment.
type request struct {
	key         objectKey
	knownWindow *knownWindow
	stream      *deadline.Stream
	report      cmcd.Data
	streamID    uint64
	onResponse  func(shedding.Signal)

	gateway   *gateway
	arrivedAt time.Time
	timing    deadline.Timing
	signal    shedding.Signal
	tracked   demand.Request
	read      *read // nil unless the request waits for one
	hasEnded  bool
}

func (s *simulation) newGateway() *gateway {
	g := &gateway{
		simulation: s, tracker: demand.NewTracker(s.Now), hedger: selection.NewHedger(), reads: map[objectKey]*read{},
	}
	g.shedder = shedding.NewShedder(s.Now, s.probeRandom.Float64)
	g.cacheBytes, _ = s.scenario.ComputeMemoryCaps()
	g.cache = newCache(g.cacheBytes)
	g.admission = admission.NewController(admission.Config{
		Enabled: s.policy.Admission, Tracker: g.tracker, Now: s.Now, DrawUniform: s.random.Float64,
		GetServerState: func(node video.NodeID) admission.ServerState {
			state := s.getServer(node).estimate(s.Now())
			return admission.ServerState{Suspected: state.Health != selection.Healthy, Utilization: state.Utilization, Rate: state.Rate}
		},
	})
	return g
}

func (g *gateway) startStream(source *storedVideo, onDecision func(admitted bool)) {
	hold := g.admission.Admit(source.copies.Placement)
	if hold == nil {
		onDecision(true)
		return
	}
	decide := sync.OnceFunc(func() { onDecision(g.admission.AdmitHeld(hold)) })
	g.heldStarts = append(g.heldStarts, decide)
	g.AfterFunc(admission.MaxHold, decide)
}

func (g *gateway) setPlan(plan *model.Plan) {
	g.admission.SetPlan(plan)
	g.shedder.SetPlan(plan)
	for _, decide := range g.heldStarts {
		decide()
	}
	g.heldStarts = nil
}

func (g *gateway) serveRequest(r *request) {
	r.gateway, r.arrivedAt = g, g.Now()
	r.timing = r.stream.Advance(deadline.Request{
		Start: r.getPosition(), Duration: video.SegmentDuration, Rendition: r.key.getRendition(), Report: r.report,
	}, r.arrivedAt)
	if r.timing.IsSeek {
		r.timing.Deadline = r.timing.Deadline.Add(g.shedder.GetSeekDelay())
	}
	placement := r.key.video.copies.Placement
	r.tracked = g.tracker.BeginRequest(placement, demand.SegmentRequest{
		StreamID: uint64(r.knownWindow.readerID), IsFirst: r.timing.IsFirst, Remaining: placement.Duration - r.getPosition() - video.SegmentDuration,
		ArrivedAt: r.arrivedAt, PlayedAt: r.timing.PlayedAt,
	})
	if source := r.key.video; g.scenario.SharedCache.Bytes == 0 && r.key.getRendition() < len(source.bitrates) {
		r.signal = g.shedder.SelectSignal(shedding.Request{
			StreamID: r.streamID, Start: r.getPosition(), Duration: video.SegmentDuration, Bitrates: source.bitrates, Bitrate: source.bitrates[r.key.getRendition()],
			Buffer: r.timing.PlayedAt.Sub(r.arrivedAt), IsReported: r.report.HasDeadline, IsUrgent: r.timing.IsUrgent, IsSeek: r.timing.IsSeek,
		})
	}
	if g.cache.lookUp(r.key) {
		r.deliver(model.DiskWork{})
		return
	}
	if r.read = g.reads[r.key]; r.read == nil || r.read.deadline.Sub(r.timing.Deadline) > joinTolerance {
		r.read = g.startRead(r)
	}
	r.read.requests = append(r.read.requests, r)
}

func (r *request) getPosition() time.Duration {
	return time.Duration(r.key.getSegment()) * video.SegmentDuration
}

func (r *request) recordDelivery(work model.DiskWork, hasFailed bool) {
	r.gateway.shedder.RecordWork(r.streamID, r.signal, work)
	r.gateway.tracker.RecordDelivery(r.key.video.copies.Placement, demand.Delivery{
		ObjectIndex: r.key.index, Position: r.getPosition(), Work: work, PlayedAt: r.timing.PlayedAt, IsExcess: r.timing.IsExcess, IsAuxiliary: hasFailed,
	})
}

func (r *request) deliver(work model.DiskWork) {
	r.recordDelivery(work, false)
	r.read = nil
	r.end()
	r.onResponse(r.signal)
}

// end completes or abandons the request.
func (r *request) end() {
	if r.hasEnded {
		return
	}
	r.hasEnded = true
	r.gateway.tracker.EndRequest(r.tracked)
	if !r.timing.IsUrgent {
		r.gateway.shedder.RecordSegment(r.timing.PlayedAt)
	}
	if r.read != nil {
		r.read.removeRequest(r)
	}
}
