package track

import (
	"bytes"

	"github.com/bluenviron/mediacommon/v2/pkg/codecs/ac3"
	"github.com/bluenviron/mediacommon/v2/pkg/codecs/eac3"
)

// AudioHeaderBytes is the length of the prefix of a frame that an AudioParser needs.
const AudioHeaderBytes = 8

// AudioFrame is the header of a frame that describes itself. The zero value means an invalid header.
type AudioFrame struct {
	// Size includes the HeaderBytes that an MP4 sample omits.
	Size, HeaderBytes                     int
	SampleCount, SampleRate, ChannelCount int
	// IsContinuation marks an E-AC-3 substream that belongs to the same sample as the previous frame.
	IsContinuation bool
	codec          string
	objectType     byte
	config         []byte
	mpegLayer      int
}

// AudioParser parses the first AudioHeaderBytes of a frame.
type AudioParser func(header []byte) AudioFrame

// ConfigureFromAudioFrame describes t's codec by a valid frame.
func (t *Track) ConfigureFromAudioFrame(frame AudioFrame) {
	t.Codec, t.Config, t.SampleRate, t.ChannelCount, t.frame = frame.codec, frame.config, frame.SampleRate, frame.ChannelCount, frame
	switch frame.objectType {
	case ObjectTypeAAC:
		t.Config = BuildESDS(ObjectTypeAAC, frame.config)
	case ObjectTypeMP3:
		t.Config = BuildESDS(ObjectTypeMP3, nil)
	}
	t.DescribeCodec()
}

// HasFormatOf reports whether frame can be decoded with the configuration from t's first frame.
func (t *Track) HasFormatOf(frame AudioFrame) bool {
	return frame.SampleRate == t.frame.SampleRate && (t.aac == nil || bytes.Equal(frame.config, t.frame.config))
}

// ParseADTSFrame is the AudioParser of AAC in a transport stream.
func ParseADTSFrame(header []byte) AudioFrame {
	rateIndex, channelConfig := header[2]>>2&15, header[2]&1<<2|header[3]>>6
	frame := AudioFrame{
		Size: int(decodeUint(header[3:6]) >> 5 & 0x1fff), HeaderBytes: 9 - 2*int(header[1]&1), SampleCount: 1024 * int(header[6]&3+1),
		SampleRate: aacSampleRates[rateIndex], codec: "mp4a", objectType: ObjectTypeAAC,
		config: []byte{(header[2]>>6+1)<<3 | rateIndex>>1, rateIndex<<7 | channelConfig<<3},
	}
	if header[0] != 0xff || header[1]&0xf6 != 0xf0 || frame.SampleRate == 0 || frame.Size <= frame.HeaderBytes {
		return AudioFrame{}
	}
	return frame
}

// mpegKilobitRates is indexed by whether the version is MPEG-1, by the layer minus 2, and by bitrate_index.
var mpegKilobitRates = [2][2][16]int{
	{{0, 8, 16, 24, 32, 40, 48, 56, 64, 80, 96, 112, 128, 144, 160}, {0, 8, 16, 24, 32, 40, 48, 56, 64, 80, 96, 112, 128, 144, 160}},
	{{0, 32, 48, 56, 64, 80, 96, 112, 128, 160, 192, 224, 256, 320, 384}, {0, 32, 40, 48, 56, 64, 80, 96, 112, 128, 160, 192, 224, 256, 320}},
}

// ParseMPEGAudioFrame is the AudioParser of layers 2 and 3. Unlike mediacommon's, it reads MPEG-2.5.
func ParseMPEGAudioFrame(header []byte) AudioFrame {
	const reservedVersion, singleChannelMode, hasNoChecksum, hasPadding = 1, 3, 1, 2
	version, layer := header[1]>>3&3, 4-int(header[1]>>1&3)
	if header[0] != 0xff || header[1] < 0xe0 || version == reservedVersion || (layer != 2 && layer != 3) {
		return AudioFrame{}
	}
	frame := AudioFrame{
		SampleCount: 1152, SampleRate: [4]int{44100, 48000, 32000}[header[2]>>2&3] / [4]int{4, 1, 2, 1}[version], ChannelCount: 2,
		codec: "mp4a", objectType: ObjectTypeMP3, mpegLayer: layer, config: []byte{0xff, header[1] | hasNoChecksum, header[2], header[3]},
	}
	kilobitRate := mpegKilobitRates[version&1][layer-2][header[2]>>4]
	if kilobitRate == 0 || frame.SampleRate == 0 {
		return AudioFrame{}
	}
	if layer == 3 && version&1 == 0 {
		frame.SampleCount = 576
	}
	if header[3]>>6 == singleChannelMode {
		frame.ChannelCount = 1
	}
	frame.Size = frame.SampleCount*125*kilobitRate/frame.SampleRate + int(header[2]&hasPadding>>1)
	return frame
}

// ParseDolbyFrame is the AudioParser of AC-3 and E-AC-3.
func ParseDolbyFrame(header []byte) AudioFrame {
	const maxAC3BitstreamID, dependentStream = 10, 1
	if header[5]>>3 > maxAC3BitstreamID {
		var info eac3.SyncInfo
		if info.Unmarshal(header) != nil || info.SampleRate() == 0 || info.FrameSize() < AudioHeaderBytes {
			return AudioFrame{}
		}
		kilobitRate := info.FrameSize() * 8 * info.SampleRate() / (256 * info.NumBlocks()) / 1000
		return AudioFrame{
			Size: info.FrameSize(), SampleCount: 256 * info.NumBlocks(), SampleRate: info.SampleRate(), codec: "ec-3",
			IsContinuation: info.Strmtyp == dependentStream || info.Substreamid > 0,
			config:         []byte{byte(kilobitRate >> 5), byte(kilobitRate << 3), info.Fscod<<6 | info.Bsid<<1, info.Acmod<<1 | ConvertFlag(info.Lfeon), 0},
		}
	}
	var info ac3.SyncInfo
	var stream ac3.BSI
	if info.Unmarshal(header) != nil || stream.Unmarshal(append([]byte{8<<3 | header[5]&7}, header[6:]...)) != nil { // mediacommon reads only bsid 8.
		return AudioFrame{}
	}
	return AudioFrame{Size: info.FrameSize(), SampleCount: ac3.SamplesPerFrame, SampleRate: info.SampleRate(), codec: "ac-3", config: []byte{
		info.Fscod<<6 | header[5]>>3<<1 | stream.Bsmod>>2,
		stream.Bsmod<<6 | stream.Acmod<<3 | ConvertFlag(stream.LfeOn)<<2 | info.Frmsizecod>>4,
		info.Frmsizecod >> 1 << 5,
	}}
}

// ConvertFlag returns the bit of value.
func ConvertFlag(value bool) byte {
	if value {
		return 1
	}
	return 0
}
