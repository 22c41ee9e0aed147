// Package hls renders the playlists of a manifest, maps their URIs to object slices, and parses
// the playlists of packaged directories (RFC 8216).
package hls

import (
	"cmp"
	"path"
	"strconv"
	"strings"
	"time"

	"github.com/sovira/vodstore/internal/format/manifest"
)

// PlaylistContentType is the media type of every playlist.
const PlaylistContentType = "application/vnd.apple.mpegurl"

// MPDContentType is the media type of a DASH manifest.
const MPDContentType = "application/dash+xml"

// Kind is the role of a Resource.
type Kind = manifest.FileKind

// The kinds of resources.
const (
	KindPlaylist = manifest.KindPlaylist
	KindInit     = manifest.KindInit
	KindSegment  = manifest.KindSegment
	KindOther    = manifest.KindOther
)

const (
	mediaPlaylistName = "index.m3u8"
	initSegmentName   = "init.mp4"
)

// Resource is the response to one URI: Body followed by the bytes of Slices. Either may be empty
// for any Kind. Body must not be modified.
type Resource struct {
	ContentType string
	Body        []byte
	Slices      []manifest.Slice
	Kind        Kind
	Rendition   int
	// Start and Duration are the playback interval of a segment.
	Start, Duration time.Duration
	// UnrenderedBytes is about the size of a generated playlist that Locate has left out of Body, and otherwise 0.
	UnrenderedBytes int

	parts []manifest.FilePart // parallel to Slices, for a file of a package
}

// Size returns the length of the response in bytes.
func (r *Resource) Size() int64 {
	size := int64(len(r.Body))
	for _, slice := range r.Slices {
		size += int64(slice.Length)
	}
	return size
}

// SelectRange returns the bytes [offset, offset+length) of the resource. A file that playlists
// address by EXT-X-BYTERANGE holds a whole rendition: the result has only the slices that the
// range touches, and their playback interval.
func (r *Resource) SelectRange(offset, length int64) Resource {
	selected := *r
	selected.Slices, selected.parts = nil, nil
	position, end := int64(len(r.Body)), offset+length
	if selected.Body = nil; offset < position { // An empty slice would keep the body in memory.
		selected.Body = r.Body[offset:min(end, position)]
	}
	for i, slice := range r.Slices {
		first, last := max(offset, position), min(end, position+int64(slice.Length))
		if first < last {
			selected.Slices = append(selected.Slices, manifest.Slice{Object: slice.Object, Offset: slice.Offset + int(first-position), Length: int(last - first)})
			if r.parts != nil {
				selected.parts = append(selected.parts, r.parts[i])
			}
		}
		position += int64(slice.Length)
	}
	if r.Kind == KindSegment && r.parts != nil && selected.parts == nil { // The range is the file's inline init segment.
		selected.Kind, selected.Start, selected.Duration = KindInit, 0, 0
	}
	selected.setIntervalFromParts()
	return selected
}

func (r *Resource) setIntervalFromParts() {
	if len(r.parts) == 0 {
		return
	}
	var endMillis uint32
	for _, part := range r.parts {
		endMillis = max(endMillis, part.StartMillis+part.DurationMillis)
	}
	r.Start = time.Duration(r.parts[0].StartMillis) * time.Millisecond
	r.Duration = time.Duration(endMillis)*time.Millisecond - r.Start
}

// Resolve returns the resource at relativePath, the percent-decoded path after the uriPrefix of
// RenderMultivariant. The result is the same for all viewers. A segment costs one small
// allocation; a media playlist is rendered on every call.
func Resolve(m *manifest.Manifest, relativePath string) (Resource, bool) {
	resource, found := Locate(m, relativePath)
	resource.Render(m)
	return resource, found
}

// Render completes a result of Locate for m.
func (r *Resource) Render(m *manifest.Manifest) {
	if r.UnrenderedBytes > 0 {
		r.Body, r.UnrenderedBytes = renderMediaPlaylist(m, r.Rendition), 0
	}
}

