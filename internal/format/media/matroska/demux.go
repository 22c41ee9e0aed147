package matroska

import (
	"cmp"
	"math"
	"slices"

	"github.com/bluenviron/mediacommon/v2/pkg/codecs/opus"

	"github.com/sovira/vodstore/internal/format/media/track"
)

type parser struct {
	*track.Reader
	movie        track.Movie
	tracks       map[uint64]*trackState
	tickSeconds  float64 // TimestampScale
	clusterTime  int64
	elementCount int
	laceSizes    []int64 // scratch
}

// trackState is what the parser needs besides the track. Times are in the track's timescale.
type trackState struct {
	*track.Track
	declaredAt       int64 // offset of the TrackEntry; earlier blocks are ignored
	firstBlockOffset int64 // of an unserved track
	delaySeconds     float64
	isConfigured     bool
	// frameDuration is the nominal duration of the next frame, or 0 if unknown.
	frameDuration float64
	// nextTime is the presentation time at which the next frame is expected.
	nextTime float64
	// lastTime is the presentation time of the last sample. Until finishTiming, each sample's
	// CompositionOffset holds the difference from the previous sample's presentation time.
	lastTime int64
}

// Demux lists the tracks and samples of a Matroska or WebM file. Its first pass reads the tracks
// and counts their frames.
func Demux(reader *track.Reader) (*track.Movie, error) {
	p := &parser{Reader: reader, tracks: map[uint64]*trackState{}, tickSeconds: 1e-3}
	var segment element
	for current := range p.listChildren(element{end: p.Size()}) {
		switch current.id {
		case idSegment:
			if segment.id != 0 {
				p.Fail(track.NewUnsupportedError(track.RemuxCommand, "the file has a second Segment at offset %d", current.offset))
			}
			segment = current
		case idTimestampScale:
			p.readTimestampScale(current)
		case idTrackEntry:
			p.readTrackEntry(current)
		case idAttachments:
			p.movie.WarnAboutUnservedContent("attachments (fonts, cover art)")
		case idChapters:
			p.movie.WarnAboutUnservedContent("chapters")
		case idSimpleBlock, idBlockGroup:
			if block := p.readBlockHeader(current); block.state != nil {
				p.Fail(p.movie.ReserveSamples(block.state.Track, len(p.laceSizes)))
			}
		}
	}
	if p.checkEnd(segment, p.Size()); !p.ReserveSampleMemory(int64(p.movie.CountReservedSamples())) {
		return nil, p.movie.AdaptCommand(p.Err())
	}
	p.movie.AllocateSamples()
	for current := range p.listChildren(element{end: p.Size()}) {
		switch current.id {
		case idTimestamp:
			p.clusterTime = p.readUint(current, 0, 1<<53)
		case idSimpleBlock, idBlockGroup:
			if block := p.readBlockHeader(current); block.state == nil || p.Err() != nil {
				continue
			} else if block.state.Kind == track.Subtitle {
				p.appendCue(current, block)
			} else {
				p.appendFrames(block)
			}
		}
	}
	for _, t := range p.movie.Tracks {
		t.HasDisplaySize = true // It defaults to the coded size.
		if len(t.Samples) > 0 && t.Kind != track.Subtitle && p.Err() == nil {
			p.finishTiming(p.tracks[uint64(t.Number)])
		}
	}
	return &p.movie, p.movie.AdaptCommand(p.Err())
}

func (p *parser) readTimestampScale(e element) {
	p.tickSeconds = float64(p.readUint(e, 1e6, 1e9)) / 1e9
}

// blockHeader describes a block whose frame sizes are in laceSizes. state is nil unless its track is served.
type blockHeader struct {
	state        *trackState
	offset       int64 // of the first frame
	relativeTime int64
	isKeyframe   bool
}

