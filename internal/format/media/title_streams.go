package media

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/sovira/vodstore/internal/format/media/hlspackage"
	"github.com/sovira/vodstore/internal/format/media/track"
)

// StreamError means that a setting selects none or several of the tracks of Part, or one of the wrong type.
type StreamError struct {
	error
	Part    string
	streams []string
}

// checkTrackType returns a StreamError if a setting without a stream may be for another type of track than the only one
// of e.WrittenPart. A change between audio and subtitles changes the number of subtitle tracks in the title.
func (e TitleEdit) checkTrackType(b *titleBuilder) error {
	if !e.ChecksTrackType || !slices.Contains(b.implicitStreamParts, e.WrittenPart) {
		return nil
	}
	subtitles := slices.DeleteFunc(slices.Clone(b.tracks), func(t *titleTrack) bool { return !t.IsText })
	if len(subtitles) == strings.Count(e.Previous.Multivariant, "\n#EXT-X-MEDIA:TYPE=SUBTITLES,") {
		return nil
	}
	stream := "audio:0"
	if slices.ContainsFunc(subtitles, func(t *titleTrack) bool { return t.part.Path == e.WrittenPart }) {
		stream = "subtitles:0"
	}
	return &StreamError{fmt.Errorf("%w: the attributes of part %.200q may be for another stream than %s", ErrInvalid, e.WrittenPart, stream), e.WrittenPart, []string{stream}}
}

// StreamChange describes the audio and subtitle tracks of a replaced part.
type StreamChange struct {
	part string
	// previousStream is the one that a setting without a stream selected in the replaced file.
	previousStream string
	// streams are those of the new file.
	streams []string
}

// CompareWithPrevious parses previous, the file of stored that e.Part replaces, within the memory limit of source.
func (e *StreamError) CompareWithPrevious(stored io.ReaderAt, previous *hlspackage.File, source io.ReaderAt) (*StreamChange, error) {
	if reserver, found := source.(track.MemoryReserver); found {
		stored = struct {
			io.ReaderAt
			track.MemoryReserver
		}{stored, reserver}
	}
	b := &titleBuilder{moviesByPart: map[*hlspackage.File]*parsedMovie{}}
	err := b.parsePart(stored, previous)
	if errors.Is(err, ErrInvalid) || errors.Is(err, ErrUnsupported) {
		b.legacyParts = map[*hlspackage.File]bool{previous: true}
		err = b.parsePart(stored, previous)
	}
	if err != nil {
		return nil, err
	}
	change := &StreamChange{part: e.Part, previousStream: "subtitles:0", streams: e.streams}
	if movie := b.moviesByPart[previous]; movie != nil && slices.ContainsFunc(movie.served, func(t *track.Track) bool { return t.Kind == track.Audio }) {
		change.previousStream = "audio:0"
	}
	return change, nil
}

// ApplyStreamChange keeps each setting of a replaced part on its stream, and removes it if the new file lacks that stream.
// change may be nil.
func (s *TitleSettings) ApplyStreamChange(change *StreamChange) {
	if change == nil {
		return
	}
	for index := range s.Tracks {
		if setting := &s.Tracks[index]; setting.Part == change.part && setting.Stream == "" {
			setting.Stream = change.previousStream
		}
	}
	s.Tracks = slices.DeleteFunc(s.Tracks, func(setting trackSetting) bool {
		return setting.Part == change.part && !slices.Contains(change.streams, setting.Stream)
	})
}
