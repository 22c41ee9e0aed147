// Package shedding lowers the load of admitted streams under overload. It keeps players from extending long
// buffers, and moves them to lower rungs (docs/design.md).
package shedding

import (
	"cmp"
	"maps"
	"math"
	"sync"
	"time"

	"github.com/sovira/vodstore/internal/model"
)

// UnlimitedBitrate lifts a limit. Shaka Player keeps the last one that it has received, from any gateway.
const UnlimitedBitrate = 1e12

const (
	// planLifetime outlasts a failover of the controller.
	planLifetime = 30 * time.Second
	idleTimeout  = 30 * time.Second
	maxStreams   = 1 << 18
	// A stream's limit differs from the plan's by up to the factor limitSpread, which is about half a rung.
	limitSpread = 1.4
	// controlsPerProbe is high because a control costs nothing.
	controlsPerProbe = 4
)

// Request is a request for one segment of a stream's main track: its video, if it has any.
type Request struct {
	StreamID uint64
	// Start and Duration are the segment's media time.
	Start, Duration time.Duration
	// Buffer is what the player has left to play. Unless IsReported, it is inferred for normal speed.
	Buffer     time.Duration
	IsReported bool
	// IsUrgent marks a start or a seek, and IsSeek only the latter.
	IsUrgent, IsSeek bool
	// Bitrates are the rungs in ascending order, in bit/s, and Bitrate is the requested one. A single rendition needs neither.
	Bitrates []float64
	Bitrate  float64
}

func (r *Request) isLadder() bool { return len(r.Bitrates) > 1 }

// Signal is what a response does to lower its stream's load.
type Signal struct {
	// MaxBitrate is the limit for CMSD, in bit/s. It is 0 for a stream that is no ladder's.
	MaxBitrate float64
	// Hold is the time from the request's arrival before which the response must not end.
	Hold time.Duration
	// SheddableShare is the fraction of the segment's bytes that the lowest rung would save.
	SheddableShare float64
	// MaxWindowLength, unless it is 0, is the number of segments after which the player will probably leave this rung.
	MaxWindowLength int
}

// Shedder applies the controller's plan to the streams of one gateway. It is safe for concurrent use.
type Shedder struct {
	now         func() time.Time
	drawUniform func() float64
	seeks       seekLevel

	// mutex guards the following fields.
	mutex            sync.Mutex
	plan             model.SheddingPlan
	planID           uint64
	planAt, prunedAt time.Time
	streams          map[uint64]*stream
	report           model.SheddingReport
}

// NewShedder returns a Shedder without a plan. drawUniform returns a random number in [0, 1).
func NewShedder(now func() time.Time, drawUniform func() float64) *Shedder {
	return &Shedder{now: now, drawUniform: drawUniform, streams: map[uint64]*stream{}}
}

// SetPlan replaces the plan. It ignores the plan of a controller without demand reports.
func (s *Shedder) SetPlan(plan *model.Plan) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if plan.Admission.GatewayCount > 0 && plan.ID != s.planID {
		s.plan, s.planID, s.planAt = plan.Shedding, plan.ID, s.now()
		s.seeks.update(&s.plan)
	}
}

// GetPlan returns the plan that is in force.
func (s *Shedder) GetPlan() model.SheddingPlan {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.getPlan(s.now())
}

func (s *Shedder) getPlan(now time.Time) model.SheddingPlan {
	if now.Sub(s.planAt) > planLifetime {
		return model.SheddingPlan{}
	}
	return s.plan
}

