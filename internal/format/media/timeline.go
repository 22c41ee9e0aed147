package media

import (
	"math"
	"slices"

	"github.com/sovira/vodstore/internal/format/media/track"
)

// skipLeadIn starts all tracks at the first keyframe of the video. A browser would wait forever
// for the picture of earlier frames, which it cannot decode.
func skipLeadIn(movie *track.Movie, tracks []*track.Track) {
	video := tracks[0]
	firstKeyframe := slices.IndexFunc(video.Samples, func(sample track.Sample) bool { return sample.IsSync })
	if video.Kind != track.Video || firstKeyframe <= 0 {
		return
	}
	skipSample := func(t *track.Track) { t.StartTime, t.Samples = t.StartTime+int64(t.Samples[0].Duration), t.Samples[1:] }
	startTime := video.StartTime
	for range firstKeyframe {
		skipSample(video)
	}
	movie.WarnAboutLeadIn(video, video.ToSeconds(video.StartTime-startTime))
	for _, audio := range tracks[1:] {
		for len(audio.Samples) > 1 && audio.ToSeconds(audio.StartTime) < video.ToSeconds(video.StartTime) {
			skipSample(audio)
		}
	}
}

// normalizeTimes makes composition offsets non-negative, and changes no presentation time. It returns the earliest decode time.
func normalizeTimes(tracks []*track.Track, isLegacy bool) (origin float64, err error) {
	origin = math.Inf(1)
	for _, t := range tracks {
		var lowest int32
		for i := range t.Samples {
			if t.Kind == track.Audio {
				t.Samples[i].IsSync = true
			}
			lowest = min(lowest, t.Samples[i].CompositionOffset)
		}
		for i := range t.Samples {
			offset := int64(t.Samples[i].CompositionOffset) - int64(lowest)
			if offset > math.MaxInt32 {
				return 0, track.NewInvalidError("sample %d of %s has a composition offset of %d ticks", i, t, offset)
			}
			t.Samples[i].CompositionOffset = int32(offset)
		}
		if last := len(t.Samples) - 1; t.Samples[last].Duration == 0 {
			t.Samples[last].Duration = max(t.Samples[max(last-1, 0)].Duration, t.Timescale/1000, 1)
		}
		t.StartTime += int64(lowest)
		shortenDecodeLead(t, isLegacy)
		origin = min(origin, t.ToSeconds(t.StartTime))
	}
	return origin, nil
}

// shiftTimes makes the source time origin, in seconds, the time 0 of tracks.
func shiftTimes(tracks []*track.Track, origin float64) error {
	for _, t := range tracks {
		start := t.ToSeconds(t.StartTime) - origin
		if end := start + t.ToSeconds(t.SumDurations()); end > track.MaxDuration.Seconds() {
			return track.NewTooLargeError(track.SplitCommand, "%s ends at %.0f s, expected at most %.0f s", t, end, track.MaxDuration.Seconds())
		}
		t.StartTime = int64(math.Round(start * float64(t.Timescale)))
	}
	return nil
}

// shortenDecodeLead postpones frames that would be decoded long before they or any later frame are
// shown, as B-frames cause at a low frame rate and after a pause. Players take a sample's duration
// for that of its picture, and start at the first decode time. No presentation time changes.
func shortenDecodeLead(t *track.Track, isLegacy bool) {
	maxLead, step := int64(maxDecodeLeadSeconds*float64(t.Timescale)), int64(max(t.Timescale/1000, 1))
	// Chromium truncates a buffer's end to microseconds, and hls.js then finds no segment that starts there.
	if t.Timescale%10 != 0 && t.Timescale%32 == 0 && !isLegacy {
		maxLead = int64(t.Timescale) / 32 * 3 // 0.09375 s
	}
	time, latestTime := t.SumDurations(), int64(math.MaxInt64)
	var nextShift int64
	for i := len(t.Samples) - 1; i >= 0; i-- {
		sample := &t.Samples[i]
		time -= int64(sample.Duration)
		latestTime = min(time+int64(sample.CompositionOffset), latestTime-step)
		shift := max(latestTime-maxLead-time, 0)
		if i < len(t.Samples)-1 {
			sample.Duration = uint32(int64(sample.Duration) + nextShift - shift)
		}
		sample.CompositionOffset, nextShift = sample.CompositionOffset-int32(shift), shift
	}
	t.StartTime += nextShift
}

// coverLastPicture extends a track whose last decoded sample is a B-frame that ends before the last picture starts.
func coverLastPicture(t *track.Track) {
	var decodeTime, lastPictureTime int64
	last := &t.Samples[len(t.Samples)-1]
	for _, sample := range t.Samples[:len(t.Samples)-1] {
		lastPictureTime = max(lastPictureTime, decodeTime+int64(sample.CompositionOffset))
		decodeTime += int64(sample.Duration)
	}
	if ticks := lastPictureTime - decodeTime; ticks >= int64(last.Duration) && t.ToSeconds(ticks) > toleratedUncoveredSeconds {
		// A browser's buffer ends at that picture. hls.js loads a segment again if it ends over 0.2 s later.
		last.Duration = uint32(min(ticks+int64(min(last.Duration, t.Timescale/20)), math.MaxUint32))
	}
}
