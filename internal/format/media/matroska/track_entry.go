package matroska

import (
	"cmp"
	"encoding/binary"
	"errors"
	"math"
	"slices"

	"github.com/bluenviron/mediacommon/v2/pkg/codecs/mpeg4audio"
	"github.com/bluenviron/mediacommon/v2/pkg/codecs/vp9"

	"github.com/sovira/vodstore/internal/format/manifest"
	"github.com/sovira/vodstore/internal/format/media/mp4"
	"github.com/sovira/vodstore/internal/format/media/track"
)

const videoTimescale = 90000

var trackKinds = map[int64]track.Kind{1: track.Video, 2: track.Audio, 17: track.Subtitle}

var rolesByFlag = map[track.Kind]map[uint64]manifest.Roles{
	track.Audio: {idFlagCommentary: manifest.RoleCommentary, idFlagHearingImpaired: manifest.RoleEnhancedSpeech, idFlagVisualImpaired: manifest.RoleDescription},
	track.Subtitle: {
		idFlagCommentary: manifest.RoleCommentary, idFlagHearingImpaired: manifest.RoleCaption, idFlagTextDescriptions: manifest.RoleDescription, idFlagForced: manifest.RoleForced,
	},
}

func (p *parser) readTrackEntry(entry element) {
	getUint := func(fallback, maxValue int64, path ...uint64) int64 {
		return p.readUint(p.findElement(entry, path...), fallback, maxValue)
	}
	t := &track.Track{
		Number:    int(getUint(0, math.MaxInt32, idTrackNumber)),
		Kind:      cmp.Or(trackKinds[getUint(0, 255, idTrackType)], track.Data),
		Codec:     p.readString(p.findElement(entry, idCodecID)),
		Name:      p.readString(p.findElement(entry, idName)),
		Language:  cmp.Or(p.readString(p.findElement(entry, idLanguageBCP47)), p.readString(p.findElement(entry, idLanguage)), "eng"),
		Timescale: videoTimescale,
	}
	if p.tracks[uint64(t.Number)] != nil {
		return // Live recordings may repeat the Tracks element.
	}
	state := &trackState{Track: t, declaredAt: entry.offset, delaySeconds: float64(getUint(0, 1e10, idCodecDelay)) / 1e9}
	switch t.Kind {
	case track.Video:
		t.Width, t.Height = int(getUint(0, math.MaxUint16, idVideo, idPixelWidth)), int(getUint(0, math.MaxUint16, idVideo, idPixelHeight))
		p.readDisplayProperties(t, p.findElement(entry, idVideo))
		p.readDolbyVision(t, entry)
	case track.Audio:
		t.IsDisabled = getUint(1, 1, idFlagDefault) == 0
		t.ChannelCount, t.SampleBits = int(getUint(1, 255, idAudio, idChannels)), int(getUint(16, 64, idAudio, idBitDepth))
		if rate := p.readFloat(p.findElement(entry, idAudio, idSamplingFrequency), 8000); rate >= 1 && rate <= 1e6 {
			t.SampleRate = int(rate)
		}
		t.Timescale = uint32(t.SampleRate)
	case track.Subtitle:
		if t.Timescale = 1000; getUint(1, 1, idFlagDefault) == 1 {
			t.Roles = manifest.RoleDefault
		}
	}
	for id, role := range rolesByFlag[t.Kind] {
		if getUint(0, 1, id) == 1 {
			t.Roles |= role
		}
	}
	if t.Kind != track.Data {
		state.frameDuration = float64(getUint(0, 1e11, idDefaultDuration)) / 1e9 * float64(t.Timescale)
		if private := p.findElement(entry, idCodecPrivate); t.Kind != track.Subtitle {
			state.convertCodec(p.CopyConfig(private.offset, private.end))
		}
		if p.findElement(entry, idContentEncodings).id != 0 {
			t.UnservedReason = "its frames are compressed or encrypted by the container"
		} else if t.Timescale == 0 {
			t.UnservedReason = "its sampling frequency is invalid"
		}
	}
	p.Fail(p.movie.AddTrack(t))
	p.tracks[uint64(t.Number)] = state
}

// readDisplayProperties converts the rotation, the mirroring, the display size and the color description to their ISO BMFF forms.
func (p *parser) readDisplayProperties(t *track.Track, video element) {
	displayWidth := p.readUint(p.findElement(video, idDisplayWidth), int64(t.Width), math.MaxUint16)
	displayHeight := p.readUint(p.findElement(video, idDisplayHeight), int64(t.Height), math.MaxUint16)
	horizontal, vertical := uint32(displayWidth*int64(t.Height)), uint32(displayHeight*int64(t.Width))
	if horizontal != vertical && horizontal > 0 && vertical > 0 {
		t.ExtraBoxes = append(t.ExtraBoxes, track.Box{Type: "pasp", Payload: mp4.EncodeWords(horizontal, vertical)})
	}
	isMirrored := !p.IsLegacy && math.Abs(p.readFloat(p.findElement(video, idProjection, idProjectionPoseYaw), 0)) == 180
	if degrees := p.readFloat(p.findElement(video, idProjection, idProjectionPoseRoll), 0); (degrees != 0 || isMirrored) && math.Abs(degrees) <= 180 {
		t.Geometry = mp4.BuildGeometry(t.Width, t.Height, degrees, isMirrored)
	}
	const unspecified, fullRange = 2, 2
	color := p.findElement(video, idColor)
	description := []byte("nclx")
	isSpecified := false
	for _, id := range []uint64{idPrimaries, idTransferCharacteristics, idMatrixCoefficients} {
		value := p.readUint(p.findElement(color, id), unspecified, 255)
		description, isSpecified = append(description, 0, byte(value)), isSpecified || value != unspecified
	}
	if description = append(description, 0); p.readUint(p.findElement(color, idRange), 0, 255) == fullRange {
		description[len(description)-1] = 0x80
	}
	if isSpecified {
		t.ExtraBoxes = append(t.ExtraBoxes, track.Box{Type: "colr", Payload: description})
	}
	if p.readUint(p.findElement(video, idAlphaMode), 0, 1) == 1 {
		p.movie.WarnAboutUnservedContent("alpha channel's frames (transparency)")
	}
}

