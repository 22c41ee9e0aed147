package track

import (
	"slices"

	"github.com/bluenviron/mediacommon/v2/pkg/bits"
)

// The audio object types of ISO 14496-3 that all players decode.
const aacLowComplexity, aacBandReplication, aacParametricStereo = 2, 5, 29

var (
	aacSampleRates = [16]int{96000, 88200, 64000, 48000, 44100, 32000, 24000, 22050, 16000, 12000, 11025, 8000, 7350}
	// aacChannelCounts is indexed by channelConfiguration.
	aacChannelCounts = [16]int{1: 1, 2: 2, 3: 3, 4: 4, 5: 5, 6: 6, 7: 8, 11: 7, 12: 8, 13: 24, 14: 8}
)

// aacConfig is an AudioSpecificConfig. sampleRate and frameSamples are those of the core, without band replication.
type aacConfig struct{ objectType, sampleRate, frameSamples, channelConfig, channelCount int }

// parseAACConfig reads any object type and a program config element, which mediacommon refuses. Missing bits are 0.
func parseAACConfig(data []byte) (config aacConfig) {
	position := 0
	read := func(bitCount int) int {
		value, _ := bits.ReadBits(data, &position, bitCount)
		return int(value)
	}
	readObjectType := func() int {
		if objectType := read(5); objectType < 31 {
			return objectType
		}
		return 32 + read(6)
	}
	readSampleRate := func() int {
		if index := read(4); index < 15 {
			return aacSampleRates[index]
		}
		return read(24)
	}
	config = aacConfig{objectType: readObjectType(), sampleRate: readSampleRate(), channelConfig: read(4)}
	if config.objectType == aacBandReplication || config.objectType == aacParametricStereo {
		readSampleRate()
		readObjectType()
	}
	config.frameSamples, config.channelCount = 1024-64*read(1), aacChannelCounts[config.channelConfig]
	if config.objectType == aacParametricStereo {
		config.channelCount = 2
	}
	if config.channelConfig != 0 {
		return config
	}
	skipOptional := func(bitCount int) {
		if read(1) == 1 {
			read(bitCount)
		}
	}
	skipOptional(14) // coreCoderDelay
	read(11)         // extensionFlag; the element's tag, object type and sampling frequency
	elementCount := read(4) + read(4) + read(4)
	config.channelCount = read(2)
	read(7) // data and coupling elements
	for _, mixdownBits := range []int{4, 4, 3} {
		skipOptional(mixdownBits)
	}
	for range elementCount {
		config.channelCount += 1 + read(5)>>4
	}
	return config
}

// The syntactic elements of an AAC frame (ISO 14496-3, section 4.4.2.1).
const singleChannel, channelPair, lowFrequency, programConfig, frameEnd = 0, 1, 3, 5, 7

// channelElements has the channel configurations that all players decode.
var channelElements = map[int][]uint64{
	1: {singleChannel}, 2: {channelPair}, 3: {singleChannel, channelPair}, 4: {singleChannel, channelPair, singleChannel},
	5: {singleChannel, channelPair, channelPair}, 6: {singleChannel, channelPair, channelPair, lowFrequency},
	7: {singleChannel, channelPair, channelPair, channelPair, lowFrequency},
}

func (c aacConfig) hasCommonProfile() bool {
	return c.objectType == aacLowComplexity || c.objectType == aacBandReplication || c.objectType == aacParametricStereo
}

// buildSilentFrame returns nil for an unusual profile or channel configuration.
func (c aacConfig) buildSilentFrame() []byte {
	elements := channelElements[c.channelConfig]
	if elements == nil || !c.hasCommonProfile() {
		return nil
	}
	// A channel whose fields are all 0 has no scale factor bands, and so is silent.
	const channelBits = 22
	frame, position, counts := make([]byte, 32), 0, map[uint64]uint64{}
	for _, element := range elements {
		bits.WriteBitsUnsafe(frame, &position, element<<4|counts[element], 7)
		counts[element]++
		if position += channelBits; element == channelPair {
			position += 1 + channelBits // common_window and the second channel
		}
	}
	bits.WriteBitsUnsafe(frame, &position, frameEnd, 3)
	return frame[:(position+7)/8]
}

// ConfigureChannelLayout completes the configuration of ADTS audio whose header has no channel configuration,
// if payload, a frame without its header, starts with a program config element.
func (t *Track) ConfigureChannelLayout(payload []byte) {
	if t.aac == nil || t.aac.channelConfig != 0 || t.aac.channelCount > 0 {
		return
	}
	if element := extractProgramConfig(payload); element != nil {
		t.Config = BuildESDS(ObjectTypeAAC, slices.Concat(t.frame.config, element))
		t.DescribeCodec()
	}
}

// extractProgramConfig returns the program config element at the start of payload, aligned as in an
// AudioSpecificConfig (ISO 14496-3, section 4.4.1.1), or nil.
func extractProgramConfig(payload []byte) (element []byte) {
	const idBits = 3
	if len(payload) == 0 || payload[0]>>(8-idBits) != programConfig {
		return nil
	}
	position := idBits
	copyBits := func(bitCount int) (value int) {
		for range bitCount {
			if (position-idBits)%8 == 0 {
				element = append(element, 0)
			}
			bit := payload[min(position/8, len(payload)-1)] >> (7 - position%8) & 1
			element[len(element)-1] |= bit << (7 - (position-idBits)%8)
			value, position = value<<1|int(bit), position+1
		}
		return value
	}
	copyBits(10) // the element's tag, object type and sampling frequency
	// The counts of the front, side, back, low frequency, data and coupling elements.
	listBits := 5*(copyBits(4)+copyBits(4)+copyBits(4)) + 4*(copyBits(2)+copyBits(3)) + 5*copyBits(4)
	for _, mixdownBits := range []int{4, 4, 3} {
		copyBits(mixdownBits * copyBits(1))
	}
	copyBits(listBits)
	comment := payload[min((position+7)/8, len(payload)):] // Its first byte is its length.
	if len(comment) == 0 || int(comment[0]) >= len(comment) {
		return nil
	}
	return append(element, comment[:1+int(comment[0])]...)
}
