package controller

import (
	"slices"
	"sync"
	"time"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/controller/health"
	"github.com/sovira/vodstore/internal/rpc/control"
)

const playbackWindowDuration = 5 * time.Second

// playbackWindow holds the gateways' recent reports.
type playbackWindow struct {
	mutex   sync.Mutex
	reports []playbackReport
}

type playbackReport struct {
	control.PlaybackCounters
	gateway    string
	receivedAt time.Time
}

func (w *playbackWindow) add(now time.Time, gateway string, counters control.PlaybackCounters) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.dropExpired(now)
	w.reports = append(w.reports, playbackReport{counters, gateway, now})
}

func (w *playbackWindow) dropExpired(now time.Time) {
	for len(w.reports) > 0 && now.Sub(w.reports[0].receivedAt) > playbackWindowDuration {
		w.reports = w.reports[1:]
	}
}

func (w *playbackWindow) summarize(now time.Time) api.PlaybackStatus {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.dropExpired(now)
	var startupSeconds []float32
	var lateSeconds, mediaSeconds float64
	byGateway := map[string][]playbackReport{}
	for _, report := range w.reports {
		byGateway[report.gateway] = append(byGateway[report.gateway], report)
		startupSeconds = append(startupSeconds, report.StartupSeconds...)
		lateSeconds, mediaSeconds = lateSeconds+report.LateSeconds, mediaSeconds+report.MediaSeconds
	}
	var status api.PlaybackStatus
	for _, reports := range byGateway {
		last := reports[len(reports)-1]
		status.Viewers += last.Viewers
		// The first report only marks the start, since after an election it covers an unknown time.
		seconds := max(last.receivedAt.Sub(reports[0].receivedAt), health.PollInterval).Seconds()
		for _, report := range reports[1:] {
			status.StartsPerSecond += float64(report.Starts) / seconds
			status.RefusalsPerSecond += float64(report.Refusals) / seconds
			status.SegmentsPerSecond += float64(report.Segments) / seconds
		}
	}
	if count := len(startupSeconds); count > 0 {
		slices.Sort(startupSeconds)
		status.StartupP50Seconds, status.StartupP99Seconds = float64(startupSeconds[count/2]), float64(startupSeconds[count*99/100])
	}
	if lateSeconds > 0 {
		status.StallRatio = lateSeconds / (lateSeconds + mediaSeconds)
	}
	return status
}
