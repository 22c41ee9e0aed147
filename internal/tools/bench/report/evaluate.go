package report

import (
	"cmp"
	"fmt"
	"time"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/tools/bench/scenario"
)

// The smooth-stream limits.
const (
	defaultDelayLimit = 2 * time.Second
	maxStalledShare   = 0.01
	maxStallRatio     = 0.001
	maxBitrateLoss    = 0.01
	// maxSlowShare of the segments may take over slowLatency on physical disks. Players time out then.
	maxSlowShare = 0.01
	slowLatency  = 10 * time.Second
	// maxDeficitGrowth fails a load that buffers hide for the length of a short run. It is in
	// seconds of buffer lost per second. See journal/benchmark-method.md.
	maxDeficitGrowth = 0.02
	// maxBufferLoss, in seconds, limits the same loss in a long run.
	maxBufferLoss = 4
	// The failed starts of the warm-up may number maxLostShare of the audience. Most would have left by its end.
	maxLostShare = 0.05
	// maxNeedlessShare of the starts may be refused while the disks are under idleUtilization.
	maxNeedlessShare, idleUtilization = 0.01, 0.5
)

// Summary holds a window's figures. A delay of -1 means refused or not completed.
type Summary struct {
	Starts            int64   `json:"starts"`
	StartupP50Seconds float64 `json:"startup_p50_seconds"`
	StartupP99Seconds float64 `json:"startup_p99_seconds"`
	Seeks             int64   `json:"seeks"`
	SeekP99Seconds    float64 `json:"seek_p99_seconds"`
	StalledShare      float64 `json:"stalled_viewer_share"`
	StallRatio        float64 `json:"stall_ratio"`
	MeanViewers       float64 `json:"mean_viewers"`
	// PlayingViewers excludes stalled time.
	PlayingViewers     float64 `json:"playing_viewers"`
	ViewersPerDisk     float64 `json:"playing_viewers_per_disk,omitempty"`
	DeliveredPerPlayed float64 `json:"delivered_per_played_segment"`
	// PlayedMbps is the mean video bitrate of the ladders. BitrateLoss is the share that adaptive players gave up.
	PlayedMbps  float64 `json:"played_mbps,omitempty"`
	BitrateLoss float64 `json:"bitrate_loss,omitempty"`
	// Efficiency is the delivered segments over the roofline; on physical disks, the played ones.
	Efficiency float64 `json:"efficiency"`
	// SpareUse is the part of the capacity left by playback that background work used while copies were pending.
	SpareUse float64  `json:"spare_use"`
	Failures []string `json:"failures"`
}

func divide[T int64 | float64](numerator, denominator T) float64 {
	if denominator == 0 {
		return 0
	}
	return float64(numerator) / float64(denominator)
}

func convertToSeconds(delay time.Duration) float64 {
	if delay == Never {
		return -1
	}
	return delay.Seconds()
}

func (w *Window) evaluate(r *Report) {
	// Missing shards take their part of the fleet with them.
	share := float64(len(r.Shards)) / float64(r.ShardCount)
	roofline, cluster := r.Roofline*share, r.Cluster
	counts, seconds := &w.Counts, w.EndSeconds-w.StartSeconds
	startup, seek := counts.Startup.Quantile(0.99), counts.Seek.Quantile(0.99)
	w.Summary = Summary{
		Starts: counts.Startup.Count(), StartupP50Seconds: convertToSeconds(counts.Startup.Quantile(0.5)), StartupP99Seconds: convertToSeconds(startup),
		Seeks: counts.Seek.Count(), SeekP99Seconds: convertToSeconds(seek),
		StalledShare: divide(counts.StalledViewers+counts.DrainedViewers, counts.Viewers),
		StallRatio:   divide(counts.StallSeconds, counts.ViewingSeconds),
		PlayedMbps:   divide(counts.PlayedMegabits, counts.LadderSeconds),
		BitrateLoss:  divide(counts.IntendedMegabits-counts.PlayedMegabits, counts.IntendedMegabits),
		MeanViewers:  counts.ViewingSeconds / seconds,
		Efficiency:   float64(counts.SegmentLatency.Count()) / seconds / roofline,
	}
	summary := &w.Summary
	summary.PlayingViewers = (counts.ViewingSeconds - counts.StallSeconds) / seconds
	playedRate := summary.PlayingViewers / video.SegmentSeconds
	summary.DeliveredPerPlayed = divide(float64(counts.SegmentLatency.Count())/seconds, playedRate)
	if r.DiskCount > 0 {
		summary.ViewersPerDisk, summary.Efficiency = summary.PlayingViewers/share/float64(r.DiskCount), playedRate/roofline
	}
	failIf := func(failed bool, format string, arguments ...any) {
		if failed {
			summary.Failures = append(summary.Failures, fmt.Sprintf(format, arguments...))
		}
	}
	if limit := cmp.Or(w.Limits.Delay, defaultDelayLimit); !w.Limits.AdmittedOnly {
		failIf(startup > limit, "p99 startup %s > %v (%d of %d late)", formatDelay(startup), limit, counts.Startup.CountAbove(limit), summary.Starts)
		failIf(summary.BitrateLoss > maxBitrateLoss, "players lost %.1f%% of their bitrate > 1%%", 100*summary.BitrateLoss)
		failIf(seek > limit, "p99 seek %s > %v (%d of %d late)", formatDelay(seek), limit, counts.Seek.CountAbove(limit), summary.Seeks)
	}
	if w.Limits.StallRatio == 0 {
		failIf(summary.StalledShare > maxStalledShare, "%d stalled and %d drained of %d viewers > 1%%", counts.StalledViewers, counts.DrainedViewers, counts.Viewers)
	} else {
		failIf(divide(counts.DrainedViewers, counts.Viewers) > maxStalledShare, "%d of %d viewers drained > 1%%", counts.DrainedViewers, counts.Viewers)
	}
	stallLimit := cmp.Or(w.Limits.StallRatio, maxStallRatio)
	failIf(summary.StallRatio >= stallLimit, "stall ratio %.3f%% >= %.3g%%", 100*summary.StallRatio, 100*stallLimit)
	failIf(w.Limits.NoRefusals && counts.Refusals > 0, "%d refusals, expected none", counts.Refusals)
	failIf(summary.Efficiency < w.Limits.MinEfficiency, "efficiency %.3f < %v", summary.Efficiency, w.Limits.MinEfficiency)
	// SpareUse counts operations, which on physical disks differ in size.
	if cluster != nil && r.DiskCount == 0 {
		summary.SpareUse = cluster.computeSpareUse(w)
		failIf(summary.SpareUse < w.Limits.MinSpareUse, "background work used %.2f of the spare capacity < %v", summary.SpareUse, w.Limits.MinSpareUse)
	}
	failIf(counts.SegmentLatency.Count() == 0, "no segment was delivered")
}

