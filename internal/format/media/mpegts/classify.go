package mpegts

import (
	"bytes"
	"fmt"

	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"
	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h265"

	"github.com/sovira/vodstore/internal/format/media/track"
)

type pictureType int

const (
	pictureUnknown pictureType = iota
	pictureDependent
	pictureOpenKeyframe // an H.264 recovery point or an HEVC clean random access picture
	pictureKeyframe
)

// maxHeadBytes bounds the search for the first slice of an access unit.
const maxHeadBytes = 64 << 10

var startCode = []byte{0, 0, 1}

// classify consumes more of the current PES packet. It returns pictureUnknown until it has seen
// the first slice. Every audio packet is a keyframe.
func (s *stream) classify(payload []byte) pictureType {
	if s.Kind == track.Audio {
		s.isClassified = true
		if s.CodecString == "" {
			s.describeAudio(payload)
		}
		return pictureKeyframe
	}
	s.head = append(s.head, payload...)
	s.isClassified = len(s.head) > maxHeadBytes
	for {
		index := bytes.Index(s.head[s.scannedBytes:], startCode)
		if index < 0 || s.scannedBytes+index+len(startCode) == len(s.head) {
			s.scannedBytes = max(s.scannedBytes, len(s.head)-len(startCode))
			return pictureUnknown
		}
		s.scannedBytes += index + len(startCode)
		if picture := s.classifyUnit(s.head[s.scannedBytes]); picture != pictureUnknown {
			s.isClassified = true
			return max(picture, s.readLeadingUnits(s.head[:s.scannedBytes]))
		}
	}
}

func (s *stream) classifyUnit(header byte) pictureType {
	if s.streamType == typeHEVC {
		switch unitType := h265.NALUType(header >> 1 & 63); {
		case unitType < h265.NALUType_BLA_W_LP:
			return pictureDependent
		case unitType < h265.NALUType_CRA_NUT:
			return pictureKeyframe
		case unitType == h265.NALUType_CRA_NUT:
			return pictureOpenKeyframe
		}
		return pictureUnknown
	}
	switch h264.NALUType(header & 31) {
	case h264.NALUTypeNonIDR:
		return pictureDependent
	case h264.NALUTypeIDR:
		return pictureKeyframe
	default:
		return pictureUnknown
	}
}

// readLeadingUnits describes the codec from the first SPS among the units before a slice, and
// returns pictureOpenKeyframe if they include an H.264 recovery point.
func (s *stream) readLeadingUnits(units []byte) pictureType {
	picture := pictureUnknown
	for unit := range bytes.SplitSeq(units, startCode) {
		switch {
		case len(unit) < 4:
		case s.streamType == typeH264 && h264.NALUType(unit[0]&31) == h264.NALUTypeSEI && hasRecoveryPoint(unit):
			picture = pictureOpenKeyframe
		case s.CodecString != "":
		case s.streamType == typeH264 && h264.NALUType(unit[0]&31) == h264.NALUTypeSPS:
			s.CodecString = fmt.Sprintf("avc1.%x", unit[1:4])
			var parameters h264.SPS
			if parameters.Unmarshal(unit) == nil {
				s.setSize(parameters.Width(), parameters.Height())
			}
		case s.streamType == typeHEVC && h265.NALUType(unit[0]>>1&63) == h265.NALUType_SPS_NUT:
			if raw := h264.EmulationPreventionRemove(unit); len(raw) >= 15 {
				s.CodecString = track.FormatHEVCCodec("hvc1", raw[3:15])
			}
			var parameters h265.SPS
			if parameters.Unmarshal(unit) == nil {
				s.setSize(parameters.Width(), parameters.Height())
			}
		}
	}
	return picture
}

// hasRecoveryPoint searches the messages of an H.264 SEI unit. Camcorders and broadcast encoders
// put timing messages first.
func hasRecoveryPoint(unit []byte) bool {
	const recoveryPoint = 6
	messages := h264.EmulationPreventionRemove(unit[1:])
	readNumber := func() (value int) {
		for part := byte(255); part == 255 && len(messages) > 0; value += int(part) {
			part, messages = messages[0], messages[1:]
		}
		return value
	}
	for len(messages) > 0 {
		if readNumber() == recoveryPoint {
			return true
		}
		size := readNumber()
		messages = messages[min(size, len(messages)):]
	}
	return false
}

func (s *stream) setSize(width, height int) {
	if width > 0 && height > 0 {
		s.Width, s.Height = width, height
	}
}

// detectAudioType returns the stream type of an audio frame, or 0.
func detectAudioType(frame []byte) byte {
	const maxAC3BitstreamID = 10
	switch {
	case len(frame) < 6:
		return 0
	case frame[0] == 0xff && frame[1]&0xf6 == 0xf0:
		return typeAAC
	case frame[0] == 0xff && frame[1]&0xe0 == 0xe0:
		return typeMPEG1Audio
	case frame[0] != 0x0b || frame[1] != 0x77:
		return 0
	case frame[5]>>3 <= maxAC3BitstreamID:
		return typeAC3
	}
	return typeEAC3
}

func (s *stream) describeAudio(frame []byte) {
	const layer3 = 1
	switch detectedType := detectAudioType(frame); {
	case s.streamType == typeAC3:
		s.CodecString = "ac-3"
	case s.streamType == typeEAC3:
		s.CodecString = "ec-3"
	case detectedType == typeAAC:
		s.CodecString = fmt.Sprintf("mp4a.40.%d", frame[2]>>6+1)
	case detectedType == typeMPEG1Audio:
		s.CodecString, s.isLayer2 = track.MP3CodecString, frame[1]>>1&3 != layer3
	}
}
