// Package mpegts divides an MPEG transport stream (ISO 13818-1) into HLS segments.
package mpegts

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/sovira/vodstore/internal/format/media/track"
)

// Index describes a transport stream.
type Index struct {
	track.Movie
	// Video and Audio are the streams that players use. One of them may be nil.
	Video, Audio *track.Track
	// Tables are the PAT and PMT packets, which each segment needs first.
	Tables   []byte
	Segments []Segment
	// FrameRate is the highest of any segment.
	FrameRate            float64
	HasDependentSegments bool
	// NeedsRepair means that Demux would serve a further stream, or remove damage at which browsers may stop.
	NeedsRepair bool
}

// position is the offset of a packet in the source, and the number of served bytes before it.
type position struct{ offset, servedBytes int64 }

// boundary is the start of a segment or the end of the last.
type boundary struct {
	position
	seconds float64
	// frameCount is the number of PES packets of the leading stream before offset.
	frameCount int
}

// stream is the state of one elementary stream.
type stream struct {
	*track.Track
	entry streamEntry
	// streamType differs from that of entry for a private stream.
	streamType byte
	hasEnded   bool
	// isAdded marks a stream that was not selected from the first PMT.
	isAdded bool
	// audioMatchCount is the number of the last PES packets of a private stream that start with an audio frame.
	audioMatchCount int
	// firstTime and time are the served, unwrapped decode times of the first and of the current PES packet.
	firstTime, time, lastStep int64
	packetCount               int
	// hasRegularStep means that the step to the current PES packet resembles the previous step.
	hasRegularStep bool
	// hasJumped means that the current PES packet is the first after a time shift.
	hasJumped bool
	// delay is the presentation time of the current PES packet minus time.
	delay, firstKeyframeDelay, maxPresentationTime int64
	// shiftCount is the number of time shifts before the current PES packet.
	shiftCount int
	// head accumulates the current PES packet, which is at start, until it is classified.
	head         []byte
	scannedBytes int
	start        position
	isClassified bool
	// hasParameterSets describes the last classified picture.
	hasParameterSets bool
	firstSPS         []byte
	frames           frameSplitter
	continuity       continuityState
	pictureCounter
	// collector is nil in Scan.
	collector *sampleCollector
}

type scanner struct {
	Index
	reader packetReader
	size   int64

	programPIDs                             []int
	tablePID                                int // of programMap
	programMap                              section
	associationSections, programMapSections sectionReader
	filter                                  pidFilter

	// declared has every stream that a PMT lists, and streams the served ones.
	declared, streams []*stream
	video, audio      *stream
	leading           *stream // decides the cuts
	shifts            []timeShift
	servedBytes       int64
	boundaries        []boundary
	hasKeyframe       bool
	isCutInGOP        bool
	// isIrregular is set once players cannot play the segments as they are. See ErrIrregular.
	isIrregular bool
	// These and damaged frames are the reasons for Index.NeedsRepair.
	hasLateStream, hasDuplicates, hasPictureGap bool
	// lookaheadEnd is the offset at which the last search for audio after a possible join ended.
	lookaheadEnd int64
	// associationOffset is that of the last PAT packet.
	associationOffset, firstLossOffset, firstJoinOffset int64
	lossCount                                           int
	// isRepaired means that the samples omit the damaged frames.
	isRepaired, hasDroppedPictures bool
	// isLossConfirmed means that the file lacks packets. Until then, unconfirmed gaps remove nothing and set hasIgnoredGap.
	isLossConfirmed, hasIgnoredGap bool
	counters                       map[int]*pidCounter
	jumpSearchCount                int
}

// ErrIrregular means that the stream must be remuxed with Demux: its audio has gaps or does not cover
// the same time as its video, a keyframe lacks the parameter sets or does not start its PES packet, or many frames lack a timestamp.
var ErrIrregular = errors.New("the transport stream cannot be served as it is")

// The differences between the streams that players tolerate in a transport stream.
const (
	toleratedAudioDelaySeconds = 0.95
	toleratedEarlyEndSeconds   = 2
	// toleratedSkewSeconds includes the distance in the file between packets of the same time.
	toleratedSkewSeconds = 4
	// toleratedUnlistedSeconds may be presented after the end of the playlist.
	toleratedUnlistedSeconds = 0.25
)

