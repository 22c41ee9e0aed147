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

// advanceTime moves current to the PES packet at offset. It adds a shift if sourceTime does not continue the timeline.
func (s *scanner) advanceTime(current *stream, sourceTime, offset int64) error {
	time := sourceTime
	if len(s.shifts) > 0 {
		time += s.shifts[len(s.shifts)-1].ticks
	}
	// Added audio may be the first stream that shows a discontinuity.
	skew := subtractTimes(time, s.leading.time)
	startsAfterJump := current.isAdded && current.packetCount == 0 && s.leading.packetCount > 0 && max(skew, -skew) > toleratedSkewSeconds*timescale
	if startsAfterJump {
		current.firstTime, current.time = s.leading.time, s.leading.time
	}
	if current.packetCount == 0 && !startsAfterJump {
		current.firstTime, current.time = time, time
	} else if s.isDiscontinuity(current, time) {
		if len(s.shifts) == maxDiscontinuityCount {
			return track.NewTooLargeError(track.RemuxCommand, "the timestamps jump more than %d times", maxDiscontinuityCount)
		}
		if time = current.getEndTime(); s.leading.packetCount > 0 {
			time += max(0, subtractTimes(s.leading.getEndTime(), time))
		}
		if current == s.video && current.shiftCount == len(s.shifts) { // No audio of the next recording has been read.
			ticks := s.measureTrailingAudio()
			overlapTicks, err := s.measureAudioOverlap(offset, sourceTime, time+ticks)
			if err != nil {
				return err
			}
			ticks += overlapTicks
			time, current.time = time+ticks, current.time+ticks // lastStep remains the duration of one picture.
		}
		s.shifts = append(s.shifts, timeShift{offset, subtractTimes(time, sourceTime)})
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

// measureTrailingAudio returns the ticks by which the audio outlasts the last picture, or 0 if they are a tolerated overlap.
func (s *scanner) measureTrailingAudio() int64 {
	if s.audio == nil || s.audio.CodecString == "" {
		return 0
	}
	if ticks := subtractTimes(int64(s.audio.frames.time), s.video.maxPresentationTime+s.video.lastStep); ticks > toleratedDriftSeconds*timescale {
		return ticks
	}
	return 0
}

// measureAudioOverlap returns the ticks by which the next recording's audio would overlap the earlier audio
// if its picture at offset were moved from sourceTime to time, or 0 if they are a tolerated overlap.
func (s *scanner) measureAudioOverlap(offset, sourceTime, time int64) (ticks int64, err error) {
	if s.audio == nil || s.audio.CodecString == "" || len(s.shifts) >= maxLookaheadCount {
		return 0, nil
	}
	pictureTime := sourceTime
	err = s.reader.visitPackets(offset, s.size, func(p *packet) (isDone bool, _ error) {
		timestamps, _ := p.splitPESHeader()
		if len(timestamps) == 0 || p.pid != s.audio.Number && p.pid != s.video.Number {
			return false, nil
		}
		packetTime := readTimestamp(timestamps[len(timestamps)-timestampBytes:])
		step := subtractTimes(packetTime, pictureTime)
		if p.pid == s.video.Number { // The search ends at the next jump, so no two searches overlap.
			pictureTime = packetTime
			return step < -maxBackwardSeconds*timescale || step > maxForwardSeconds*timescale, nil
		}
		skew := subtractTimes(packetTime, sourceTime)
		overlap := subtractTimes(int64(s.audio.frames.time), time+skew)
		isNextRecording := max(skew, -skew) <= toleratedSkewSeconds*timescale || max(step, -step) <= maxForwardSeconds*timescale && !s.continuesAudio(packetTime)
		if isNextRecording && overlap > toleratedDriftSeconds*timescale {
			ticks = overlap
		}
		return true, nil
	})
	return ticks, err
}

// continuesAudio reports whether audio at sourceTime follows the earlier audio without a further shift.
func (s *scanner) continuesAudio(sourceTime int64) bool {
	if len(s.shifts) > 0 {
		sourceTime += s.shifts[len(s.shifts)-1].ticks
	}
	step := subtractTimes(sourceTime, int64(s.audio.frames.time))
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
