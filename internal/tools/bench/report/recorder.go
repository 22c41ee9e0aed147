package report

import (
	"cmp"
	"iter"
	"math"
	"sync"
	"time"

	"github.com/sovira/vodstore/internal/tools/bench/scenario"
)

// Recorder collects one shard's observations. It is safe for concurrent use.
type Recorder struct {
	mutex         sync.Mutex
	report        *Report
	premiereCount int
}

// NewRecorder returns a recorder for one shard of a run of s.
func NewRecorder(s *scenario.Scenario, shardIndex, shardCount int) *Recorder {
	report := &Report{FormatVersion: FormatVersion, Shards: []int{shardIndex}, Trial: Trial{
		Scenario: s.Name, Policy: s.Cluster.Policy, Seed: s.Seed, Load: s.Load, Roofline: s.ComputeRoofline(),
		EfficiencyWindow: cmp.Or(s.EfficiencyWindow, scenario.RunWindow), ShardCount: shardCount,
	}}
	if s.HasPhysicalDisks() {
		report.DiskCount = s.CountDisks()
	}
	for _, window := range s.ListWindows() {
		report.Windows = append(report.Windows, Window{
			Name: window.Name, StartSeconds: window.At.Seconds(), EndSeconds: (window.At + window.Duration).Seconds(), Limits: *window.Limits,
		})
	}
	for second := int(math.Floor(-s.Warmup.Seconds())); float64(second) < s.Duration.Seconds(); second++ {
		report.Timeline = append(report.Timeline, Second{Time: second})
	}
	return &Recorder{report: report, premiereCount: len(s.Premieres)}
}

// Report returns the observations. The recorder must no longer be in use.
func (r *Recorder) Report() *Report { return r.report }

// getSecond returns the timeline's row for at, or a discarded row outside the timeline.
func (r *Recorder) getSecond(at time.Duration) *Second {
	index := int(math.Floor(at.Seconds())) - r.report.Timeline[0].Time
	if index < 0 || index >= len(r.report.Timeline) {
		return &Second{}
	}
	return &r.report.Timeline[index]
}

// RecordLag notes that a timer of the load generator fired late by lag.
func (r *Recorder) RecordLag(lag time.Duration) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.report.SchedulingLag.Add(lag)
}

// RecordError counts a failed request.
func (r *Recorder) RecordError(at time.Duration, cause string) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.getSecond(at).Errors++
	r.report.countErrors(cause, 1)
}

// RecordBytes counts the verified bytes of a response.
func (r *Recorder) RecordBytes(at time.Duration, byteCount int) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.getSecond(at).Bytes += int64(byteCount)
}

// RecordUnplayedBytes counts verified bytes that the viewer will discard.
func (r *Recorder) RecordUnplayedBytes(at time.Duration, byteCount int) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.getSecond(at).UnplayedBytes += int64(byteCount)
}

// RecordWrongSegment counts a segment with incorrect bytes.
func (r *Recorder) RecordWrongSegment() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.report.WrongSegments++
}

// RecordUnopenedResident counts a viewer of the initial population who could not be admitted.
func (r *Recorder) RecordUnopenedResident() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.report.UnopenedResidents++
}

// Viewer records the experience of one viewer.
type Viewer struct {
	recorder *Recorder
	premiere int
	// present and stalled have one bit for each window in which the viewer has been counted.
	present, stalled uint64
}

// NewViewer returns the record of a viewer in the audience of a premiere, or of none for -1.
func (r *Recorder) NewViewer(premiere int) *Viewer { return &Viewer{recorder: r, premiere: premiere} }

// listWindows yields the index of each window of the viewer that the period from start to end
// touches, with the overlap in seconds.
func (v *Viewer) listWindows(start, end time.Duration) iter.Seq2[int, float64] {
	return func(yield func(int, float64) bool) {
		for index := range v.recorder.report.Windows {
			window := &v.recorder.report.Windows[index]
			isOtherAudience := index >= 1 && index <= v.recorder.premiereCount && index != v.premiere+1
			if isOtherAudience || end.Seconds() < window.StartSeconds || start.Seconds() >= window.EndSeconds {
				continue
			}
			if !yield(index, min(end.Seconds(), window.EndSeconds)-max(start.Seconds(), window.StartSeconds)) {
				return
			}
		}
	}
}

// recordEvent updates the timeline's row for at, and the counts of every window that contains it.
func (v *Viewer) recordEvent(at time.Duration, updateSecond func(*Second), updateCounts func(*Counts)) {
	v.recorder.mutex.Lock()
	defer v.recorder.mutex.Unlock()
	updateSecond(v.recorder.getSecond(at))
	for index := range v.listWindows(at, at) {
		updateCounts(&v.recorder.report.Windows[index].Counts)
	}
}

func (s *Second) addDelay(delay time.Duration) {
	if delay != Never {
		s.MaxDelaySeconds = max(s.MaxDelaySeconds, delay.Seconds())
	}
}

