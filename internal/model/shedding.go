package model

import "time"

// ProbeDuration is the time that a player has to lower its rung in a probe.
const ProbeDuration = 32 * time.Second

// SheddingPlan tells gateways how much load to shed. The zero value sheds and probes nothing.
type SheddingPlan struct {
	// DefersFilling keeps players from extending a long buffer.
	DefersFilling bool `cbor:",omitempty"`
	// MaxBitrate is the highest rung, in bit/s, that players should choose. 0 means no limit.
	MaxBitrate float64 `cbor:",omitempty"`
	// ProbeShare is the fraction of the ladders' streams that should be in a probe at any time.
	ProbeShare float64 `cbor:",omitempty"`
	// State returns in the gateways' reports, from which a new leader continues.
	State SheddingState
}

// SheddingState is what the planner has learned over minutes.
type SheddingState struct {
	_ struct{} `cbor:",toarray"`
	// Level is from 0, for no shedding, to 1, for the lowest rungs.
	Level float64
	// MeanBitrate is that of the ladders. While IsLowered, it is that before the limit.
	MeanBitrate float64
	IsLowered   bool
	// Probes and Controls are moving sums of the reports.
	Probes, Controls ProbeCounts
}

// SheddingReport is what a gateway observed since its previous report.
type SheddingReport struct {
	Ladders LadderTraffic
	// Probes were signaled to leave their rung. Controls were observed in the same way, without a signal.
	Probes, Controls ProbeCounts
	// PlannedState is that of the plan in force.
	PlannedState SheddingState
}

// LadderTraffic is that of the ladders' streams which a signal reaches.
type LadderTraffic struct {
	_ struct{} `cbor:",toarray"`
	// Seconds and Bits are the requested video.
	Seconds, Bits float64
	// DiskBytes were read for it, of which the lowest rungs would have saved SheddableBytes.
	DiskBytes, SheddableBytes float64
}

// Add adds factor times other.
func (t *LadderTraffic) Add(other LadderTraffic, factor float64) {
	t.Seconds, t.Bits = t.Seconds+factor*other.Seconds, t.Bits+factor*other.Bits
	t.DiskBytes, t.SheddableBytes = t.DiskBytes+factor*other.DiskBytes, t.SheddableBytes+factor*other.SheddableBytes
}

// GetMeanBitrate is in bit/s. It approaches 0 for under a minute of video, whose mean would be noise.
func (t *LadderTraffic) GetMeanBitrate() float64 { return t.Bits / max(t.Seconds, 60) }

// ProbeCounts counts the streams that were observed for ProbeDuration, and those of them that chose a lower rung.
type ProbeCounts struct {
	_              struct{} `cbor:",toarray"`
	Total, Lowered float64
}

// Add adds factor times other.
func (c *ProbeCounts) Add(other ProbeCounts, factor float64) {
	c.Total, c.Lowered = c.Total+factor*other.Total, c.Lowered+factor*other.Lowered
}

// SheddingStatus is the state of shedding, for operators.
type SheddingStatus struct {
	SheddingPlan
	// AdaptiveShare is a lower confidence bound on the fraction of the ladders' players that follow a signal.
	AdaptiveShare float64
	// SheddableShare is the fraction of the disk time that those players' lowest rungs would save.
	SheddableShare float64
	// Reserve is the fraction of its limit that admission keeps free now.
	Reserve float64
}
