package mpegts

import (
	"io"
	"math"
	"slices"
	"sort"

	"github.com/sovira/vodstore/internal/format/media/track"
)

// Demux lists the samples of the streams that Scan would serve, on the same continuous timeline.
func Demux(source io.ReaderAt, size int64, framing Framing) (*track.Movie, error) {
	s, err := collectSamples(source, size, framing, false)
	if err == nil && s.hasIgnoredLoss() {
		s, err = collectSamples(source, size, framing, true)
	}
	if err != nil {
		return nil, err
	}
	s.isRepaired = true
	if s.video != nil {
		if err := s.video.collector.finishVideo(); err != nil {
			return nil, err
		}
		sampleCount := len(s.video.Samples)
		s.isRepaired = s.video.collector.removeUndecodablePictures()
		s.hasDroppedPictures = len(s.video.Samples) < sampleCount
		// Otherwise the remux would skip all audio before the first keyframe.
		for t := s.video; t.isAdded && len(t.Samples) > 0 && !t.Samples[0].IsSync; {
			t.StartTime, t.Samples = t.StartTime+int64(t.Samples[0].Duration), t.Samples[1:]
		}
	}
	for _, served := range s.streams {
		served.StartTime = subtractTimes(served.StartTime, s.leading.firstTime)
	}
	if s.audio != nil && s.audio.frames.hasFormatChange {
		s.AddWarning("%s changes its sample rate or channels, and playback may fail there; convert it with: %s", s.audio.Track, track.AudioCommand)
	}
	return &s.Movie, s.finish()
}

// collectSamples ends early at hasIgnoredLoss.
func collectSamples(source io.ReaderAt, size int64, framing Framing, isLossConfirmed bool) (*scanner, error) {
	s, err := newScanner(source, size, framing)
	if err != nil {
		return nil, err
	}
	s.isLossConfirmed = isLossConfirmed
	for _, served := range s.streams {
		s.addCollector(served)
	}
	return s, s.reader.visitPackets(framing.firstOffset, size, func(p *packet) (isDone bool, err error) {
		err = s.readPacket(p)
		return s.hasIgnoredLoss(), err
	})
}

func (s *scanner) addCollector(served *stream) {
	served.collector = &sampleCollector{stream: served, scanner: s}
	served.Units = &track.UnitStream{Source: track.NewReader(s.reader.source, s.size), VisitPayload: served.collector.visitPayload}
	served.Timescale, s.Tracks = timescale, append(s.Tracks, served.Track)
	if served.Kind == track.Video {
		served.Units.PrefixBytes, served.Signals.IsComplete = track.LengthPrefixBytes, true
		served.Codec = map[track.Syntax]string{track.H264: "avc3", track.HEVC: "hev1"}[served.getSyntax()]
	}
}

// sampleCollector builds the samples of one stream. Its payload is the concatenation of its PES packets' payloads.
type sampleCollector struct {
	stream       *stream
	scanner      *scanner
	checkpoints  []checkpoint
	payloadBytes int64
	lastTime     int64
	// untimedCount is the number of samples after the one at lastTime.
	untimedCount int
	pictures     pictureSplitter
	damage       pictureDamage
}

// checkpoint locates a transport packet in the payload and in the source.
type checkpoint struct{ payloadOffset, sourceOffset int64 }

const checkpointIntervalBytes = 256 << 10

// addPacket is called for each packet of the stream from its first timestamp on.
func (c *sampleCollector) addPacket(sourceOffset int64, timestamps, payload []byte) error {
	if count := len(c.checkpoints); count == 0 || sourceOffset-c.checkpoints[count-1].sourceOffset >= checkpointIntervalBytes {
		c.checkpoints = append(c.checkpoints, checkpoint{c.payloadBytes, sourceOffset})
	}
	c.payloadBytes += int64(len(payload))
	if c.stream.Kind != track.Video {
		return nil
	}
	if len(c.pictures.pending) > track.MaxSegmentBytes {
		return track.NewTooLargeError(track.TranscodeCommand, "the frame of %s at offset %d has over %d bytes", c.stream.Track, sourceOffset, track.MaxSegmentBytes)
	}
	return c.readVideo(timestamps, payload)
}

func (c *sampleCollector) addAudioFrame(frame track.AudioFrame, payloadOffset, time int64) error {
	if !frame.IsContinuation {
		if err := c.appendSample(track.Sample{Offset: c.stream.Units.Size}, time); err != nil {
			return err
		}
	}
	sample := &c.stream.Samples[len(c.stream.Samples)-1]
	sample.Size = min(sample.Size+uint32(frame.Size-frame.HeaderBytes), math.MaxInt32)
	return c.stream.Units.AppendUnit(payloadOffset+int64(frame.HeaderBytes), frame.Size-frame.HeaderBytes)
}

// appendSample divides the time up to decodeTime evenly among the samples from the last timestamp on.
func (c *sampleCollector) appendSample(sample track.Sample, decodeTime int64) error {
	t := c.stream.Track
	if len(t.Samples) == 0 {
		t.StartTime, c.lastTime = decodeTime, decodeTime
	} else {
		for count := c.untimedCount + 1; count > 0; count-- {
			duration := min(max((decodeTime-c.lastTime)/int64(count), 1), math.MaxUint32)
			t.Samples[len(t.Samples)-count].Duration, c.lastTime = uint32(duration), c.lastTime+duration
		}
		c.untimedCount = 0
	}
	t.Samples = append(t.Samples, sample)
	return c.scanner.ReserveSamples(t, 1)
}

// visitPayload implements track.UnitStream.VisitPayload. It is safe for concurrent use.
func (c *sampleCollector) visitPayload(start, end int64, visit track.ExtentFunc) error {
	from := c.checkpoints[sort.Search(len(c.checkpoints), func(i int) bool { return c.checkpoints[i].payloadOffset > start })-1]
	offset := from.payloadOffset
	return c.scanner.reader.visitPackets(from.sourceOffset, c.scanner.size, func(p *packet) (isDone bool, err error) {
		if p.pid != c.stream.Number {
			return false, nil
		} else if _, isDuplicate := slices.BinarySearch(c.stream.continuity.duplicateOffsets, p.offset); isDuplicate {
			return false, nil
		}
		_, payload := p.splitPESHeader()
		if offset+int64(len(payload)) > start {
			err = visit(offset, p.offset+int64(PacketBytes-len(payload)), len(payload))
		}
		offset += int64(len(payload))
		return offset >= end, err
	})
}
