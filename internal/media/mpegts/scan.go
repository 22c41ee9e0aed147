// Package mpegts finds the segment boundaries of an MPEG transport stream (ISO 13818-1).
package mpegts

import (
	"encoding/binary"
	"io"

	"github.com/sovira/vodstore/internal/media/track"
)

const (
	packetBytes = 188
	syncByte    = 0x47
	timescale   = 90000
	// maxGapSeconds is the largest step between timestamps that is not a discontinuity.
	maxGapSeconds = 60
)

// Boundary is the start of a segment or the end of the last.
type Boundary struct {
	Offset  int64
	Seconds float64
	// frameCount is the number of PES packets of the leading stream before Offset.
	frameCount int
}

// Index describes a transport stream whose segments are its bytes between Boundaries.
type Index struct {
	track.Movie
	// Video and Audio are the streams that players use. One of them may be nil.
	Video, Audio *track.Track
	// Tables are the PAT and PMT packets, which each segment needs first.
	Tables     []byte
	Boundaries []Boundary
	// SkippedBytes, at the start, belong to no segment.
	SkippedBytes int64
	// FrameRate is the highest of any segment.
	FrameRate            float64
	HasDependentSegments bool
}

// stream is the state of one elementary stream.
type stream struct {
	*track.Track
	streamType byte
	isLayer2   bool
	// firstTime and time are the unwrapped decode times of the first and of the current PES packet.
	firstTime, time, lastStep int64
	packetCount               int
	// head accumulates the current PES packet, which starts at offset, until it is classified.
	head         []byte
	scannedBytes int
	offset       int64
	isClassified bool
}

type scanner struct {
	Index
	tablePID     int // of the PMT, or -1
	streams      map[int]*stream
	video, audio *stream
	leading      *stream // decides the cuts
	hasKeyframe  bool
	hasOpenGOP   bool
	isCutInGOP   bool
}

// Scan reads the stream once to find its tables and again for its keyframes, in constant memory.
// onSegment receives the end offset of each segment as soon as that is final.
func Scan(source io.ReaderAt, size int64, onSegment func(end int64) error) (*Index, error) {
	if size%packetBytes != 0 {
		return nil, track.NewInvalidError("the transport stream is truncated: its last packet has %d of %d bytes", size%packetBytes, packetBytes)
	}
	s := &scanner{tablePID: -1, Index: Index{Boundaries: []Boundary{{}}}}
	if err := visitPackets(source, size, s.readTables); err != nil {
		return nil, err
	}
	if s.leading == nil {
		return nil, track.NewInvalidError("the transport stream has no program map table")
	}
	nextBoundary := 1
	reportSegments := func(boundaryCount int) (err error) {
		for ; nextBoundary < boundaryCount && err == nil; nextBoundary++ {
			err = onSegment(s.Boundaries[nextBoundary].Offset)
		}
		return err
	}
	if err := visitPackets(source, size, func(p *packet) (isDone bool, err error) {
		// finish may remove the last boundary.
		if err := reportSegments(len(s.Boundaries) - 1); err != nil {
			return false, err
		}
		return s.readPacket(p)
	}); err != nil {
		return nil, err
	}
	if err := s.finish(size); err != nil {
		return nil, err
	}
	return &s.Index, reportSegments(len(s.Boundaries))
}

func (s *scanner) readPacket(p *packet) (isDone bool, err error) {
	if last := s.Boundaries[len(s.Boundaries)-1]; p.offset-last.Offset >= track.MaxSegmentBytes {
		s.isCutInGOP = true
		s.addBoundary(p.offset)
	}
	current := s.streams[p.pid]
	if current == nil {
		return false, nil
	}
	if p.data[3]>>6 != 0 {
		return false, track.NewUnsupportedError(track.RemuxCommand, "%s is scrambled and must be decrypted first", current.Track)
	}
	payload := p.payload
	if p.startsUnit {
		if payload, err = current.startPacket(p); err != nil {
			return false, err
		}
	}
	if current.isClassified || current.packetCount == 0 {
		return false, nil
	}
	picture := current.classify(payload)
	if current != s.leading || picture < pictureOpenKeyframe {
		return false, nil
	}
	s.hasOpenGOP = s.hasOpenGOP || picture == pictureOpenKeyframe
	if !s.hasKeyframe && len(s.Boundaries) == 1 {
		s.skipLeadIn()
	}
	last := s.Boundaries[len(s.Boundaries)-1]
	if s.hasKeyframe && track.ShouldCutAtKeyframe(current.getElapsedSeconds()-last.Seconds, current.offset-last.Offset) && current.offset > last.Offset {
		s.addBoundary(current.offset)
	}
	s.hasKeyframe = true
	return false, nil
}

