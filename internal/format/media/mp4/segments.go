package mp4

import (
	"bytes"
	"iter"

	"github.com/sovira/vodstore/internal/format/media/track"
)

// SegmentParser reads the media segments that follow one init segment.
type SegmentParser struct{ parser }

// NewSegmentParser returns a parser that rejects every segment if initSegment is invalid.
func NewSegmentParser(initSegment *track.Reader) *SegmentParser {
	s := &SegmentParser{parser{Reader: initSegment, tracks: map[uint32]*trackState{}}}
	if s.countSamples(); s.Err() != nil {
		s.movie.Tracks = nil
	}
	return s
}

// ReadSegment returns the first track with the samples of segment, whatever its codec, or nil if there
// are none. The result is valid until the next call.
func (s *SegmentParser) ReadSegment(segment *track.Reader) *track.Track {
	s.Reader = segment
	s.movie.ClearSamples()
	for _, t := range s.movie.Tracks {
		t.UnservedReason = ""
	}
	for current := range s.listChildren(box{end: segment.Size()}) {
		if current.boxType == "moof" {
			if s.countFragment(current); int64(s.movie.CountReservedSamples()) > segment.Size() {
				return nil
			}
			s.readFragment(current)
		}
	}
	if s.Err() != nil || len(s.movie.Tracks) == 0 || s.movie.Tracks[0].Timescale == 0 || s.movie.Tracks[0].SumDurations() == 0 {
		return nil
	}
	return s.movie.Tracks[0]
}

// CountDeclaredSamples returns the number of samples that the last ReadSegment may have read, even if it failed.
func (s *SegmentParser) CountDeclaredSamples() int {
	return min(s.movie.CountReservedSamples(), track.MaxSampleCount)
}

// ListCues yields the settings and the payload of each cue in a wvtt sample (ISO 14496-30).
func ListCues(sample []byte) iter.Seq2[string, string] {
	return func(yield func(settings, payload string) bool) {
		p := &parser{Reader: track.NewReader(bytes.NewReader(sample), int64(len(sample)))}
		for cue := range p.listChildren(box{end: p.Size()}) {
			if cue.boxType != "vttc" {
				continue
			}
			settings, payload := p.findBox(cue, "sttg"), p.findBox(cue, "payl")
			if !yield(string(sample[settings.offset:settings.end]), string(sample[payload.offset:payload.end])) {
				return
			}
		}
	}
}

// ReadTrimSeconds returns the media time at which the edit list of the first track starts, or 0. It precedes ReadSegment.
func (s *SegmentParser) ReadTrimSeconds() float64 {
	if len(s.movie.Tracks) == 0 {
		return 0
	}
	state := s.tracks[uint32(s.movie.Tracks[0].Number)]
	list := state.editList
	if !list.exists() || state.Timescale == 0 {
		return 0
	}
	fieldBytes, _ := list.readFullHeader()
	if list.readEntryCount(8*int64(2*fieldBytes+4)) == 0 {
		return 0
	}
	list.advance(int64(fieldBytes)) // segment_duration
	unusedBits := 64 - 8*fieldBytes
	return state.ToSeconds(max(int64(list.readUint(fieldBytes))<<unusedBits>>unusedBits, 0))
}
