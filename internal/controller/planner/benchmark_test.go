package planner_test

import (
	"runtime"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/sovira/vodstore/internal/controller/planner"
	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/model"
)

const (
	scaleServerCount, scaleGatewayCount, scaleVideoCount, scaleSegmentCount = 1800, 70, 300_000, 150
	warmupStepCount                                                         = 15
)

// buildScaleReports returns the demand of one viewer for each video but the first, and the given ones.
func (s *simulation) buildScaleReports(hotVideos ...model.VideoDemand) []model.Demand {
	reports := make([]model.Demand, len(s.gateways))
	for index, placement := range s.placements[1:] {
		report := &reports[index%len(reports)]
		report.Source, report.Interval = uint64(index%len(reports)), time.Second
		report.Videos = append(report.Videos, model.VideoDemand{
			Reference: placement.Reference(), Delivered: model.CountUncached(float64(s.random.IntN(4) / 3)), Playing: model.CountUncached(0.25),
		})
	}
	reports[0].Videos = append(reports[0].Videos, hotVideos...)
	return reports
}

// runScaleStep returns the proposals of one step and its CPU time.
func (s *simulation) runScaleStep(reports []model.Demand) ([]planner.Proposal, time.Duration) {
	s.input.Now, s.input.Demand = s.input.Now.Add(time.Second), reports
	s.setUtilizations()
	start := getCPUTime()
	output := s.planner.Step(s.input)
	duration := getCPUTime() - start
	if len(output.Missing) > 0 {
		for _, placement := range s.placements {
			s.planner.SetPlacement(placement)
		}
	}
	return output.Proposals, duration
}

// getCPUTime returns the CPU time of this process, its garbage collector included.
func getCPUTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // fails only for invalid arguments
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// measureSteps reports the CPU time within Step alone, and the heap with all placements.
func (s *simulation) measureSteps(b *testing.B, runStep func() time.Duration) {
	var total, longest time.Duration
	for b.Loop() {
		duration := runStep()
		total, longest = total+duration, max(longest, duration)
	}
	runtime.GC()
	var memory runtime.MemStats
	runtime.ReadMemStats(&memory)
	statistics := s.planner.GetStatistics()
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(total.Seconds()/float64(b.N), "cpu-s/step")
	b.ReportMetric(longest.Seconds(), "longest-cpu-s")
	b.ReportMetric(float64(memory.HeapAlloc)/1e6, "heap-MB")
	b.ReportMetric(float64(statistics.ActiveVideos), "videos")
	b.ReportMetric(float64(statistics.ExtraCopies), "extra-copies")
	b.ReportMetric(statistics.PeakUtilization, "peak-utilization")
}

// BenchmarkStepWithCrowd plans for 1,800 servers, 300,000 active videos and a crowd of 50,000 viewers.
func BenchmarkStepWithCrowd(b *testing.B) {
	s := newSimulation(simulationConfig{"full", scaleServerCount, scaleGatewayCount, scaleVideoCount, scaleSegmentCount, 0.002, 0.005})
	crowd := model.VideoDemand{Reference: s.placements[0].Reference(), Delivered: model.CountUncached(12_500), Playing: model.CountUncached(12_500)}
	for index := range uint32(scaleSegmentCount) {
		crowd.Positions = append(crowd.Positions, model.ObjectReads{Index: index, Reads: 83})
	}
	runStep := func() time.Duration {
		proposals, duration := s.runScaleStep(s.buildScaleReports(crowd))
		for _, proposal := range proposals {
			s.completeProposal(proposal)
		}
		return duration
	}
	for range warmupStepCount {
		runStep()
	}
	s.measureSteps(b, runStep)
}

// BenchmarkStepInOutage is the worst case with 18 of 1,800 servers down, while repairs change 200 placements in each step.
func BenchmarkStepInOutage(b *testing.B) {
	const downCount, hotCount, repairsPerStep = 18, 40, 200
	s := newSimulation(simulationConfig{"full", scaleServerCount, scaleGatewayCount, scaleVideoCount, scaleSegmentCount, 0.001, 0.003})
	var hotVideos []model.VideoDemand
	for index, placement := range s.placements[1 : 1+hotCount] {
		// Each loses 4 servers and saturates its other 8, which are among the slowest.
		for fragment := range placement.Homes {
			placement.Homes[fragment].Node = video.NodeID(scaleServerCount - index*video.TotalFragments - fragment)
			if fragment < video.ParityFragments {
				placement.Homes[fragment].Node = video.NodeID(1 + (index+fragment)%downCount)
			}
		}
		hotVideos = append(hotVideos, model.VideoDemand{Reference: placement.Reference(), Delivered: model.CountUncached(450), Playing: model.CountUncached(450)})
	}
	repairIndex := 1 + hotCount
	runStep := func() time.Duration {
		proposals, duration := s.runScaleStep(s.buildScaleReports(hotVideos...))
		for _, proposal := range proposals {
			s.completeProposal(proposal)
		}
		for repairCount := 0; repairCount < repairsPerStep && repairIndex < len(s.placements); repairIndex++ {
			repairCount += s.repairOneHome(repairIndex)
		}
		return duration
	}
	for range warmupStepCount { // without the hot videos, which moves would take off their slow servers
		proposals, _ := s.runScaleStep(s.buildScaleReports())
		for _, proposal := range proposals {
			s.completeProposal(proposal)
		}
	}
	for index := range downCount {
		s.input.Servers[index].Up = false
	}
	for range warmupStepCount {
		runStep()
	}
	s.measureSteps(b, runStep)
}

// repairOneHome replaces a video's first home that is down, and returns the number of new copies.
func (s *simulation) repairOneHome(videoIndex int) int {
	placement := s.placements[videoIndex]
	fragment := slices.IndexFunc(placement.Homes[:], func(home video.Copy) bool { return !s.input.Servers[home.Node-1].Up })
	if fragment < 0 {
		return 0
	}
	target := placement.Homes[fragment]
	for !s.input.Servers[target.Node-1].Up || slices.ContainsFunc(placement.Homes[:], func(home video.Copy) bool { return home.Node == target.Node }) {
		target.Node = video.NodeID(1 + s.random.IntN(len(s.input.Servers)))
	}
	s.placements[videoIndex] = planner.Proposal{Kind: planner.MoveHome, Copy: target}.Apply(placement)
	s.planner.SetPlacement(s.placements[videoIndex])
	return 1
}
