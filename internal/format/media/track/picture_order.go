package track

import (
	"github.com/bluenviron/mediacommon/v2/pkg/bits"
	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"
	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h265"
)

// sliceHeader reads the first fields of a slice header. Its values are undefined once isTruncated is set.
type sliceHeader struct {
	data        []byte
	position    int
	isTruncated bool
}

func newSliceHeader(nalUnit []byte) *sliceHeader {
	const maxHeaderBytes = 32
	return &sliceHeader{data: h264.EmulationPreventionRemove(nalUnit[1:min(len(nalUnit), maxHeaderBytes)])}
}

func (h *sliceHeader) readBits(count int) int64 {
	if count == 0 {
		return 0
	}
	value, err := bits.ReadBits(h.data, &h.position, count)
	h.isTruncated = h.isTruncated || err != nil
	return int64(value)
}

func (h *sliceHeader) skipGolombCodes(count int) {
	for range count {
		_, err := bits.ReadGolombUnsigned(h.data, &h.position)
		h.isTruncated = h.isTruncated || err != nil
	}
}

// readFieldFlag reads an H.264 header from its start through field_pic_flag.
func (h *sliceHeader) readFieldFlag(sps *h264.SPS) bool {
	h.skipGolombCodes(3)                                                                                // first_mb_in_slice, slice_type, pic_parameter_set_id
	h.readBits(2*int(ConvertFlag(sps.SeparateColourPlaneFlag)) + int(sps.Log2MaxFrameNumMinus4&15) + 4) // colour_plane_id, frame_num
	return !sps.FrameMbsOnlyFlag && h.readBits(1) == 1 && !h.isTruncated
}

// OrderCounter derives picture order counts (section 8.2.1 of H.264, section 8.3.1 of HEVC) with the last parameter sets.
type OrderCounter struct {
	h264SPS        h264.SPS
	hevcSPS        h265.SPS
	hevcPPS        h265.PPS
	hasSPS         bool
	referenceOrder int64
	maxOrder       int64
}

// ReadOrder takes, in decoding order, the units before each picture and the start of its first slice.
// The result increases in presentation order, also across IDR pictures.
func (c *OrderCounter) ReadOrder(syntax Syntax, leadingUnits, slice []byte) (order int64, isKnown bool) {
	for _, nalUnit := range ListByteStreamUnits(leadingUnits) {
		switch role := syntax.ClassifyUnit(nalUnit[0]); {
		case role == RoleSPS && syntax == H264:
			c.hasSPS = c.h264SPS.Unmarshal(nalUnit) == nil
		case role == RoleSPS:
			c.hasSPS = c.hevcSPS.Unmarshal(nalUnit) == nil
		case role == RolePPS && syntax == HEVC:
			c.hasSPS = c.hevcPPS.Unmarshal(nalUnit) == nil && c.hasSPS
		}
	}
	const explicitOrderType, decodingOrderType = 0, 2
	header := newSliceHeader(slice)
	switch {
	case syntax == HEVC:
		unitType := h265.NALUType(slice[0] >> 1 & 63)
		// Within a sequence, a CRA picture follows all earlier ones in presentation order, so this one starts another.
		if order = c.readHEVCOrder(unitType, header); unitType == h265.NALUType_CRA_NUT && order <= c.maxOrder {
			order += 2 << 32
			c.referenceOrder = order
		}
		c.maxOrder = max(c.maxOrder, order)
	case c.h264SPS.PicOrderCntType == explicitOrderType:
		order = c.readH264Order(slice[0], header)
	case c.h264SPS.PicOrderCntType == decodingOrderType:
		c.referenceOrder++
		order = c.referenceOrder
	default:
		return 0, false
	}
	return order, c.hasSPS && !header.isTruncated
}

func (c *OrderCounter) readH264Order(unitHeader byte, header *sliceHeader) int64 {
	isIDR, isReference := H264.ClassifyUnit(unitHeader) == RoleKeyframeSlice, unitHeader>>5 != 0
	if header.readFieldFlag(&c.h264SPS) {
		header.readBits(1) // bottom_field_flag
	}
	if isIDR {
		header.skipGolombCodes(1) // idr_pic_id
	}
	return c.unwrapOrder(header, int(c.h264SPS.Log2MaxPicOrderCntLsbMinus4&15)+4, isIDR, isReference)
}

func (c *OrderCounter) readHEVCOrder(unitType h265.NALUType, header *sliceHeader) int64 {
	if unitType == h265.NALUType_IDR_W_RADL || unitType == h265.NALUType_IDR_N_LP {
		return c.unwrapOrder(header, 0, true, true)
	}
	isRandomAccess, isLowestSubLayer := unitType >= h265.NALUType_BLA_W_LP, header.readBits(8)&7 == 1
	header.readBits(1 + int(ConvertFlag(isRandomAccess))) // first_slice_segment_in_pic_flag, no_output_of_prior_pics_flag
	header.skipGolombCodes(1)                             // slice_pic_parameter_set_id
	header.readBits(int(c.hevcPPS.NumExtraSliceHeaderBits))
	header.skipGolombCodes(1) // slice_type
	header.readBits(int(ConvertFlag(c.hevcPPS.OutputFlagPresentFlag) + 2*ConvertFlag(c.hevcSPS.SeparateColourPlaneFlag)))
	isReference := isLowestSubLayer && (isRandomAccess || unitType < h265.NALUType_RADL_N && unitType%2 == 1)
	return c.unwrapOrder(header, int(c.hevcSPS.Log2MaxPicOrderCntLsbMinus4&15)+4, isRandomAccess && unitType != h265.NALUType_CRA_NUT, isReference)
}

// unwrapOrder reads the low bitCount bits of an order, and returns the nearest such order to that of the last reference picture.
func (c *OrderCounter) unwrapOrder(header *sliceHeader, bitCount int, startsSequence, isReference bool) int64 {
	if startsSequence {
		c.referenceOrder = (c.referenceOrder>>32 + 2) << 32
	}
	order := c.referenceOrder - (c.referenceOrder-header.readBits(bitCount))<<(64-bitCount)>>(64-bitCount)
	if isReference {
		c.referenceOrder = order
	}
	return order
}