// SelectSignal records a request. It must not be called for one that a cache has sent.
func (s *Shedder) SelectSignal(request Request) (signal Signal) {
	now := s.now()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	current := s.getStream(request.StreamID, now)
	if current == nil || !current.recordRequest(&request, now) {
		return Signal{}
	}
	plan := s.getPlan(now)
	var excludedBitrate float64
	if request.isLadder() {
		s.report.Ladders.Add(model.LadderTraffic{Seconds: 1, Bits: request.Bitrate}, request.Duration.Seconds())
		if current.updateLimit(&request, &plan); current.maxBitrate > 0 {
			excludedBitrate, current.probe = findExcludedBitrate(request.Bitrates, current.maxBitrate), probe{}
		} else {
			excludedBitrate = s.advanceProbe(current, &request, plan.ProbeShare, now)
		}
	}
	signal = current.selectSignal(&request, excludedBitrate, plan.DefersFilling, s.seeks.value, now)
	if request.isLadder() {
		signal.MaxBitrate = cmp.Or(signal.MaxBitrate, UnlimitedBitrate)
		signal.SheddableShare = 1 - request.Bitrates[0]/request.Bitrate
	}
	return signal
}

func (s *Shedder) getStream(id uint64, now time.Time) *stream {
	if now.Sub(s.prunedAt) > idleTimeout {
		s.prunedAt = now
		maps.DeleteFunc(s.streams, func(_ uint64, idle *stream) bool { return now.Sub(idle.requestedAt) > idleTimeout })
	}
	if s.streams[id] == nil && len(s.streams) < maxStreams {
		s.streams[id] = &stream{limitFactor: math.Pow(limitSpread, 2*s.drawUniform()-1)}
	}
	return s.streams[id]
}

// findExcludedBitrate returns the lowest bitrate above maxBitrate, or 0. The lowest rung is always allowed.
func findExcludedBitrate(bitrates []float64, maxBitrate float64) float64 {
	for _, bitrate := range bitrates {
		if bitrate > max(maxBitrate, bitrates[0]) {
			return bitrate
		}
	}
	return 0
}

// probe observes whether a stream leaves its rung within model.ProbeDuration. The zero value is none.
type probe struct {
	startedAt             time.Time
	bitrate               float64
	isControl, hasLowered bool
}

// advanceProbe returns the bitrate that the stream's probe excludes, or 0.
func (s *Shedder) advanceProbe(current *stream, request *Request, share float64, now time.Time) (excludedBitrate float64) {
	p := &current.probe
	if p.startedAt.IsZero() {
		probability := share * request.Duration.Seconds() / model.ProbeDuration.Seconds()
		if probability == 0 || request.Bitrate == request.Bitrates[0] || request.Bitrate != current.getBitrate() {
			return 0
		}
		draw := s.drawUniform()
		if draw >= (1+controlsPerProbe)*probability {
			return 0
		}
		*p = probe{startedAt: now, bitrate: request.Bitrate, isControl: draw >= probability}
	}
	p.hasLowered = p.hasLowered || current.getBitrate() < p.bitrate
	if now.Sub(p.startedAt) < model.ProbeDuration {
		if p.isControl || p.hasLowered {
			return 0
		}
		return p.bitrate
	}
	// An early switch counts only now, because the viewers who leave sooner would otherwise count only if they switch.
	counts := &s.report.Probes
	if p.isControl {
		counts = &s.report.Controls
	}
	if counts.Total++; p.hasLowered {
		counts.Lowered++
	}
	*p = probe{}
	return 0
}

// RecordWork counts the disk work of a response. signal is the zero value if SelectSignal was not called.
func (s *Shedder) RecordWork(streamID uint64, signal Signal, work model.DiskWork) {
	if work.Operations == 0 || signal.MaxBitrate == 0 {
		return
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.report.Ladders.Add(model.LadderTraffic{DiskBytes: 1, SheddableBytes: signal.SheddableShare}, float64(work.Bytes))
	if current := s.streams[streamID]; current != nil {
		current.windowEnd = current.start + time.Duration(work.WindowLength)*(current.end-current.start)
	}
}

// TakeReport returns the counts since the previous call.
func (s *Shedder) TakeReport() (report model.SheddingReport) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	report, s.report = s.report, model.SheddingReport{}
	report.PlannedState = s.getPlan(s.now()).State
	return report
}