func newScanner(source io.ReaderAt, size int64, framing Framing) (*scanner, error) {
	s := &scanner{reader: packetReader{source, framing}, size: size, counters: map[int]*pidCounter{}, boundaries: []boundary{{position: position{offset: framing.firstOffset}}}}
	return s, s.readProgram()
}

// Scan reads the stream once to find its tables and again for its keyframes, in constant memory.
// onSegment receives each segment as soon as it is final.
func Scan(source io.ReaderAt, size int64, framing Framing, onSegment func(Segment) error) (*Index, error) {
	s, err := newScanner(source, size, framing)
	if err != nil {
		return nil, err
	}
	addSegments := func(count int) (err error) {
		for len(s.Segments) < count && err == nil {
			s.Segments = append(s.Segments, s.describeSegment(len(s.Segments)))
			err = onSegment(s.Segments[len(s.Segments)-1])
		}
		return err
	}
	if err := s.reader.visitPackets(framing.firstOffset, size, func(p *packet) (isDone bool, err error) {
		if err := s.readPacket(p); err != nil {
			return false, err
		} else if s.isIrregular {
			return false, ErrIrregular
		}
		return false, addSegments(len(s.boundaries) - 2) // finish may remove the last boundary.
	}); err != nil {
		return nil, err
	}
	if err := s.finish(); err != nil {
		return nil, err
	}
	if s.isIrregular || s.hasIrregularEnds() || s.leading.untimedPictureCount*minFramesPerLostHeader > s.leading.pictureCount {
		return nil, ErrIrregular
	}
	// A remux declares one audio format, so it is no remedy if that changes.
	hasDamage := s.hasDuplicates || s.hasPictureGap || s.hasIgnoredLoss() || slices.ContainsFunc(s.streams, (*stream).hasDamagedFrames)
	s.NeedsRepair = s.hasLateStream || hasDamage && (s.audio == nil || !s.audio.frames.hasFormatChange)
	s.describeStreams()
	return &s.Index, addSegments(len(s.boundaries) - 1)
}

func (s *scanner) describeSegment(index int) Segment {
	start, end := s.boundaries[index], s.boundaries[index+1]
	return Segment{
		Size: int(end.servedBytes - start.servedBytes), EndSeconds: end.seconds,
		reader: s.reader, start: start.offset, end: end.offset, filter: s.filter, shifts: selectShifts(s.shifts, start.offset, end.offset),
	}
}

func (s *scanner) findServedStream(pid int) int {
	return slices.IndexFunc(s.streams, func(served *stream) bool { return served.Number == pid })
}

