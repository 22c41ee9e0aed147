package playback

import (
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	dto "github.com/prometheus/client_model/go"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/gateway/admission"
	"github.com/sovira/vodstore/internal/gateway/deadline"
	"github.com/sovira/vodstore/internal/gateway/response"
	"github.com/sovira/vodstore/internal/rpc/control"
)

const maxReportedStartups = 256

// reportBuilder collects what the controller's next poll returns. mutex guards the fields after it.
type reportBuilder struct {
	exits          admission.ExitCounter // has its own mutex
	mutex          sync.Mutex
	startupSeconds []float32
	shortages      map[api.Resource]int
	// reported holds the value of each counter at the previous poll.
	reported map[prometheus.Counter]float64
}

// FillReport sets the demand and the counters since the previous call.
func (s *Server) FillReport(report *control.GatewayReport) {
	counters, takeIncrease := &report.Playback, s.report.takeIncrease
	report.Demand, counters.Viewers = s.demand.TakeReport(), s.countViewers()
	report.Demand.Shedding = s.shedder.TakeReport()
	report.Demand.CacheBytes = s.Cache.GetCapacity()
	// Near its limit on open files, and while it is unready, the gateway or its balancer closes connections.
	if exitCount := s.report.exits.TakeCount(time.Now()); !s.lacksDescriptors.Load() && !s.IsUnready.Load() {
		report.Demand.Streams.Exits = exitCount
	}
	counters.IsSaturated = s.admission.IsSaturated()
	s.lateness.countOpenRequests()
	s.report.mutex.Lock()
	defer s.report.mutex.Unlock()
	counters.Starts, counters.Refusals = int(takeIncrease(s.metrics.starts)), int(takeIncrease(s.metrics.refusals))
	counters.Segments = int(takeIncrease(s.metrics.segments))
	counters.LateSeconds, counters.MediaSeconds = takeIncrease(s.metrics.lateSeconds), takeIncrease(s.metrics.mediaSeconds)
	counters.StartupSeconds, s.report.startupSeconds = s.report.startupSeconds, nil
	counters.Shortages, s.report.shortages = s.report.shortages, nil
}

// watchConnection notes the connection on which a segment is requested.
func (s *streamRequest) watchConnection() {
	remaining := s.version.GetPlacement().Duration - s.resource.Start - s.resource.Duration
	s.server.report.exits.RecordRequest(s.streamID, response.GetConnection(s.request.Context()), s.resource.Duration, remaining, s.arrivedAt)
}

// recordShortage counts a start that has failed for the lack of a resource.
func (s *Server) recordShortage(lacking api.Resource) {
	s.report.mutex.Lock()
	defer s.report.mutex.Unlock()
	if s.report.shortages == nil {
		s.report.shortages = map[api.Resource]int{}
	}
	s.report.shortages[lacking]++
}

func (s *Server) countViewers() int {
	return s.streams.CountViewers(time.Now())
}

// takeIncrease returns what counter gained since the previous poll. The caller holds the mutex.
func (b *reportBuilder) takeIncrease(counter prometheus.Counter) float64 {
	if b.reported == nil {
		b.reported = map[prometheus.Counter]float64{}
	}
	var metric dto.Metric
	_ = counter.Write(&metric) // It fails only for a metric of an unknown type.
	increase := metric.GetCounter().GetValue() - b.reported[counter]
	b.reported[counter] = metric.GetCounter().GetValue()
	return increase
}

func (s *Server) recordSegment(timing deadline.Timing, arrivedAt time.Time, duration time.Duration, size int) {
	now := time.Now()
	s.metrics.segments.Inc()
	s.metrics.segmentBytes.Add(float64(size))
	s.metrics.segmentSeconds.Observe(now.Sub(arrivedAt).Seconds())
	s.metrics.mediaSeconds.Add(duration.Seconds())
	if timing.StartedAt.IsZero() {
		return
	}
	startupSeconds := now.Sub(timing.StartedAt).Seconds()
	s.metrics.startupSeconds.Observe(startupSeconds)
	s.report.mutex.Lock()
	defer s.report.mutex.Unlock()
	if len(s.report.startupSeconds) < maxReportedStartups {
		s.report.startupSeconds = append(s.report.startupSeconds, float32(startupSeconds))
	}
}
