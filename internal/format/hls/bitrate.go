package hls

import "time"

// maxPeakSetLength bounds the time that ComputeBitrates takes for very short segments.
const maxPeakSetLength = 100

// SegmentSize is the length and the EXTINF duration of one media segment.
type SegmentSize struct {
	ByteCount int64
	Duration  time.Duration
}

// ComputeBitrates returns the peak and the average segment bit rate in bit/s (RFC 8216, section
// 4.1). The peak is that of consecutive segments that last 0.5 to 1.5 target durations together.
func ComputeBitrates(segments []SegmentSize) (peak, average int) {
	var total SegmentSize
	var longest time.Duration
	for _, segment := range segments {
		total, longest = total.add(segment), max(longest, segment.Duration)
	}
	target, average := computeTargetDuration(longest), total.computeBitrate()
	for first := range segments {
		var set SegmentSize
		for _, segment := range segments[first:min(first+maxPeakSetLength, len(segments))] {
			if set = set.add(segment); set.Duration > target*3/2 {
				break
			}
			if set.Duration >= target/2 {
				peak = max(peak, set.computeBitrate())
			}
		}
	}
	return max(peak, average), average
}

func computeTargetDuration(longestSegment time.Duration) time.Duration {
	return max(longestSegment.Round(time.Second), time.Second)
}

func (s SegmentSize) add(other SegmentSize) SegmentSize {
	return SegmentSize{s.ByteCount + other.ByteCount, s.Duration + other.Duration}
}

// computeBitrate rounds up.
func (s SegmentSize) computeBitrate() int {
	milliseconds := max(s.Duration.Milliseconds(), 1)
	return int((8000*s.ByteCount + milliseconds - 1) / milliseconds)
}
