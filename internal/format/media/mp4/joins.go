package mp4

import (
	"bytes"
	"cmp"
	"fmt"
	"math"
	"slices"

	"github.com/sovira/vodstore/internal/format/media/track"
)

// toleratedSkewSeconds is how far the jumps of their timestamps may move tracks against each other.
const toleratedSkewSeconds = 0.125

// timeJump tells that the samples from sampleIndex on are served shiftSeconds later than the earlier ones, relative to their timestamps.
type timeJump struct {
	sampleIndex  int
	shiftSeconds float64
}

func newJoinError(offset int64, difference string) error {
	return fmt.Errorf("%w: the file continues at offset %d with another recording that has %s; upload the recordings separately", track.ErrUnsupported, offset, difference)
}

// reportUnservedMovie takes a later moov box that no fragment follows, if it exists. An editor may leave a stale one
// behind, so it proves another recording only after a second ftyp box, which is at fileOffset unless that is 0.
func (p *parser) reportUnservedMovie(moov box, fileOffset int64) {
	if !moov.exists() {
		return
	}
	p.movie.AddWarning("the file has a further moov box, whose recording is stored but not served; if it is another one, upload the recordings separately")
	if fileOffset > 0 && p.movie.Refusal == nil {
		p.movie.Refusal = newJoinError(fileOffset, "no fragments")
	}
}

// checkJoinedMovie refuses a later moov box unless the first one describes its fragments too.
func (p *parser) checkJoinedMovie(moov box) {
	later := &parser{Reader: p.Reader, tracks: map[uint32]*trackState{}, boxCount: p.boxCount}
	later.readMovie(moov)
	p.boxCount, p.joinOffset = later.boxCount, cmp.Or(p.joinOffset, moov.start)
	for _, t := range later.movie.Tracks {
		first, state := p.tracks[uint32(t.Number)], later.tracks[uint32(t.Number)]
		if first == nil || first.IsServed() && !first.hasFormatOf(state) {
			p.Fail(newJoinError(moov.start, "other parameters for "+t.String()))
		} else if state.sizes.count > 0 {
			p.Fail(newJoinError(moov.start, "samples outside its fragments"))
		}
	}
}

// hasFormatOf ignores the configuration of audio, which includes its bitrate.
func (s *trackState) hasFormatOf(other *trackState) bool {
	return s.Codec == other.Codec && s.CodecString == other.CodecString && s.Timescale == other.Timescale && s.defaults == other.defaults &&
		s.SampleRate == other.SampleRate && s.ChannelCount == other.ChannelCount && (s.Kind != track.Video || bytes.Equal(s.Config, other.Config))
}

// alignJumps moves all tracks equally where their timestamps restart, by leaving a gap in those that ended early.
func (p *parser) alignJumps() {
	var states []*trackState
	jumpCount := 0
	for _, t := range p.movie.Tracks {
		if state := p.tracks[uint32(t.Number)]; len(t.Samples) > 0 {
			if states = append(states, state); t.Kind != track.Subtitle {
				jumpCount = max(jumpCount, len(state.jumps))
			}
		}
	}
	hasOtherCount := func(s *trackState) bool { return len(s.jumps) != jumpCount }
	states = slices.DeleteFunc(states, func(s *trackState) bool { return s.Kind == track.Subtitle && hasOtherCount(s) })
	areJumpsShared, shifts := !slices.ContainsFunc(states, hasOtherCount), make([]float64, len(states))
	for jumpIndex := range jumpCount {
		for index, state := range states {
			if jumpIndex < len(state.jumps) {
				shifts[index] += state.jumps[jumpIndex].shiftSeconds
			}
		}
		maxShift := slices.Max(shifts)
		for index, state := range states {
			if gapSeconds := maxShift - shifts[index]; areJumpsShared && gapSeconds > toleratedSkewSeconds {
				previous := &state.Samples[state.jumps[jumpIndex].sampleIndex-1]
				if duration := float64(previous.Duration) + math.Round(gapSeconds*float64(state.Timescale)); duration <= math.MaxInt32 {
					previous.Duration, shifts[index] = uint32(duration), maxShift
				}
			}
		}
	}
	if jumpCount > 0 && slices.Max(shifts)-slices.Min(shifts) > toleratedSkewSeconds {
		p.Fail(track.NewUnsupportedError(track.TranscodeCommand, "the timestamps of the tracks jump by amounts that differ by %.3f s, expected at most %.3f s", slices.Max(shifts)-slices.Min(shifts), toleratedSkewSeconds))
	}
}