// Locate is Resolve without the rendering of a playlist, so that the caller can reserve its memory first.
func Locate(m *manifest.Manifest, relativePath string) (Resource, bool) {
	if m.Package != nil {
		return resolveFile(m.Package, relativePath)
	}
	directory, name, _ := strings.Cut(relativePath, "/")
	renditionIndex, ok := parseIndex(directory, len(m.Renditions))
	if !ok {
		return Resource{}, false
	}
	rendition := &m.Renditions[renditionIndex]
	extension, contentType := getSegmentType(m.Format, rendition)
	resource := Resource{ContentType: contentType, Rendition: renditionIndex}
	switch {
	case name == mediaPlaylistName:
		resource.Kind, resource.ContentType, resource.UnrenderedBytes = KindPlaylist, PlaylistContentType, estimatePlaylistBytes(m.CountSegments(renditionIndex))
	case name == initSegmentName && rendition.Init.Length > 0:
		resource.Kind, resource.Slices = KindInit, []manifest.Slice{rendition.Init}
	default:
		number, hasExtension := strings.CutSuffix(name, extension)
		segmentIndex, ok := parseIndex(number, m.CountSegments(renditionIndex))
		if !ok || !hasExtension {
			return Resource{}, false
		}
		var slice manifest.Slice
		slice, resource.Start, resource.Duration = m.GetSegment(renditionIndex, segmentIndex)
		resource.Kind, resource.Body, resource.Slices = KindSegment, rendition.Prefix, []manifest.Slice{slice}
		if rendition.IsText { // It spans the video, so it tells nothing about the viewer's position or rate.
			resource.Kind, resource.Duration = KindOther, 0
		}
	}
	return resource, true
}

// parseIndex accepts only the canonical decimal form, so that each resource has one cache key.
func parseIndex(text string, count int) (int, bool) {
	if text == "" || (text != "0" && text[0] < '1') {
		return 0, false
	}
	index, err := strconv.Atoi(text)
	return index, err == nil && index < count
}

// isPackedAudio reports whether a rendition of a remuxed file is MP3 without a container.
func isPackedAudio(rendition *manifest.Rendition) bool {
	return rendition.Codecs == "mp4a.40.34" && rendition.Init.Length == 0
}

func getSegmentType(format manifest.Format, rendition *manifest.Rendition) (extension, contentType string) {
	switch {
	case format == manifest.FormatSynthetic:
		return ".bin", "application/octet-stream"
	case format == manifest.FormatMPEGTS:
		return ".ts", "video/mp2t"
	case rendition.IsText:
		return ".vtt", "text/vtt"
	case isPackedAudio(rendition):
		return ".mp3", "audio/mpeg"
	case rendition.IsAudioOnly:
		return ".m4s", "audio/mp4"
	default:
		return ".m4s", "video/mp4"
	}
}

// contentTypes omits HTML, SVG and scripts, so that a package cannot serve active content.
var contentTypes = map[string]string{
	".m3u8": PlaylistContentType, ".ts": "video/mp2t",
	".mp4": "video/mp4", ".m4s": "video/mp4", ".m4v": "video/mp4", ".cmfv": "video/mp4",
	".m4a": "audio/mp4", ".cmfa": "audio/mp4", ".aac": "audio/aac", ".mp3": "audio/mpeg", ".ac3": "audio/ac3", ".ec3": "audio/eac3",
	".vtt": "text/vtt", ".webvtt": "text/vtt", ".jpg": "image/jpeg", ".jpeg": "image/jpeg", ".png": "image/png",
	".webp": "image/webp", ".avif": "image/avif", ".gif": "image/gif", ".json": "application/json", ".srt": "application/x-subrip",
	".mpd": MPDContentType, ".webm": "video/webm", ".weba": "audio/webm", ".cmft": "application/mp4", ".ttml": "application/ttml+xml", ".dfxp": "application/ttml+xml",
}

func resolveFile(p *manifest.Package, relativePath string) (Resource, bool) {
	file := p.FindFile(relativePath)
	if file == nil {
		return Resource{}, false
	}
	resource := Resource{Kind: file.Kind, Rendition: file.Rendition, parts: file.Parts}
	if len(file.Parts) > 0 {
		if first := file.Parts[0]; p.InlineObjects[first.Object] != nil {
			resource.Body, resource.parts = p.InlineObjects[first.Object].GetBytes()[first.Offset:][:first.Length:first.Length], file.Parts[1:]
		}
	}
	resource.Slices = make([]manifest.Slice, len(resource.parts))
	for i, part := range resource.parts {
		resource.Slices[i] = part.Slice
	}
	resource.setIntervalFromParts()
	if file.Kind == KindPlaylist && file.Path != p.MPDPath {
		resource.ContentType = PlaylistContentType
	} else {
		resource.ContentType = cmp.Or(contentTypes[strings.ToLower(path.Ext(file.Path))], "application/octet-stream")
	}
	return resource, true
}
