package mpegts

import (
	"bytes"
	"cmp"
	"math"

	"github.com/sovira/vodstore/internal/format/media/track"
)

// pictureSplitter is the state of the search for pictures, which need not be aligned with PES packets.
type pictureSplitter struct {
	// pending is the payload from the start of the current sample on.
	pending      []byte
	scannedBytes int
	// nextStart is the index in pending of the first unit that follows the current sample's slices and starts an access unit, or 0.
	nextStart int
	// hasSample is set from the first slice on. The current sample is the track's last.
	hasSample, lacksSecondField bool
	// times are those of the last PES packets that no picture has used.
	times               []pesTime
	hasReordering       bool
	untimedPictureCount int
	// sliceStart is the index in pending of the start code of the current sample's first slice.
	sliceStart int
	counter    track.OrderCounter
	// orders omits the samples before the first SPS, which are not served.
	orders          []pictureOrder
	hasUnknownOrder bool
}

// pesTime applies to the first picture that starts at or after payloadOffset.
type pesTime struct{ payloadOffset, decodeTime, delay int64 }

// readDelay returns the presentation time minus the decode time.
func readDelay(timestamps []byte) int64 {
	return subtractTimes(readTimestamp(timestamps), readTimestamp(timestamps[len(timestamps)-timestampBytes:]))
}

// readVideo consumes payload, which ends at c.payloadBytes.
func (c *sampleCollector) readVideo(timestamps, payload []byte) error {
	p, syntax := &c.pictures, c.stream.getSyntax()
	if len(timestamps) > 0 {
		const maxTimeCount = 8
		delay := readDelay(timestamps)
		p.times = append(p.times[max(len(p.times)-maxTimeCount, 0):], pesTime{c.payloadBytes - int64(len(payload)), c.stream.time, delay})
		p.hasReordering = p.hasReordering || delay > 0
	}
	if size := len(p.pending) + len(payload); size > cap(p.pending) {
		if err := track.ReserveObjectMemory(c.scanner.reader.source, size); err != nil {
			return err
		}
	}
	p.pending = append(p.pending, payload...)
	for {
		end := max(len(p.pending)-track.UnitPrefixBytes, p.scannedBytes)
		index := bytes.Index(p.pending[p.scannedBytes:end], track.StartCode)
		if index < 0 {
			p.scannedBytes = max(p.scannedBytes, end-len(track.StartCode))
			return nil
		}
		start := p.scannedBytes + index
		p.scannedBytes = start + len(track.StartCode)
		switch syntax.LocateUnit(p.pending[p.scannedBytes:]) {
		case track.PositionLeading:
			if p.hasSample {
				p.nextStart = cmp.Or(p.nextStart, start)
			}
		case track.PositionFirstSlice:
			if err := c.startPicture(start); err != nil {
				return err
			}
			p.nextStart = 0
		case track.PositionLaterSlice:
			p.nextStart = 0
		case track.PositionOther:
		}
	}
}

