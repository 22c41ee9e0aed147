// Package prediction computes a scenario's capacity and stall bounds from the model alone.
package prediction

import (
	"cmp"
	"fmt"
	"io"
	"math"
	"slices"

	"github.com/dustin/go-humanize"

	"github.com/sovira/vodstore/internal/controller/planner"
	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/model"
	"github.com/sovira/vodstore/internal/model/policy"
	"github.com/sovira/vodstore/internal/tools/bench/scenario"
)

const (
	// lateFraction is the fraction of starts that may be late or refused at capacity.
	lateFraction = 0.01
	// convergenceLoad is the load at which the placement is optimized for the capacity estimate.
	convergenceLoad = 0.9
	// Without moves, capacity depends on which servers hold the most read videos. It is computed for
	// up to maxPlacements random placements, of at most placedVideoBudget videos together.
	maxPlacements, placedVideoBudget = 41, 20_000
	// The utilizations of the busiest servers up to which the comparison policies that respond to
	// queues start streams in time. They are fitted to runs (journal/capacity-prediction.md).
	rankedUtilization, readAllUtilization = 0.98, 0.87
)

// Prediction is the result for one scenario. It assumes no cache and no fault.
type Prediction struct {
	Policy  string `json:"policy"`
	Servers int    `json:"servers"`
	// RooflineViewers is the number of viewers that would keep every server busy.
	RooflineViewers float64 `json:"roofline_viewers"`
	// Efficiency is the smooth-stream capacity over the roofline, and Limit what determines it.
	Efficiency      float64 `json:"efficiency"`
	CapacityViewers float64 `json:"capacity_viewers"`
	Limit           string  `json:"limit"`
	// Efficiency is the median over Placements random placements. LowEfficiency and HighEfficiency
	// are the 5th and 95th percentiles.
	Placements     int     `json:"placements"`
	LowEfficiency  float64 `json:"low_efficiency"`
	HighEfficiency float64 `json:"high_efficiency"`

	// The remaining fields apply at Load, a fraction of the roofline.
	Load            float64      `json:"load"`
	PeakUtilization float64      `json:"peak_utilization"`
	ExtraBytes      int64        `json:"extra_copy_bytes"`
	Bounds          model.Bounds `json:"bounds"`
}

// Predict runs the planner on the fleet and the peak demand of s.
func Predict(s *scenario.Scenario, config planner.Config) (Prediction, error) {
	selected, err := policy.Parse(cmp.Or(s.Cluster.Policy, "full"))
	if err := cmp.Or(err, s.ValidateVideoCount()); err != nil {
		return Prediction{}, err
	}
	count := 1
	if !selected.Moves {
		var videoCount int
		for _, group := range s.Catalog.Groups {
			videoCount += group.Videos
		}
		count = min(max(placedVideoBudget/videoCount, 1), maxPlacements)
	}
	results := make([]Prediction, count)
	for index := range results {
		if results[index], err = predictPlacement(s, config, selected, uint64(index)); err != nil {
			return Prediction{}, err
		}
	}
	slices.SortFunc(results, func(a, b Prediction) int { return cmp.Compare(a.Efficiency, b.Efficiency) })
	median := results[count/2]
	median.Placements, median.LowEfficiency, median.HighEfficiency = count, results[count/20].Efficiency, results[count-1-count/20].Efficiency
	return median, nil
}

// predictPlacement returns the prediction for one random placement.
func predictPlacement(s *scenario.Scenario, config planner.Config, selected policy.Policy, placementSeed uint64) (Prediction, error) {
	fluid, err := newFluidCluster(s, config, selected, placementSeed)
	if err != nil {
		return Prediction{}, err
	}
	roofline := s.ComputeRoofline()
	result := Prediction{Policy: selected.Name, Servers: len(fluid.input.Servers), RooflineViewers: roofline * video.SegmentSeconds, Load: s.Load}

	fluid.runUntilConverged(s.Load * roofline)
	sources, segmentCount := fluid.listSources(selected)
	sources = scaleSources(sources, s.Load*roofline)
	for _, source := range sources {
		result.PeakUtilization = max(result.PeakUtilization, source.Load/source.Service.Rate())
	}
	result.Bounds, result.ExtraBytes = model.ComputeBounds(sources, segmentCount), fluid.planner.GetStatistics().ExtraBytes

	fluid.runUntilConverged(convergenceLoad * roofline)
	result.Efficiency, result.Limit = fluid.findCapacity(selected, roofline)
	result.CapacityViewers = result.Efficiency * result.RooflineViewers
	return result, nil
}

