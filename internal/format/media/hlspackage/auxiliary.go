package hlspackage

import (
	"math"
	"path"
	"slices"
	"strings"

	"github.com/sovira/vodstore/internal/format/dash"
	"github.com/sovira/vodstore/internal/format/hls"
)

// toleratedDurationSeconds is how much the HLS and DASH forms of one presentation may differ.
const toleratedDurationSeconds = 3

// isAuxiliaryPlaylist reports whether entry plays something else than mpd does: only subtitles
// or images or, from a deeper directory, media of another duration.
func (v *validator) isAuxiliaryPlaylist(entry, mpd *File) bool {
	segments := v.listFirstSegments(entry)
	if len(segments) == 0 {
		return false
	}
	if isTextOrImage(segments[0]) {
		return true
	} else if entry.GetDepth() <= mpd.GetDepth() {
		return false
	}
	representations := v.peekMPD(mpd)
	if representations == nil {
		return false
	}
	differenceSeconds := representations[len(representations)-1].EndSeconds
	for _, segment := range segments {
		differenceSeconds -= segment.Seconds
	}
	return math.Abs(differenceSeconds) > toleratedDurationSeconds
}

// peekMPD returns nil after an error, which addMPD reports.
func (v *validator) peekMPD(file *File) []dash.Representation {
	if text, err := v.peekText(file); err == nil {
		if representations, err := dash.ListReferences(file.Path, text, v.HasFile, maxReferenceCount); err == nil {
			return representations
		}
	}
	return nil
}

func isTextOrImage(segment hls.Reference) bool {
	return (&File{Path: segment.Path}).HasExtension(".vtt", ".webvtt", ".srt", ".jpg", ".jpeg", ".png", ".webp")
}

// entryNames are the usual names of a directory's own playlist.
var entryNames = strings.Fields("index main manifest master playlist prog_index")

// findEnclosingTitle returns nil unless entry is a shorter title, such as a trailer, in a subdirectory of a valid media playlist.
// That must have one of entryNames, be the only one at its depth, and belong to no multivariant playlist.
func (v *validator) findEnclosingTitle(entry *File, multivariant, media []*File) *File {
	if len(media) == 0 {
		return nil
	}
	candidate := v.findNearestToRoot(media)
	directory, name := path.Split(candidate.Path)
	if candidate.GetDepth() >= entry.GetDepth() || !strings.HasPrefix(entry.Path, directory) || !slices.Contains(entryNames, strings.TrimSuffix(name, ".m3u8")) ||
		slices.ContainsFunc(media, func(other *File) bool { return other != candidate && other.GetDepth() == candidate.GetDepth() }) ||
		v.findLinkedPlaylists(multivariant)[candidate] {
		return nil
	}
	enclosing, entrySeconds := summarizeMediaPlaylist(candidate, v.readValidPlaylist(candidate)), sumSeconds(v.listFirstSegments(entry))
	if enclosing == nil || entrySeconds == 0 || enclosing.seconds <= entrySeconds+toleratedDurationSeconds {
		return nil
	}
	return candidate
}

func sumSeconds(references []hls.Reference) (seconds float64) {
	for _, reference := range references {
		seconds += reference.Seconds
	}
	return seconds
}

// preferMasterPlaylist returns the candidate master.m3u8 beside entry if its variants are a proper superset of entry's, and otherwise entry.
// Any other name keeps its order, because its further variants may be private.
func (v *validator) preferMasterPlaylist(entry *File, candidates []*File) *File {
	master := v.filesByPath[path.Join(path.Dir(entry.Path), "master.m3u8")]
	if master == entry || !slices.Contains(candidates, master) {
		return entry
	}
	entryPaths, masterPaths := v.findVariantPaths(entry), v.findVariantPaths(master)
	if len(entryPaths) == 0 || len(masterPaths) <= len(entryPaths) {
		return entry
	}
	for variantPath := range entryPaths {
		if !masterPaths[variantPath] {
			return entry
		}
	}
	return master
}

// findVariantPaths returns nil if file is invalid or references a missing file.
func (v *validator) findVariantPaths(file *File) map[string]bool {
	paths := map[string]bool{}
	for _, reference := range v.listReferences(file) {
		if !v.HasFile(reference.Path) {
			return nil
		} else if reference.IsVariant {
			paths[reference.Path] = true
		}
	}
	return paths
}

// findLinkedPlaylists returns the playlists and asset lists that playlists reference, directly or not. It skips unreadable ones.
func (v *validator) findLinkedPlaylists(playlists []*File) map[*File]bool {
	defer func(byteCount int64) { v.playlistBytes = byteCount }(v.playlistBytes)
	queue, parsers := slices.Clone(playlists), map[*File]hls.LinkParser{}
	for _, file := range playlists {
		parsers[file] = hls.VisitLinks
	}
	isLinked := map[*File]bool{}
	for ; len(queue) > 0; queue = queue[1:] {
		file := queue[0]
		text, err := v.readPlaylist(file)
		if err != nil {
			continue
		}
		parsers[file](text, func(uri string, parse hls.LinkParser) {
			targetPath, _ := hls.ResolveURI(file.Path, uri) // It is empty for a URI outside the package.
			if target := v.filesByPath[targetPath]; target != nil && parse != nil {
				if isLinked[target] = true; parsers[target] == nil {
					queue, parsers[target] = append(queue, target), parse
				}
			}
		})
	}
	return isLinked
}

// listFirstSegments returns the segments of a media playlist or of a first variant.
func (v *validator) listFirstSegments(entry *File) []hls.Reference {
	references := v.listReferences(entry)
	if index := slices.IndexFunc(references, func(reference hls.Reference) bool { return reference.IsVariant && v.HasFile(reference.Path) }); index >= 0 {
		references = v.listReferences(v.filesByPath[references[index].Path])
	}
	return slices.DeleteFunc(references, func(reference hls.Reference) bool { return !isSegment(reference) })
}

func (v *validator) listReferences(file *File) []hls.Reference {
	if playlist := v.peekPlaylist(file); playlist != nil {
		return playlist.References
	}
	return nil
}
