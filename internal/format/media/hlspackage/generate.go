package hlspackage

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/sovira/vodstore/internal/format/dash"
	"github.com/sovira/vodstore/internal/format/hls"
	"github.com/sovira/vodstore/internal/format/manifest"
	"github.com/sovira/vodstore/internal/format/media/subtitle"
	"github.com/sovira/vodstore/internal/format/media/track"
)

// minLastAudioSeconds exceeds the audio priming that an edit list removes. hls.js never reaches the end
// of a playlist whose last segment is not longer than that.
const minLastAudioSeconds = 0.1

// NewGeneratedFile returns a file that is served but is not in the archive.
func NewGeneratedFile(path string, content []byte) *File {
	return &File{Path: path, Size: int64(len(content)), Generated: bytes.NewReader(content), Kind: hls.KindOther, isReferenced: true}
}

// NewWholeFile returns a generated file that a player reads whole before it plays.
func NewWholeFile(path string, content []byte) *File {
	file := NewGeneratedFile(path, content)
	file.Kind, file.Ranges = hls.KindInit, []Range{{Length: file.Size, Kind: hls.KindInit}}
	return file
}

// ladder is the HLS form of an MPD.
type ladder struct {
	renditions []manifest.Rendition
	files      []*File
	warnings   []string
	// startSeconds is the media time at which the first rendition starts.
	startSeconds float64
	// mergedBytes is the total size of the files of mergeLastSegments.
	mergedBytes int64
}

// isPlayable reports whether the MPD is one unencrypted period, and the ladder has video and audio if the MPD has.
func (l *ladder) isPlayable(representations []dash.Representation) bool {
	for index := range representations {
		r := &representations[index]
		hasSameType := slices.ContainsFunc(l.renditions, func(kept manifest.Rendition) bool { return kept.GetRank() == r.GetRank() })
		if !r.IsPreview && !r.IsText && (r.IsEncrypted || r.StartSeconds > 0 || !hasSameType) {
			return false
		}
	}
	return len(l.renditions) > 0 && !l.renditions[0].IsText
}

// needsPeriodTiming reports whether the MPD trims its media or shifts its tracks against each other, which HLS cannot express.
func needsPeriodTiming(representations []dash.Representation) bool {
	// Packagers round the period's duration, some to whole seconds.
	const toleratedSkewSeconds, toleratedExcessSeconds = 0.125, 1
	var offsets, excesses []float64
	for index := range representations {
		if r := &representations[index]; !r.IsText && explainOmission(r, false) == "" {
			excessSeconds := r.StartSeconds - r.EndSeconds
			for _, reference := range r.References {
				excessSeconds += reference.Seconds
			}
			offsets, excesses = append(offsets, r.TimeOffsetSeconds), append(excesses, excessSeconds)
		}
	}
	return len(offsets) > 0 && (slices.Max(offsets)-slices.Min(offsets) > toleratedSkewSeconds || slices.Min(excesses) > toleratedExcessSeconds)
}

func formatPlaylistPath(index int) string { return fmt.Sprintf("_hls%d.m3u8", index) }

// generatePlaylists adds HLS playlists for the segments of an MPD, so that HLS players can play it too.
func (v *validator) generatePlaylists(representations []dash.Representation, seconds float64) {
	var l ladder
	firstRendition := v.playlistCount - len(representations)
	hasMainVideo := slices.ContainsFunc(representations, func(r dash.Representation) bool { return r.IsVideo() && !r.IsPreview && !isAlternative(&r) })
	for index := range representations {
		r := &representations[index]
		reason := explainOmission(r, hasMainVideo)
		if reason == "" {
			reason = v.addToLadder(&l, r, firstRendition+index, seconds)
		}
		if reason != "" {
			l.warnings = append(l.warnings, fmt.Sprintf("representation %.40q (%q) is served only as DASH, because %s", r.ID, r.Name, reason))
		} else if slices.ContainsFunc(r.OtherRoles, func(role string) bool { return role != "alternate" }) {
			l.warnings = append(l.warnings, fmt.Sprintf("the HLS playlists cannot express the roles %.40q of representation %.40q", r.OtherRoles, r.ID))
		}
	}
	if !l.isPlayable(representations) || slices.ContainsFunc(l.files, func(file *File) bool { return v.HasFile(file.Path) }) {
		v.Warnings = append(v.Warnings, "only DASH players can play this package, because it is encrypted, has several periods or is not fragmented MP4")
		return
	}
	if needsPeriodTiming(representations) {
		v.Warnings = append(v.Warnings, "only DASH players can play this package, because its presentationTimeOffset or duration trims or shifts the media, which HLS cannot express")
		return
	}
	presentation := manifest.Manifest{Renditions: l.renditions, HasDependentSegments: true} // An MPD need not promise otherwise.
	v.Files, v.Multivariant = append(v.Files, l.files...), string(hls.RenderLadder(&presentation, formatPlaylistPath))
	v.Warnings = append(v.Warnings, l.warnings[:min(len(l.warnings), track.MaxTrackCount)]...)
}

func isAlternative(r *dash.Representation) bool {
	return !r.Roles.HasAny(manifest.RoleDefault) && (r.Roles != 0 || r.OtherRoles != nil)
}

func isSegment(reference hls.Reference) bool { return reference.Kind == hls.KindSegment }

// explainOmission returns "" for a representation that HLS can carry.
func explainOmission(r *dash.Representation, hasMainVideo bool) string {
	switch {
	case r.IsPreview:
		return "it has thumbnails or trick mode frames"
	case r.IsText && r.MIMEType != "text/vtt" && r.Codecs != "wvtt":
		return "its subtitles are not WebVTT"
	case r.IsText:
	case r.MIMEType != "video/mp4" && r.MIMEType != "audio/mp4" || !slices.ContainsFunc(r.References, isSegment):
		return "it is not fragmented MP4 with a list of segments"
	case r.IsVideo() && hasMainVideo && isAlternative(r):
		return "HLS players would switch between this video and the main one"
	}
	return ""
}

// addToLadder returns the reason if it omits r.
func (v *validator) addToLadder(l *ladder, r *dash.Representation, rendition int, seconds float64) string {
	if len(l.renditions) == track.MaxTrackCount {
		return fmt.Sprintf("HLS gets at most %d renditions", track.MaxTrackCount)
	}
	references := r.References
	if r.IsText {
		content := v.mergeSubtitles(references, r.MIMEType != "text/vtt", r.TimeOffsetSeconds)
		if content == nil {
			return "its subtitles are damaged or too large"
		}
		file := v.newSubtitleFile(fmt.Sprintf("_hls%d.vtt", len(l.renditions)), subtitle.AddTimestampMap(content, l.startSeconds))
		l.files, references = append(l.files, file), []hls.Reference{{Path: file.Path, Kind: hls.KindSegment, Seconds: seconds}}
	} else if len(l.renditions) == 0 {
		l.startSeconds = r.TimeOffsetSeconds
	}
	if last := len(references) - 1; r.IsAudioOnly && last > 0 && isSegment(references[last-1]) && references[last].Seconds < minLastAudioSeconds {
		references = references[:last]
	}
	if r.IsVideo() {
		v.warnAboutTrimmedKeyframe(l, r)
	}
	if !r.IsText {
		references = v.mergeLastSegments(l, references, rendition)
	}
	playlist := NewGeneratedFile(formatPlaylistPath(len(l.renditions)), hls.RenderReferences(references))
	playlist.Kind, playlist.Rendition, l.files = hls.KindPlaylist, rendition, append(l.files, playlist)
	l.renditions = append(l.renditions, r.Rendition)
	return ""
}
