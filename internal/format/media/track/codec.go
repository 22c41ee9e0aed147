package track

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"math/bits"
	"strings"
)

// ConfigBoxTypes maps each sample entry type that is served to the type of its configuration box.
var ConfigBoxTypes = map[string]string{
	"avc1": "avcC", "avc3": "avcC", "hvc1": "hvcC", "hev1": "hvcC", "dvh1": "hvcC", "dvhe": "hvcC", "vp09": "vpcC", "av01": "av1C",
	"mp4a": "esds", "Opus": "dOps", "ac-3": "dac3", "ec-3": "dec3", "fLaC": "dfLa",
}

var minConfigBytes = map[string]int{"avcC": 7, "hvcC": 23, "vpcC": 12, "av1C": 4, "esds": 4, "dOps": 11, "dac3": 3, "dec3": 5, "dfLa": 42}

// The objectTypeIndication values of ISO 14496-1.
const (
	ObjectTypeAAC = 0x40
	ObjectTypeMP3 = 0x6b
)

// MP3CodecString is the name that HLS uses for MP3. Layer 2 has it too, because hls.js refuses
// "mp4a.40.33" although Chromium decodes it.
const MP3CodecString = "mp4a.40.34"

// UnsupportedCodecReason is the UnservedReason of a codec that is not in ConfigBoxTypes.
const UnsupportedCodecReason = "its codec is not one of H.264, HEVC, VP9, AV1, AAC, MP3, Opus, FLAC, AC-3 and E-AC-3"

// IsPackedAudio reports whether t is served without a container. Chromium plays no MP3 in fragmented MP4.
func (t *Track) IsPackedAudio() bool { return t.CodecString == MP3CodecString }

func (t *Track) getCodecFamily() string {
	family, _, _ := strings.Cut(t.CodecString, ".")
	return family
}

// ConfigureFromSamples completes the description of a served track by its samples. It may set UnservedReason.
func (t *Track) ConfigureFromSamples(source *Reader) {
	if syntax, found := t.GetSyntax(); found {
		t.configureFromKeyframe(source, syntax)
		t.DescribeCodec()
		return
	}
	isDolby := t.Codec == "ac-3" || t.Codec == "ec-3"
	if isDolby {
		reader := t.OpenSamples(source)
		t.readDolbyHeaders(reader)
		source.Fail(reader.Err())
	}
	if t.frame.Size > 0 || (!isDolby && !t.IsPackedAudio()) {
		return
	}
	const maxLegacyFrameCount = 16
	for index, sample := range t.Samples {
		if source.IsLegacy && index == maxLegacyFrameCount {
			break
		} else if sample.Size < AudioHeaderBytes {
			continue
		}
		header := source.Peek(sample.Offset, AudioHeaderBytes)
		if isDolby {
			// The container's configuration stays, because it also describes dependent substreams.
			if t.frame = ParseDolbyFrame(header); t.frame.Size > 0 {
				return
			}
		} else if frame := ParseMPEGAudioFrame(header); frame.Size > 0 {
			t.ConfigureFromAudioFrame(frame)
			return
		}
	}
	t.UnservedReason = "its frames have no valid header"
}

