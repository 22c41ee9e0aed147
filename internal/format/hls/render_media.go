package hls

import (
	"fmt"
	"math"
	"strconv"
	"time"

	"github.com/sovira/vodstore/internal/format/manifest"
)

func renderMediaPlaylist(m *manifest.Manifest, renditionIndex int) []byte {
	rendition := &m.Renditions[renditionIndex]
	segmentCount := m.CountSegments(renditionIndex)
	var longest time.Duration
	for index := range segmentCount {
		_, _, duration := m.GetSegment(renditionIndex, index)
		longest = max(longest, duration)
	}
	version, mapTag := 3, ""
	if rendition.Init.Length > 0 {
		version, mapTag = 6, `#EXT-X-MAP:URI="`+initSegmentName+"\"\n"
	}
	playlist := append(newMediaPlaylist(version, longest, segmentCount), mapTag...)
	extension, _ := getSegmentType(m.Format, rendition)
	for index := range segmentCount {
		_, _, duration := m.GetSegment(renditionIndex, index)
		playlist = appendThousandths(append(playlist, "#EXTINF:"...), duration.Milliseconds())
		playlist = strconv.AppendInt(append(playlist, ",\n"...), int64(index), 10)
		playlist = append(append(playlist, extension...), '\n')
	}
	return append(playlist, "#EXT-X-ENDLIST\n"...)
}

func appendThousandths(text []byte, value int64) []byte {
	text = strconv.AppendInt(text, value/1000, 10)
	return append(text, '.', byte('0'+value/100%10), byte('0'+value/10%10), byte('0'+value%10))
}

func estimatePlaylistBytes(segmentCount int) int { return 160 + 25*segmentCount }

func newMediaPlaylist(version int, longest time.Duration, segmentCount int) []byte {
	return fmt.Appendf(make([]byte, 0, estimatePlaylistBytes(segmentCount)), "#EXTM3U\n#EXT-X-VERSION:%d\n#EXT-X-TARGETDURATION:%d\n#EXT-X-MEDIA-SEQUENCE:0\n#EXT-X-PLAYLIST-TYPE:VOD\n",
		version, int(computeTargetDuration(longest)/time.Second))
}

// RenderReferences returns a media playlist, in the root directory, of segments that may follow an init segment.
func RenderReferences(references []Reference) []byte {
	var longestSeconds float64
	for _, reference := range references {
		longestSeconds = max(longestSeconds, reference.Seconds)
	}
	playlist := newMediaPlaylist(6, time.Duration(math.Round(1e6*longestSeconds))*time.Microsecond, len(references))
	for index, reference := range references {
		if reference.Kind == KindSegment {
			if playlist = fmt.Appendf(playlist, "#EXTINF:%.6f,\n", reference.Seconds); reference.Length > 0 {
				playlist = fmt.Appendf(playlist, "#EXT-X-BYTERANGE:%d@%d\n", reference.Length, reference.Offset)
			}
			playlist = fmt.Appendln(playlist, EscapePath(reference.Path))
		} else if index == 0 {
			if playlist = fmt.Appendf(playlist, "#EXT-X-MAP:URI=%q", EscapePath(reference.Path)); reference.Length > 0 {
				playlist = fmt.Appendf(playlist, `,BYTERANGE="%d@%d"`, reference.Length, reference.Offset)
			}
			playlist = append(playlist, '\n')
		}
	}
	return append(playlist, "#EXT-X-ENDLIST\n"...)
}
