package media

import (
	"cmp"
	"errors"
	"io"
	"maps"
	"slices"
	"strings"

	"github.com/sovira/vodstore/internal/format/hls"
	"github.com/sovira/vodstore/internal/format/manifest"
	"github.com/sovira/vodstore/internal/format/media/hlspackage"
)

// TitleEdit describes how an archive derives from a stored title.
type TitleEdit struct {
	Previous *manifest.Package
	// WrittenPart is the part that the edit adds or replaces, or "".
	WrittenPart string
	// ChecksTrackType is set if WrittenPart replaces a file, until ApplyStreamChange has adapted the settings.
	ChecksTrackType bool
}

// OpenArchive is Open for the result of the edit. The other parts keep the conversions, the timing and the padding with which they were stored.
func (e TitleEdit) OpenArchive(source io.ReaderAt, size int64) (*Asset, error) {
	files, err := hlspackage.ListFiles(source, size)
	if err != nil {
		return nil, err
	}
	b, err := e.buildTitle(source, files)
	if err != nil {
		return nil, err
	}
	if err := cmp.Or(e.checkTrackType(b), b.checkNewParts(e.isWritten)); err != nil {
		return nil, err
	}
	e.matchStoredSubtitles(b)
	b.resolveLanguageConflicts(&e)
	for _, t := range b.tracks {
		if t.storedTag != nil { // v0.6.0 ignored leadingRoles.
			storedRoles, _ := t.storedTag.GetRoles()
			t.Roles &^= t.leadingRoles &^ storedRoles
		}
	}
	result, err := b.layOutTitle(source, files)
	if err != nil {
		return nil, err
	}
	return &Asset{Warnings: result.template.Warnings, source: source, size: size, layout: result}, nil
}

func (e TitleEdit) isWritten(part *hlspackage.File) bool { return part.Path == e.WrittenPart }

// OpenFirstArchive is OpenArchive for the edit of a single file, which is the only part of e.Previous.
// That has no track hashes to keep, so it gets the rules of v0.6.0 only if the current rules refuse it.
func (e TitleEdit) OpenFirstArchive(source io.ReaderAt, size int64) (*Asset, error) {
	asset, err := Open(source, size)
	if refusal, isPartError := errors.AsType[*partError](err); isPartError && refusal.part.Path != e.WrittenPart && (errors.Is(err, ErrInvalid) || errors.Is(err, ErrUnsupported)) {
		return e.OpenArchive(source, size)
	}
	return asset, err
}

// buildTitle applies the rules of v0.6.0 to each part for which they reproduce more of the stored
// hashes than the current rules do. A manifest has no other record of its rules.
func (e TitleEdit) buildTitle(source io.ReaderAt, files []*hlspackage.File) (*titleBuilder, error) {
	parts := slices.DeleteFunc(slices.Clone(files), func(file *hlspackage.File) bool {
		return file.Path != e.WrittenPart && !slices.ContainsFunc(e.Previous.Parts, func(part manifest.Part) bool { return part.Path == file.Path })
	})
	current, refusals, err := e.buildAcceptedTitle(source, files, parts)
	if err != nil {
		return nil, err
	}
	changeCounts, legacyParts := e.countChangedTracks(current), map[*hlspackage.File]bool{}
	retained := &titleBuilder{moviesByPart: maps.Clone(current.moviesByPart)}
	maps.DeleteFunc(retained.moviesByPart, func(part *hlspackage.File, _ *parsedMovie) bool { return part.Path == e.WrittenPart })
	// A written part that starts earlier must delay the others, which only the current rules do.
	for _, refusal := range refusals {
		if movie := cmp.Or(current.moviesByPart[refusal.part], &parsedMovie{startSeconds: -maxDecodeLeadSeconds}); current.findOrigin(movie) != retained.findOrigin(movie) {
			return nil, refusal
		}
	}
	for part := range changeCounts {
		if part.Path != e.WrittenPart && !current.legacyParts[part] && current.findPartOrigin(part) == retained.findPartOrigin(part) {
			legacyParts[part] = true
		}
	}
	for len(legacyParts) > 0 {
		allLegacyParts := maps.Clone(legacyParts)
		maps.Copy(allLegacyParts, current.legacyParts)
		legacy, err := buildTitle(source, files, parts, SettingsPath, allLegacyParts)
		if err != nil {
			return nil, err
		}
		partCount, legacyCounts := len(legacyParts), e.countChangedTracks(legacy)
		maps.DeleteFunc(legacyParts, func(part *hlspackage.File, _ bool) bool { return legacyCounts[part] >= changeCounts[part] })
		if len(legacyParts) == partCount {
			if legacy.checkDurations(e.isWritten, toleratedEarlyEndSeconds) != nil { // The stored durations do not suit the written part.
				break
			}
			return legacy, nil
		}
	}
	return current, nil
}

