package planner

import (
	"slices"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/model"
	"github.com/sovira/vodstore/internal/model/optimizer"
	"github.com/sovira/vodstore/internal/platform/parallel"
)

// DescribeVideo returns the probabilities and bounds of any video, active or not. The probability
// of a copy is the mean over the reads of the objects that it holds.
func (p *Planner) DescribeVideo(placement *video.Placement) VideoReport {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	var report VideoReport
	placement, _ = omitReplicas(placement)
	copies := placement.ListCopies()
	for _, held := range copies {
		report.Copies = append(report.Copies, CopyReport{Copy: held})
	}
	if !p.fleet.containsPlacement(placement) {
		return report
	}
	var positions []float64
	if state := p.videos.byVersion[placement.Version]; state != nil {
		report.ReadRate, positions = state.readRate, state.positions
	}
	nodeProbabilities := map[video.NodeID]float64{}
	for _, flow := range appendFlows(nil, placement, positions, 1, 0) {
		flow.VisitProbabilities(p.weights, func(index int, node video.NodeID, probability float64) {
			if index >= video.TotalFragments {
				index = slices.Index(copies, flow.Extras[index-video.TotalFragments])
			}
			report.Copies[index].RangeShare += flow.Rate
			report.Copies[index].Probability += flow.Rate * probability
			nodeProbabilities[node] += flow.Rate * probability
		})
	}
	for i := range report.Copies {
		entry := &report.Copies[i]
		server := p.plan.Servers[entry.Copy.Node]
		if entry.RangeShare > 0 {
			entry.Probability /= entry.RangeShare
		}
		if server.Up {
			entry.Utilization = server.Load / server.Service.Rate()
		}
	}
	var sources []model.Source
	for node, probability := range nodeProbabilities {
		if server := p.plan.Servers[node]; probability > 1e-9 {
			sources = append(sources, model.Source{Service: server.Service, Load: server.Load, Probability: probability})
		}
	}
	report.Bounds = model.ComputeBounds(sources, placement.SegmentCount)
	return report
}

// GetStatistics returns the summary of the last step.
func (p *Planner) GetStatistics() Statistics {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.statistics
}

func (p *Planner) computeStatistics(balance *optimizer.Balance) Statistics {
	statistics := Statistics{ActiveVideos: len(p.videos.states), PeakUtilization: balance.GetPeakUtilization()}
	for _, state := range parallel.Filter(p.videos.states, func(state *videoState) bool { return state.placement != nil && len(state.placement.Extras) > 0 }) {
		statistics.ExtraCopies += len(state.placement.Extras)
		for _, extra := range state.placement.Extras {
			statistics.ExtraBytes += computeCopyBytes(state.placement, extra.Range)
		}
	}
	return statistics
}