// readDolbyVision copies the configuration box from the block addition mappings of entry.
func (p *parser) readDolbyVision(t *track.Track, entry element) {
	for mapping := range p.listChildren(entry) {
		if mapping.id != idBlockAdditionMapping {
			continue
		}
		boxType := string(mp4.EncodeWords(uint32(p.readUint(p.findElement(mapping, idBlockAddIDType), 0, math.MaxUint32))))
		if config := p.findElement(mapping, idBlockAddIDExtraData); slices.Contains(track.DolbyVisionBoxTypes, boxType) {
			t.ExtraBoxes = append(t.ExtraBoxes, track.Box{Type: boxType, Payload: p.CopyConfig(config.offset, config.end)})
			return
		}
	}
}

// convertCodec replaces the Matroska codec ID and CodecPrivate by their ISO BMFF equivalents. For
// VP9, AC-3 and E-AC-3 it reserves a configuration that configureFromFrame fills in.
func (s *trackState) convertCodec(private []byte) {
	switch s.Codec {
	case "V_MPEG4/ISO/AVC":
		s.Codec, s.Config = "avc1", private
	case "V_MPEGH/ISO/HEVC":
		s.Codec, s.Config = "hvc1", private
	case "V_AV1":
		s.Codec, s.Config = "av01", private
	case "V_VP9":
		s.Codec, s.Config = "vp09", make([]byte, 12)
	case "A_AC3":
		s.Codec, s.Config = "ac-3", make([]byte, 3)
	case "A_EAC3":
		s.Codec, s.Config = "ec-3", make([]byte, 5)
	case "A_AAC":
		s.Codec, s.Config = "mp4a", track.BuildESDS(track.ObjectTypeAAC, private)
		var config mpeg4audio.AudioSpecificConfig
		if config.Unmarshal(private) == nil && config.SampleRate > 0 && !config.FrameLengthFlag {
			s.frameDuration = 1024 * float64(s.Timescale) / float64(config.SampleRate)
		}
	case "A_MPEG/L3":
		s.Codec, s.Config, s.frameDuration = "mp4a", track.BuildESDS(track.ObjectTypeMP3, nil), 1152
		if s.SampleRate < 32000 {
			s.frameDuration = 576
		}
	case "A_OPUS":
		s.Codec, s.SampleRate, s.Timescale = "Opus", 48000, 48000
		if len(private) >= 19 {
			// dOps is OpusHead without its magic, as version 0, in big-endian order.
			s.Config = append([]byte{0}, private[9:]...)
			slices.Reverse(s.Config[2:4])
			slices.Reverse(s.Config[4:8])
			slices.Reverse(s.Config[8:10])
		}
	case "A_FLAC":
		const streamInfoEnd, lastStreamInfo = 42, 0x80
		if s.Codec = "fLaC"; len(private) >= streamInfoEnd {
			s.Config = append([]byte{0, 0, 0, 0, lastStreamInfo}, private[5:streamInfoEnd]...)
			s.frameDuration = float64(binary.BigEndian.Uint16(private[10:]))
		}
	}
}

// configureFromFrame completes the configuration of codecs that have no CodecPrivate.
func (p *parser) configureFromFrame(s *trackState, frame []byte) {
	var err error
	switch s.Codec {
	case "vp09":
		var header vp9.Header
		if err = header.Unmarshal(frame); err == nil && header.ColorConfig == nil {
			p.Fail(track.NewUnsupportedError(track.RemuxCommand, "%s does not start with a keyframe", s.Track))
		} else if err == nil {
			const unspecified = 2
			format := header.ColorConfig.BitDepth<<4 | header.ChromaSubsampling()<<1 | track.ConvertFlag(header.ColorConfig.ColorRange)
			s.Config = []byte{1, 0, 0, 0, header.Profile, chooseVP9Level(s.Width * s.Height), format, unspecified, unspecified, unspecified, 0, 0}
		}
	case "ac-3", "ec-3":
		if header := track.ParseDolbyFrame(slices.Concat(frame, make([]byte, track.AudioHeaderBytes))); header.Size > 0 {
			s.ConfigureFromAudioFrame(header)
			s.frameDuration = float64(header.SampleCount)
		} else {
			err = errors.New("its header is invalid")
		}
	default:
		return
	}
	if err != nil {
		p.Fail(track.NewInvalidError("the first frame of %s is damaged: %v", s.Track, err))
	}
	s.DescribeCodec()
}

// chooseVP9Level returns a level that allows the picture size.
func chooseVP9Level(pixelCount int) byte {
	switch {
	case pixelCount <= 245760:
		return 21
	case pixelCount <= 983040:
		return 31
	case pixelCount <= 2228224:
		return 41
	case pixelCount <= 8912896:
		return 51
	}
	return 61
}