// DescribeCodec sets CodecString, or else UnservedReason.
func (t *Track) DescribeCodec() {
	configType, isSupported := ConfigBoxTypes[t.Codec]
	config := t.Config
	if !isSupported || (t.Kind == Video) != strings.HasSuffix(configType, "C") {
		t.UnservedReason = UnsupportedCodecReason
		return
	}
	if len(config) < minConfigBytes[configType] {
		t.UnservedReason = fmt.Sprintf("its %s codec configuration is missing or truncated (%d bytes)", configType, len(config))
		return
	}
	switch configType {
	case "avcC":
		t.CodecString = H264.FormatCodec(t.Codec, config[1:4])
	case "hvcC":
		t.CodecString = formatHEVCCodec(t.Codec, config[1:13])
		t.ApplyDolbyVision()
	case "vpcC":
		t.CodecString = fmt.Sprintf("vp09.%02d.%02d.%02d", config[4], max(config[5], 10), config[6]>>4)
	case "av1C":
		bitDepth := 8 + 2*(config[2]>>6&1) + 2*(config[2]>>5&1)
		t.CodecString = fmt.Sprintf("av01.%d.%02d%c.%02d", config[1]>>5, config[1]&31, "MH"[config[2]>>7], bitDepth)
	case "esds":
		t.describeMPEG4Audio()
	case "dac3":
		t.CodecString, t.ChannelCount = t.Codec, countAC3Channels(config[1]>>3&7, config[1]>>2&1)
	case "dec3":
		t.CodecString, t.ChannelCount = t.Codec, countAC3Channels(config[3]>>1&7, config[3]&1)
	// Chromium refuses a sample entry that differs from the Opus or FLAC configuration.
	case "dOps":
		t.CodecString, t.ChannelCount, t.SampleRate = "opus", int(config[1]), 48000
		binary.BigEndian.PutUint32(config[4:], 48000) // InputSampleRate, which does not affect decoding
	case "dfLa":
		format := binary.BigEndian.Uint32(config[18:])
		t.CodecString, t.SampleRate, t.ChannelCount, t.SampleBits = t.Codec, int(format>>12), int(format>>9&7)+1, int(format>>4&31)+1
	}
}

func countAC3Channels(codingMode, lowFrequencyChannels byte) int {
	return [8]int{2, 1, 2, 3, 3, 4, 4, 5}[codingMode] + int(lowFrequencyChannels)
}

// formatHEVCCodec returns the codec string of the first 12 bytes of a profile_tier_level (ISO 14496-15, E.3).
func formatHEVCCodec(entryType string, profileTierLevel []byte) string {
	first := profileTierLevel[0]
	text := fmt.Sprintf("%s.%s%d.%X.%c%d", entryType, [4]string{"", "A", "B", "C"}[first>>6], first&31,
		bits.Reverse32(binary.BigEndian.Uint32(profileTierLevel[1:])), "LH"[first>>5&1], profileTierLevel[11])
	for _, constraint := range []byte(strings.TrimRight(string(profileTierLevel[5:11]), "\x00")) {
		text += fmt.Sprintf(".%X", constraint)
	}
	return text
}

func (t *Track) describeMPEG4Audio() {
	objectType, specificConfig := parseESDescriptor(t.Config[4:])
	const firstMPEG2AAC, lastMPEG2AAC, mpeg2Audio = 0x66, 0x68, 0x69
	switch {
	case objectType == ObjectTypeMP3 || objectType == mpeg2Audio:
		t.CodecString = MP3CodecString
	case (objectType == ObjectTypeAAC || (objectType >= firstMPEG2AAC && objectType <= lastMPEG2AAC)) && len(specificConfig) >= 2:
		config := parseAACConfig(specificConfig)
		// The sample entry of an MP4 file often declares 2 channels for any layout.
		t.aac, t.CodecString = &config, fmt.Sprintf("mp4a.40.%d", config.objectType)
		t.ChannelCount, t.SampleRate = cmp.Or(config.channelCount, t.ChannelCount), cmp.Or(t.SampleRate, config.sampleRate)
	default:
		t.UnservedReason = fmt.Sprintf("%s (MPEG-4 object type %#x)", UnsupportedCodecReason, objectType)
	}
}

// The descriptor tags of ISO 14496-1.
const (
	tagElementaryStream = 3
	tagDecoderConfig    = 4
	tagDecoderSpecific  = 5
	tagSyncLayerConfig  = 6
)