// RecordStartup records the delay from a viewer's scheduled arrival to the first segment.
func (v *Viewer) RecordStartup(arrival, delay time.Duration) {
	v.recordEvent(arrival, func(second *Second) {
		if second.Starts++; arrival < 0 && delay == Never {
			v.recorder.report.FailedWarmupStarts++
		}
	}, func(counts *Counts) { counts.Startup.Add(delay) })
}

// RecordAdmittedStartup records the delay from an admitted attempt to the first segment.
func (v *Viewer) RecordAdmittedStartup(attempt, delay time.Duration) {
	v.recordEvent(attempt, func(second *Second) { second.addDelay(delay) }, func(counts *Counts) { counts.AdmittedStartup.Add(delay) })
}

// RecordSeek records the delay from a seek to its first segment.
func (v *Viewer) RecordSeek(at, delay time.Duration) {
	v.recordEvent(at, func(second *Second) { second.addDelay(delay) }, func(counts *Counts) { counts.Seek.Add(delay) })
}

// RecordRefusal records a refused attempt to start.
func (v *Viewer) RecordRefusal(at time.Duration) {
	v.recordEvent(at, func(second *Second) { second.Refusals++ }, func(counts *Counts) { counts.Refusals++ })
}

// RecordSegment records a verified segment. deficit is negative if the buffer has not been full yet.
func (v *Viewer) RecordSegment(at, latency, deficit time.Duration) {
	row := Second{Segments: 1, LatencySeconds: latency.Seconds(), MaxLatencySeconds: latency.Seconds()}
	if deficit >= 0 {
		row.DeficitSeconds, row.DeficitSamples = deficit.Seconds(), 1
	}
	v.recordEvent(at, func(second *Second) { second.merge(row) }, func(counts *Counts) { counts.SegmentLatency.Add(latency) })
}

// addPeriod calls add for each window that the period touches, with the overlap in seconds.
// viewerCount is 1 for a window that is not yet in the bit set counted, and otherwise 0.
func (v *Viewer) addPeriod(start, end time.Duration, counted *uint64, add func(counts *Counts, seconds float64, viewerCount int64)) {
	for index, seconds := range v.listWindows(start, end) {
		add(&v.recorder.report.Windows[index].Counts, seconds, int64(^*counted>>index&1))
		*counted |= 1 << index
	}
}

// RecordViewing records that the viewer was playing or stalled from start to end.
func (v *Viewer) RecordViewing(start, end time.Duration) {
	v.recorder.mutex.Lock()
	defer v.recorder.mutex.Unlock()
	v.addPeriod(start, end, &v.present, func(counts *Counts, seconds float64, viewerCount int64) {
		counts.ViewingSeconds += seconds
		counts.Viewers += viewerCount
	})
	for second := math.Ceil(start.Seconds()); second < end.Seconds(); second++ {
		v.recorder.getSecond(time.Duration(second)*time.Second).Viewers++
	}
}

// RecordBitrate records that the viewer plays a rung of playedMbps from start to end, and would play
// one of intendedMbps if all responses were fast.
func (v *Viewer) RecordBitrate(start, end time.Duration, playedMbps, intendedMbps float64) {
	v.recorder.mutex.Lock()
	defer v.recorder.mutex.Unlock()
	for index, seconds := range v.listWindows(start, end) {
		counts := &v.recorder.report.Windows[index].Counts
		counts.LadderSeconds += seconds
		counts.PlayedMegabits += playedMbps * seconds
		counts.IntendedMegabits += intendedMbps * seconds
	}
}

// RecordStall records that playback was stopped from start to end, by a segment that was requested with buffered left to play.
func (v *Viewer) RecordStall(start, end, buffered time.Duration) {
	v.recorder.mutex.Lock()
	defer v.recorder.mutex.Unlock()
	v.addPeriod(start, end, &v.stalled, func(counts *Counts, seconds float64, viewerCount int64) {
		counts.StallSeconds += seconds
		counts.MaxStalledBufferSeconds = max(counts.MaxStalledBufferSeconds, buffered.Seconds())
		counts.StalledViewers += viewerCount
	})
	for second := math.Floor(start.Seconds()); second < end.Seconds(); second++ {
		v.recorder.getSecond(time.Duration(second) * time.Second).StallSeconds += min(end.Seconds(), second+1) - max(start.Seconds(), second)
	}
}

// RecordDrained records that the viewer was losing the buffer when the run ended.
func (v *Viewer) RecordDrained() {
	v.recorder.mutex.Lock()
	defer v.recorder.mutex.Unlock()
	windows := v.recorder.report.Windows
	for index := range windows {
		if (v.present&^v.stalled)&(1<<index) != 0 && windows[index].EndSeconds == windows[0].EndSeconds {
			windows[index].Counts.DrainedViewers++
		}
	}
}
