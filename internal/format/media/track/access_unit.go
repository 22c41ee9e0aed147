package track

import (
	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"
	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h265"
)

// UnitPosition is where a NAL unit occurs in its access unit.
type UnitPosition int

// PositionLeading is a delimiter, a parameter set or an SEI that precedes a slice.
const (
	PositionOther UnitPosition = iota
	PositionLeading
	PositionFirstSlice
	PositionLaterSlice
)

// UnitPrefixBytes is the length of the start of a NAL unit that LocateUnit needs.
const UnitPrefixBytes = 3

// LocateUnit follows section 7.4.1.2.3 of H.264 and section 7.4.2.4.4 of HEVC.
func (s Syntax) LocateUnit(prefix []byte) UnitPosition {
	role, sliceHeader, isDelimiter := s.ClassifyUnit(prefix[0]), prefix[1], h264.NALUType(prefix[0]&31) == h264.NALUTypeAccessUnitDelimiter
	isBaseLayer := true
	if s == HEVC {
		sliceHeader, isDelimiter, isBaseLayer = prefix[2], h265.NALUType(prefix[0]>>1&63) == h265.NALUType_AUD_NUT, prefix[0]&1 == 0 && prefix[1]>>3 == 0
	}
	switch {
	case role.IsSlice() && isBaseLayer && sliceHeader&0x80 != 0:
		return PositionFirstSlice
	case role.IsSlice():
		return PositionLaterSlice
	case isBaseLayer && (isDelimiter || role != RoleOther):
		return PositionLeading
	}
	return PositionOther
}

// StartsWithField reports whether the first slice in byteStream has H.264's field_pic_flag.
func (s Syntax) StartsWithField(spsUnit, byteStream []byte) bool {
	if s == H264 && spsUnit == nil { // Pictures before the first SPS are not served, so they need no times.
		return true
	}
	var sps h264.SPS
	if s != H264 || sps.Unmarshal(spsUnit) != nil || sps.FrameMbsOnlyFlag {
		return false
	}
	for _, nalUnit := range ListByteStreamUnits(byteStream) {
		if s.ClassifyUnit(nalUnit[0]).IsSlice() {
			return newSliceHeader(nalUnit).readFieldFlag(&sps)
		}
	}
	return false
}
