package control

import (
	"time"

	"github.com/sovira/vodstore/internal/model"
	"github.com/sovira/vodstore/internal/video"
)

// Plan is the optimizer's output. Its size depends on the number of servers only.
type Plan struct {
	Servers []ServerPlan // indexed by video.NodeID
}

// ServerPlan is the plan for one storage node.
type ServerPlan struct {
	Up           bool
	Service      model.Service
	Price        float64
	Load         float64 // planned reads per second
	UploadWeight float64 // relative chance of receiving a new fragment; 0 excludes the node
}

// Demand is what one gateway observed during Interval.
type Demand struct {
	Interval time.Duration
	Videos   []VideoDemand
}

// VideoDemand is the demand for one version.
type VideoDemand struct {
	Reference        video.Reference
	Reads            uint32 // objects read from storage nodes
	Starts, Refusals uint32
}
