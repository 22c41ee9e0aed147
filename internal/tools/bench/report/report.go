// Package report records what viewers experience, checks it against the smooth-stream limits, and
// merges and prints the results.
package report

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/sovira/vodstore/internal/tools/bench/scenario"
)

// FormatVersion is the version of the JSON form of Report.
const FormatVersion = 1

// Report is the result of one trial, or of some of its shards. Times count from the start of the
// measurement.
type Report struct {
	FormatVersion int `json:"format_version"`
	Trial
	Shards []int `json:"shards"`

	// Passed, Efficiency, Failures and each window's Summary are set by Evaluate.
	Passed     bool     `json:"passed"`
	Efficiency float64  `json:"efficiency"`
	Failures   []string `json:"failures"`

	Windows  []Window `json:"windows"`
	Timeline []Second `json:"timeline"`
	// WrongSegments counts successful responses with other bytes than were uploaded.
	WrongSegments int64 `json:"wrong_segments"`
	// UnopenedResidents counts viewers of the initial population who were not admitted in time.
	UnopenedResidents int64 `json:"unopened_residents"`
	// FailedWarmupStarts counts the arrivals before the measurement that were refused or failed.
	FailedWarmupStarts int64 `json:"failed_warmup_starts"`
	// Errors counts failed requests by cause.
	Errors map[string]int64 `json:"errors"`
	// Ejections lists the periods in which gateways failed health checks.
	Ejections []Ejection `json:"ejections,omitempty"`
	// SchedulingLag is how late the load generator's own timers fired.
	SchedulingLag Histogram `json:"scheduling_lag"`
	// Cluster is measured by shard 0.
	Cluster *Cluster `json:"cluster,omitempty"`
}

// Trial identifies a run. It is equal in all shards.
type Trial struct {
	Scenario         string  `json:"scenario"`
	Policy           string  `json:"policy"`
	Seed             uint64  `json:"seed"`
	Load             float64 `json:"load"`
	Roofline         float64 `json:"roofline_segments_per_second"`
	EfficiencyWindow string  `json:"efficiency_window"`
	ShardCount       int     `json:"shard_count"`
	// DiskCount is the number of physical disks, or 0 if the servers charge for each fragment.
	DiskCount int `json:"disk_count,omitempty"`
}

// Window is a period of the run, or a premiere's audience.
type Window struct {
	Name         string          `json:"name"`
	StartSeconds float64         `json:"start_seconds"`
	EndSeconds   float64         `json:"end_seconds"`
	Limits       scenario.Limits `json:"limits"`
	Summary      Summary         `json:"summary"`
	Counts       Counts          `json:"counts"`
}

// Counts is the mergeable record of a window.
type Counts struct {
	// Startup has one entry for each viewer who was scheduled to arrive in the window.
	Startup Histogram `json:"startup"`
	// AdmittedStartup counts from the attempt that was admitted.
	AdmittedStartup Histogram `json:"admitted_startup"`
	Seek            Histogram `json:"seek"`
	SegmentLatency  Histogram `json:"segment_latency"`
	// Refusals counts every refused attempt, retries included.
	Refusals       int64 `json:"refusals"`
	Viewers        int64 `json:"viewers"`
	StalledViewers int64 `json:"stalled_viewers"`
	// DrainedViewers had not stalled when the run ended, but were losing their buffer.
	DrainedViewers int64 `json:"drained_viewers"`
	// MaxStalledBufferSeconds is the longest buffer with which a viewer requested a segment that then stalled.
	MaxStalledBufferSeconds float64 `json:"max_stalled_buffer_seconds"`
	// ViewingSeconds includes StallSeconds.
	ViewingSeconds float64 `json:"viewing_seconds"`
	StallSeconds   float64 `json:"stall_seconds"`
	// PlayedMegabits is the unscaled video of LadderSeconds of playback. IntendedMegabits is what
	// the players would have chosen if all responses were fast.
	LadderSeconds    float64 `json:"ladder_seconds,omitempty"`
	PlayedMegabits   float64 `json:"played_megabits,omitempty"`
	IntendedMegabits float64 `json:"intended_megabits,omitempty"`
}

