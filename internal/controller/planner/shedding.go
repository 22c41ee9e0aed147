package planner

import (
	"cmp"
	"math"
	"slices"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/model"
)

const (
	// Streams are probed from probeUtilization, so that the evidence is ready before the reserve refuses a start.
	probeUtilization = 0.25
	// Probes aim at probeCount results, which age with probeTimeConstantSeconds. maxProbeShare of the streams
	// cost about 0.5% of the bitrate.
	probeCount, probeTimeConstantSeconds, maxProbeShare = 150, 600, 0.03
	// confidenceScore is the width of a confidence bound, in standard deviations.
	confidenceScore = 2
	// No limit is set once fewer than minAdaptiveShare of the players are known to adapt.
	minAdaptiveShare = 0.2
	// The reserve falls by creditedShare of the sheddable load, because switches cost disk time too. minReserveShare
	// of it remains for the time in which players react.
	creditedShare, minReserveShare = 0.35, 0.25

	// deferralCongestion is below targetCongestion, because deferring costs no bitrate.
	deferralCongestion = 0.6
	// The level rises above targetCongestion, at once by proportionalGain and then by 1 in riseSeconds, for an excess
	// of 1. Below it the level falls by 1 in fallSeconds, and in idleFallSeconds for idle disks.
	targetCongestion, proportionalGain        = 0.9, 0.3
	riseSeconds, fallSeconds, idleFallSeconds = 20, 35, 10
	// From limitLevel to 1, the limit falls from maxBitrateFactor to minBitrateFactor times the mean bitrate.
	limitLevel, maxBitrateFactor, minBitrateFactor = 0.1, 2.5, 0.25

	trafficTimeConstantSeconds, bitrateTimeConstantSeconds, returnTimeConstantSeconds = 30, 60, 120
	// Players have recovered from a limit once their mean bitrate is within bitrateTolerance of that before it.
	bitrateTolerance = 0.05
)

// shedding decides how much load the gateways shed, and how much of the reserve that replaces (docs/design.md).
type shedding struct {
	model.SheddingState
	hasReports bool
	// ladders is a moving sum of the reports, and readCount that of all videos' reads.
	ladders   model.LadderTraffic
	readCount float64
	// returningShare is the load that has been shed, over the present one. It falls slowly, because players have buffered the lower rungs.
	returningShare float64
}

// planShedding sets the Shedding of the plan and of the statistics.
func (p *Planner) planShedding(reports []model.Demand, elapsed float64) {
	s, status := &p.shedding, &p.statistics.Shedding
	if status.Reserve = p.computeUnshedReserve(); !p.policy.Shedding {
		return
	}
	s.addReports(reports, p.videos.readRate, elapsed)
	congestion, idleShare := p.measureCongestion()
	level := s.updateLevel(congestion, idleShare, elapsed)
	lowerBound, upperBound := estimateAdaptiveShare(s.Probes, s.Controls)
	status.DefersFilling = level > 0 || congestion > deferralCongestion
	if level > limitLevel && upperBound >= minAdaptiveShare {
		s.IsLowered = true
		status.MaxBitrate = s.MeanBitrate * maxBitrateFactor * math.Pow(minBitrateFactor/maxBitrateFactor, (level-limitLevel)/(1-limitLevel))
	}
	if video.DataFragments*p.totals.presentLoad > probeUtilization*p.fleet.totalCapacity && p.config.AdmissionReserve > 0 {
		status.ProbeShare = s.computeProbeShare()
	}
	status.State = s.SheddingState
	p.plan.Shedding = status.SheddingPlan

	computeLoadShare := func(byteCount float64) float64 { return p.fleet.unit.perByte * byteCount / (s.readCount + 1) }
	status.AdaptiveShare, status.SheddableShare = lowerBound, lowerBound*min(1, computeLoadShare(s.ladders.SheddableBytes))
	reserve := max(minReserveShare*status.Reserve, status.Reserve-creditedShare*status.SheddableShare)
	// The bitrate that players have given up returns, so it leaves no room for more viewers.
	returningBytes := s.ladders.DiskBytes * max(0, s.MeanBitrate/max(s.ladders.GetMeanBitrate(), 1)-1)
	s.returningShare = max(computeLoadShare(returningBytes), s.returningShare*math.Exp(-elapsed/returnTimeConstantSeconds))
	status.Reserve = reserve + (1-reserve)*s.returningShare/(1+s.returningShare)
}

