package control

import (
	"math"
	"time"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/model"
)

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
	Service      model.Service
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

// Demand is what one gateway observed during Interval.
type Demand struct {
	Source   uint64 // identifies the gateway process
	Interval time.Duration
	Videos   []VideoDemand
	Viewers  ViewerProfile
}

// ViewerProfile describes the viewers that caused the reads of all videos.
type ViewerProfile struct {
	// BufferSeconds is the sum of the reads' times until they are played.
	BufferSeconds float64
	// RemainingCounts[i] counts the reads that are at most GetRemainingLimit(i) before their video's end.
	RemainingCounts [32]float64
}

// GetRemainingLimit returns the upper limit, in seconds, of one class of RemainingCounts.
func GetRemainingLimit(class int) float64 { return 4 * math.Exp2(float64(class)/2) }

// AddRead counts a read that is played in bufferSeconds and remainingSeconds before the end.
func (p *ViewerProfile) AddRead(bufferSeconds, remainingSeconds float64) {
	p.BufferSeconds += bufferSeconds
	class := math.Ceil(2 * math.Log2(max(remainingSeconds/4, 1)))
	p.RemainingCounts[min(int(class), len(p.RemainingCounts)-1)]++
}

// VideoDemand is the demand for one version.
type VideoDemand struct {
	_         struct{} `cbor:",toarray"`
	Reference video.Reference
	Reads     uint32 // objects read from storage nodes
	// PlaybackRate is the objects per second that are being played, of those read from storage.
	// Unlike Reads it excludes the burst that fills a new viewer's buffer.
	PlaybackRate float32
	// AdmittedRate and RefusedRate are the object reads per second that the interval's admitted
	// starts will add, and that its refused starts would have added.
	AdmittedRate, RefusedRate float32
	// Positions divides Reads by object. Only the gateway's most read videos have it.
	Positions []ObjectReads
}

// ObjectReads is the number of reads of one object.
type ObjectReads struct {
	_            struct{} `cbor:",toarray"`
	Index, Reads uint32
}
