package media

import (
	"math"
	"slices"

	"github.com/sovira/vodstore/internal/format/manifest"
	"github.com/sovira/vodstore/internal/format/media/track"
)

const (
	// maxSampleHeaderBytes is the largest trun entry.
	maxSampleHeaderBytes = 16
	maxSampleBytes       = track.MaxSegmentBytes
	maxRunCount          = manifest.MaxObjectCount / 2
)

// run is the consecutive samples of one track in one interval. It becomes one segment.
type run struct {
	interval, firstSample, sampleCount int32
	// offset and headerBytes locate the segment in the interval's object; dataBytes follow.
	offset, headerBytes, dataBytes uint32
	decodeTime, duration           int64
}

// trackRuns is a track and its runs, ordered by interval. A track need not be in every interval.
type trackRuns struct {
	*track.Track
	runs []run
}

func (t *trackRuns) getSamples(r *run) []track.Sample {
	return t.Samples[r.firstSample:][:r.sampleCount]
}

// findMaxFrameRate returns the highest mean rate of any run, from its first to its last picture.
func (t *trackRuns) findMaxFrameRate() (rate float64) {
	for i := range t.runs {
		var time, lastTime int64
		firstTime := int64(math.MaxInt64)
		for _, sample := range t.getSamples(&t.runs[i]) {
			firstTime, lastTime = min(firstTime, time+int64(sample.CompositionOffset)), max(lastTime, time+int64(sample.CompositionOffset))
			time += int64(sample.Duration)
		}
		if lastTime > firstTime {
			rate = max(rate, float64(t.runs[i].sampleCount-1)/t.ToSeconds(lastTime-firstTime))
		}
	}
	return rate
}

// cutIntervals visits all samples in decode order. The first track that has samples left decides
// the cuts, so audio is still cut after the video has ended.
func cutIntervals(tracks []*track.Track) ([]trackRuns, error) {
	type cursor struct {
		index   int
		time    int64
		seconds float64
	}
	result, cursors := make([]trackRuns, len(tracks)), make([]cursor, len(tracks))
	for i, t := range tracks {
		result[i].Track, cursors[i] = t, cursor{time: t.StartTime, seconds: t.ToSeconds(t.StartTime)}
	}
	intervalBytes, intervalStart, runCount := []int64{0}, cursors[0].seconds, 0
	for {
		leading, next := -1, -1
		for i := range cursors {
			if cursors[i].index == len(tracks[i].Samples) {
				continue
			}
			if leading < 0 {
				leading, next = i, i
			} else if cursors[i].seconds < cursors[next].seconds {
				next = i
			}
		}
		if next < 0 {
			break
		}
		t, position := &result[next], &cursors[next]
		sample := t.Samples[position.index]
		byteCount, sampleBytes := intervalBytes[len(intervalBytes)-1], int64(sample.Size)+maxSampleHeaderBytes
		isKeyframeCut := next == leading && sample.IsSync && track.ShouldCutAtKeyframe(position.seconds-intervalStart, byteCount)
		if byteCount > 0 && (isKeyframeCut || byteCount+sampleBytes > track.MaxSegmentBytes) {
			intervalBytes, intervalStart = append(intervalBytes, 0), position.seconds
		}
		interval := int32(len(intervalBytes) - 1)
		intervalBytes[interval] += sampleBytes
		if len(t.runs) == 0 || t.runs[len(t.runs)-1].interval != interval {
			if runCount++; runCount > maxRunCount {
				return nil, track.NewTooLargeError(track.SplitCommand, "the tracks have more than %d segments", maxRunCount)
			}
			t.runs = append(t.runs, run{interval: interval, firstSample: int32(position.index), decodeTime: position.time})
		}
		t.runs[len(t.runs)-1].extend(1, sample.Size, int64(sample.Duration))
		position.index++
		position.time += int64(sample.Duration)
		position.seconds = t.ToSeconds(position.time)
	}
	mergeShortEndings(result, intervalBytes)
	return result, nil
}

func (r *run) extend(sampleCount int32, dataBytes uint32, duration int64) {
	r.sampleCount += sampleCount
	r.dataBytes += dataBytes
	r.duration += duration
}

// mergeShortEndings joins a track's short last run to its previous one, and renumbers the intervals.
func mergeShortEndings(tracks []trackRuns, intervalBytes []int64) {
	for i := range tracks {
		t := &tracks[i]
		if len(t.runs) < 2 {
			continue
		}
		previous, last := &t.runs[len(t.runs)-2], t.runs[len(t.runs)-1]
		lastBytes := int64(last.dataBytes) + int64(last.sampleCount)*maxSampleHeaderBytes
		if t.ToSeconds(last.duration) < track.MinLastSegmentSeconds && intervalBytes[previous.interval]+lastBytes <= track.MaxSegmentBytes {
			previous.extend(last.sampleCount, last.dataBytes, last.duration)
			intervalBytes[previous.interval] += lastBytes
			intervalBytes[last.interval] -= lastBytes
			t.runs = t.runs[:len(t.runs)-1]
		}
	}
	var remaining []int32
	for interval, byteCount := range intervalBytes {
		if byteCount > 0 {
			remaining = append(remaining, int32(interval))
		}
	}
	for _, t := range tracks {
		for i := range t.runs {
			interval, _ := slices.BinarySearch(remaining, t.runs[i].interval)
			t.runs[i].interval = int32(interval)
		}
	}
}
