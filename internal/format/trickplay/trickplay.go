// Package trickplay derives I-frame playlists and their pictures from the stored segments of files and titles
// (journal/trick-play.md). Caches keep the results forever, so other bytes would need another namePrefix.
package trickplay

import (
	"fmt"
	"path"
	"slices"
	"strconv"
	"strings"

	"github.com/sovira/vodstore/internal/format/hls"
	"github.com/sovira/vodstore/internal/format/manifest"
	"github.com/sovira/vodstore/internal/format/media/mp4"
	"github.com/sovira/vodstore/internal/format/media/mpegts"
	"github.com/sovira/vodstore/internal/format/media/track"
)

// namePrefix precedes the name of the playlist or segment from which a resource is derived.
const namePrefix = "keyframe-"

// ListVariants returns the variants of m that have trick play, one for each media playlist.
func ListVariants(m *manifest.Manifest) (variants []hls.Reference) {
	if m.Format == manifest.FormatPackage || m.Format == manifest.FormatSynthetic {
		return nil
	}
	multivariant := string(hls.RenderMultivariant(m, ""))
	if !strings.HasPrefix(multivariant, "#EXTM3U\n#EXT-X-INDEPENDENT-SEGMENTS\n") {
		return nil
	}
	playlist, err := hls.ParsePlaylist("", multivariant, manifest.MaxObjectCount)
	if err != nil {
		return nil
	}
	for _, variant := range playlist.References {
		if variant.IsVariant && variant.GetAttribute("RESOLUTION") != "" && !slices.ContainsFunc(variants, func(other hls.Reference) bool { return other.Path == variant.Path }) {
			variants = append(variants, variant)
		}
	}
	return variants
}

// DerivePath returns the path of the I-frame playlist for a media playlist, or of the picture for a segment.
func DerivePath(sourcePath string) string {
	directory, name := path.Split(sourcePath)
	return directory + namePrefix + name
}

// RenderTags returns the lines that add the I-frame playlists to hls.RenderMultivariant(m, uriPrefix).
func RenderTags(m *manifest.Manifest, uriPrefix string) (tags []byte) {
	for _, variant := range ListVariants(m) {
		// The manifest does not store the sizes of keyframes, and that of a still picture is nearly its whole segment.
		tags = fmt.Appendf(tags, "#EXT-X-I-FRAME-STREAM-INF:BANDWIDTH=%s,RESOLUTION=%s", variant.GetAttribute("BANDWIDTH"), variant.GetAttribute("RESOLUTION"))
		// Shaka Player would stall on pictures in a buffer that also needs audio. It ignores a playlist without CODECS.
		videoCodec, _, hasAudio := strings.Cut(variant.GetAttribute("CODECS"), ",")
		if isMuxed := hasAudio && m.Format == manifest.FormatMPEGTS; videoCodec != "" && !isMuxed {
			tags = fmt.Appendf(tags, ",CODECS=%q", videoCodec)
		}
		if codecs := variant.GetAttribute("SUPPLEMENTAL-CODECS"); codecs != "" {
			tags = fmt.Appendf(tags, ",SUPPLEMENTAL-CODECS=%q", codecs)
		}
		if videoRange := variant.GetAttribute("VIDEO-RANGE"); videoRange != "" {
			tags = fmt.Appendf(tags, ",VIDEO-RANGE=%s", videoRange)
		}
		tags = fmt.Appendf(tags, ",URI=%q\n", uriPrefix+DerivePath(variant.Path))
	}
	return tags
}

// IsDerivedPath reports whether only ResolveSource can resolve resourcePath. Packages, and titles outside
// their tracks, may have files of any name.
func IsDerivedPath(m *manifest.Manifest, resourcePath string) bool {
	return m.Format != manifest.FormatPackage && strings.HasPrefix(path.Base(resourcePath), namePrefix) &&
		(m.Package == nil || manifest.GetTrackHash(resourcePath) != "")
}

// ResolveSource returns the media playlist or the segment from which the resource at resourcePath is derived, as hls.Locate does.
func ResolveSource(m *manifest.Manifest, resourcePath string) (source hls.Resource, found bool) {
	directory, name := path.Split(resourcePath)
	name, hasPrefix := strings.CutPrefix(name, namePrefix)
	if !hasPrefix || !slices.ContainsFunc(ListVariants(m), func(variant hls.Reference) bool { return path.Dir(variant.Path)+"/" == directory }) {
		return source, false
	}
	if source, found = resolveFinalPicture(m, resourcePath); !found {
		source, found = hls.Locate(m, directory+name)
	}
	return source, found && (source.Kind == hls.KindPlaylist || source.Kind == hls.KindSegment)
}

// resolveFinalPicture returns the last segment of a track if resourcePath names the picture of the segment that would follow it.
func resolveFinalPicture(m *manifest.Manifest, resourcePath string) (source hls.Resource, found bool) {
	directory, name := path.Split(resourcePath)
	formatName := func(index int) string { return strconv.Itoa(index) + ".m4s" }
	index, err := strconv.Atoi(strings.TrimSuffix(strings.TrimPrefix(name, namePrefix), ".m4s"))
	if err != nil || name != namePrefix+formatName(index) {
		return source, false
	}
	if _, hasSegment := hls.Resolve(m, directory+formatName(index)); hasSegment {
		return source, false
	}
	return hls.Resolve(m, directory+formatName(index-1))
}

// Derive returns the content at resourcePath from the result of ResolveSource. readPrefix returns the first minBytes of source
// or more, or all of it if it is shorter.
func Derive(m *manifest.Manifest, resourcePath string, source *hls.Resource, readPrefix func(minBytes int) ([]byte, error)) ([]byte, error) {
	switch {
	case source.Kind == hls.KindPlaylist:
		playlist, err := readPrefix(int(source.Size()))
		return convertPlaylist(string(playlist)), err
	case m.Format == manifest.FormatMPEGTS:
		syntax := track.HEVC
		if strings.HasPrefix(m.Renditions[0].Codecs, "avc") {
			syntax = track.H264
		}
		return mpegts.ExtractFirstPicture(readPrefix, len(source.Body), syntax)
	}
	_, isFinal := resolveFinalPicture(m, resourcePath)
	return mp4.ExtractFirstSample(readPrefix, isFinal)
}

// convertPlaylist returns the I-frame playlist of a generated media playlist. They share the init segment.
func convertPlaylist(playlist string) (converted []byte) {
	for line := range strings.Lines(playlist) {
		if strings.HasPrefix(line, "#EXT-X-VERSION:") {
			line = "#EXT-X-VERSION:6\n#EXT-X-I-FRAMES-ONLY\n"
		} else if line[0] != '#' {
			line = DerivePath(line)
		}
		converted = append(converted, line...)
	}
	return converted
}
