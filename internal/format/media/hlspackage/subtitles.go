package hlspackage

import (
	"fmt"
	"slices"
	"strings"

	"github.com/sovira/vodstore/internal/format/dash"
	"github.com/sovira/vodstore/internal/format/hls"
	"github.com/sovira/vodstore/internal/format/media/mp4"
	"github.com/sovira/vodstore/internal/format/media/subtitle"
)

// toleratedShiftSeconds exceeds the shift of cues by the decode delay of B-frames.
const toleratedShiftSeconds = 0.5

// readSubtitleHeader returns the start of a WebVTT file, and "" for any other.
func (v *validator) readSubtitleHeader(file *File) string {
	const headerBytes = 1024
	if !file.HasExtension(".vtt", ".webvtt") || file.Generated != nil {
		return ""
	}
	header := v.OpenRange(hls.Reference{Path: file.Path, Length: headerBytes})
	return string(header.Peek(0, int(header.Size())))
}

// checkCompression refuses subtitles that were copied from an object store without decoding their Content-Encoding.
func (v *validator) checkCompression() error {
	for _, file := range v.Files {
		if file.isReferenced && strings.HasPrefix(v.readSubtitleHeader(file), "\x1f\x8b\x08") {
			return newInvalidError("%q is compressed with gzip, expected WebVTT text", file.Path)
		}
	}
	return nil
}

// subtitlePlaylist is a media playlist of unencrypted WebVTT segments.
type subtitlePlaylist struct {
	path       string
	references []hls.Reference
	// offsetSeconds is that of the first segment's X-TIMESTAMP-MAP.
	offsetSeconds float64
}

// inspectPlaylist takes the media playlists in order, and records what prepareSubtitles needs.
func (v *validator) inspectPlaylist(file *File, playlist *hls.Playlist) {
	first := playlist.References[0]
	if header := v.readSubtitleHeader(v.filesByPath[first.Path]); strings.Contains(header, "WEBVTT") && !playlist.IsEncrypted && !playlist.HasDiscontinuity {
		v.subtitlePlaylists = append(v.subtitlePlaylists, subtitlePlaylist{file.Path, playlist.References, subtitle.FindTimestampOffset(header)})
	} else if file.Rendition == 0 && first.Kind == hls.KindInit {
		segment := playlist.References[slices.IndexFunc(playlist.References, isSegment)]
		if t := mp4.NewSegmentParser(v.OpenRange(first)).ReadSegment(v.OpenRange(segment)); t != nil {
			v.mediaStartSeconds = new(t.ToSeconds(t.StartTime))
		}
	}
}

// prepareSubtitles warns of subtitles that are timed for other media than the fragmented MP4, usually for a transport
// stream that starts at 10 s. A generated MPD gets a copy unless both they and the media count from 0,
// because DASH has no X-TIMESTAMP-MAP.
func (v *validator) prepareSubtitles() {
	if v.mediaStartSeconds == nil {
		return
	}
	for _, playlist := range v.subtitlePlaylists {
		originSeconds := *v.mediaStartSeconds - playlist.offsetSeconds
		if originSeconds < -toleratedShiftSeconds {
			v.Warnings = append(v.Warnings, fmt.Sprintf("HLS players delay the cues of %q by %.1f s, because their X-TIMESTAMP-MAP does not match the start of the media at %.1f s",
				playlist.path, -originSeconds, *v.mediaStartSeconds))
		}
		lastOffsetSeconds := subtitle.FindTimestampOffset(v.readSubtitleHeader(v.filesByPath[playlist.references[len(playlist.references)-1].Path]))
		mergedPath := dash.GetMergedSubtitlePath(playlist.path)
		if v.MPDPath != "" || v.HasFile(mergedPath) || lastOffsetSeconds == playlist.offsetSeconds && max(originSeconds, *v.mediaStartSeconds) <= toleratedShiftSeconds {
			continue
		}
		if content := v.mergeSubtitles(playlist.references, false, max(originSeconds, 0)); content != nil {
			v.Files = append(v.Files, v.newSubtitleFile(mergedPath, content))
		} else {
			v.Warnings = append(v.Warnings, fmt.Sprintf("DASH players show the cues of %q at wrong times, because they are too large to convert", playlist.path))
		}
	}
}

// newSubtitleFile returns a rendition of its own, so that the manifest holds no copy of it.
func (v *validator) newSubtitleFile(path string, content []byte) *File {
	file := NewWholeFile(path, content)
	file.Rendition = v.playlistCount
	v.playlistCount++
	return file
}

// mergeSubtitles returns the segments of a track as one WebVTT file whose times count from originSeconds, or nil.
func (v *validator) mergeSubtitles(references []hls.Reference, isMP4 bool, originSeconds float64) (content []byte) {
	converter := subtitle.Converter{OriginSeconds: originSeconds, RemainingBytes: int(min(subtitle.MaxBytes, maxTotalPlaylistBytes-v.playlistBytes))}
	var segments *mp4.SegmentParser
	for _, reference := range references {
		source := v.OpenRange(reference)
		if !isMP4 {
			if !converter.AddFile(source) {
				return nil
			}
			continue
		}
		if segments == nil {
			segments = mp4.NewSegmentParser(source)
		}
		if isSegment(reference) || len(references) == 1 {
			if t := segments.ReadSegment(source); t == nil || t.Codec != "wvtt" || !converter.AddSamples(t, source) {
				return nil
			}
		}
	}
	content = converter.FormatFile()
	v.playlistBytes += int64(len(content))
	return content
}
