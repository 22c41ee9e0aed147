package demo

import (
	"bytes"
	"encoding/binary"
	"math/bits"
	"slices"
)

// This file is a minimal H.264 Constrained Baseline encoder (ITU-T H.264, section 7.3). A
// macroblock is either raw (I_PCM) or unchanged from the previous frame (P_Skip).

const (
	macroblockSize   = 16
	widthMacroblocks = width / macroblockSize
	// heightMacroblocks covers the height; the SPS crops the excess.
	heightMacroblocks = (height + macroblockSize - 1) / macroblockSize
	frameNumberBits   = 8
)

// macroblock is 16x16 luma samples followed by 8x8 samples of Cb and of Cr.
type macroblock [384]byte

type frame [widthMacroblocks * heightMacroblocks]macroblock

type bitWriter struct {
	data     []byte
	freeBits int // in the last byte
}

func (w *bitWriter) writeBits(value uint, count int) {
	for count > 0 {
		if w.freeBits == 0 {
			w.data, w.freeBits = append(w.data, 0), 8
		}
		count--
		w.freeBits--
		w.data[len(w.data)-1] |= byte(value>>count&1) << w.freeBits
	}
}

// writeGolomb writes each value as ue(v). The value 0 is also se(v) 0.
func (w *bitWriter) writeGolomb(values ...uint) {
	for _, value := range values {
		w.writeBits(value+1, 2*bits.Len(value+1)-1)
	}
}

// finishUnit adds the trailing bits and the emulation prevention bytes.
func (w *bitWriter) finishUnit(header byte) []byte {
	w.writeBits(1, 1)
	unit := append(make([]byte, 0, len(w.data)+64), header)
	for data := w.data; len(data) > 0; {
		index := bytes.Index(data, []byte{0, 0})
		if index < 0 {
			return append(unit, data...)
		}
		if unit, data = append(unit, data[:index+2]...), data[index+2:]; data[0] <= 3 {
			unit = append(unit, 3)
		}
	}
	return unit
}

// buildDecoderConfig returns the payload of the avcC box.
func buildDecoderConfig() []byte {
	const baselineProfile, constraintFlags, level = 66, 0xc0, 31
	sequence := bitWriter{data: []byte{baselineProfile, constraintFlags, level}}
	sequence.writeGolomb(0, frameNumberBits-4, 2, 1) // ID, frame_num size, picture order type, reference frames
	sequence.writeBits(0, 1)                         // gaps_in_frame_num_value_allowed_flag
	sequence.writeGolomb(widthMacroblocks-1, heightMacroblocks-1)
	sequence.writeBits(0b111, 3) // frame_mbs_only_flag, direct_8x8_inference_flag, frame_cropping_flag
	sequence.writeGolomb(0, 0, 0, (heightMacroblocks*macroblockSize-height)/2)
	sequence.writeBits(0, 1) // vui_parameters_present_flag
	var picture bitWriter
	picture.writeGolomb(0, 0)    // picture and sequence parameter set IDs
	picture.writeBits(0, 2)      // CAVLC, no field order
	picture.writeGolomb(0, 0, 0) // one slice group, one reference in each list
	picture.writeBits(0, 3)      // no weighted prediction
	picture.writeGolomb(0, 0, 0) // quantizer offsets
	picture.writeBits(0b100, 3)  // deblocking_filter_control_present_flag only
	sequenceUnit, pictureUnit := sequence.finishUnit(0x67), picture.finishUnit(0x68)
	return slices.Concat([]byte{1, baselineProfile, constraintFlags, level, 0xff, 0xe1, 0, byte(len(sequenceUnit))}, sequenceUnit,
		[]byte{1, 0, byte(len(pictureUnit))}, pictureUnit)
}

// encodeFrame returns the MP4 sample of current. Frame 0 of a GOP is an IDR picture.
func encodeFrame(current, previous *frame, gopIndex, frameNumber int) []byte {
	isIDR := frameNumber == 0
	unitHeader, sliceType, rawType := byte(0x41), uint(5), uint(30)
	if isIDR {
		unitHeader, sliceType, rawType = 0x65, 7, 25
	}
	var w bitWriter
	w.writeGolomb(0, sliceType, 0) // first macroblock, slice type, picture parameter set ID
	w.writeBits(uint(frameNumber), frameNumberBits)
	if isIDR {
		w.writeGolomb(uint(gopIndex))
		w.writeBits(0, 2) // no_output_of_prior_pics_flag, long_term_reference_flag
	} else {
		w.writeBits(0, 3) // no reference count override, list modification or adaptive marking
	}
	w.writeGolomb(0, 1) // slice_qp_delta, deblocking disabled
	var skippedCount uint
	for i := range current {
		if !isIDR {
			if current[i] == previous[i] {
				skippedCount++
				continue
			}
			w.writeGolomb(skippedCount)
			skippedCount = 0
		}
		w.writeGolomb(rawType)
		w.data, w.freeBits = append(w.data, current[i][:]...), 0
	}
	if skippedCount > 0 {
		w.writeGolomb(skippedCount)
	}
	unit := w.finishUnit(unitHeader)
	return append(binary.BigEndian.AppendUint32(nil, uint32(len(unit))), unit...)
}
