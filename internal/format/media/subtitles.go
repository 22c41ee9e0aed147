package media

import (
	"cmp"
	"slices"

	"github.com/sovira/vodstore/internal/format/manifest"
	"github.com/sovira/vodstore/internal/format/media/subtitle"
	"github.com/sovira/vodstore/internal/format/media/track"
)

// maxTotalSubtitleBytes bounds the WebVTT that an upload holds in memory.
const maxTotalSubtitleBytes = 32 << 20

// textTrack is a subtitle track as one WebVTT file. Its rendition has no segments yet.
type textTrack struct {
	manifest.Rendition
	content []byte
}

// removeTextTracks moves the served subtitle tracks out of movie.
func removeTextTracks(movie *track.Movie) (removed []*track.Track) {
	var others []*track.Track
	for _, t := range movie.Tracks {
		if t.Kind == track.Subtitle && t.IsServed() && len(t.Samples) > 0 {
			removed = append(removed, t)
		} else {
			others = append(others, t)
		}
	}
	// Matroska's default flag is set unless a muxer clears it, so it selects nothing if several tracks all have it.
	if len(removed) > 1 && !slices.ContainsFunc(removed, func(t *track.Track) bool { return !t.Roles.HasAny(manifest.RoleDefault) }) {
		for _, t := range removed {
			t.Roles &^= manifest.RoleDefault
		}
	}
	movie.Tracks = others
	return removed
}

func convertTextTracks(movie *track.Movie, tracks []*track.Track, source *track.Reader, originSeconds float64) (converted []textTrack) {
	remainingBytes := maxTotalSubtitleBytes
	for _, t := range tracks {
		converter := subtitle.Converter{OriginSeconds: originSeconds, RemainingBytes: min(remainingBytes, subtitle.MaxBytes)}
		if !converter.AddSamples(t, source.Fork()) {
			t.UnservedReason = "its text is damaged or too large"
			movie.WarnIfUnserved(t)
			continue
		}
		content := converter.FormatFile()
		remainingBytes -= len(content)
		converted = append(converted, textTrack{manifest.Rendition{IsText: true, Roles: t.Roles, Language: t.Language, Name: cmp.Or(t.Name, t.Language, "Subtitles")}, content})
	}
	return converted
}

// addTextRenditions appends one object and one rendition for each text track.
func (l *layout) addTextRenditions() {
	tracks, firstObject, fillMediaObject := l.textTracks, len(l.objectSizes), l.fillObject
	if len(tracks) == 0 {
		return
	}
	endMillis := uint32(l.template.Duration().Milliseconds())
	for _, t := range tracks {
		t.Segments = []manifest.Segment{{Object: uint32(len(l.objectSizes)), Length: uint32(len(t.content)), EndMillis: endMillis}}
		l.template.Renditions, l.objectSizes = append(l.template.Renditions, t.Rendition), append(l.objectSizes, uint32(len(t.content)))
	}
	l.textTracks, l.fillObject = nil, func(index int, object []byte) error {
		if index < firstObject {
			return fillMediaObject(index, object)
		}
		copy(object, tracks[index-firstObject].content)
		return nil
	}
}
