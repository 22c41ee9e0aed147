package track

import (
	"bytes"
	"encoding/binary"
)

// BuildSilence returns a silent frame of t's codec, or nil if there is none, and the duration of
// that frame. All frames of a codec other than Opus and FLAC have this duration; it is 0 if unknown.
func (t *Track) BuildSilence() (frame []byte, seconds float64) {
	sampleCount, sampleRate := t.frame.SampleCount, t.frame.SampleRate
	switch {
	case t.aac != nil:
		frame, sampleCount, sampleRate = t.aac.buildSilentFrame(), t.aac.frameSamples, t.aac.sampleRate
	case t.frame.mpegLayer > 0:
		// A frame whose body is all 0 allocates no bits to any band.
		frame = make([]byte, t.frame.Size)
		copy(frame, t.frame.config)
	case t.dolbyHeaders != nil:
		frame, sampleCount = buildSilentDolbySample(t.dolbyHeaders)
	case t.Codec == "Opus":
		// 20 ms of CELT silence for each stream. All but the last are self-delimited (RFC 6716, appendix B).
		const mappingFamilyIndex, streamCountIndex = 10, 11
		if len(t.Config) > streamCountIndex && t.Config[mappingFamilyIndex] != 0 {
			frame = bytes.Repeat([]byte{0xf8, 2, 0xff, 0xfe}, max(int(t.Config[streamCountIndex])-1, 0))
		}
		frame, sampleCount, sampleRate = append(frame, 0xf8, 0xff, 0xfe), 960, 48000
	case t.Codec == "fLaC":
		sampleCount, sampleRate = int(binary.BigEndian.Uint16(t.Config[10:])), t.SampleRate
		frame = t.buildSilentFLACFrame(sampleCount)
	}
	if sampleCount == 0 || sampleRate == 0 {
		return nil, 0
	}
	return frame, float64(sampleCount) / float64(sampleRate)
}

// buildSilentFLACFrame has a constant subframe of 0 for each channel (RFC 9639, section 9).
func (t *Track) buildSilentFLACFrame(sampleCount int) []byte {
	const hasExplicitBlockSize = 0x70
	frame := binary.BigEndian.AppendUint16([]byte{0xff, 0xf8, hasExplicitBlockSize, byte(t.ChannelCount-1) << 4, 0}, uint16(sampleCount-1))
	frame = append(frame, byte(ComputeCRC(frame, 0, 0x07<<24)>>24))
	frame = append(frame, make([]byte, (t.ChannelCount*(8+t.SampleBits)+7)/8)...)
	return binary.BigEndian.AppendUint16(frame, uint16(ComputeCRC(frame, 0, 0x8005<<16)>>16))
}

// ComputeCRC processes the most significant bit first, which hash/crc32 cannot. The polynomial and
// the result of a CRC of under 32 bits are left-aligned.
func ComputeCRC(data []byte, checksum, polynomial uint32) uint32 {
	for _, next := range data {
		checksum ^= uint32(next) << 24
		for range 8 {
			checksum = checksum<<1 ^ checksum>>31*polynomial
		}
	}
	return checksum
}
