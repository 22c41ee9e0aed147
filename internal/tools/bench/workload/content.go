// Package workload turns a scenario into seeded videos and viewing sessions. It does no I/O.
package workload

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/sovira/vodstore/internal/tools/bench/scenario"
)

// InitSegment is the index of a ladder rendition's initialization segment.
const InitSegment = -1

// initSegmentBytes is the unscaled size of an initialization segment.
const initSegmentBytes = 1000

// Video is a synthetic video whose content is a function of its ID.
type Video struct {
	ID           string
	SegmentCount int
	// Renditions has one entry, or a ladder's rungs in ascending order followed by its audio.
	Renditions []Rendition
	// StartShare is the video's share of the ordinary starts. It receives those of Weight videos of
	// the fleet's part of the library, which is 1 unless it is in the tail of a scenario.Sample.
	StartShare, Weight float64
}

// Rendition is a sequence of segments of equal size.
type Rendition struct {
	SegmentBytes int
	initBytes    int
	contentSeed  uint64
}

// NewVideo returns the video with the given name in the catalog of s, with the median bitrate.
func NewVideo(s *scenario.Scenario, name string, length time.Duration) *Video {
	return newVideoAtQuantile(s, name, length, 0.5)
}

func newVideoAtQuantile(s *scenario.Scenario, name string, length time.Duration, bitrateQuantile float64) *Video {
	created := &Video{ID: GetIDPrefix(s) + name, SegmentCount: scenario.CountSegments(length), Weight: 1}
	addRendition := func(segmentBytes int) {
		seed := xxh3.HashString(created.ID) + uint64(len(created.Renditions))
		created.Renditions = append(created.Renditions, Rendition{segmentBytes, int(s.ScaleBytes(initSegmentBytes)), seed})
	}
	switch catalog := &s.Catalog; {
	case catalog.Ladder != nil:
		for _, bitrate := range catalog.Bitrates {
			addRendition(s.ComputeSegmentBytes(bitrate.Mbps))
		}
		addRendition(s.ComputeSegmentBytes(catalog.Ladder.AudioMbps))
	case len(catalog.Bitrates) > 0:
		addRendition(s.ComputeSegmentBytes(catalog.Bitrates[newBitrateDistribution(s).findIndex(bitrateQuantile)].Mbps))
	default:
		addRendition(catalog.SegmentBytes)
	}
	return created
}

// GetIDPrefix returns the prefix of every video ID of s.
func GetIDPrefix(s *scenario.Scenario) string { return fmt.Sprintf("bench-%d-", s.Seed) }

// IsLadder reports whether the video is a packaged HLS directory.
func (v *Video) IsLadder() bool { return len(v.Renditions) > 1 }

// GetSize returns the size of a segment.
func (r *Rendition) GetSize(index int) int {
	if index == InitSegment {
		return r.initBytes
	}
	return r.SegmentBytes
}

// GenerateSegment returns the content of a segment, in buffer if that is large enough.
func (r *Rendition) GenerateSegment(buffer []byte, index int) []byte {
	segment := slices.Grow(buffer[:0], r.GetSize(index))[:r.GetSize(index)]
	var generator rand.PCG
	generator.Seed(r.contentSeed, uint64(index))
	rest := segment
	for ; len(rest) >= 8; rest = rest[8:] {
		binary.LittleEndian.PutUint64(rest, generator.Uint64())
	}
	for offset := range rest {
		rest[offset] = byte(generator.Uint64())
	}
	return segment
}