func (s *scanner) readPacket(p *packet) error {
	s.recordCounter(p)
	index := s.findServedStream(p.pid)
	if index < 0 {
		if p.pid == 0 {
			s.associationOffset = p.offset
		}
		if err := s.checkTables(p); err != nil || !s.filter.isServed(p.pid) {
			return err
		}
		index = s.findServedStream(p.pid) // p may start late audio.
	}
	var gap counterGap
	if index >= 0 {
		gap = s.checkContinuity(s.streams[index], p)
	}
	here := position{p.offset, s.servedBytes}
	s.servedBytes += PacketBytes
	if here.servedBytes-s.boundaries[len(s.boundaries)-1].servedBytes >= track.MaxSegmentBytes {
		s.isCutInGOP = true
		s.addBoundary(here)
	}
	s.hasDuplicates = s.hasDuplicates || gap.isDuplicate // Browsers would decode its payload twice.
	if index < 0 || len(p.payload) == 0 || gap.isDuplicate {
		return nil
	}
	current := s.streams[index]
	if p.data[3]>>6 != 0 {
		return fmt.Errorf("%w: %s is scrambled and must be decrypted first", track.ErrUnsupported, current.Track)
	}
	if current.collector != nil && p.hasPartialPESHeader() {
		return track.NewUnsupportedError(track.RemuxCommand, "the PES header of %s at offset %d exceeds its transport packet", current.Track, p.offset)
	}
	timestamps, payload := p.splitPESHeader()
	if len(timestamps) > 0 {
		if err := s.advanceTime(current, readTimestamp(timestamps[len(timestamps)-timestampBytes:]), p, gap); err != nil {
			return err
		}
		current.packetCount++
		s.checkStep(current)
		if delay := readDelay(timestamps); delay >= 0 && delay <= maxStillPictureSeconds*timescale {
			current.delay, current.maxPresentationTime = delay, max(current.maxPresentationTime, current.time+delay)
		}
		current.head, current.scannedBytes, current.start, current.isClassified = current.head[:0], 0, here, false
	}
	if current.packetCount == 0 {
		return nil
	}
	if gap.exists {
		s.handleCounterGap(current, gap, len(timestamps) > 0)
	}
	picture := pictureUnknown
	if isSplitByCollector := current == s.video && current.collector != nil; !current.isClassified && !isSplitByCollector {
		picture = current.classify(payload)
	}
	if state := &current.continuity; state.lacksReference && picture != pictureUnknown {
		state.hasDamage, state.lacksReference = state.hasDamage || picture != pictureKeyframe, false
	}
	if current == s.leading && picture >= pictureOpenKeyframe {
		current.Signals.HasOpenGOP = current.Signals.HasOpenGOP || picture == pictureOpenKeyframe
		s.handleKeyframe()
	}
	if current.collector != nil {
		if err := current.collector.addPacket(p.offset, timestamps, payload); err != nil {
			return err
		}
	} else if current == s.video {
		current.countPictures(payload, len(timestamps) > 0)
	}
	if current == s.audio {
		return s.readAudio(payload, len(timestamps) > 0)
	}
	return nil
}

// handleKeyframe may start a segment at the current PES packet of the leading stream.
func (s *scanner) handleKeyframe() {
	last, start := s.boundaries[len(s.boundaries)-1], s.leading.start
	if s.video != nil && !s.video.hasParameterSets {
		if s.video.firstSPS == nil {
			return // It cannot be decoded.
		}
		s.isIrregular = true
	}
	if !s.hasKeyframe && len(s.boundaries) == 1 {
		s.leading.firstKeyframeDelay = s.leading.delay
		s.skipLeadIn()
	} else if s.hasKeyframe && start.offset > last.offset && track.ShouldCutAtKeyframe(s.leading.getElapsedSeconds()-last.seconds, start.servedBytes-last.servedBytes) {
		s.isIrregular = s.isIrregular || s.lacksAudio(last.offset, toleratedSkewSeconds) || s.startsWithinPicture()
		s.addBoundary(start)
	}
	s.hasKeyframe = true
}

// startsWithinPicture reports whether the current video PES packet begins with the end of the previous picture.
func (s *scanner) startsWithinPicture() bool {
	if s.video == nil {
		return false
	}
	remainder, _, _ := bytes.Cut(s.video.head, track.StartCode)
	return len(bytes.Trim(remainder, "\x00")) > 0
}

// lacksAudio reports whether the audio of a video has no packet from offset on, or is over toleratedSeconds away from the video.
func (s *scanner) lacksAudio(offset, toleratedSeconds int64) bool {
	if s.video == nil || s.audio == nil {
		return false
	}
	distance := subtractTimes(s.video.time, s.audio.time)
	return s.audio.start.offset <= offset || max(distance, -distance) > toleratedSeconds*timescale+s.video.lastStep
}

func (s *scanner) hasIrregularEnds() bool {
	return s.lacksAudio(s.boundaries[len(s.boundaries)-2].offset, toleratedEarlyEndSeconds) || s.hasLateFirstPicture() ||
		(s.audio != nil && (s.audio.CodecString == "" || subtractTimes(s.audio.firstTime, s.leading.firstTime) > toleratedAudioDelaySeconds*timescale))
}

// hasLateFirstPicture reports whether audio plays during a long interval between the first keyframe's decode and
// presentation times, as B-frames cause at a low frame rate. skipLeadIn compares only the decode time.
func (s *scanner) hasLateFirstPicture() bool {
	if s.video == nil || s.audio == nil {
		return false
	}
	delay := s.video.firstKeyframeDelay
	return min(delay, subtractTimes(s.video.firstTime+delay, s.audio.firstTime)) > toleratedAudioDelaySeconds*timescale
}

