package media

import (
	"bytes"
	"fmt"
	"math"
	"path"
	"slices"

	"github.com/sovira/vodstore/internal/format/hls"
	"github.com/sovira/vodstore/internal/format/media/hlspackage"
	"github.com/sovira/vodstore/internal/format/media/track"
)

// maxStoredSpreadSeconds is the largest difference between the durations of a title's tracks that a release has stored.
const maxStoredSpreadSeconds = 2 * toleratedEarlyEndSeconds

func (t *titleTrack) getEndMillis() int { return int(t.Segments[len(t.Segments)-1].EndMillis) }

func (b *titleBuilder) listMediaTracks() []*titleTrack {
	return slices.DeleteFunc(slices.Clone(b.tracks), func(t *titleTrack) bool { return t.IsText })
}

// checkDurations compares each track of a selected part with all others. Players stall where one track ends long before another.
func (b *titleBuilder) checkDurations(isSelected func(*hlspackage.File) bool, maxSeconds int) error {
	tracks := b.listMediaTracks()
	for _, t := range tracks {
		for _, other := range tracks {
			if differenceMillis := t.getEndMillis() - other.getEndMillis(); isSelected(t.part) && max(differenceMillis, -differenceMillis) > 1000*maxSeconds {
				return fmt.Errorf("%w: %q lasts %.1f s and %q lasts %.1f s, expected parts of one title that differ by at most %d s",
					ErrInvalid, t.part.Path, float64(t.getEndMillis())/1000, other.part.Path, float64(other.getEndMillis())/1000, toleratedEarlyEndSeconds)
			}
		}
	}
	return nil
}

// alignTrackEnds extends the tracks that end early, as padTracks and alignEnds do within a part, and sets the duration.
// It changes no hashed file, so a track keeps its cache keys when an edit moves the end of the title.
func (b *titleBuilder) alignTrackEnds() error {
	tracks, endMillis := b.listMediaTracks(), 0
	for _, t := range tracks {
		endMillis = max(endMillis, t.getEndMillis())
	}
	b.DurationMillis, b.SegmentCount = tracks[0].getEndMillis(), len(tracks[0].Segments)
	for index, t := range tracks {
		missingMillis := endMillis - t.getEndMillis()
		if missingMillis <= 1000*toleratedUncoveredSeconds {
			continue
		} else if index == 0 {
			b.DurationMillis = endMillis
		}
		if t.silence = t.buildSilentSegment(missingMillis); t.silence != nil {
			hash, err := hashFiles(t.silence)
			if err != nil {
				return err
			}
			t.silence.Path = "silence-" + hash[:16] + path.Ext(t.files[len(t.files)-1].Path)
			continue
		}
		t.files[len(t.files)-1].Ranges[0].DurationMillis += uint32(missingMillis)
		if t.IsAudioOnly {
			b.Warnings = append(b.Warnings, fmt.Sprintf("%q: %s has no frames for the last %.1f s of the title, where players may stall; convert it with: %s",
				t.part.Path, t.remuxed.Track, float64(missingMillis)/1000, track.AudioCommand))
		}
	}
	return nil
}

// buildSilentSegment returns a segment of durationMillis that follows the last one. It returns nil for a track
// without a silent frame, or whose playlist already outlasts its samples.
func (t *titleTrack) buildSilentSegment(durationMillis int) *hlspackage.File {
	remuxed, ticks := t.remuxed, t.remuxed.SumDurations()
	if len(remuxed.SilentFrame) == 0 || float64(t.getEndMillis())/1000-remuxed.ToSeconds(ticks) > toleratedUncoveredSeconds {
		return nil
	}
	frame, frameSeconds := remuxed.BuildSilence()
	seconds := float64(durationMillis) / 1000
	samples := slices.Repeat([]track.Sample{{Size: uint32(len(frame)), IsSync: true}}, max(int(math.Round(seconds/frameSeconds)), 1))
	spreadDuration(samples, int64(seconds*float64(remuxed.Timescale)))
	header := remuxed.appendRunHeader(nil, len(remuxed.runs), remuxed.StartTime+ticks, samples)
	file := hlspackage.NewGeneratedFile("", append(header, bytes.Repeat(frame, len(samples))...))
	file.Kind = hls.KindSegment
	file.Ranges = []hlspackage.Range{{Length: file.Size, Kind: hls.KindSegment, StartMillis: uint32(t.getEndMillis()), DurationMillis: uint32(durationMillis)}}
	return file
}

// listServedFiles returns the files of t's playlist.
func (t *titleTrack) listServedFiles() []*hlspackage.File {
	if t.silence == nil {
		return t.files
	}
	return append(slices.Clip(t.files), t.silence)
}
