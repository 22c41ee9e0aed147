package gateway

import (
	"cmp"
	"context"
	"math"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	dto "github.com/prometheus/client_model/go"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/gateway/deadline"
	"github.com/sovira/vodstore/internal/model"
	"github.com/sovira/vodstore/internal/rpc/control"
)

// The limits of one report. Reads and scrubs find a dropped bad copy again.
const (
	maxReportedBadCopies = 1024
	maxReportedStartups  = 256
)

// reportBuilder collects what the next poll of the controller returns.
type reportBuilder struct {
	mutex sync.Mutex
	next  control.GatewayReport
	// reported holds the value of each counter at the previous poll.
	reported map[prometheus.Counter]float64
}

func (g *gateway) handlePoll(ctx context.Context, poll *control.GatewayPoll) (*control.GatewayReport, error) {
	if _, err := g.handleNotification(ctx, poll); err != nil {
		return nil, err
	}
	var report control.GatewayReport
	g.report.update(func(next *control.GatewayReport) {
		report, *next = *next, control.GatewayReport{}
		playback, takeIncrease := &report.Playback, g.report.takeIncrease
		playback.Starts, playback.Refusals = int(takeIncrease(g.metrics.starts)), int(takeIncrease(g.metrics.refusals))
		playback.Segments = int(takeIncrease(g.metrics.segments))
		playback.LateSeconds, playback.MediaSeconds = takeIncrease(g.metrics.lateSeconds), takeIncrease(g.metrics.mediaSeconds)
	})
	report.Demand, report.Playback.Viewers = g.demand.TakeReport(), g.countViewers()
	report.Demand.CacheBytes = int64(*g.config.CacheBytes)
	return &report, nil
}

func (g *gateway) countViewers() int {
	return g.streams.CountViewers(cmp.Or(g.plan.Load(), &model.Plan{}).Admission.GatewayCount, time.Now())
}

func (g *gateway) handleNotification(_ context.Context, poll *control.GatewayPoll) (*control.Empty, error) {
	return &control.Empty{}, g.fence.runIfCurrent(poll.Fence, func(isRestored bool) { g.applyNotification(poll, isRestored) })
}

func (g *gateway) applyNotification(poll *control.GatewayPoll, isRestored bool) {
	if isRestored {
		g.versions.versions.InvalidateAll() // A restore can lower generations.
	}
	if poll.Plan != nil {
		g.plan.Store(poll.Plan)
		g.reader.SetPlan(poll.Plan)
		g.admission.SetPlan(poll.Plan)
	}
	for _, change := range poll.Changes {
		g.versions.markStale(change.Version, change.Generation)
	}
}

func (b *reportBuilder) update(edit func(*control.GatewayReport)) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	edit(&b.next)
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

// reportBadCopy handles a corrupt or missing copy, which may also have moved.
func (g *gateway) reportBadCopy(reference video.Reference, bad video.Copy) {
	g.versions.markStale(reference.Version, math.MaxUint64)
	g.report.update(func(report *control.GatewayReport) {
		if len(report.BadCopies) < maxReportedBadCopies {
			report.BadCopies = append(report.BadCopies, control.BadCopy{Reference: reference, Copy: bad})
		}
	})
}

func (g *gateway) recordSegment(timing deadline.Timing, arrivedAt time.Time, duration time.Duration, size int) {
	now := time.Now()
	if !timing.IsUrgent {
		g.metrics.lateSeconds.Add(max(0, now.Sub(timing.PlayedAt).Seconds()))
	}
	g.metrics.segments.Inc()
	g.metrics.segmentBytes.Add(float64(size))
	g.metrics.segmentSeconds.Observe(now.Sub(arrivedAt).Seconds())
	g.metrics.mediaSeconds.Add(duration.Seconds())
	if timing.StartedAt.IsZero() {
		return
	}
	startupSeconds := now.Sub(timing.StartedAt).Seconds()
	g.metrics.startupSeconds.Observe(startupSeconds)
	g.report.update(func(report *control.GatewayReport) {
		if playback := &report.Playback; len(playback.StartupSeconds) < maxReportedStartups {
			playback.StartupSeconds = append(playback.StartupSeconds, float32(startupSeconds))
		}
	})
}
