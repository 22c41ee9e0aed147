package media

import (
	"math"
	"slices"
	"strings"

	"github.com/sovira/vodstore/internal/media/track"
)

// selectTracks returns the tracks to serve, video first, and adds a warning for each other track.
// It refuses a file that would play without its picture.
func selectTracks(movie *track.Movie) ([]*track.Track, error) {
	var served []*track.Track
	var unservedVideo, unservedAudio *track.Track
	for _, t := range movie.Tracks {
		if t.IsServed() && len(t.Samples) == 0 {
			t.UnservedReason = "it has no samples"
			movie.AddWarning("%s is stored but not served: %s", t, t.UnservedReason)
			continue
		}
		advice := ""
		switch {
		case t.IsServed():
			served = append(served, t)
			movie.WarnAboutCodec(t)
			continue
		case t.Kind == track.Video && !t.IsDisabled && unservedVideo == nil:
			unservedVideo = t
		case t.Kind == track.Audio:
			unservedAudio, advice = t, "; convert it with: "+track.AudioCommand
		}
		movie.AddWarning("%s is stored but not served: %s%s", t, t.UnservedReason, advice)
	}
	getRank := func(t *track.Track) int {
		if t.Kind == track.Video {
			return 0
		} else if !t.IsDisabled {
			return 1
		}
		return 2
	}
	slices.SortStableFunc(served, func(x, y *track.Track) int { return getRank(x) - getRank(y) })
	switch {
	case unservedVideo != nil && (len(served) == 0 || served[0].Kind != track.Video):
		return nil, track.NewUnsupportedError(track.TranscodeCommand, "%s cannot be served: %s", unservedVideo, unservedVideo.UnservedReason)
	case len(served) == 0 && unservedAudio != nil:
		return nil, track.NewUnsupportedError(track.AudioCommand, "%s cannot be served: %s", unservedAudio, unservedAudio.UnservedReason)
	case len(served) == 0:
		return nil, track.NewInvalidError("the file has no video or audio samples, so it may be truncated")
	}
	return served, nil
}

// checkSamples refuses samples outside the source, and tables that expand a small file.
func checkSamples(tracks []*track.Track, size int64) error {
	var totalBytes int64
	for _, t := range tracks {
		for index, sample := range t.Samples {
			if sample.Offset < 0 || sample.Offset > size-int64(sample.Size) {
				return track.NewInvalidError("the file is truncated: sample %d of %s has %d bytes at offset %d, but the file has %d bytes", index, t, sample.Size, sample.Offset, size)
			}
			if sample.Size > maxSampleBytes {
				return track.NewTooLargeError(track.TranscodeCommand, "sample %d of %s has %d bytes, expected at most %d", index, t, sample.Size, maxSampleBytes)
			}
			totalBytes += int64(max(sample.Size, 1))
		}
	}
	if totalBytes > size {
		return track.NewInvalidError("samples overlap: they total %d bytes, but the file has %d", totalBytes, size)
	}
	return nil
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

// alignStartTimes handles each audio track that starts well before or after the first track.
// Chromium never starts if a track's buffer begins 1 s or more after the position, so such a
// delay is filled with silence.
func alignStartTimes(movie *track.Movie, tracks []*track.Track) {
	const toleratedLeadSeconds, toleratedDelaySeconds, maxSilenceSeconds = 0.5, 0.95, 600
	getStartSeconds := func(t *track.Track) float64 { return t.ToSeconds(t.StartTime + int64(t.Samples[0].CompositionOffset)) }
	for _, t := range tracks[1:] {
		switch delay := getStartSeconds(t) - getStartSeconds(tracks[0]); {
		case -delay > toleratedLeadSeconds:
			movie.AddWarning("%s starts %.3f s before %s, and hls.js skips that interval", t, -delay, tracks[0])
		case getStartSeconds(t)-tracks[0].ToSeconds(tracks[0].StartTime) <= toleratedDelaySeconds:
		case delay > maxSilenceSeconds || !t.PrependSilence(max(0, min(delay, t.ToSeconds(t.StartTime)))):
			movie.AddWarning("%s starts %.3f s after %s, so hls.js may not start; pad it with: %s", t, delay, tracks[0], track.PadAudioCommand)
		}
	}
}

// hasOpenGOP reports whether an H.264 track has a sync sample that is not an IDR picture.
func hasOpenGOP(reader *track.Reader, t *track.Track) bool {
	if !strings.HasPrefix(t.Codec, "avc") {
		return false
	}
	const nonIDRSlice, idrSlice, maxUnitCount, maxExaminedSamples = 1, 5, 64, 1000
	lengthBytes := int64(t.Config[4]&3) + 1
	examinedCount := 0
	for _, sample := range t.Samples {
		if !sample.IsSync {
			continue
		}
		if examinedCount++; examinedCount > maxExaminedSamples {
			break
		}
		offset, end := sample.Offset, sample.Offset+int64(sample.Size)
		for unit := 0; unit < maxUnitCount && offset+lengthBytes < end; unit++ {
			header := reader.PeekUint(offset, int(lengthBytes)+1)
			if unitType := header & 31; unitType == nonIDRSlice {
				return true
			} else if unitType == idrSlice {
				break
			}
			offset += lengthBytes + int64(header>>8)
		}
	}
	return false
}
