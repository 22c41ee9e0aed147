package hlspackage

import (
	"fmt"
	"math"
	"path"
	"slices"
	"strings"

	"github.com/sovira/vodstore/internal/format/hls"
	"github.com/sovira/vodstore/internal/format/media/track"
)

const (
	maxNamedCandidateCount = 8
	// maxComparedMPDCount bounds the work for MPDs, each of which may expand to maxReferenceCount segments.
	maxComparedMPDCount = 16
)

// ErrAmbiguous is wrapped by the error for an archive with several titles, none of which was named as its entry.
var ErrAmbiguous = fmt.Errorf("%w: package: the entry is ambiguous", track.ErrInvalid)

// formatDirectories separate the forms of one title.
var formatDirectories = strings.Fields("hls dash cmaf ts fmp4")

// title summarizes a playlist or an MPD that can be an entry.
type title struct {
	file    *File
	seconds float64
	// mainSegments has the path of the middle segment of each variant, and otherSegments those of the separate audio.
	mainSegments, otherSegments []string
	isMediaPlaylist             bool
}

// hasEntryName reports whether the file is named like the entry of its directory.
func (f *File) hasEntryName() bool {
	name := path.Base(f.getStem())
	return slices.Contains(entryNames, name) || name == path.Base(path.Dir(f.Path))
}

func (f *File) getStem() string { return strings.TrimSuffix(f.Path, path.Ext(f.Path)) }

// getTitleDirectory returns film for film/hls/master.m3u8.
func (f *File) getTitleDirectory() string {
	directory := path.Dir(f.Path)
	for slices.Contains(formatDirectories, path.Base(directory)) {
		directory = path.Dir(directory)
	}
	return directory
}

func (t *title) sharesSegment(other *title) bool {
	return slices.ContainsFunc(other.mainSegments, func(segment string) bool {
		return slices.Contains(t.mainSegments, segment) || slices.Contains(t.otherSegments, segment)
	})
}

// precedes reports whether t, which is the entry by its depth and name, is certainly meant instead of other.
func (t *title) precedes(other *title) bool {
	excessSeconds, directory := other.seconds-t.seconds, t.file.getTitleDirectory()
	hasEqualDuration, isBeside := math.Abs(excessSeconds) <= toleratedDurationSeconds, directory == other.file.getTitleDirectory()
	switch {
	case t.sharesSegment(other):
		return true
	case other.file.GetDepth() > t.file.GetDepth():
		isBelow := directory == "." || strings.HasPrefix(other.file.Path, directory+"/")
		return excessSeconds <= toleratedDurationSeconds || isBelow && t.file.hasEntryName()
	case other.file.HasExtension(".mpd") != t.file.HasExtension(".mpd"):
		return hasEqualDuration || excessSeconds < 0 && (t.file.hasEntryName() || t.file.getStem() == other.file.getStem())
	case other.file.hasEntryName():
		return isBeside && hasEqualDuration && t.file.hasEntryName()
	case isBeside && t.file.hasEntryName():
		return other.file.GetDepth() == t.file.GetDepth() || excessSeconds <= toleratedDurationSeconds
	case other.file.GetDepth() < t.file.GetDepth(): // It is a preview if it is shorter.
		return excessSeconds < -toleratedDurationSeconds
	}
	return other.isMediaPlaylist && !t.isMediaPlaylist && excessSeconds <= toleratedDurationSeconds // It is an unused rendition.
}

// checkAmbiguity fails if another title may be the one that is meant.
func (v *validator) checkAmbiguity(entry *File) error {
	others := v.listUnlinkedCandidates(entry)
	if len(others) == 0 {
		return nil
	}
	reader := newTitleReader(v)
	selected := reader.readTitle(entry)
	var candidates []string
	for _, file := range others {
		if other := reader.readTitle(file); selected != nil && other != nil && !selected.precedes(other) {
			candidates = append(candidates, other.formatCandidate())
		}
	}
	if len(candidates) == 0 {
		return nil
	}
	return newAmbiguityError(append([]string{selected.formatCandidate()}, candidates...))
}

func (t *title) formatCandidate() string { return fmt.Sprintf("%q (%.0f s)", t.file.Path, t.seconds) }

func newAmbiguityError(candidates []string) error {
	list := strings.Join(candidates[:min(len(candidates), maxNamedCandidateCount)], ", ")
	if len(candidates) > maxNamedCandidateCount {
		list += fmt.Sprintf(" and %d more", len(candidates)-maxNamedCandidateCount)
	}
	return fmt.Errorf("%w between %s: select one with the parameter entry (vodstore upload --entry), or upload each as a video", ErrAmbiguous, list)
}

// listUnlinkedCandidates returns the other playlists and MPDs that no playlist references.
func (v *validator) listUnlinkedCandidates(entry *File) []*File {
	isListed := map[string]bool{entry.Path: true}
	for _, reference := range v.listReferences(entry) {
		isListed[reference.Path] = true
	}
	playlists := slices.DeleteFunc(slices.Clone(v.Files), func(file *File) bool {
		return !file.HasExtension(".m3u8", ".m3u", ".mpd") || file.IsExcludedAsEntry
	})
	others := slices.DeleteFunc(slices.Clone(playlists), func(file *File) bool { return isListed[file.Path] })
	if len(others) == 0 {
		return nil
	}
	isLinked := v.findLinkedPlaylists(playlists)
	return slices.DeleteFunc(others, func(file *File) bool { return isLinked[file] })
}

// titleReader parses each media playlist once.
type titleReader struct {
	*validator
	mediaTitles map[*File]*title
	mpdCount    int
}