// buildAcceptedTitle applies the rules of v0.6.0 only to the stored parts that the current rules refuse, and returns those refusals.
func (e TitleEdit) buildAcceptedTitle(source io.ReaderAt, files, parts []*hlspackage.File) (b *titleBuilder, refusals []*partError, err error) {
	legacyParts := map[*hlspackage.File]bool{}
	for {
		b, err = buildTitle(source, files, parts, SettingsPath, legacyParts)
		refusal, isPartError := errors.AsType[*partError](err)
		if !isPartError || refusal.part.Path == e.WrittenPart || legacyParts[refusal.part] || !errors.Is(err, ErrInvalid) && !errors.Is(err, ErrUnsupported) {
			return b, refusals, err
		}
		legacyParts[refusal.part], refusals = true, append(refusals, refusal)
	}
}

// countChangedTracks returns, by part, the number of track hashes and subtitle languages that e.Previous lacks.
func (e TitleEdit) countChangedTracks(b *titleBuilder) map[*hlspackage.File]int {
	e.matchStoredSubtitles(b)
	counts := map[*hlspackage.File]int{}
	for _, t := range b.tracks {
		if !strings.Contains(e.Previous.Multivariant, manifest.TrackDirectory+t.hash+"/") {
			counts[t.part]++
		}
		if t.IsText && t.Language != "hi" && t.findStoredLanguage(e.Previous) == "hi" { // See hearingImpairedPattern.
			counts[t.part]++
		}
	}
	return counts
}

// matchStoredSubtitles sets the storedTag of the subtitles that the edit does not write. Their hashes and labels
// can be equal, but they are listed in the order of the parts, of which an edit changes at most one.
func (e TitleEdit) matchStoredSubtitles(b *titleBuilder) {
	playlist, err := hls.ParsePlaylist("", e.Previous.Multivariant, manifest.MaxObjectCount)
	if err != nil {
		return
	}
	tags := slices.DeleteFunc(playlist.Renditions, func(tag hls.Reference) bool { return tag.GetAttribute("TYPE") != "SUBTITLES" })
	tracks := slices.DeleteFunc(slices.Clone(b.tracks), func(t *titleTrack) bool { return !t.IsText || t.part.Path == e.WrittenPart })
	if len(tracks) > len(tags) {
		return
	}
	precedesChange := map[string]bool{}
	for _, stored := range e.Previous.Parts {
		if stored.Path == e.WrittenPart || !slices.ContainsFunc(b.listedParts, func(part manifest.Part) bool { return part.Path == stored.Path }) {
			break
		}
		precedesChange[stored.Path] = true
	}
	for index, t := range tracks {
		if !precedesChange[t.part.Path] {
			index += len(tags) - len(tracks)
		}
		if tag := &tags[index]; manifest.GetTrackHash(tag.GetAttribute("URI")) == t.hash || strings.HasPrefix(tag.GetAttribute("NAME"), t.Name) {
			t.storedTag = tag
		}
	}
}
