package api

import "fmt"

// SheddingStatus tells how much load admitted streams give up under overload, and how much they could.
type SheddingStatus struct {
	// DefersFilling means that players are kept from buffering more than 30 s.
	DefersFilling bool `json:"defers_filling"`
	// MaxBitrate, in bit/s, is the limit to which adaptive players are lowered. It is 0 without one.
	MaxBitrate float64 `json:"max_bitrate"`
	// AdaptiveShare is the fraction of the ladders' players that are proven to follow such a limit.
	AdaptiveShare float64 `json:"adaptive_share"`
	// SheddableShare is the fraction of the disk time that those players' lowest rungs would save.
	SheddableShare float64 `json:"sheddable_share"`
	// Reserve is the fraction of its limit that admission keeps free now.
	Reserve float64 `json:"reserve"`
}

func (s SheddingStatus) String() string {
	state := "none"
	if s.MaxBitrate > 0 {
		state = fmt.Sprintf("players are limited to %.3g Mbit/s", s.MaxBitrate/1e6)
	} else if s.DefersFilling {
		state = "long buffers are not extended"
	}
	return fmt.Sprintf("%s; %.0f%% of the load can be shed, so the reserve is %.0f%%", state, 100*s.SheddableShare, 100*s.Reserve)
}
