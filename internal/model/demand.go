package model

import (
	"math"
	"time"

	"github.com/sovira/vodstore/internal/format/video"
)

// Demand is what one gateway observed during Interval.
type Demand struct {
	Source   uint64 // identifies the gateway process
	Interval time.Duration
	// Videos has another key than in v0.4.0, whose elements have another format.
	Videos     []VideoDemand `cbor:"VideoTraffic"`
	Viewers    ViewerProfile
	Viewing    *Viewing `cbor:",omitempty"` // nil without traffic
	CacheBytes int64    // the capacity of the gateway's segment cache
	Streams    StreamCounts
	Reads      ReadProfile
	Shedding   SheddingReport `cbor:",omitzero"`
	// UnpairedMisses[i] is the part of Videos[i].Playing.Misses in video runs, minus that in auxiliary runs. It is 0 for
	// a video without separate audio, and covers only the first entries.
	UnpairedMisses []float32 `cbor:",omitempty"`
	// ObjectBytes[i] is demand.EstimateObjectBytes of Videos[i]. Gateways of v0.8.0 omit it.
	ObjectBytes []float32 `cbor:",omitempty"`
}

// ReadProfile describes the reads of all videos.
type ReadProfile struct {
	// WindowWeight is the sum of the square roots of the sizes of the blocks that disks read in windows.
	WindowWeight float64
	// DiskReplicas is the part of the disk work that read replicas caused.
	DiskReplicas Traffic
	// DiskAlternatives is the part of DiskReplicas that another replica could have served.
	DiskAlternatives Traffic
	// FlashReplicaObjects counts the objects that read replicas served from flash.
	FlashReplicaObjects float64
	// FlashReplicas has the count, as Misses, and the size of those objects. FlashAlternatives is the part that another
	// replica could have served. Gateways of v0.7.0 report neither.
	FlashReplicas, FlashAlternatives Traffic `cbor:",omitzero"`
	// These count the objects after their videos' first eighth that were read from flash and from disks.
	LaterFlashObjects, LaterMisses float64
}

// Add adds factor times other.
func (p *ReadProfile) Add(other ReadProfile, factor float64) {
	p.WindowWeight += factor * other.WindowWeight
	p.DiskReplicas.Add(other.DiskReplicas, float32(factor))
	p.DiskAlternatives.Add(other.DiskAlternatives, float32(factor))
	p.FlashReplicaObjects += factor * other.FlashReplicaObjects
	p.FlashReplicas.Add(other.FlashReplicas, float32(factor))
	p.FlashAlternatives.Add(other.FlashAlternatives, float32(factor))
	p.LaterFlashObjects += factor * other.LaterFlashObjects
	p.LaterMisses += factor * other.LaterMisses
}

// AddWork counts one read at position, a fraction of its video's duration.
func (p *ReadProfile) AddWork(work DiskWork, position float64) {
	if work.WindowLength > 1 {
		p.WindowWeight += math.Sqrt(float64(work.Operations*work.WindowLength) * float64(work.Bytes))
	}
	traffic, flashObjects := work.CountTraffic(), work.FlashShare*float64(work.WindowLength)
	var hit Traffic
	if work.HitBytes > 0 {
		hit = Traffic{Misses: 1, Bytes: float32(work.HitBytes)}
	}
	if work.IsReplica {
		p.DiskReplicas.Add(traffic, 1)
		p.FlashReplicas.Add(hit, 1)
		p.FlashReplicaObjects += flashObjects
	}
	if work.HasAlternative {
		p.DiskAlternatives.Add(traffic, 1)
		p.FlashAlternatives.Add(hit, 1)
	}
	if position > 1.0/8 {
		p.LaterFlashObjects, p.LaterMisses = p.LaterFlashObjects+flashObjects, p.LaterMisses+float64(traffic.Misses)
	}
}

// StreamCounts describes the streams that request segments regularly.
type StreamCounts struct {
	Active int
	// NetDepartures counts those that stopped before their videos' ends, because their viewers have paused or
	// left, minus those that began without a start, after a pause or on another gateway.
	NetDepartures int
	// Exits counts those of the departures whose players have closed their connections, and so have not paused.
	Exits int `cbor:",omitempty"`
	// SettledActive omits the streams near their starts or their videos' ends, whose exits change with the
	// arrivals. SettledDepartures counts those that stopped, and subtracts nothing.
	SettledActive, SettledDepartures int `cbor:",omitempty"`
	// These are Active and NetDepartures with each stream weighted by its video's miss ratio.
	UncachedActive, UncachedDepartures float64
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

// VideoDemand is the demand for one version. The rate of a start is the objects per second that
// its viewer will request.
type VideoDemand struct {
	_         struct{} `cbor:",toarray"`
	Reference video.Reference
	// Delivered counts the interval's traffic.
	Delivered Traffic
	// Playing is the traffic per second, counted while it is played and not when it is delivered. It
	// therefore excludes the burst that fills a buffer.
	Playing Traffic
	// Playing lacks the viewers who have only just started, and those who wait for an overdue object.
	StartingRate, WaitingRate float32
	// OfferedRate is that of the interval's attempted starts, and AdmittedRate that of its admitted ones.
	OfferedRate, AdmittedRate float32
	// Positions divides Delivered.Misses by object. Only the gateway's most read videos have it.
	Positions []ObjectReads
}

// Traffic is an amount of requests with the disk work that they caused.
type Traffic struct {
	_ struct{} `cbor:",toarray"`
	// Requests counts the objects that viewers requested, and Misses those that disks read.
	Requests, Misses  float32
	Operations, Bytes float32
}

// CountUncached returns the traffic of requests that each need one operation for each fragment.
func CountUncached(requests float64) Traffic {
	return Traffic{Requests: float32(requests), Misses: float32(requests), Operations: video.DataFragments * float32(requests)}
}

// Add adds factor times other.
func (t *Traffic) Add(other Traffic, factor float32) {
	t.Requests += factor * other.Requests
	t.Misses += factor * other.Misses
	t.Operations += factor * other.Operations
	t.Bytes += factor * other.Bytes
}

// ObjectReads is the number of reads of one object.
type ObjectReads struct {
	_            struct{} `cbor:",toarray"`
	Index, Reads uint32
}

// DiskWork is what the read of one object caused on disks. A hit in memory or flash has no operations.
type DiskWork struct {
	Operations int
	Bytes      int64
	// WindowLength is the number of consecutive objects that the operations covered, from this one on.
	WindowLength int
	// IsReplica means that a read replica served the objects.
	IsReplica bool
	// HasAlternative means that another replica has the objects too.
	HasAlternative bool
	// FlashShare is the fraction of the copies that were read from flash.
	FlashShare float64
	// HitBytes is the size of an object that flash has served alone, or else 0.
	HitBytes int64 `cbor:",omitempty"`
	// Delay is set if the read was slow.
	Delay *ReadDelay `cbor:",omitempty"`
}

// CountTraffic returns the work as traffic without requests.
func (w DiskWork) CountTraffic() Traffic {
	missedShare := float32(min(w.Operations, video.DataFragments)) / video.DataFragments
	if w.IsReplica {
		missedShare = float32(min(w.Operations, 1))
	}
	return Traffic{Misses: missedShare * float32(max(w.WindowLength, 1)), Operations: float32(w.Operations), Bytes: float32(w.Bytes)}
}
