package markerlog

import (
	"io"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/sovira/vodstore/internal/format/video"
)

// selection has the markers that a compaction keeps, in the order of their first writes.
type selection struct {
	markers   []*video.Marker
	byContent map[xxh3.Uint128]*video.Marker
}

// selectLines returns the latest of each set of equivalent markers in input, unless it is obsolete.
func selectLines(input io.Reader, isObsolete func(*video.Marker) bool) (lines []byte, isDamaged bool, err error) {
	selected := selection{byContent: map[xxh3.Uint128]*video.Marker{}}
	isDamaged, err = scanLines(input, func(marker *video.Marker) { selected.addMarker(*marker) })
	for _, marker := range slices.DeleteFunc(selected.markers, isObsolete) {
		lines = appendLine(lines, marker)
	}
	return lines, isDamaged, err
}

// addMarker replaces an equivalent marker. The moves of one version are equivalent. So are the deny lists
// of one ID within an incarnation, of which a rebuild uses only the latest.
func (s *selection) addMarker(marker video.Marker) {
	content := marker
	content.WrittenAt = 0
	if marker.IsMove {
		content.Record, content.CommitOrder, content.Incarnation = nil, 0, nil
	}
	if marker.DenyList != nil {
		content.DenyList, content.Request = &video.DenyList{}, nil
	}
	hash := xxh3.Hash128(appendLine(nil, &content))
	kept := s.byContent[hash]
	if kept == nil {
		s.markers, s.byContent[hash] = append(s.markers, &marker), &marker
		return
	}
	superseded := *kept
	if video.SelectLaterDenyList(marker.DenyList, kept.DenyList) != marker.DenyList {
		marker, superseded = superseded, marker
	}
	*kept = marker
	kept.WrittenAt = max(marker.WrittenAt, superseded.WrittenAt)
	if used := superseded.Request; used != nil && (marker.Request == nil || *used != *marker.Request) {
		s.addMarker(video.Marker{
			Key: video.CopyKey{Fragment: video.NoFragment}, VideoID: superseded.VideoID, Request: used,
			WrittenAt: superseded.WrittenAt, Incarnation: superseded.Incarnation,
		})
	}
}
