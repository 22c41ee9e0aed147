package model

import (
	"math"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/format/video"
)

// Plan is the planner's output. Its size is independent of the catalog's, and it is immutable.
//
// A server's load is disk time per second, in units of its mean operation. A video's load is in
// reads per second, where a read is one such unit on each of 8 servers.
type Plan struct {
	// ID distinguishes a new plan from a repetition of the previous one.
	ID        uint64
	Servers   []ServerPlan // indexed by video.NodeID
	Admission AdmissionPlan
	Shedding  SheddingPlan `cbor:",omitzero"`
}

// ServerPlan is the plan for one storage node.
type ServerPlan struct {
	_            struct{} `cbor:",toarray"`
	Up           bool
	Service      Service
	Price        float64
	Load         float64
	UploadWeight float64 // relative chance of receiving a new fragment; 0 excludes the node
	// Headroom is the load that new streams may add after the reserve for a pause.
	Headroom float64
}

// AdmissionPlan limits the starts on all gateways together.
type AdmissionPlan struct {
	// GatewayCount is the number of gateways that reported demand. With 0 the plan has no budgets.
	GatewayCount int
	// Budget applies to all videos together.
	Budget StartBudget
	// SizeCost scales Budget.Cost for a video with larger objects than the present viewers read.
	SizeCost SizeCost `cbor:",omitzero"`
	// HotVideos lists the videos that have extra copies, many viewers or many starts.
	HotVideos []HotVideo
	// RequestUtilization is the forecast utilization for each requested object per second.
	// It keeps gateways from counting on a passing hit ratio while there is no controller.
	RequestUtilization float64
	// LastingHeadroom is Budget.Headroom without the limit on the starts whose first reads fit into the queues at once.
	LastingHeadroom float64
	// LimitingResource is what a start lacks that does not fit Budget. Empty means api.ResourceDisks.
	LimitingResource api.Resource `cbor:",omitempty"`
}

// SaturatedUtilization is that from which a server may be the cause of late segments.
const SaturatedUtilization = 0.9

// ExplainLateness returns the cause of late segments on a gateway with spare CPU time, given that
// busyCount of serverCount servers are saturated or down.
func ExplainLateness(busyCount, serverCount int) api.Resource {
	switch {
	case 2*busyCount > serverCount:
		return api.ResourceDisks
	case busyCount > 0:
		return api.ResourceServers
	default:
		return api.ResourceNetwork
	}
}

// StartBudget is the load that new streams may add.
type StartBudget struct {
	Headroom float64
	// Cost is the expected reads for each object that a new viewer requests.
	Cost float64
	// OfferedLoad is what the attempted starts of one second would add.
	OfferedLoad float64
}

// SizeCost describes the objects that disks read for the present viewers. With the zero value, all objects cost the same.
type SizeCost struct {
	// ObjectBytes is the mean of demand.EstimateObjectBytes.
	ObjectBytes float64
	// TransferShare is the fraction of the disk time that is proportional to the bytes.
	TransferShare float64
	// WindowLength is the mean number of objects in one operation.
	WindowLength float64
}

// ComputeFactor returns the cost of an object of objectBytes over the mean cost. It is at least 1, because the
// first reads of any start take an operation, and because the size of a ladder's objects is only an estimate.
func (c SizeCost) ComputeFactor(objectBytes float64) float64 {
	if c.ObjectBytes <= 0 || objectBytes <= c.ObjectBytes {
		return 1
	}
	sizeRatio := objectBytes / c.ObjectBytes
	// A window's length falls with the square root of its objects' size, down to one object.
	operationRatio := min(math.Sqrt(sizeRatio), max(c.WindowLength, 1))
	return c.TransferShare*sizeRatio + (1-c.TransferShare)*operationRatio
}

// PlanSeconds is the time in which a plan's headroom may be used up.
const PlanSeconds = 1.25

// ExpectStarts raises OfferedLoad toward load, so that each gateway allows for chance among those starts.
// It stops where gateways would admit only a fraction of them.
func (b StartBudget) ExpectStarts(load float64) StartBudget {
	b.OfferedLoad = max(b.OfferedLoad, min(load, b.Headroom/PlanSeconds))
	return b
}

// HotVideo holds the budgets of one version.
type HotVideo struct {
	Version video.Version
	// Budget is that of the video's own servers. It is zero while the planner lacks the placement.
	Budget StartBudget
	// ClusterCost replaces the Cost of AdmissionPlan.Budget.
	ClusterCost float64
	// CachedHeadroom is the load that a video which caches serve may add without any headroom.
	CachedHeadroom float64
}