// startPicture begins a sample for the slice whose start code is at sliceStart of pending. Two fields share one sample
// unless each has a timestamp.
func (c *sampleCollector) startPicture(sliceStart int) error {
	p, video := &c.pictures, c.stream
	start, slice := 0, p.pending[p.scannedBytes:]
	if p.hasSample {
		start = cmp.Or(p.nextStart, sliceStart)
	}
	pendingOffset := c.payloadBytes - int64(len(p.pending))
	time, hasTime := pesTime{}, false
	if p.hasSample {
		time, hasTime = p.takeTime(pendingOffset + int64(start))
	}
	if !hasTime { // Some encoders end a PES packet with the delimiter of the next picture.
		time, hasTime = p.takeTime(pendingOffset + int64(sliceStart))
	}
	if !hasTime && p.lacksSecondField && video.getSyntax().StartsWithField(video.firstSPS, p.pending[:start]) {
		p.lacksSecondField = false
		return nil
	}
	picture := max(pictureTypes[video.getSyntax().ClassifyUnit(slice[0])], video.readLeadingUnits(p.pending[start:sliceStart]))
	video.Signals.FinishPicture(picture >= pictureOpenKeyframe)
	if picture >= pictureOpenKeyframe {
		video.Signals.HasOpenGOP = video.Signals.HasOpenGOP || picture == pictureOpenKeyframe && video.firstSPS != nil
		c.scanner.handleKeyframe()
	}
	if err := c.finishPicture(start); err != nil {
		return err
	}
	p.hasSample, p.lacksSecondField, p.sliceStart = true, true, sliceStart-start
	sample := track.Sample{
		Offset: video.Units.Size, CompositionOffset: int32(min(max(time.delay, 0), math.MaxInt32)), IsSync: picture >= pictureOpenKeyframe && video.firstSPS != nil,
	}
	if hasTime || len(video.Samples) == 0 {
		return c.appendSample(sample, time.decodeTime)
	}
	sample.CompositionOffset = video.Samples[0].CompositionOffset
	video.Samples, c.untimedCount, p.untimedPictureCount = append(video.Samples, sample), c.untimedCount+1, p.untimedPictureCount+1
	return c.scanner.ReserveSamples(video.Track, 1)
}

// takeTime removes the times up to payloadOffset, and returns the last of them.
func (p *pictureSplitter) takeTime(payloadOffset int64) (time pesTime, found bool) {
	for len(p.times) > 0 && p.times[0].payloadOffset <= payloadOffset {
		time, found, p.times = p.times[0], true, p.times[1:]
	}
	return time, found
}

// finishPicture moves the first length bytes of pending to the current sample.
func (c *sampleCollector) finishPicture(length int) error {
	p, units := &c.pictures, c.stream.Units
	if !p.hasSample {
		return nil
	}
	if order, isKnown := p.counter.ReadOrder(c.stream.getSyntax(), p.pending[:p.sliceStart], p.pending[p.sliceStart+len(track.StartCode):]); isKnown {
		p.orders = append(p.orders, pictureOrder{order, int32(len(c.stream.Samples) - 1), c.untimedCount == 0})
	} else if len(p.orders) > 0 || c.stream.Samples[len(c.stream.Samples)-1].IsSync {
		p.hasUnknownOrder = true
	}
	c.damage.assignLosses(len(c.stream.Samples)-1, c.payloadBytes-int64(len(p.pending)-length))
	err := units.AppendByteStream(p.pending[:length], c.payloadBytes-int64(len(p.pending)))
	sample := &c.stream.Samples[len(c.stream.Samples)-1]
	sample.Size = uint32(units.Size - sample.Offset)
	p.pending, p.scannedBytes = append(p.pending[:0], p.pending[length:]...), p.scannedBytes-length
	return err
}

// finishVideo completes the last samples, and refuses a stream whose presentation times only a decoder could tell.
func (c *sampleCollector) finishVideo() error {
	p, samples := &c.pictures, c.stream.Samples
	lastTimed := len(samples) - 1 - c.untimedCount
	if err := c.finishPicture(cmp.Or(p.nextStart, len(p.pending))); err != nil || p.untimedPictureCount == 0 {
		return err
	}
	if lastTimed > 0 {
		frameTicks := samples[lastTimed-1].Duration
		for index := lastTimed; c.untimedCount > 0 && index < len(samples); index++ {
			samples[index].Duration = frameTicks
		}
		if !p.hasReordering || !p.hasUnknownOrder && interpolatePresentationTimes(samples, p.orders, int64(frameTicks)) {
			return nil
		} else if p.untimedPictureCount*minFramesPerLostHeader <= len(samples) {
			c.scanner.AddWarning("%s has %d frames without a timestamp, as after packet loss, whose times are estimated; convert it with: %s", c.stream.Track, p.untimedPictureCount, track.TranscodeCommand)
			return nil
		}
	}
	return track.NewUnsupportedError(track.TranscodeCommand, "%s has frames without a timestamp, whose times do not follow from those of the other frames", c.stream.Track)
}