// findCapacity returns the highest smooth load of a cluster that has converged at convergenceLoad.
func (c *fluidCluster) findCapacity(selected policy.Policy, roofline float64) (load float64, limit string) {
	statistics := c.planner.GetStatistics()
	load, limit = convergenceLoad/statistics.PeakUtilization, "the busiest servers' read rates"
	switch {
	case selected.Selection == policy.SelectRanked:
		load *= rankedUtilization
	case selected.Selection == policy.SelectAll:
		load *= readAllUtilization
	case !selected.Feedback && !selected.Deadlines:
		sources, _ := c.listSources(selected)
		load, limit = model.FindRoot(0, 1, func(load float64) float64 {
			return math.Log(model.NewLatencyBound(scaleSources(sources, load*roofline)).ComputeTail(model.StartupSeconds)/lateFraction + 1e-300)
		}), "the bound on late starts"
	}
	if selected.Admission {
		viewers := roofline * video.SegmentSeconds
		if admitted := findOfferedViewers(viewers*convergenceLoad/max(statistics.AdmissionUsage, statistics.PeakUtilization)) / viewers; admitted < load {
			load, limit = admitted, "admission, with its reserve for a paused server"
		}
	}
	return load, limit
}

// findOfferedViewers returns the mean number of Poisson viewers of which a limit on concurrent
// viewers refuses lateFraction (Erlang's B formula).
func findOfferedViewers(limit float64) float64 {
	offered := model.FindRoot(0, 2*limit, func(offered float64) float64 {
		blocking := 1.0
		for count := 1.0; count <= limit; count++ {
			blocking = offered * blocking / (count + offered*blocking)
		}
		return blocking - lateFraction
	})
	return offered * (1 - lateFraction)
}

// listSources returns each server with the probability that a segment request of any video reads
// from it, and the mean number of segments of a requested video.
func (c *fluidCluster) listSources(selected policy.Policy) (sources []model.Source, segmentCount int) {
	sources = make([]model.Source, len(c.plan.Servers))
	var segments float64
	for _, active := range c.videos {
		segments += active.share * float64(active.placement.SegmentCount)
		for _, held := range c.planner.DescribeVideo(active.placement).Copies {
			probability := held.Probability * held.RangeShare
			switch selected.Selection {
			case policy.SelectData:
				probability = float64(1 - min(held.Copy.Fragment/video.DataFragments, 1))
			case policy.SelectUniform:
				probability = float64(video.DataFragments) / video.TotalFragments
			}
			sources[held.Copy.Node].Service = c.plan.Servers[held.Copy.Node].Service
			sources[held.Copy.Node].Probability += active.share * probability
		}
	}
	return slices.DeleteFunc(sources, func(source model.Source) bool { return source.Probability == 0 }), int(segments + 0.5)
}

// scaleSources returns sources with the loads that rate segment requests per second cause.
func scaleSources(sources []model.Source, rate float64) []model.Source {
	scaled := slices.Clone(sources)
	for index := range scaled {
		scaled[index].Load = rate * scaled[index].Probability
	}
	return scaled
}

// WriteText prints the prediction for a terminal.
func (p Prediction) WriteText(output io.Writer) error {
	bounds := "none: a server is at or over its capacity"
	if b := p.Bounds; !b.Overloaded {
		bounds = fmt.Sprintf("startup: mean <= %.3g s, p99 <= %.3g s, P(over %d s) <= %.3g\n          playback: mean stall <= %.3g s, P(any stall) <= %.3g",
			b.MeanStartupSeconds, b.P99StartupSeconds, model.StartupSeconds, b.LateStartProbability, b.MeanStallSeconds, b.StallProbability)
	}
	limit := p.Limit
	if p.Placements > 1 {
		limit += fmt.Sprintf("\n          (the median of %d random placements; 90%% of them give %.3f to %.3f)", p.Placements, p.LowEfficiency, p.HighEfficiency)
	}
	_, err := fmt.Fprintf(output, `Fleet:    %d servers, roofline %.0f viewers, policy %s, no cache
Capacity: %.0f viewers, efficiency %.3f, limited by %s
Load:     %.0f viewers, %.3f of the roofline; busiest server %.0f%%, extra copies %s
Bounds:   %s
          (for FIFO queues and fixed probabilities)
`, p.Servers, p.RooflineViewers, p.Policy, p.CapacityViewers, p.Efficiency, limit,
		p.Load*p.RooflineViewers, p.Load, 100*p.PeakUtilization, humanize.IBytes(uint64(p.ExtraBytes)), bounds)
	return err
}