// readBlockHeader reads a SimpleBlock or the Block of a BlockGroup.
func (p *parser) readBlockHeader(container element) blockHeader {
	block := container
	if container.id == idBlockGroup {
		block = p.findElement(container, idBlock)
	}
	if block.end-block.offset < 4 {
		p.Fail(track.NewInvalidError("the block at offset %d has %d bytes, expected at least 4", container.offset, block.end-block.offset))
		return blockHeader{}
	}
	number, length := p.readVarint(block.offset)
	state := p.tracks[number]
	if state == nil || block.offset < state.declaredAt {
		return blockHeader{}
	}
	if !state.IsServed() {
		state.firstBlockOffset = cmp.Or(state.firstBlockOffset, block.offset)
		state.IsStillImage = state.Kind == track.Video && block.offset == state.firstBlockOffset
		return blockHeader{}
	}
	fields := p.PeekUint(block.offset+int64(length), 3)
	header := blockHeader{state: state, relativeTime: int64(int16(fields >> 8)), isKeyframe: fields&0x80 != 0}
	header.offset = p.readLacing(byte(fields)>>1&3, block.offset+int64(length)+3, block.end)
	if container.id == idBlockGroup {
		header.isKeyframe = p.findElement(container, idReferenceBlock).id == 0
	}
	return header
}

// appendCue adds a subtitle. Cues may overlap or leave gaps, so the composition offset gives each its own time.
func (p *parser) appendCue(container element, block blockHeader) {
	const defaultCueMillis = 3000
	state, maxMillis := block.state, float64(track.MaxDuration.Milliseconds())
	millis := cmp.Or(state.frameDuration, defaultCueMillis)
	if container.id == idBlockGroup {
		if duration := p.findElement(container, idBlockDuration); duration.id != 0 {
			millis = 1000 * float64(p.readUint(duration, 0, math.MaxInt64)) * p.tickSeconds
		}
		if addition := p.findElement(p.findElement(p.findElement(container, idBlockAdditions), idBlockMore), idBlockAdditional); addition.id != 0 && state.Codec == "S_TEXT/WEBVTT" {
			if state.CueAdditions == nil {
				state.CueAdditions = map[int]track.Subsegment{}
			}
			state.CueAdditions[len(state.Samples)] = track.Subsegment{Offset: addition.offset, Length: addition.end - addition.offset}
		}
	}
	startMillis := int64(math.Round(min(1000*float64(p.clusterTime+block.relativeTime)*p.tickSeconds, maxMillis)))
	sample := track.Sample{Offset: block.offset, Size: uint32(min(p.laceSizes[0], math.MaxUint32)), Duration: uint32(math.Round(min(millis, maxMillis))), CompositionOffset: int32(startMillis - state.lastTime)}
	if state.lastTime += int64(sample.Duration); state.lastTime > math.MaxInt32 {
		state.UnservedReason = "its cues last more than 24 days in all"
	}
	state.Samples = append(state.Samples, sample)
}

func (p *parser) appendFrames(block blockHeader) {
	state, offset := block.state, block.offset
	if !state.isConfigured && (block.isKeyframe || state.Kind == track.Audio) {
		state.isConfigured = true
		p.configureFromFrame(state, p.Peek(offset, int(min(p.laceSizes[0], 64))))
	}
	timescale := float64(state.Timescale)
	time := (float64(p.clusterTime+block.relativeTime)*p.tickSeconds - state.delaySeconds) * timescale
	// Timestamps are rounded to a tick, usually 1 ms. Restore the exact time where it is known.
	if tolerance := 1.5 * p.tickSeconds * timescale; len(state.Samples) > 0 && state.frameDuration > 0 {
		exactTime := state.nextTime
		if state.Kind == track.Video {
			exactTime += math.Round((time-state.nextTime)/state.frameDuration) * state.frameDuration
		}
		if math.Abs(exactTime-time) <= tolerance {
			time = exactTime
		}
	}
	for _, size := range p.laceSizes {
		presentationTime := int64(math.Round(min(time, 1<<60)))
		if len(state.Samples) == 0 {
			state.StartTime, state.lastTime = presentationTime, presentationTime
		}
		difference := presentationTime - state.lastTime
		if difference < math.MinInt32 || difference > math.MaxInt32 {
			p.Fail(track.NewInvalidError("the timestamp of %s jumps by %.0f s at offset %d", state.Track, state.ToSeconds(difference), offset))
		}
		state.Samples = append(state.Samples, track.Sample{Offset: offset, Size: uint32(min(size, math.MaxUint32)), CompositionOffset: int32(difference), IsSync: block.isKeyframe})
		if state.Codec == "Opus" {
			state.frameDuration = float64(opus.PacketDuration2(p.Peek(offset, int(min(size, 2)))))
		}
		offset, time = offset+size, time+state.frameDuration
		state.lastTime, state.nextTime = presentationTime, time
	}
}

