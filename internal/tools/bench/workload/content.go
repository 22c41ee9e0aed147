// Package workload turns a scenario into seeded videos and viewing sessions. It does no I/O.
package workload

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"io"
	"math/rand/v2"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/sovira/vodstore/internal/tools/bench/scenario"
)

// Video is a synthetic video whose content is a function of its ID.
type Video struct {
	ID           string
	SegmentCount int
	SegmentBytes int
	contentSeed  uint64
}

// NewVideo returns the video with the given name in the catalog of s.
func NewVideo(s *scenario.Scenario, name string, length time.Duration) *Video {
	id := fmt.Sprintf("%s%s", GetIDPrefix(s), name)
	return &Video{ID: id, SegmentCount: scenario.CountSegments(length), SegmentBytes: s.Catalog.SegmentBytes, contentSeed: xxh3.HashString(id)}
}

// GetIDPrefix returns the prefix of every video ID of s.
func GetIDPrefix(s *scenario.Scenario) string { return fmt.Sprintf("bench-%d-", s.Seed) }

// Size returns the video's length in bytes.
func (v *Video) Size() int64 { return int64(v.SegmentCount) * int64(v.SegmentBytes) }

// FillSegment writes the content of a segment to destination, which has SegmentBytes bytes.
func (v *Video) FillSegment(destination []byte, index int) {
	var generator rand.PCG
	generator.Seed(v.contentSeed, uint64(index))
	for ; len(destination) >= 8; destination = destination[8:] {
		binary.LittleEndian.PutUint64(destination, generator.Uint64())
	}
	for offset := range destination {
		destination[offset] = byte(generator.Uint64())
	}
}

// VerifySegment reports whether data is exactly the given segment. It overwrites scratch, which
// has SegmentBytes bytes.
func (v *Video) VerifySegment(data []byte, index int, scratch []byte) bool {
	v.FillSegment(scratch, index)
	return bytes.Equal(data, scratch)
}

// ReadAt implements io.ReaderAt for the whole video.
func (v *Video) ReadAt(destination []byte, offset int64) (int, error) {
	segment := make([]byte, v.SegmentBytes)
	byteCount := 0
	for byteCount < len(destination) {
		position := offset + int64(byteCount)
		if position >= v.Size() {
			return byteCount, io.EOF
		}
		v.FillSegment(segment, int(position/int64(v.SegmentBytes)))
		byteCount += copy(destination[byteCount:], segment[position%int64(v.SegmentBytes):])
	}
	return byteCount, nil
}