func newTitleReader(v *validator) *titleReader {
	return &titleReader{validator: v, mediaTitles: map[*File]*title{}}
}

// readTitle returns nil for a file that is invalid, or lists only subtitles, images or I-frames.
func (r *titleReader) readTitle(file *File) *title {
	if file.HasExtension(".mpd") {
		return r.readMPD(file)
	}
	playlist := r.readValidPlaylist(file)
	if playlist == nil || !playlist.IsMultivariant {
		return summarizeMediaPlaylist(file, playlist)
	}
	result, mainPaths := &title{file: file}, ListMainVariants(playlist)
	for _, reference := range playlist.References {
		target := r.filesByPath[reference.Path]
		if _, found := r.mediaTitles[target]; !found && reference.Kind == hls.KindPlaylist {
			r.mediaTitles[target] = summarizeMediaPlaylist(target, r.readValidPlaylist(target))
		}
		if media := r.mediaTitles[target]; media != nil && slices.Contains(mainPaths, reference.Path) {
			result.seconds, result.mainSegments = max(result.seconds, media.seconds), append(result.mainSegments, media.mainSegments...)
		} else if media != nil {
			result.otherSegments = append(result.otherSegments, media.mainSegments...)
		}
	}
	if result.mainSegments == nil {
		return nil
	}
	return result
}

// readValidPlaylist returns nil for a playlist that is invalid or references a missing file.
func (v *validator) readValidPlaylist(file *File) *hls.Playlist {
	playlist := v.peekPlaylist(file)
	if playlist == nil || playlist.EmptySegmentError != nil || playlist.IsMultivariant && file.Size > maxMultivariantBytes || v.checkReferences(file, playlist.References) != nil {
		return nil
	}
	return playlist
}

func summarizeMediaPlaylist(file *File, playlist *hls.Playlist) *title {
	if playlist == nil || !playlist.HasEndList || playlist.IsIFramesOnly || slices.ContainsFunc(playlist.References, isTextOrImage) {
		return nil
	}
	if segments := getMiddleSegment(playlist.References); segments != nil {
		return &title{file: file, seconds: sumSeconds(playlist.References), mainSegments: segments, isMediaPlaylist: true}
	}
	return nil
}

// getMiddleSegment returns at most one path. Unrelated titles may share their first and last segments.
func getMiddleSegment(references []hls.Reference) []string {
	segments := slices.DeleteFunc(slices.Clone(references), func(reference hls.Reference) bool { return !isSegment(reference) || reference.IsGap })
	if len(segments) == 0 && len(references) > 0 { // A SegmentBase has only its file.
		return []string{references[0].Path}
	} else if len(segments) == 0 {
		return nil
	}
	return []string{segments[len(segments)/2].Path}
}

func (r *titleReader) readMPD(file *File) *title {
	if r.mpdCount++; r.mpdCount > maxComparedMPDCount {
		return nil
	}
	representations := r.peekMPD(file)
	if representations == nil {
		return nil
	}
	result := &title{file: file}
	for index := range representations {
		representation := &representations[index]
		result.seconds = max(result.seconds, representation.EndSeconds)
		if segments := getMiddleSegment(representation.References); representation.IsAudioOnly {
			result.otherSegments = append(result.otherSegments, segments...)
		} else if !representation.IsText && !representation.IsPreview {
			result.mainSegments = append(result.mainSegments, segments...)
		}
	}
	if result.mainSegments == nil {
		result.mainSegments = result.otherSegments
	}
	return result
}

// ListMainVariants returns the playlists of EXT-X-STREAM-INF tags. It omits those that are also audio renditions, unless all are.
func ListMainVariants(playlist *hls.Playlist) (variants []string) {
	isAudio := map[string]bool{}
	for _, reference := range playlist.References {
		if reference.IsVariant {
			variants = append(variants, reference.Path)
		} else if reference.Kind == hls.KindPlaylist && reference.GetAttribute("TYPE") == "AUDIO" {
			isAudio[reference.Path] = true
		}
	}
	if videoVariants := slices.DeleteFunc(slices.Clone(variants), func(filePath string) bool { return isAudio[filePath] }); len(videoVariants) > 0 {
		return videoVariants
	}
	return variants
}

// isOtherTitle reports whether a valid MPD has neither the segments nor the duration of the playlist entry.
func (v *validator) isOtherTitle(entry, mpd *File) bool {
	reader := newTitleReader(v)
	selected, other := reader.readTitle(entry), reader.readTitle(mpd)
	return selected != nil && other != nil && !selected.sharesSegment(other) && math.Abs(selected.seconds-other.seconds) > toleratedDurationSeconds
}

// selectNamedEntries is selectEntries for the playlist or MPD at entryPath. Only an MPD of the same title is served with a playlist.
func (v *validator) selectNamedEntries(entryPath string) (entry, mpd *File, isMultivariant bool, err error) {
	if entry = v.filesByPath[path.Clean(entryPath)]; entry == nil || !entry.HasExtension(".m3u8", ".m3u", ".mpd") {
		return nil, nil, false, fmt.Errorf("%w: package: the entry is %.200q, expected the path of a playlist or an MPD in the archive", track.ErrInvalid, entryPath)
	} else if entry.HasExtension(".mpd") {
		return entry, entry, false, nil
	}
	for _, file := range v.Files {
		isOwn := file.getStem() == entry.getStem() || mpd == nil && file.hasEntryName() && entry.hasEntryName() && file.getTitleDirectory() == entry.getTitleDirectory()
		if isOwn && file.HasExtension(".mpd") {
			mpd = file
		}
	}
	playlist := v.peekPlaylist(entry)
	return entry, mpd, playlist != nil && playlist.IsMultivariant, nil
}
