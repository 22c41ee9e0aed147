package model

import "github.com/sovira/vodstore/internal/format/video"

// Plan is the planner's output. Its size is independent of the catalog's, and it is immutable.
type Plan struct {
	// ID distinguishes a new plan from a repetition of the previous one.
	ID      uint64
	Servers []ServerPlan // indexed by video.NodeID
	// GatewayCount is the number of gateways that reported demand.
	GatewayCount int
	// Budget applies to all videos together.
	Budget StartBudget
	// HotVideos lists the videos that have extra copies or many starts.
	HotVideos []HotVideo
}

// StartBudget limits the starts on all gateways together.
type StartBudget struct {
	// Headroom is the object reads per second that new streams may add.
	Headroom float64
	// OfferedRate is what the attempted starts of one second would add.
	OfferedRate float64
}

// ServerPlan is the plan for one storage node.
type ServerPlan struct {
	_            struct{} `cbor:",toarray"`
	Up           bool
	Service      Service
	Price        float64
	Load         float64 // planned reads per second
	UploadWeight float64 // relative chance of receiving a new fragment; 0 excludes the node
	// Headroom is the reads per second that new streams may add after the reserve for a pause.
	Headroom float64
}

// HotVideo is the budget of one version.
type HotVideo struct {
	Version video.Version
	Budget  StartBudget
}
