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

// normalizeTimes makes composition offsets non-negative and starts the earliest track at 0. The
// presentation times of all tracks keep their differences.
func normalizeTimes(tracks []*track.Track) error {
	origin := math.Inf(1)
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
				return track.NewInvalidError("sample %d of %s has a composition offset of %d ticks", i, t, offset)
			}
			t.Samples[i].CompositionOffset = int32(offset)
		}
		if last := len(t.Samples) - 1; t.Samples[last].Duration == 0 {
			t.Samples[last].Duration = max(t.Samples[max(last-1, 0)].Duration, t.Timescale/1000, 1)
		}
		t.StartTime += int64(lowest)
		shortenDecodeLead(t)
		origin = min(origin, t.ToSeconds(t.StartTime))
	}
	for _, t := range tracks {
		start := t.ToSeconds(t.StartTime) - origin
		if end := start + t.ToSeconds(t.SumDurations()); end > track.MaxDuration.Seconds() {
			return track.NewTooLargeError(track.SplitCommand, "%s ends at %.0f s, expected at most %.0f s", t, end, track.MaxDuration.Seconds())
		}
		t.StartTime = int64(math.Round(start * float64(t.Timescale)))
	}
	return nil
}

// shortenDecodeLead decodes the first frames in quick succession if they would otherwise be decoded
// long before the first is shown, as with B-frames at 1 frame a second. hls.js starts at the first
// decode time, and waits forever for a picture that is seconds later. No presentation time changes.
func shortenDecodeLead(t *track.Track) {
	const maxReorderedFrames = 32
	leading := t.Samples[:min(maxReorderedFrames, len(t.Samples))]
	lead, decodeTimes := int64(math.MaxInt64), make([]int64, len(leading)+1)
	for i, sample := range leading {
		lead, decodeTimes[i+1] = min(lead, decodeTimes[i]+int64(sample.CompositionOffset)), decodeTimes[i]+int64(sample.Duration)
	}
	earlyCount, _ := slices.BinarySearch(decodeTimes, lead)
	if t.ToSeconds(lead) <= toleratedDelaySeconds || earlyCount >= len(leading) {
		return
	}
	step, nextTime := int64(max(t.Timescale/1000, 1)), decodeTimes[earlyCount]
	for i := earlyCount - 1; i >= 0; i-- {
		time := max(decodeTimes[i], lead-int64(earlyCount-i)*step)
		leading[i].Duration, leading[i].CompositionOffset = uint32(nextTime-time), leading[i].CompositionOffset-int32(time-decodeTimes[i])
		nextTime = time
	}
	t.StartTime, t.RemovedLead = t.StartTime+nextTime, nextTime
}
