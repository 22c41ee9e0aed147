package media

import (
	"cmp"
	"slices"

	"github.com/sovira/vodstore/internal/format/media/track"
)

// selectTracks returns the tracks to serve, video first, and adds a warning for each other track.
// It refuses a file that would play without its picture.
func selectTracks(movie *track.Movie, source *track.Reader) ([]*track.Track, error) {
	if err := checkSamples(movie.Tracks, source.Size()); err != nil {
		return nil, movie.AdaptCommand(err)
	}
	var served []*track.Track
	var unservedVideo, unservedAudio *track.Track
	for _, t := range movie.Tracks {
		if t.IsServed() && len(t.Samples) == 0 {
			t.UnservedReason = track.EmptyReason
			movie.WarnIfUnserved(t)
			continue
		}
		if t.IsServed() {
			if t.ConfigureFromSamples(source); source.Err() != nil {
				return nil, source.Err()
			}
		}
		switch {
		case t.IsServed():
			served = append(served, t)
			movie.WarnAboutCodec(t)
		case t.Kind == track.Video && !t.IsDisabled && (unservedVideo == nil || unservedVideo.IsStillImage):
			unservedVideo = t
		case t.Kind == track.Audio:
			unservedAudio = t
		}
		movie.WarnIfUnserved(t)
	}
	slices.SortStableFunc(served, func(x, y *track.Track) int {
		return cmp.Or(compareFlags(y.Kind == track.Video, x.Kind == track.Video), compareFlags(x.IsDisabled, y.IsDisabled), x.Roles.GetRank()-y.Roles.GetRank())
	})
	switch {
	case unservedVideo != nil && (len(served) == 0 || (served[0].Kind != track.Video && !unservedVideo.IsStillImage)):
		return nil, track.NewUnservedError(track.TranscodeCommand, unservedVideo)
	case len(served) == 0 && unservedAudio != nil:
		return nil, track.NewUnservedError(track.AudioCommand, unservedAudio)
	case len(served) == 0:
		return nil, track.NewInvalidError("the file has no video or audio samples, so it may be truncated")
	}
	return served, nil
}

// compareFlags orders false before true.
func compareFlags(x, y bool) int { return cmp.Compare(track.ConvertFlag(x), track.ConvertFlag(y)) }

// checkSamples refuses samples outside the source, and tables that expand a small file.
func checkSamples(tracks []*track.Track, size int64) error {
	var totalBytes int64
	for _, t := range tracks {
		for index, sample := range t.Samples {
			if t.Units == nil && (sample.Offset < 0 || sample.Offset > size-int64(sample.Size)) {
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
