package control

import (
	"time"

	"github.com/sovira/vodstore/internal/model"
	"github.com/sovira/vodstore/internal/video"
)

// Plan is the planner's output. Its size is independent of the catalog's, and it is immutable.
type Plan struct {
	Servers []ServerPlan // indexed by video.NodeID
	// GatewayCount is the number of gateways that reported demand.
	GatewayCount int
	// StartRate is the recent number of attempted starts per second on all gateways.
	StartRate float64
	// Headroom is the object reads per second that new streams may add in the whole cluster.
	Headroom float64
	// HotVideos lists the videos with extra copies, whose headroom depends on where viewers are.
	HotVideos []HotVideo
}

// ServerPlan is the plan for one storage node.
type ServerPlan struct {
	_            struct{} `cbor:",toarray"`
	Up           bool
	Service      model.Service
	Price        float64
	Load         float64 // planned reads per second
	UploadWeight float64 // relative chance of receiving a new fragment; 0 excludes the node
	// Headroom is the reads per second that new streams may add after the reserve for a pause.
	Headroom float64
}

// HotVideo is the object reads per second that new streams of one version may add.
type HotVideo struct {
	Version  video.Version
	Headroom float64
}

// Demand is what one gateway observed during Interval.
type Demand struct {
	Interval time.Duration
	Videos   []VideoDemand
}

// VideoDemand is the demand for one version.
type VideoDemand struct {
	_         struct{} `cbor:",toarray"`
	Reference video.Reference
	Reads     uint32 // objects read from storage nodes
	// DueReads counts the reads, of this or an earlier interval, whose deadline was in this
	// interval. Unlike Reads it excludes the burst that fills a new viewer's buffer.
	DueReads         uint32
	Starts, Refusals uint32
	// AdmittedRate is the object reads per second that the Starts are expected to add.
	AdmittedRate float32
	// Positions divides Reads by object. Only the gateway's most read videos have it.
	Positions []ObjectReads
}

// ObjectReads is the number of reads of one object.
type ObjectReads struct {
	_            struct{} `cbor:",toarray"`
	Index, Reads uint32
}
