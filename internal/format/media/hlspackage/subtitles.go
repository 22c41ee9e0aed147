package hlspackage

import (
	"fmt"
	"slices"
	"strings"

	"github.com/sovira/vodstore/internal/format/hls"
	"github.com/sovira/vodstore/internal/format/media/mp4"
	"github.com/sovira/vodstore/internal/format/media/subtitle"
)

// readSubtitleHeader returns the start of a WebVTT file, and "" for any other.
func (v *validator) readSubtitleHeader(file *File) string {
	if !file.HasExtension(".vtt", ".webvtt") || file.Generated != nil {
		return ""
	}
	header := v.OpenRange(hls.Reference{Path: file.Path, Length: subtitle.HeaderBytes})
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

// checkSubtitleTimes takes the media playlists in order. It warns of subtitles that are timed for other media than the
// first variant's fragmented MP4, usually for a transport stream that starts at 10 s.
func (v *validator) checkSubtitleTimes(playlist *File, references []hls.Reference) {
	segment := references[slices.IndexFunc(references, isSegment)]
	if playlist.Rendition == 0 && references[0].Kind == hls.KindInit {
		if t := mp4.NewSegmentParser(v.OpenRange(references[0])).ReadSegment(v.OpenRange(segment)); t != nil {
			v.mediaStartSeconds = new(t.ToSeconds(t.StartTime))
		}
	}
	if header := v.readSubtitleHeader(v.filesByPath[segment.Path]); v.mediaStartSeconds != nil && strings.Contains(header, "WEBVTT") {
		if shift := subtitle.FindTimestampOffset(header) - *v.mediaStartSeconds; shift > subtitle.ToleratedShiftSeconds {
			v.Warnings = append(v.Warnings, fmt.Sprintf("HLS players delay the cues of %q by %.1f s, because their X-TIMESTAMP-MAP does not match the start of the media at %.1f s",
				playlist.Path, shift, *v.mediaStartSeconds))
		}
	}
}