// skipLeadIn starts the first segment at the first keyframe, which is the current PES packet, if
// undecodable frames or some audio precede it. A browser would wait for their picture forever.
func (s *scanner) skipLeadIn() {
	const toleratedAudioSeconds, maxSkippedAudioSeconds = 0.9, 2
	if s.leading.collector != nil {
		return
	}
	leading, seconds := s.leading, s.leading.getElapsedSeconds()
	if s.audio != nil && s.audio.packetCount > 0 {
		seconds = max(seconds, float64(subtractTimes(leading.time, s.audio.firstTime))/timescale)
	}
	s.isIrregular = s.isIrregular || seconds-leading.getElapsedSeconds() > maxSkippedAudioSeconds
	if leading.packetCount > 1 || seconds > toleratedAudioSeconds {
		s.WarnAboutLeadIn(leading.Track, seconds)
		s.boundaries[0].position, leading.firstTime, leading.packetCount = leading.start, leading.time, 1
	}
}

func (s *scanner) addBoundary(start position) {
	s.boundaries = append(s.boundaries, boundary{position: start, seconds: s.leading.getElapsedSeconds(), frameCount: s.leading.packetCount - 1})
}

func (s *scanner) finish() error {
	if !s.hasKeyframe || s.leading.CodecString == "" {
		return track.NewInvalidError("%s has no keyframe with its codec parameters, so the file may be truncated", s.leading.Track)
	}
	seconds := float64(s.leading.getEndTime()-s.leading.firstTime) / timescale
	if last := len(s.boundaries) - 1; last > 0 && seconds-s.boundaries[last].seconds < track.MinLastSegmentSeconds && s.servedBytes-s.boundaries[last-1].servedBytes <= track.MaxSegmentBytes {
		s.boundaries = s.boundaries[:last]
	}
	if presentedSeconds := s.measurePresentation(); presentedSeconds > seconds+toleratedUnlistedSeconds {
		seconds = presentedSeconds
	}
	partialBytes := (s.size - s.reader.firstOffset - PacketBytes) % s.reader.stride
	if partialBytes > 0 {
		s.AddWarning("the file ends within a packet, so it is an unfinished recording or truncated; it is played up to there")
	}
	s.boundaries = append(s.boundaries, boundary{position: position{s.size - partialBytes, s.servedBytes}, seconds: seconds, frameCount: s.leading.packetCount})
	if len(s.shifts) > 0 {
		s.AddWarning("the timestamps jump, first at offset %d, and are served without the jumps", s.shifts[0].offset)
	}
	s.warnAboutLostPackets()
	s.warnAboutUnservedStreams()
	return nil
}

// measurePresentation returns the seconds from the first keyframe to the last presented picture or the end of the audio.
func (s *scanner) measurePresentation() float64 {
	video := s.video
	if video == nil {
		return 0
	}
	endTime := video.maxPresentationTime
	if s.audio != nil && s.audio.CodecString != "" {
		endTime = max(endTime, video.time+subtractTimes(int64(s.audio.frames.time), video.time))
	}
	return float64(endTime-video.firstTime-video.firstKeyframeDelay) / timescale
}

// describeStreams completes the Index of a stream that is served as it is.
func (s *scanner) describeStreams() {
	if s.audio != nil {
		s.Audio = s.audio.Track
		s.WarnAboutCodec(s.Audio)
	}
	if s.video == nil {
		return
	}
	s.Video = s.video.CoverAllSequences()
	s.HasDependentSegments = s.isCutInGOP || s.Video.Signals.HasOpenGOP
	s.WarnAboutCodec(s.Video)
	if s.Video.Signals.HasOpenGOP {
		s.WarnAboutOpenGOP(s.Video)
	}
	var longest float64
	for i, end := range s.boundaries[1:] {
		duration, frameCount := end.seconds-s.boundaries[i].seconds, end.frameCount-s.boundaries[i].frameCount
		if longest = max(longest, duration); frameCount > 1 && duration > 0 {
			s.FrameRate = max(s.FrameRate, float64(frameCount)/duration)
		}
	}
	s.WarnAboutSegments(s.Video, longest, s.isCutInGOP)
}
