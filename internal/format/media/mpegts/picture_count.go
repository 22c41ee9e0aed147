package mpegts

import (
	"bytes"

	"github.com/sovira/vodstore/internal/format/media/track"
)

// If more than one in minFramesPerLostHeader frames lacks a timestamp, the cause is the muxer and not packet loss.
const minFramesPerLostHeader = 20

// pictureCounter finds the pictures without a timestamp of their own, in constant memory.
type pictureCounter struct {
	pictureCount, untimedPictureCount int
	// currentPictureCount is the number of pictures since the last timestamp.
	currentPictureCount int
	// unscanned is the end of the payload, which may hold a part of a start code and its unit's prefix.
	unscanned []byte
}

// countPictures consumes the payload of one transport packet. It follows classify.
func (s *stream) countPictures(payload []byte, hasTimestamp bool) {
	if hasTimestamp {
		s.currentPictureCount = 0
	}
	data := append(s.unscanned, payload...)
	for rest := data; ; {
		if _, rest, _ = bytes.Cut(rest, track.StartCode); len(rest) < track.UnitPrefixBytes {
			break
		} else if s.getSyntax().LocateUnit(rest) != track.PositionFirstSlice || s.firstSPS == nil {
			continue
		}
		s.pictureCount++
		if s.currentPictureCount++; s.currentPictureCount > 2 || s.currentPictureCount == 2 && !s.getSyntax().StartsWithField(s.firstSPS, s.head) {
			s.untimedPictureCount++
		}
	}
	s.unscanned = append(data[:0], data[max(len(data)-len(track.StartCode)-track.UnitPrefixBytes+1, 0):]...)
}