// readLacing sets laceSizes and returns the offset of the first frame.
func (p *parser) readLacing(lacing byte, offset, end int64) int64 {
	const noLacing, xiphLacing, fixedLacing = 0, 1, 2
	p.laceSizes = p.laceSizes[:0]
	var explicitCount, totalBytes, size int64
	if lacing != noLacing {
		explicitCount = int64(p.PeekUint(offset, 1))
		offset++
	}
	for index := range explicitCount {
		switch lacing {
		case xiphLacing:
			size = 0
			for part := int64(255); part == 255 && offset+size < end; offset++ {
				part = int64(p.PeekUint(offset, 1))
				size += part
			}
		case fixedLacing:
			size = (end - offset) / (explicitCount + 1)
		default:
			value, length := p.readVarint(offset)
			offset += int64(length)
			if size += int64(value); index > 0 { // a biased difference
				size -= 1<<(7*length-1) - 1
			}
		}
		if totalBytes += size; size < 0 || totalBytes > end-offset {
			totalBytes = end
			break
		}
		p.laceSizes = append(p.laceSizes, size)
	}
	if totalBytes > end-offset {
		p.Fail(track.NewInvalidError("the frame sizes of the block that ends at offset %d exceed the block", end))
	}
	p.laceSizes = append(p.laceSizes, end-offset-totalBytes)
	return offset
}

// finishTiming derives decode times, which Matroska does not store: the presentation times in ascending
// order, delayed by as many frames as are reordered. A delay by a constant time would be as long as the longest frames.
func (p *parser) finishTiming(state *trackState) {
	samples := state.Samples
	decodeTimes := make([]int64, len(samples))
	presentationTime := state.StartTime
	for i := range samples {
		presentationTime += int64(samples[i].CompositionOffset)
		decodeTimes[i] = presentationTime
	}
	slices.Sort(decodeTimes)
	const maxReorderedFrames = 16
	delay := 0
	presentationTime = state.StartTime
	for i := range samples {
		for presentationTime += int64(samples[i].CompositionOffset); delay < maxReorderedFrames && decodeTimes[max(i-delay, 0)] > presentationTime; {
			delay++
		}
	}
	if delay > 0 {
		step := min(decodeTimes[1]-decodeTimes[0], int64(state.Timescale))
		copy(decodeTimes[delay:], decodeTimes)
		for i := delay - 1; i >= 0; i-- {
			decodeTimes[i] = decodeTimes[i+1] - step
		}
	}
	presentationTime, state.StartTime = state.StartTime, decodeTimes[0]
	for i := range samples {
		presentationTime += int64(samples[i].CompositionOffset)
		offset := presentationTime - decodeTimes[i]
		if offset < math.MinInt32 || offset > math.MaxInt32 {
			p.Fail(track.NewInvalidError("frame %d of %s is %.0f s out of order", i, state.Track, state.ToSeconds(offset)))
			return
		}
		samples[i].CompositionOffset = int32(offset)
		if i+1 < len(samples) {
			samples[i].Duration = uint32(decodeTimes[i+1] - decodeTimes[i])
		} else {
			samples[i].Duration = uint32(math.Round(state.frameDuration))
		}
	}
}