func (c *Counts) merge(other Counts) {
	c.Startup.Merge(other.Startup)
	c.AdmittedStartup.Merge(other.AdmittedStartup)
	c.Seek.Merge(other.Seek)
	c.SegmentLatency.Merge(other.SegmentLatency)
	c.Refusals += other.Refusals
	c.Viewers += other.Viewers
	c.StalledViewers += other.StalledViewers
	c.DrainedViewers += other.DrainedViewers
	c.MaxStalledBufferSeconds = max(c.MaxStalledBufferSeconds, other.MaxStalledBufferSeconds)
	c.ViewingSeconds += other.ViewingSeconds
	c.StallSeconds += other.StallSeconds
	c.LadderSeconds += other.LadderSeconds
	c.PlayedMegabits += other.PlayedMegabits
	c.IntendedMegabits += other.IntendedMegabits
}

// Second is one row of the timeline.
type Second struct {
	Time              int     `json:"time"`
	Viewers           int64   `json:"viewers"`
	Starts            int64   `json:"starts"`
	Refusals          int64   `json:"refusals"`
	Segments          int64   `json:"segments"`
	Bytes             int64   `json:"bytes"`          // verified segment bytes from the gateways
	UnplayedBytes     int64   `json:"unplayed_bytes"` // those of Bytes that a seek or an exit discards
	Errors            int64   `json:"errors"`
	StallSeconds      float64 `json:"stall_seconds"`
	LatencySeconds    float64 `json:"latency_seconds_sum"`
	MaxLatencySeconds float64 `json:"max_latency_seconds"`
	// MaxDelaySeconds is the longest completed start or seek that began in this second.
	MaxDelaySeconds float64 `json:"max_delay_seconds"`
	// DeficitSeconds sums DeficitSamples observations of how far a once-full buffer was below its
	// refill level when a segment arrived.
	DeficitSeconds float64 `json:"deficit_seconds_sum"`
	DeficitSamples int64   `json:"deficit_samples"`
}

func (s *Second) merge(other Second) {
	s.Viewers += other.Viewers
	s.Starts += other.Starts
	s.Refusals += other.Refusals
	s.Segments += other.Segments
	s.Bytes += other.Bytes
	s.UnplayedBytes += other.UnplayedBytes
	s.Errors += other.Errors
	s.StallSeconds += other.StallSeconds
	s.LatencySeconds += other.LatencySeconds
	s.MaxLatencySeconds = max(s.MaxLatencySeconds, other.MaxLatencySeconds)
	s.MaxDelaySeconds = max(s.MaxDelaySeconds, other.MaxDelaySeconds)
	s.DeficitSeconds += other.DeficitSeconds
	s.DeficitSamples += other.DeficitSamples
}

// sumTimeline merges the rows from start to end, exclusive.
func (r *Report) sumTimeline(start, end float64) (total Second) {
	for _, second := range r.Timeline {
		if float64(second.Time) >= start && float64(second.Time) < end {
			total.merge(second)
		}
	}
	return total
}

// Merge adds another shard of the same trial. Call Evaluate afterwards.
func (r *Report) Merge(other *Report) error {
	if other.Trial != r.Trial {
		return fmt.Errorf("the report is of trial %+v, expected %+v", other.Trial, r.Trial)
	}
	if len(other.Windows) != len(r.Windows) || len(other.Timeline) != len(r.Timeline) {
		return errors.New("the reports have different windows or durations")
	}
	for _, shard := range other.Shards {
		if slices.Contains(r.Shards, shard) {
			return fmt.Errorf("shard %d appears twice", shard)
		}
	}
	r.Shards = append(r.Shards, other.Shards...)
	for index := range r.Windows {
		r.Windows[index].Counts.merge(other.Windows[index].Counts)
	}
	for index := range r.Timeline {
		r.Timeline[index].merge(other.Timeline[index])
	}
	r.WrongSegments += other.WrongSegments
	r.FailedWarmupStarts += other.FailedWarmupStarts
	r.UnopenedResidents += other.UnopenedResidents
	for cause, count := range other.Errors {
		r.countErrors(cause, count)
	}
	r.Ejections = append(r.Ejections, other.Ejections...)
	r.SchedulingLag.Merge(other.SchedulingLag)
	r.Cluster = cmp.Or(r.Cluster, other.Cluster)
	return nil
}

const maxErrorCauses = 20

func (r *Report) countErrors(cause string, count int64) {
	if r.Errors == nil {
		r.Errors = map[string]int64{}
	}
	if _, known := r.Errors[cause]; !known && len(r.Errors) >= maxErrorCauses {
		cause = "other"
	}
	r.Errors[cause] += count
}