func parseESDescriptor(data []byte) (objectType byte, specificConfig []byte) {
	skip := func(count int) { data = data[min(count, len(data)):] }
	enter := func(tag byte) bool {
		if len(data) == 0 || data[0] != tag {
			return false
		}
		length := 0
		for isContinued := true; isContinued && len(data) > 1; {
			skip(1)
			length, isContinued = (length<<7|int(data[0]&0x7f))&0xfffffff, data[0]&0x80 != 0
		}
		skip(1)
		data = data[:min(length, len(data))]
		return len(data) > 0
	}
	if !enter(tagElementaryStream) || len(data) < 3 {
		return 0, nil
	}
	flags := data[2]
	skip(3 + 2*int(flags>>7)) // ES_ID, flags, dependsOn_ES_ID
	if flags&0x40 != 0 && len(data) > 0 {
		skip(1 + int(data[0])) // URL
	}
	skip(2 * int(flags>>5&1)) // OCR_ES_Id
	if !enter(tagDecoderConfig) {
		return 0, nil
	}
	objectType = data[0]
	if skip(13); !enter(tagDecoderSpecific) {
		return objectType, nil
	}
	return objectType, data
}

// BuildESDS returns the payload of an esds box for an audio stream.
func BuildESDS(objectType byte, specificConfig []byte) []byte {
	wrap := func(tag byte, payload []byte) []byte {
		length := len(payload)
		return append([]byte{tag, byte(length>>21) | 0x80, byte(length>>14) | 0x80, byte(length>>7) | 0x80, byte(length) & 0x7f}, payload...)
	}
	const audioStreamType = 5<<2 | 1
	decoderConfig := append([]byte{objectType, audioStreamType}, make([]byte, 11)...)
	if len(specificConfig) > 0 {
		decoderConfig = append(decoderConfig, wrap(tagDecoderSpecific, specificConfig)...)
	}
	stream := append(append([]byte{0, 1, 0}, wrap(tagDecoderConfig, decoderConfig)...), wrap(tagSyncLayerConfig, []byte{2})...)
	return append(make([]byte, 4), wrap(tagElementaryStream, stream)...)
}

// WarnAboutCodec adds a warning if common browsers cannot decode t.CodecString.
func (m *Movie) WarnAboutCodec(t *Track) {
	family, parameters, _ := strings.Cut(t.CodecString, ".")
	videoRange := t.GetVideoRange()
	command := chooseTranscodeCommand(videoRange)
	switch family {
	case "mp4a":
		switch {
		case t.frame.mpegLayer == 2:
			m.AddWarning("%s is MPEG audio layer 2, which HLS does not specify and players may refuse; convert it with: %s", t, AudioCommand)
		case t.aac == nil:
		case !t.aac.hasCommonProfile():
			m.AddWarning("%s has an AAC profile other than LC and HE (%s), which most browsers do not play; convert it with: %s", t, t.CodecString, AudioCommand)
		case channelElements[t.aac.channelConfig] == nil:
			m.AddWarning("%s is AAC with an unusual channel layout (configuration %d), which browsers do not play; convert it with: %s", t, t.aac.channelConfig, AudioCommand)
		}
	case "dvh1", "dvhe":
		m.AddWarning("%s is Dolby Vision without a compatible base layer, which only Dolby Vision devices play", t)
		return
	case "hvc1", "hev1":
		m.AddWarning("%s is HEVC, which browsers play only with a hardware decoder; convert it with: %s", t, command)
	case "ac-3", "ec-3":
		m.AddWarning("%s is Dolby Digital, which Chromium and Firefox do not play; convert it with: %s", t, AudioCommand)
	case "avc1", "avc3":
		const highProfile = "64"
		if parameters[:2] > highProfile {
			m.AddWarning("%s has an H.264 profile above High (%s: 10-bit, 4:2:2 or 4:4:4), which most devices do not play; convert it with: %s", t, t.CodecString, command)
		}
	}
	if videoRange != "" {
		m.AddWarning("%s is HDR (%s), which Shaka Player refuses on a device without HDR; convert it with: %s", t, videoRange, command)
	}
}

// WarnAboutOpenGOP is for keyframes that are not IDR pictures. They are usual in HEVC, which gets no warning.
func (m *Movie) WarnAboutOpenGOP(t *Track) {
	if strings.HasPrefix(t.CodecString, "avc") {
		m.AddWarning("%s has open GOPs (keyframes that are not IDR pictures), so a seek may fail in Chromium; convert it with: %s", t, TranscodeCommand)
	}
}
