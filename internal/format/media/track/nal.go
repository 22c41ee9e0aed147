package track

import (
	"bytes"
	"iter"

	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"
	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h265"
)

// LengthPrefixBytes is the size of the length that replaces a start code.
const LengthPrefixBytes = 4

// StartCode precedes each NAL unit in the byte stream format (annex B of H.264 and HEVC).
var StartCode = []byte{0, 0, 1}

// UnitRole is the meaning of a NAL unit's type, in H.264 and HEVC alike.
type UnitRole int

// The roles from RoleDependentSlice on are slices.
const (
	RoleOther UnitRole = iota
	RoleSEI
	RoleVPS
	RoleSPS
	RolePPS
	RoleDependentSlice
	RoleOpenKeyframeSlice // an HEVC clean random access picture
	RoleKeyframeSlice
)

// IsParameterSet reports whether the unit is a VPS, an SPS or a PPS.
func (r UnitRole) IsParameterSet() bool { return r >= RoleVPS && r <= RolePPS }

// IsSlice reports whether the unit is part of a picture.
func (r UnitRole) IsSlice() bool { return r >= RoleDependentSlice }

// Syntax is a video codec that consists of NAL units. Its value is the type of its configuration box.
type Syntax string

// The codecs that consist of NAL units.
const (
	H264 Syntax = "avcC"
	HEVC Syntax = "hvcC"
)

// GetSyntax returns the NAL unit syntax of t's codec, if it has one.
func (t *Track) GetSyntax() (syntax Syntax, found bool) {
	syntax = Syntax(ConfigBoxTypes[t.Codec])
	return syntax, syntax == H264 || syntax == HEVC
}

var (
	h264Roles = [32]UnitRole{
		h264.NALUTypeNonIDR: RoleDependentSlice, h264.NALUTypeIDR: RoleKeyframeSlice, h264.NALUTypeSEI: RoleSEI, h264.NALUTypeSPS: RoleSPS, h264.NALUTypePPS: RolePPS,
	}
	hevcRoles = [64]UnitRole{
		h265.NALUType_CRA_NUT: RoleOpenKeyframeSlice, h265.NALUType_PREFIX_SEI_NUT: RoleSEI,
		h265.NALUType_VPS_NUT: RoleVPS, h265.NALUType_SPS_NUT: RoleSPS, h265.NALUType_PPS_NUT: RolePPS,
	}
)

// ClassifyUnit returns the role of the NAL unit whose first byte is header.
func (s Syntax) ClassifyUnit(header byte) UnitRole {
	switch hevcType := h265.NALUType(header >> 1 & 63); {
	case s == H264:
		return h264Roles[header&31]
	case hevcType < h265.NALUType_BLA_W_LP:
		return RoleDependentSlice
	case hevcType < h265.NALUType_CRA_NUT:
		return RoleKeyframeSlice
	default:
		return hevcRoles[hevcType]
	}
}

// ListByteStreamUnits yields the offset and the bytes of each NAL unit that follows a start code in data.
func ListByteStreamUnits(data []byte) iter.Seq2[int, []byte] {
	return func(yield func(int, []byte) bool) {
		offset := 0
		for part := range bytes.SplitSeq(data, StartCode) {
			if nalUnit := bytes.TrimRight(part, "\x00"); offset > 0 && len(nalUnit) > 0 && !yield(offset, nalUnit) {
				return
			}
			offset += len(part) + len(StartCode)
		}
	}
}

// AppendByteStream appends the NAL units of data, which is at payloadOffset.
func (s *UnitStream) AppendByteStream(data []byte, payloadOffset int64) error {
	for offset, nalUnit := range ListByteStreamUnits(data) {
		if err := s.AppendUnit(payloadOffset+int64(offset), len(nalUnit)); err != nil {
			return err
		}
	}
	return nil
}

func (t *Track) getPrefixBytes(syntax Syntax) int64 {
	switch {
	case len(t.Config) < minConfigBytes[string(syntax)]:
		return LengthPrefixBytes
	case syntax == H264:
		return int64(t.Config[4]&3) + 1
	}
	return int64(t.Config[21]&3) + 1
}

// ListLeadingUnits yields the NAL units of a sample up to its first slice, of which it yields one
// byte. reader is from OpenSamples, and each unit is valid until the next.
func (t *Track) ListLeadingUnits(reader *Reader, sample Sample) iter.Seq2[UnitRole, []byte] {
	const maxLeadingUnitCount, maxUnitBytes = 64, 64 << 10
	return func(yield func(UnitRole, []byte) bool) {
		syntax, found := t.GetSyntax()
		if !found {
			return
		}
		prefixBytes, offset, end := t.getPrefixBytes(syntax), sample.Offset, sample.Offset+int64(sample.Size)
		for count := 0; count < maxLeadingUnitCount && offset+prefixBytes < end; count++ {
			header := reader.PeekUint(offset, int(prefixBytes)+1)
			role, length := syntax.ClassifyUnit(byte(header)), min(int64(header>>8), end-offset-prefixBytes)
			if role.IsSlice() {
				yield(role, []byte{byte(header)})
				return
			}
			if length > 0 && !yield(role, reader.Peek(offset+prefixBytes, int(min(length, maxUnitBytes)))) {
				return
			}
			offset += prefixBytes + length
		}
	}
}

// isByteStream reports whether sample begins with a start code that is not also a valid length.
func (t *Track) isByteStream(reader *Reader, syntax Syntax, sample Sample) bool {
	if start := reader.PeekUint(sample.Offset, int(min(sample.Size, 4))); sample.Size <= 4 || (start != 1 && start>>8 != 1) {
		return false
	}
	prefixBytes, offset, end := t.getPrefixBytes(syntax), sample.Offset, sample.Offset+int64(sample.Size)
	for offset+prefixBytes < end && reader.Err() == nil {
		offset += prefixBytes + int64(reader.PeekUint(offset, int(prefixBytes)))
	}
	return offset != end
}

// convertByteStream replaces the start codes of all samples by lengths.
func (t *Track) convertByteStream(reader *Reader) {
	t.Units = &UnitStream{Source: reader, PrefixBytes: LengthPrefixBytes}
	var previousEnd int64
	for i := 0; i < len(t.Samples) && reader.Err() == nil; i++ {
		sample, start := &t.Samples[i], t.Units.Size
		if sample.Offset < previousEnd {
			reader.Fail(NewUnsupportedError(TranscodeCommand, "%s has start codes, and its sample %d is stored out of order", t, i))
		}
		reader.Fail(t.Units.AppendByteStream(reader.Peek(sample.Offset, int(sample.Size)), sample.Offset))
		previousEnd = sample.Offset + int64(sample.Size)
		sample.Offset, sample.Size = start, uint32(t.Units.Size-start)
	}
}
