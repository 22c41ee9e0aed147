package hlspackage

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/sovira/vodstore/internal/format/dash"
	"github.com/sovira/vodstore/internal/format/hls"
	"github.com/sovira/vodstore/internal/format/manifest"
	"github.com/sovira/vodstore/internal/format/media/track"
)

// HasFile implements dash.Files.
func (v *validator) HasFile(path string) bool { return v.filesByPath[path] != nil }

// ReadRange implements dash.Files.
func (v *validator) ReadRange(reference hls.Reference) ([]byte, error) {
	file := v.filesByPath[reference.Path]
	data := make([]byte, max(min(reference.Length, file.Size-reference.Offset), 0))
	if v.playlistBytes += int64(len(data)); v.playlistBytes > maxTotalPlaylistBytes {
		return nil, hls.ErrTooManyReferences
	}
	v.sourceErr = track.ReadFull(v.source, data, file.Offset+reference.Offset)
	return data, v.sourceErr
}

// findMPD returns the MPD nearest to the root, or nil. One that is deeper than the HLS entry is no entry.
func (v *validator) findMPD(hlsEntry *File) *File {
	candidates := slices.DeleteFunc(slices.Clone(v.Files), func(file *File) bool {
		return !file.HasExtension(".mpd") || hlsEntry != nil && file.GetDepth() > hlsEntry.GetDepth()
	})
	if len(candidates) == 0 {
		return nil
	}
	return findNearestToRoot(candidates)
}

// addMPD changes no file unless the MPD is valid.
func (v *validator) addMPD(file *File) error {
	text, err := v.readPlaylist(file)
	if err != nil {
		return err
	}
	representations, err := dash.Parse(file.Path, text, v, maxReferenceCount)
	if v.sourceErr != nil {
		return v.sourceErr
	} else if err != nil {
		return describeParseError(file, err)
	}
	slices.SortStableFunc(representations, func(x, y dash.Representation) int { return x.GetRank() - y.GetRank() })
	var endSeconds float64
	segmentCount := 0
	for index := range representations {
		representation := &representations[index]
		if err := v.checkReferences(file, representation.References); err != nil {
			return err
		}
		seconds, count := representation.StartSeconds, 0
		for _, reference := range representation.References {
			if seconds += reference.Seconds; reference.Kind == hls.KindSegment {
				count++
			}
		}
		if endSeconds = max(endSeconds, seconds); segmentCount == 0 {
			segmentCount = count
		}
	}
	if segmentCount == 0 || endSeconds > track.MaxDuration.Seconds() {
		return newInvalidError("%q lists %d segments that end at %.0f s, expected segments within %.0f s", file.Path, segmentCount, endSeconds, track.MaxDuration.Seconds())
	}
	file.Kind, file.isReferenced, v.MPDPath = hls.KindPlaylist, true, file.Path
	for index := range representations {
		if _, err := v.addRendition(file, representations[index].References, representations[index].StartSeconds, true); err != nil {
			return err
		}
	}
	if v.Multivariant == "" {
		v.DurationMillis, v.SegmentCount, v.NewFeature = int(1000*endSeconds+0.5), segmentCount, "a DASH package"
		v.generatePlaylists(representations, endSeconds)
	}
	return nil
}

// addOptionalMPD is addMPD for a package that plays as HLS without it.
func (v *validator) addOptionalMPD(file *File) error {
	err := v.addMPD(file)
	if errors.Is(err, track.ErrInvalid) || errors.Is(err, track.ErrTooLarge) {
		reason, _, _ := strings.Cut(err.Error(), "; ")
		v.Warnings = append(v.Warnings, fmt.Sprintf("the MPD %q is stored but not served: %s", file.Path, reason))
		return nil
	}
	return err
}

// generatePlaylists adds HLS playlists for the segments of an MPD, so that HLS players can play it too.
func (v *validator) generatePlaylists(representations []dash.Representation, seconds float64) {
	getPath := func(index int) string { return fmt.Sprintf("_hls%d.m3u8", index) }
	var presentation manifest.Manifest
	var playlists []*File
	firstRendition := v.playlistCount - len(representations)
	for index := range representations {
		representation := &representations[index]
		if !representation.HasHLSForm && !representation.IsAudioVisual {
			continue
		} else if !representation.HasHLSForm || representation.StartSeconds > 0 || v.HasFile(getPath(len(playlists))) || index == track.MaxTrackCount {
			playlists = nil
			break
		}
		references := representation.References
		if representation.IsText && len(references) == 1 {
			references = []hls.Reference{{Path: references[0].Path, Kind: hls.KindSegment, Seconds: seconds}}
		}
		playlist := NewGeneratedFile(getPath(len(playlists)), hls.RenderReferences(references))
		playlist.Kind, playlist.Rendition = hls.KindPlaylist, firstRendition+index
		playlists, presentation.Renditions = append(playlists, playlist), append(presentation.Renditions, representation.Rendition)
	}
	if len(playlists) == 0 || presentation.Renditions[0].IsText {
		v.Warnings = append(v.Warnings, "only DASH players can play this package, because it is encrypted, has several periods or is not fragmented MP4")
		return
	}
	presentation.HasDependentSegments = true // An MPD need not promise otherwise.
	v.Files, v.Multivariant = append(v.Files, playlists...), string(hls.RenderLadder(&presentation, getPath))
}

// NewGeneratedFile returns a file that is served but is not in the archive.
func NewGeneratedFile(path string, content []byte) *File {
	return &File{Path: path, Size: int64(len(content)), Generated: bytes.NewReader(content), Kind: hls.KindOther, isReferenced: true}
}
