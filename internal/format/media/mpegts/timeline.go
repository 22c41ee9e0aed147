package mpegts

import (
	"slices"
	"sort"

	"github.com/sovira/vodstore/internal/format/media/track"
)

const (
	timescale = 90000
	// A larger step of a stream's timestamps is a discontinuity. Without audio, a long forward
	// step may be a still picture.
	maxBackwardSeconds     = 1
	maxForwardSeconds      = 10
	maxStillPictureSeconds = 60
	maxDiscontinuityCount  = 100_000
	// The first maxLookaheadCount discontinuities each search for the next audio timestamp.
	maxLookaheadCount = 256
	// At a longer gap between the pictures of two recordings, Chromium's own HLS player stalls.
	toleratedPictureGapSeconds = 0.2
)

// timeShift adds ticks to all timestamps from the packet at offset to the next timeShift. A
// discontinuity applies to all streams of a program at once (ISO 13818-1, section 2.4.3.5).
type timeShift struct{ offset, ticks int64 }

// selectShifts returns the shifts that apply to the source range [start, end).
func selectShifts(shifts []timeShift, start, end int64) []timeShift {
	countBefore := func(offset int64) int {
		return sort.Search(len(shifts), func(i int) bool { return shifts[i].offset >= offset })
	}
	return shifts[max(countBefore(start)-1, 0):countBefore(end)]
}

// subtractTimes returns the shortest signed distance between two 33-bit timestamps.
func subtractTimes(later, earlier int64) int64 { return (later - earlier) << 31 >> 31 }

func (s *stream) getElapsedSeconds() float64 { return float64(s.time-s.firstTime) / timescale }

// getEndTime estimates the decode time of the next PES packet.
func (s *stream) getEndTime() int64 { return s.time + max(s.lastStep, timescale/1000) }

// advanceTime moves current to the PES packet that starts in p. It adds a shift if sourceTime does not continue the timeline.
func (s *scanner) advanceTime(current *stream, sourceTime int64, p *packet, gap counterGap) (err error) {
	time, expectedTime := s.applyShift(sourceTime), current.time+current.lastStep
	deviation := subtractTimes(time, expectedTime)
	current.hasRegularStep = current.lastStep == 0 || max(deviation, -deviation) <= current.lastStep/2
	var isJoin bool
	if current.packetCount == 0 {
		// An added stream may be the first that shows a discontinuity.
		skew := subtractTimes(time, s.leading.time)
		isJoin = current.isAdded && s.leading.packetCount > 0 && max(skew, -skew) > toleratedSkewSeconds*timescale
		if current.time = time; isJoin {
			current.time = s.leading.time
		}
		current.firstTime, isJoin = current.time, isJoin && s.isDiscontinuity(current, time)
	} else if isJoin = s.isDiscontinuity(current, time); !isJoin && current == s.video {
		if isJoin, err = s.precedesAudioJump(p, gap, sourceTime, subtractTimes(time, current.time)); err != nil {
			return err
		}
	}
	if isJoin {
		if time, err = s.addShift(current, sourceTime, p.offset); err != nil {
			return err
		}
	}
	if current.hasJumped = current.shiftCount < len(s.shifts); current == s.video && current.hasJumped && current.packetCount > 0 {
		s.hasPictureGap = s.hasPictureGap || subtractTimes(time, expectedTime) > toleratedPictureGapSeconds*timescale
	}
	current.shiftCount = len(s.shifts)
	if step := subtractTimes(time, current.time); step > 0 {
		current.time, current.lastStep = current.time+step, step
	}
	if current.getElapsedSeconds() > track.MaxDuration.Seconds() {
		return track.NewTooLargeError(track.SplitCommand, "%s is longer than %.0f s", current.Track, track.MaxDuration.Seconds())
	}
	return nil
}

// addShift starts a recording with the PES packet of current at offset, and returns the time at which that is served.
func (s *scanner) addShift(current *stream, sourceTime, offset int64) (time int64, err error) {
	if len(s.shifts) == maxDiscontinuityCount {
		return 0, track.NewTooLargeError(track.RemuxCommand, "the timestamps jump more than %d times", maxDiscontinuityCount)
	}
	if time = current.getEndTime(); s.leading.packetCount > 0 {
		time += max(0, subtractTimes(s.leading.getEndTime(), time))
	}
	if current == s.video && current.shiftCount == len(s.shifts) { // No audio of the next recording has been read.
		ticks := s.measureTrailingAudio()
		overlapTicks, err := s.measureAudioOverlap(offset, sourceTime, time+ticks)
		if err != nil {
			return 0, err
		}
		ticks += overlapTicks
		time, current.time = time+ticks, current.time+ticks // lastStep remains the duration of one picture.
	}
	s.shifts = append(s.shifts, timeShift{offset, subtractTimes(time, sourceTime)})
	return time, nil
}

