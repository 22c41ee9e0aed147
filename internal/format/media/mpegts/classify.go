package mpegts

import (
	"bytes"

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

func (s *stream) getSyntax() track.Syntax {
	if s.streamType == typeHEVC {
		return track.HEVC
	}
	return track.H264
}

// classify consumes more of the current PES packet. It returns pictureUnknown until it has seen
// the first slice. Every audio packet is a keyframe.
func (s *stream) classify(payload []byte) pictureType {
	if s.Kind == track.Audio {
		s.isClassified = true
		return pictureKeyframe
	}
	s.head = append(s.head, payload...)
	s.isClassified = len(s.head) > maxHeadBytes
	for {
		index := bytes.Index(s.head[s.scannedBytes:], track.StartCode)
		if index < 0 || s.scannedBytes+index+len(track.StartCode) == len(s.head) {
			s.scannedBytes = max(s.scannedBytes, len(s.head)-len(track.StartCode))
			return pictureUnknown
		}
		s.scannedBytes += index + len(track.StartCode)
		if role := s.getSyntax().ClassifyUnit(s.head[s.scannedBytes]); role.IsSlice() {
			s.isClassified = true
			return max(pictureTypes[role], s.readLeadingUnits(s.head[:s.scannedBytes]))
		}
	}
}

var pictureTypes = map[track.UnitRole]pictureType{
	track.RoleDependentSlice: pictureDependent, track.RoleOpenKeyframeSlice: pictureOpenKeyframe, track.RoleKeyframeSlice: pictureKeyframe,
}

// readLeadingUnits examines the units before a slice, and returns pictureOpenKeyframe if they
// include an H.264 recovery point.
func (s *stream) readLeadingUnits(units []byte) pictureType {
	picture, syntax := pictureUnknown, s.getSyntax()
	hasSPS, hasPPS := false, false
	for _, unit := range track.ListByteStreamUnits(units) {
		role := syntax.ClassifyUnit(unit[0])
		if isRecoveryPoint := s.Signals.ReadUnit(syntax, role, unit); isRecoveryPoint {
			picture = pictureOpenKeyframe
		}
		if role == track.RoleSPS {
			s.readSPS(unit)
		}
		hasSPS, hasPPS = hasSPS || role == track.RoleSPS, hasPPS || role == track.RolePPS
	}
	s.hasParameterSets = hasSPS && hasPPS
	return picture
}

// readSPS describes the codec by the first valid SPS.
func (s *stream) readSPS(unit []byte) {
	if s.firstSPS != nil {
		return
	}
	sequence := s.getSyntax().ParseSPS(unit)
	if sequence.Profile == nil {
		return
	}
	entryType := map[track.Syntax]string{track.H264: "avc1", track.HEVC: "hvc1"}[s.getSyntax()]
	s.firstSPS, s.CodecString = bytes.Clone(unit), s.getSyntax().FormatCodec(entryType, sequence.Profile)
	s.SetSize(sequence)
	s.ApplyDolbyVision()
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
