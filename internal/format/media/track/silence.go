package track

import (
	"slices"

	"github.com/bluenviron/mediacommon/v2/pkg/bits"
	"github.com/bluenviron/mediacommon/v2/pkg/codecs/mpeg4audio"
)

// SilenceOffset is the Offset of a sample whose bytes are Track.SilentFrame instead of source bytes.
const SilenceOffset = -1 << 40

// The syntactic elements of an AAC frame (ISO 14496-3, section 4.4.2.1).
const singleChannel, channelPair, lowFrequency, frameEnd = 0, 1, 3, 7

var channelElements = map[uint8][]uint64{
	1: {singleChannel}, 2: {channelPair}, 3: {singleChannel, channelPair}, 4: {singleChannel, channelPair, singleChannel},
	5: {singleChannel, channelPair, channelPair}, 6: {singleChannel, channelPair, channelPair, lowFrequency},
	7: {singleChannel, channelPair, channelPair, channelPair, lowFrequency},
}

// PrependSilence starts an AAC track up to seconds earlier, with silent frames. It returns false
// for any other codec.
func (t *Track) PrependSilence(seconds float64) bool {
	if t.Codec != "mp4a" {
		return false
	}
	var config mpeg4audio.AudioSpecificConfig
	_, specificConfig := parseESDescriptor(t.Config[4:])
	if config.Unmarshal(specificConfig) != nil || config.FrameLengthFlag || config.SampleRate < 7350 || config.SampleRate > 96000 {
		return false
	}
	elements, duration := channelElements[config.ChannelConfig], 1024*int64(t.Timescale)/int64(config.SampleRate)
	if elements == nil || duration == 0 || duration*int64(config.SampleRate) != 1024*int64(t.Timescale) {
		return false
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
	t.SilentFrame = frame[:(position+7)/8]

	count := int64(seconds*float64(t.Timescale)) / duration
	silence := Sample{Offset: SilenceOffset, Size: uint32(len(t.SilentFrame)), Duration: uint32(duration), IsSync: true}
	t.Samples = slices.Concat(slices.Repeat([]Sample{silence}, int(count)), t.Samples)
	t.StartTime -= count * duration
	return true
}