// skipLeadIn starts the first segment at the first keyframe, which is the current PES packet, if
// undecodable frames or much audio precede it. A browser would wait for their picture forever.
func (s *scanner) skipLeadIn() {
	const toleratedAudioSeconds = 0.9
	leading, seconds := s.leading, s.leading.getElapsedSeconds()
	if s.audio != nil && s.audio.packetCount > 0 {
		seconds = max(seconds, float64(subtractTimes(leading.time, s.audio.firstTime))/timescale)
	}
	if leading.packetCount > 1 || seconds > toleratedAudioSeconds {
		s.AddWarning("the %.1f s before the first keyframe of %s are stored but not served", seconds, leading.Track)
		s.SkippedBytes, leading.firstTime, leading.packetCount = leading.offset, leading.time, 1
	}
}

func (s *scanner) addBoundary(offset int64) {
	s.Boundaries = append(s.Boundaries, Boundary{Offset: offset, Seconds: s.leading.getElapsedSeconds(), frameCount: s.leading.packetCount - 1})
}

func (s *stream) getElapsedSeconds() float64 { return float64(s.time-s.firstTime) / timescale }

// subtractTimes returns the shortest signed distance between two 33-bit timestamps.
func subtractTimes(later, earlier int64) int64 { return (later - earlier) << 31 >> 31 }

// startPacket reads a PES header and returns the payload after it.
func (s *stream) startPacket(p *packet) ([]byte, error) {
	const hasPresentationTime, hasDecodeTime = 0x80, 0x40
	header := p.payload
	if len(header) < 14 || string(header[:3]) != "\x00\x00\x01" || header[7]&hasPresentationTime == 0 {
		return header, nil // Without a timestamp it continues the previous access unit.
	}
	field := header[9:]
	if header[7]&hasDecodeTime != 0 && len(field) >= 10 {
		field = field[5:]
	}
	time := int64(field[0]>>1&7)<<30 | int64(binary.BigEndian.Uint16(field[1:])>>1)<<15 | int64(binary.BigEndian.Uint16(field[3:])>>1)
	if s.packetCount == 0 {
		s.firstTime, s.time = time, time
	}
	step := subtractTimes(time, s.time)
	if step < -timescale || step > maxGapSeconds*timescale {
		return nil, track.NewUnsupportedError(track.RemuxCommand, "the timestamps of %s jump by %.1f s at offset %d", s.Track, float64(step)/timescale, p.offset)
	}
	if step > 0 {
		s.time, s.lastStep = s.time+step, step
	}
	if s.getElapsedSeconds() > track.MaxDuration.Seconds() {
		return nil, track.NewTooLargeError(track.SplitCommand, "%s is longer than %.0f s", s.Track, track.MaxDuration.Seconds())
	}
	s.packetCount++
	s.head, s.scannedBytes, s.offset = s.head[:0], 0, p.offset
	s.isClassified = false
	return header[min(9+int(header[8]), len(header)):], nil
}

func (s *scanner) finish(size int64) error {
	if !s.hasKeyframe || s.leading.CodecString == "" {
		return track.NewInvalidError("%s has no keyframe with its codec parameters, so the file may be truncated", s.leading.Track)
	}
	seconds := s.leading.getElapsedSeconds() + float64(max(s.leading.lastStep, timescale/1000))/timescale
	if last := len(s.Boundaries) - 1; last > 0 && seconds-s.Boundaries[last].Seconds < track.MinLastSegmentSeconds && size-s.Boundaries[last-1].Offset <= track.MaxSegmentBytes {
		s.Boundaries = s.Boundaries[:last]
	}
	s.Boundaries = append(s.Boundaries, Boundary{Offset: size, Seconds: seconds, frameCount: s.leading.packetCount})
	if s.audio != nil && s.audio.CodecString == "" {
		s.AddWarning("%s has no frames that can be served, and players may wait for them; remove it with: %s", s.audio.Track, track.RemuxCommand)
	} else if s.audio != nil {
		s.Audio = s.audio.Track
		s.WarnAboutCodec(s.Audio)
		if s.audio.isLayer2 {
			s.AddWarning("%s is MPEG audio layer 2, which HLS does not specify and players may refuse; convert it with: %s", s.Audio, track.AudioCommand)
		}
	}
	if s.video == nil {
		return nil
	}
	s.Video = s.video.Track
	s.HasDependentSegments = s.isCutInGOP || s.hasOpenGOP
	s.WarnAboutCodec(s.Video)
	if s.hasOpenGOP {
		s.WarnAboutOpenGOP(s.Video)
	}
	var longest float64
	for i, boundary := range s.Boundaries[1:] {
		duration, frameCount := boundary.Seconds-s.Boundaries[i].Seconds, boundary.frameCount-s.Boundaries[i].frameCount
		if longest = max(longest, duration); frameCount > 1 && duration > 0 {
			s.FrameRate = max(s.FrameRate, float64(frameCount)/duration)
		}
	}
	s.WarnAboutSegments(s.Video, longest, s.isCutInGOP)
	if s.Audio != nil {
		const toleratedSeconds = 2
		if missing := float64(subtractTimes(s.video.time, s.audio.time)) / timescale; missing > toleratedSeconds {
			s.AddWarning("%s ends %.1f s before the video, and hls.js stalls there in a transport stream; convert it with: %s", s.Audio, missing, track.RemuxCommand)
		}
	}
	return nil
}