// measureTrailingAudio returns the ticks by which the audio outlasts the last picture, or 0 if they are a tolerated overlap.
func (s *scanner) measureTrailingAudio() int64 {
	if s.audio == nil || s.audio.CodecString == "" || s.video.packetCount == 0 {
		return 0
	}
	if ticks := subtractTimes(int64(s.audio.frames.time), s.video.maxPresentationTime+s.video.lastStep); ticks > toleratedDriftSeconds*timescale {
		return ticks
	}
	return 0
}

// findNextAudio returns the first audio timestamp after the picture at offset, whose timestamp is sourceTime, and that of
// the last picture before it. The search ends at the next jump of the video, so no two searches overlap.
func (s *scanner) findNextAudio(offset, sourceTime int64) (audioTime, pictureTime int64, found bool, err error) {
	pictureTime = sourceTime
	err = s.reader.visitPackets(offset, s.size, func(p *packet) (isDone bool, _ error) {
		s.lookaheadEnd = p.offset
		timestamps, _ := p.splitPESHeader()
		if len(timestamps) == 0 || p.pid != s.audio.Number && p.pid != s.video.Number {
			return false, nil
		}
		packetTime := readTimestamp(timestamps[len(timestamps)-timestampBytes:])
		if found = p.pid == s.audio.Number; found {
			audioTime = packetTime
			return true, nil
		}
		step := subtractTimes(packetTime, pictureTime)
		pictureTime = packetTime
		return step < -maxBackwardSeconds*timescale || step > maxForwardSeconds*timescale, nil
	})
	return audioTime, pictureTime, found, err
}

// measureAudioOverlap returns the ticks by which the next recording's audio would overlap the earlier audio
// if its picture at offset were moved from sourceTime to time, or 0 if they are a tolerated overlap.
func (s *scanner) measureAudioOverlap(offset, sourceTime, time int64) (ticks int64, err error) {
	if s.audio == nil || s.audio.CodecString == "" || len(s.shifts) >= maxLookaheadCount {
		return 0, nil
	}
	audioTime, pictureTime, found, err := s.findNextAudio(offset, sourceTime)
	skew, step := subtractTimes(audioTime, sourceTime), subtractTimes(audioTime, pictureTime)
	isNextRecording := max(skew, -skew) <= toleratedSkewSeconds*timescale || max(step, -step) <= maxForwardSeconds*timescale && !s.continuesAudio(audioTime)
	if overlap := subtractTimes(int64(s.audio.frames.time), time+skew); found && isNextRecording && overlap > toleratedDriftSeconds*timescale {
		return overlap, err
	}
	return 0, err
}

// precedesAudioJump reports whether the picture in p starts a recording of which only the audio's timestamps jump back.
// It searches only after a sign of a join: a gap in the counters, or an irregular step that goes back or follows a PAT.
func (s *scanner) precedesAudioJump(p *packet, gap counterGap, sourceTime, step int64) (bool, error) {
	mayStartRecording := gap.exists || step <= 0 || !s.video.hasRegularStep && p.isRandomAccessPoint() && s.associationOffset > s.video.start.offset
	if !mayStartRecording || s.audio == nil || s.audio.CodecString == "" || s.video.shiftCount < len(s.shifts) || p.offset < s.lookaheadEnd {
		return false, nil
	}
	audioTime, _, found, err := s.findNextAudio(p.offset, sourceTime)
	return found && subtractTimes(s.applyShift(audioTime), s.audio.time) < -maxBackwardSeconds*timescale, err
}

// applyShift returns the time at which a timestamp of the current recording is served.
func (s *scanner) applyShift(sourceTime int64) int64 {
	if len(s.shifts) == 0 {
		return sourceTime
	}
	return sourceTime + s.shifts[len(s.shifts)-1].ticks
}

// continuesAudio reports whether audio at sourceTime follows the earlier audio without a further shift.
func (s *scanner) continuesAudio(sourceTime int64) bool {
	step := subtractTimes(s.applyShift(sourceTime), int64(s.audio.frames.time))
	return max(step, -step) <= maxBackwardSeconds*timescale
}

func (s *scanner) isDiscontinuity(current *stream, time int64) bool {
	step := subtractTimes(time, current.time)
	// A shift that the audio has decided may leave the video overlapping.
	if step < -maxBackwardSeconds*timescale || (step <= 0 && current == s.leading && current.shiftCount < len(s.shifts)) {
		return true
	}
	// One that the video has decided may leave the audio overlapping.
	if current == s.audio && current.shiftCount < len(s.shifts) && subtractTimes(int64(current.frames.time), time) > toleratedDriftSeconds*timescale && current.CodecString != "" {
		return true
	}
	maxStep := int64(maxForwardSeconds * timescale)
	if s.audio == nil || s.audio.packetCount == 0 {
		maxStep = maxStillPictureSeconds * timescale
	}
	// A gap in one stream only is not a discontinuity.
	return !slices.ContainsFunc(s.streams, func(other *stream) bool { return other.packetCount > 0 && subtractTimes(time, other.time) <= maxStep })
}
