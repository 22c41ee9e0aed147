package report

import (
	"math"
	"slices"
	"time"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/model"
	"github.com/sovira/vodstore/internal/tools/bench/scenario"
)

var tailLatencies = []time.Duration{100 * time.Millisecond, 250 * time.Millisecond, 500 * time.Millisecond, time.Second, 2 * time.Second, 4 * time.Second}

// Findings are derived from the cluster's samples by Evaluate.
type Findings struct {
	// ReadsPerSegment is 8 without hedges, copies, coalescing and cache hits.
	ReadsPerSegment     float64  `json:"fragment_reads_per_segment"`
	OperationsPerPlayed float64  `json:"disk_operations_per_played_segment"`
	DiskMSPerPlayed     float64  `json:"disk_ms_per_played_segment"`
	DiskBytesPerPlayed  float64  `json:"disk_bytes_per_played_segment"`
	DiskTime            DiskTime `json:"disk_time"`
	// The admission usage is 1 where starts begin to be refused.
	MeanAdmissionUsage float64   `json:"mean_admission_usage"`
	MaxAdmissionUsage  float64   `json:"max_admission_usage"`
	HitRatios          HitRatios `json:"hit_ratios"`
	// CountsPerPlayed has the counts of playedCounters, for each played segment.
	CountsPerPlayed       map[string]float64 `json:"counts_per_played_segment,omitempty"`
	DiskBytesPerDelivered float64            `json:"disk_bytes_per_delivered_byte"`
	StoredRatio           float64            `json:"stored_bytes_per_uploaded_byte"`
	Moves                 int64              `json:"moves"`
	Repairs               int64              `json:"repairs"`
	// MeanUtilization and MaxUtilization are the servers' reads over their injected rates, or the
	// reported busy fractions of physical disks.
	MeanUtilization float64 `json:"mean_utilization"`
	MaxUtilization  float64 `json:"max_utilization"`
	// The estimator's errors are relative to the injected values.
	MeanError    EstimatorError `json:"mean_service_time_error"`
	ShiftError   EstimatorError `json:"shift_error"`
	ExpMeanError EstimatorError `json:"exp_mean_error"`
	Tails        []Tail         `json:"segment_latency_tails"`
}

// EstimatorError summarizes the absolute relative errors of one parameter over all servers.
type EstimatorError struct {
	Median float64 `json:"median"`
	Max    float64 `json:"max"`
}

// Tail compares the measured P(segment latency > Seconds) with the model's bound at the measured
// loads and service times. The bound is a theorem for FIFO queues and fixed probabilities only.
type Tail struct {
	Seconds  float64 `json:"seconds"`
	Measured float64 `json:"measured"`
	Bound    float64 `json:"bound"`
}

func (s *Server) getEstimatedService() model.Service {
	estimated := s.Estimated
	return scenario.ConvertToService(api.Injection{
		Channels: estimated.Channels, ShiftMS: estimated.ShiftMS, ExpMeanMS: estimated.ExpMeanMS, HiccupProbability: estimated.HiccupProbability, HiccupMS: estimated.HiccupMS,
	})
}

func (c *Cluster) summarizeError(getParameter func(model.Service) float64) EstimatorError {
	var errors []float64
	for _, server := range c.Servers {
		if injected := getParameter(scenario.ConvertToService(server.Injected)); injected > 0 {
			errors = append(errors, math.Abs(getParameter(server.getEstimatedService())/injected-1))
		}
	}
	if len(errors) == 0 {
		return EstimatorError{}
	}
	slices.Sort(errors)
	return EstimatorError{Median: errors[len(errors)/2], Max: errors[len(errors)-1]}
}

// evaluateEstimator does not apply to physical disks, whose times depend on seek order and opens.
func (c *Cluster) evaluateEstimator() {
	c.Findings.MeanError = c.summarizeError(model.Service.Mean)
	c.Findings.ShiftError = c.summarizeError(func(service model.Service) float64 { return service.Shift })
	c.Findings.ExpMeanError = c.summarizeError(func(service model.Service) float64 { return service.ExpMean })
}

func (c *Cluster) sumRates() (capacity, reads float64) {
	for _, server := range c.Servers {
		capacity += scenario.ConvertToService(server.Injected).Rate()
		reads += server.ReadsPerSecond
	}
	return capacity, reads
}

func (c *Cluster) computeSpareUse(window *Window) float64 {
	capacity, _ := c.sumRates()
	var used, spare float64
	for _, sample := range c.Samples {
		if sample.PendingCopies > 0 && sample.Seconds >= window.StartSeconds && sample.Seconds < window.EndSeconds {
			used += sample.BackgroundRate
			spare += capacity * max(0, 1-window.Summary.Efficiency)
		}
	}
	return divide(used, spare)
}

func (r *Report) evaluateCluster() {
	cluster, run := r.Cluster, &r.Windows[0]
	capacity, readRate := cluster.sumRates()
	findings := Findings{
		ReadsPerSegment: divide(readRate*run.EndSeconds, float64(run.Counts.SegmentLatency.Count())),
		MeanUtilization: divide(readRate, capacity),
	}
	if len(cluster.Samples) > 0 {
		last := cluster.Samples[len(cluster.Samples)-1]
		findings.StoredRatio, findings.Moves, findings.Repairs = divide(last.StoredBytes, cluster.UploadedBytes), last.Moves, last.Repairs
	}
	if cluster.Findings = findings; r.DiskCount > 0 {
		r.evaluateDisks()
	} else {
		r.evaluateTails(readRate)
		cluster.evaluateEstimator()
	}
}

func (r *Report) evaluateTails(readRate float64) {
	cluster, findings, run := r.Cluster, &r.Cluster.Findings, &r.Windows[0]
	// Averaged over the videos by their rates, a server's probability is its share of the reads.
	var sources []model.Source
	for _, server := range cluster.Servers {
		findings.MaxUtilization = max(findings.MaxUtilization, server.ReadsPerSecond/scenario.ConvertToService(server.Injected).Rate())
		if service := server.getEstimatedService(); service.IsMeasured() {
			sources = append(sources, model.Source{Service: service, Load: server.ReadsPerSecond, Probability: video.DataFragments * divide(server.ReadsPerSecond, readRate)})
		}
	}
	bound, latencies := model.NewLatencyBound(sources), &run.Counts.SegmentLatency
	for _, latency := range tailLatencies {
		findings.Tails = append(findings.Tails, Tail{latency.Seconds(), divide(latencies.CountAbove(latency), latencies.Count()), min(1, bound.ComputeTail(latency.Seconds()))})
	}
}
