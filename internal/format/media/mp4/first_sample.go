package mp4

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math"

	"github.com/sovira/vodstore/internal/format/media/track"
)

// ExtractFirstSample converts a segment that starts with the result of AppendFragmentHeader into one that has only
// its first sample, which lasts as long as all did. With isAtEnd, it starts where they end, and lasts one tick.
// readPrefix returns the first minBytes or more, or the whole segment.
func ExtractFirstSample(readPrefix func(minBytes int) ([]byte, error), isAtEnd bool) ([]byte, error) {
	readAtLeast := func(byteCount int) ([]byte, error) {
		prefix, err := readPrefix(byteCount)
		if err == nil && len(prefix) < byteCount {
			err = fmt.Errorf("the segment has %d bytes, expected at least %d", len(prefix), byteCount)
		}
		return prefix, err
	}
	prefix, err := readAtLeast(4)
	if err == nil {
		prefix, err = readAtLeast(int(binary.BigEndian.Uint32(prefix)))
	}
	if err != nil {
		return nil, err
	}
	state := &trackState{Track: &track.Track{Kind: track.Video}}
	p := &parser{Reader: track.NewReader(bytes.NewReader(prefix), int64(len(prefix))), tracks: map[uint32]*trackState{outputTrackID: state}}
	moof := p.readHeader(0, p.Size())
	movieHeader := p.requireBox(moof, "mfhd")
	movieHeader.readFullHeader()
	sequenceNumber := movieHeader.readUint32()
	if p.readFragment(moof); p.Err() != nil || len(state.Samples) == 0 {
		return nil, fmt.Errorf("the stored %q box has %d samples, expected a fragment of track %d: %v", moof.boxType, len(state.Samples), outputTrackID, p.Err()) //nolint:errorlint // The category would blame the request.
	}
	first := state.Samples[0]
	first.Duration = uint32(min(state.SumDurations(), math.MaxInt32))
	if isAtEnd {
		state.StartTime, first.Duration = state.StartTime+state.SumDurations(), 1
	}
	if prefix, err = readAtLeast(int(first.Offset) + int(first.Size)); err != nil {
		return nil, err
	}
	return append(AppendFragmentHeader(nil, int(sequenceNumber), state.StartTime, []track.Sample{first}), prefix[first.Offset:][:first.Size]...), nil
}
