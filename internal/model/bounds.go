package model

import (
	"math"

	"github.com/sovira/vodstore/internal/format/video"
)

const (
	// StartupSeconds is the limit on the startup delay, at which the tail bound is reported.
	StartupSeconds = 2
	// burstiness inflates the load, because the arrivals from paced viewers are not Poisson.
	burstiness = 1.03
)

// Source is one server from which a video is read.
type Source struct {
	Service     Service
	Load        float64 // the server's reads per second, of all videos
	Probability float64 // that a segment request reads from this server
}

// LatencyBound bounds the distribution of a segment's latency, the maximum of its fragment reads.
// It is Kingman's bound for each server and a union bound over the reads.
type LatencyBound []exponentialTail

// exponentialTail is probability * min(1, exp(logFactor - decayRate*x)).
type exponentialTail struct {
	probability, logFactor, decayRate float64
}

// NewLatencyBound returns the bound for a video that is read from sources.
func NewLatencyBound(sources []Source) LatencyBound {
	var bound LatencyBound
	for _, source := range sources {
		if source.Probability > 0 {
			bound = append(bound, newExponentialTail(source.Service, source.Load*burstiness, source.Probability))
		}
	}
	return bound
}

func newExponentialTail(service Service, load, probability float64) exponentialTail {
	decayRate := service.ComputeDecayRate(load)
	if service.Channels > 1 {
		// The queue drains Channels times faster than one operation, whose own tail then dominates.
		decayRate = min(decayRate, 0.9/service.ExpMean)
		if service.HiccupProbability > 0 {
			decayRate = min(decayRate, max(1, -math.Log(service.HiccupProbability))/service.Hiccup)
		}
	}
	return exponentialTail{probability, service.ComputeLogMGF(decayRate), decayRate}
}

// ComputeTail returns a bound on P(latency > seconds).
func (b LatencyBound) ComputeTail(seconds float64) float64 {
	var sum float64
	for _, tail := range b {
		sum += tail.probability * math.Exp(min(0, tail.logFactor-tail.decayRate*seconds))
	}
	return min(1, sum)
}

// ComputeQuantile returns a latency that is exceeded with at most the given probability. It is
// +Inf if overloaded servers receive more than that probability.
func (b LatencyBound) ComputeQuantile(probability float64) float64 {
	for limit := 1e-3; limit < 1e6; limit *= 4 {
		if b.ComputeTail(limit) < probability {
			return FindRoot(0, limit, func(x float64) float64 { return math.Log(probability / b.ComputeTail(x)) })
		}
	}
	return math.Inf(1)
}

// ComputeMeanExcess returns a bound on E[max(0, latency - seconds)], the integral of ComputeTail.
func (b LatencyBound) ComputeMeanExcess(seconds float64) float64 {
	start := max(seconds, b.ComputeQuantile(1-1e-9))
	sum := start - seconds
	for _, tail := range b {
		if tail.decayRate == 0 {
			return math.Inf(1)
		}
		from := max(start, tail.logFactor/tail.decayRate)
		sum += tail.probability * (from - start + math.Exp(tail.logFactor-tail.decayRate*from)/tail.decayRate)
	}
	return sum
}

// Bounds are upper bounds for one playback of a video with FIFO queues and fixed probabilities.
// Deadline queues, feedback and hedges make the measured values lower.
type Bounds struct {
	// Overloaded reports that a source is at or over capacity. The times are then 0.
	Overloaded bool `json:"overloaded"`
	// MeanStartupSeconds and P99StartupSeconds bound the latency of one segment.
	MeanStartupSeconds float64 `json:"mean_startup_seconds"`
	P99StartupSeconds  float64 `json:"p99_startup_seconds"`
	// LateStartProbability bounds P(segment latency > StartupSeconds).
	LateStartProbability float64 `json:"late_start_probability"`
	// MeanStallSeconds bounds the total stall time, and StallProbability the chance of any stall.
	MeanStallSeconds float64 `json:"mean_stall_seconds"`
	StallProbability float64 `json:"stall_probability"`
}

// ComputeBounds returns the bounds for a video of segmentCount segments.
func ComputeBounds(sources []Source, segmentCount int) Bounds {
	latency := NewLatencyBound(sources)
	mean := latency.ComputeMeanExcess(0)
	if len(latency) == 0 || math.IsInf(mean, 1) || math.IsInf(latency.ComputeQuantile(0.01), 1) {
		return Bounds{Overloaded: true, LateStartProbability: 1, StallProbability: 1}
	}
	return Bounds{
		MeanStartupSeconds:   mean,
		P99StartupSeconds:    latency.ComputeQuantile(0.01),
		LateStartProbability: latency.ComputeTail(StartupSeconds),
		MeanStallSeconds:     float64(segmentCount) * latency.ComputeMeanExcess(video.SegmentSeconds),
		StallProbability:     min(1, float64(segmentCount)*latency.ComputeTail(video.SegmentSeconds)),
	}
}