// computeDeficitGrowth compares the mean buffer deficit of the run's first and last quarters.
func (r *Report) computeDeficitGrowth() float64 {
	duration := r.Windows[0].EndSeconds
	first, last := r.sumTimeline(0, duration/4), r.sumTimeline(duration*3/4, duration)
	return (divide(last.DeficitSeconds, float64(last.DeficitSamples)) - divide(first.DeficitSeconds, float64(first.DeficitSamples))) / (duration * 3 / 4)
}

// findNeedlessRefusals returns the refusals of the last quarter if no disk limited them, and otherwise 0.
// Earlier ones may reserve for a load that is still rising.
func (r *Report) findNeedlessRefusals() (refusals int64, utilization float64) {
	run := &r.Windows[0]
	start, sampleCount := run.EndSeconds*3/4, 0.0
	for _, sample := range r.Cluster.Samples {
		if sample.Seconds >= start {
			sampleCount++
			utilization += (sample.Utilization - utilization) / sampleCount
		}
	}
	last, isIdle := r.sumTimeline(start, run.EndSeconds), sampleCount > 0 && max(utilization, r.Cluster.Findings.MaxUtilization) < idleUtilization
	if !isIdle || run.Limits.IdleDisks || float64(last.Refusals) <= maxNeedlessShare*float64(last.Starts) {
		return 0, utilization
	}
	return last.Refusals, utilization
}

// Evaluate computes the summaries and the outcome from the counts.
func (r *Report) Evaluate() {
	r.Failures = nil
	addFailure := func(format string, arguments ...any) {
		r.Failures = append(r.Failures, fmt.Sprintf(format, arguments...))
	}
	for index := range r.Windows {
		window := &r.Windows[index]
		window.evaluate(r)
		for _, failure := range window.Summary.Failures {
			addFailure("%s: %s", window.Name, failure)
		}
	}
	r.Efficiency = r.getQuotedSummary().Efficiency
	if growth, limit := r.computeDeficitGrowth(), min(maxDeficitGrowth, maxBufferLoss/(r.Windows[0].EndSeconds*3/4)); growth > limit {
		addFailure("%s: buffers shrink by %.3f s per second > %.2g, so the load is not sustainable", scenario.RunWindow, growth, limit)
	}
	if viewers := r.Windows[0].Summary.MeanViewers; !r.Windows[0].Limits.AdmittedOnly && float64(r.FailedWarmupStarts) > max(1, maxLostShare*viewers) {
		addFailure("%d starts failed in the warm-up > 5%% of the %.0f viewers, so the load was lower than stated", r.FailedWarmupStarts, viewers)
	}
	if latency := &r.Windows[0].Counts.SegmentLatency; r.DiskCount > 0 && divide(latency.CountAbove(slowLatency), latency.Count()) > maxSlowShare {
		addFailure("%s: %d of %d segments took over %v > 1%%", scenario.RunWindow, latency.CountAbove(slowLatency), latency.Count(), slowLatency)
	}
	if r.WrongSegments > 0 {
		addFailure("%d segments had incorrect bytes", r.WrongSegments)
	}
	if r.UnopenedResidents > 0 {
		addFailure("%d viewers of the initial population were not admitted", r.UnopenedResidents)
	}
	if r.Cluster != nil {
		r.Failures = append(r.Failures, r.Cluster.Problems...)
		r.evaluateCluster()
		if refusals, utilization := r.findNeedlessRefusals(); refusals > 0 {
			addFailure("%s: %d refusals in the last quarter, while the disks were %.0f%% busy", scenario.RunWindow, refusals, 100*utilization)
		}
	}
	r.Passed = len(r.Failures) == 0
}