// measureCongestion returns the servers' mean backlog over that of an overload, and their idle time. One
// server's congestion counts up to 2.
func (p *Planner) measureCongestion() (congestion, idleShare float64) {
	tolerable := p.computeTolerableBacklog()
	for node, capacity := range p.fleet.capacities {
		weight := capacity / max(p.fleet.totalCapacity, 1e-9)
		congestion += weight * min(p.fleet.backlogs[node]/tolerable, 2)
		idleShare += weight * max(0, 1-p.fleet.nodes[node].Status.Utilization)
	}
	return congestion, idleShare
}

func (s *shedding) addReports(reports []model.Demand, readRate, elapsed float64) {
	if !s.hasReports && len(reports) > 0 {
		s.hasReports, s.SheddingState = true, slices.MaxFunc(reports, func(a, b model.Demand) int {
			return cmp.Compare(a.Shedding.PlannedState.MeanBitrate, b.Shedding.PlannedState.MeanBitrate) // It is 0 after a gateway's restart.
		}).Shedding.PlannedState
	}
	trafficGain, probeGain := computeGain(elapsed, trafficTimeConstantSeconds), computeGain(elapsed, probeTimeConstantSeconds)
	s.readCount += readRate*elapsed - trafficGain*s.readCount
	s.ladders.Add(s.ladders, -trafficGain)
	s.Probes.Add(s.Probes, -probeGain)
	s.Controls.Add(s.Controls, -probeGain)
	for i := range reports {
		s.ladders.Add(reports[i].Shedding.Ladders, 1)
		s.Probes.Add(reports[i].Shedding.Probes, 1)
		s.Controls.Add(reports[i].Shedding.Controls, 1)
	}
	if mean := s.ladders.GetMeanBitrate(); !s.IsLowered || s.Level == 0 && mean > (1-bitrateTolerance)*s.MeanBitrate {
		s.MeanBitrate, s.IsLowered = mean, false
	} else if s.Level == 0 {
		s.MeanBitrate += computeGain(elapsed, bitrateTimeConstantSeconds) * (mean - s.MeanBitrate)
	}
}

// updateLevel is a proportional-integral controller of the congestion. Level is the integral part of its result.
func (s *shedding) updateLevel(congestion, idleShare, elapsed float64) float64 {
	excess := congestion - targetCongestion
	if excess > 0 {
		s.Level = min(s.Level+elapsed*excess/riseSeconds, 1)
	} else {
		s.Level = max(s.Level+elapsed*(excess/fallSeconds-idleShare/idleFallSeconds), 0)
	}
	return min(s.Level+proportionalGain*max(0, excess), 1)
}

// computeProbeShare returns the share that collects the missing results within a minute, and replaces those that age.
func (s *shedding) computeProbeShare() float64 {
	rate := max(0, probeCount-s.Probes.Total)/60 + probeCount/float64(probeTimeConstantSeconds)
	streamCount := s.ladders.Seconds / trafficTimeConstantSeconds
	return min(rate*model.ProbeDuration.Seconds()/(streamCount+1), maxProbeShare)
}

// estimateAdaptiveShare returns confidence bounds on the fraction of the players that lower their rung because of a
// signal. The controls give the fraction that would have done so anyway.
func estimateAdaptiveShare(probes, controls model.ProbeCounts) (lowerBound, upperBound float64) {
	// These are the estimates of Agresti and Coull.
	estimate := func(counts model.ProbeCounts) (share, variance float64) {
		total := counts.Total + confidenceScore*confidenceScore
		share = (counts.Lowered + confidenceScore*confidenceScore/2) / total
		return share, share * (1 - share) / total
	}
	probeShare, probeVariance := estimate(probes)
	controlShare, controlVariance := estimate(controls)
	// The players that keep their rung in a probe, over those that keep it anyway, are the ones that ignore signals.
	ignoringShare := (1 - probeShare) / (1 - controlShare)
	margin := confidenceScore * math.Sqrt(probeVariance+ignoringShare*ignoringShare*controlVariance) / (1 - controlShare)
	return max(0, 1-ignoringShare-margin), min(1, 1-ignoringShare+margin)
}
