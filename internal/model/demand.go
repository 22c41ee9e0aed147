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

// DiskWork is what the read of one object caused on disks. It is zero for a hit in memory or flash.
type DiskWork struct {
	Operations int
	Bytes      int64
	// WindowLength is the number of consecutive objects that the operations covered, from this one on.
	WindowLength int
}
