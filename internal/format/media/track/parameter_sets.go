package track

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"
	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h265"
)

// maxParameterSetCount is the most of one role that an avcC box holds.
const maxParameterSetCount = 31

// parameterSets holds distinct NAL units by their role.
type parameterSets map[UnitRole][][]byte

func (p parameterSets) contains(role UnitRole, nalUnit []byte) bool {
	return slices.ContainsFunc(p[role], func(other []byte) bool { return bytes.Equal(other, nalUnit) })
}

func (p parameterSets) add(role UnitRole, nalUnit []byte) {
	if role.IsParameterSet() && len(p[role]) < maxParameterSetCount && !p.contains(role, nalUnit) {
		p[role] = append(p[role], bytes.Clone(nalUnit))
	}
}

func (p parameterSets) isComplete() bool { return len(p[RoleSPS]) > 0 && len(p[RolePPS]) > 0 }

// parseConfig returns the parameter sets of an avcC or hvcC payload, or of a byte stream.
func (s Syntax) parseConfig(config []byte) parameterSets {
	sets := parameterSets{}
	if bytes.HasPrefix(config, StartCode[:2]) {
		for _, nalUnit := range ListByteStreamUnits(config) {
			sets.add(s.ClassifyUnit(nalUnit[0]), nalUnit)
		}
		return sets
	}
	take := func(count int) []byte {
		taken := config[:min(count, len(config))]
		config = config[len(taken):]
		return taken
	}
	readUnits := func(count uint64) {
		for ; count > 0 && len(config) > 0; count-- {
			if nalUnit := take(int(decodeUint(take(2)))); len(nalUnit) > 0 {
				sets.add(s.ClassifyUnit(nalUnit[0]), nalUnit)
			}
		}
	}
	if s == H264 {
		readUnits(decodeUint(take(6)) & 31)
		readUnits(decodeUint(take(1)))
		return sets
	}
	take(22)
	for range decodeUint(take(1)) {
		readUnits(decodeUint(take(3)) & 0xffff)
	}
	return sets
}

// buildConfig returns the avcC or hvcC payload (ISO 14496-15) of complete sets, or nil if the SPS is too short.
func (s Syntax) buildConfig(sets parameterSets, prefixBytes int64) (config []byte) {
	appendUnits := func(role UnitRole, header ...byte) {
		config = append(config, header...)
		for _, nalUnit := range sets[role] {
			config = append(binary.BigEndian.AppendUint16(config, uint16(len(nalUnit))), nalUnit...)
		}
	}
	sequence := s.ParseSPS(sets[RoleSPS][0])
	if sequence.Profile == nil {
		return nil
	}
	format := []byte{0xfc | sequence.chromaFormat, 0xf8 | sequence.extraLumaBits, 0xf8 | sequence.extraChromaBits}
	config = append([]byte{1}, sequence.Profile...)
	if s == H264 {
		const highProfile = 100
		appendUnits(RoleSPS, 0xfc|byte(prefixBytes-1), 0xe0|byte(len(sets[RoleSPS])))
		appendUnits(RolePPS, byte(len(sets[RolePPS])))
		if sequence.Profile[0] >= highProfile {
			config = append(append(config, format...), 0)
		}
		return config
	}
	config = slices.Concat(config, []byte{0xf0, 0, 0xfc}, format, []byte{0, 0, byte(prefixBytes - 1), byte(len(sets))})
	for _, role := range []UnitRole{RoleVPS, RoleSPS, RolePPS} {
		if units := sets[role]; len(units) > 0 {
			const isCompleteArray = 0x80
			appendUnits(role, isCompleteArray|units[0][0]>>1, 0, byte(len(units)))
		}
	}
	return config
}

// Sequence is the content of an SPS. Fields that cannot be parsed are zero.
type Sequence struct {
	// Profile is the 3 bytes of H.264's profile and level, or the first 12 of HEVC's profile_tier_level.
	Profile                                                []byte
	Width, Height                                          int
	transfer, chromaFormat, extraLumaBits, extraChromaBits byte
	// aspectRatio is the width and the height of a pixel.
	aspectRatio [2]uint16
}

// aspectRatios is indexed by aspect_ratio_idc (table E-1 of H.264 and HEVC).
var aspectRatios = [][2]uint16{
	{}, {1, 1}, {12, 11}, {10, 11}, {16, 11}, {40, 33}, {24, 11}, {20, 11}, {32, 11}, {80, 33}, {18, 11}, {15, 11}, {64, 33}, {160, 99}, {4, 3}, {3, 2}, {2, 1},
}

func decodeAspectRatio(index uint8, width, height uint16) [2]uint16 {
	if int(index) < len(aspectRatios) {
		return aspectRatios[index]
	}
	return [2]uint16{width, height}
}

// ParseSPS parses the NAL unit of a sequence parameter set.
func (s Syntax) ParseSPS(nalUnit []byte) (sequence Sequence) {
	var avc h264.SPS
	var hevc h265.SPS
	if s == H264 && avc.Unmarshal(nalUnit) == nil {
		sequence = Sequence{Width: avc.Width(), Height: avc.Height(),
			chromaFormat: byte(avc.ChromaFormatIdc), extraLumaBits: byte(avc.BitDepthLumaMinus8), extraChromaBits: byte(avc.BitDepthChromaMinus8)}
		if avc.VUI != nil {
			sequence.transfer = avc.VUI.TransferCharacteristics
			sequence.aspectRatio = decodeAspectRatio(avc.VUI.AspectRatioIdc, avc.VUI.SarWidth, avc.VUI.SarHeight)
		}
	} else if s == HEVC && hevc.Unmarshal(nalUnit) == nil {
		sequence = Sequence{Width: hevc.Width(), Height: hevc.Height(),
			chromaFormat: byte(hevc.ChromaFormatIdc), extraLumaBits: byte(hevc.BitDepthLumaMinus8), extraChromaBits: byte(hevc.BitDepthChromaMinus8)}
		if hevc.VUI != nil {
			sequence.transfer = hevc.VUI.TransferCharacteristics
			sequence.aspectRatio = decodeAspectRatio(hevc.VUI.AspectRatioIdc, hevc.VUI.SarWidth, hevc.VUI.SarHeight)
		}
	}
	if raw := h264.EmulationPreventionRemove(nalUnit); s == H264 && len(raw) >= 4 {
		sequence.Profile = raw[1:4]
	} else if s == HEVC && len(raw) >= 15 {
		sequence.Profile = raw[3:15]
	}
	return sequence
}

// outOfBandCodecs maps the sample entry types that allow parameter sets in samples to those that Apple's players require.
var outOfBandCodecs = map[string]string{"avc3": "avc1", "hev1": "hvc1", "dvhe": "dvh1"}

// configureFromKeyframe gives an H.264 or HEVC track length prefixes and a configuration with its
// parameter sets, so that every segment can be decoded after the init segment alone.
func (t *Track) configureFromKeyframe(source *Reader, syntax Syntax) {
	first := max(slices.IndexFunc(t.Samples, func(sample Sample) bool { return sample.IsSync }), 0)
	sets := syntax.parseConfig(t.Config)
	if bytes.HasPrefix(t.Config, StartCode[:2]) {
		t.Config = nil
	}
	if t.Units == nil && t.isByteStream(source, syntax, t.Samples[first]) {
		if t.convertByteStream(source); source.Err() != nil {
			return
		}
		t.Config = nil
	}
	reader, needsConfig := t.OpenSamples(source), t.Config == nil || !sets.isComplete()
	if !sets.isComplete() {
		// The parameter sets may precede the first keyframe.
		for _, sample := range t.Samples[:first+1] {
			for role, nalUnit := range t.ListLeadingUnits(reader, sample) {
				sets.add(role, nalUnit)
			}
		}
	}
	if codec := outOfBandCodecs[t.Codec]; codec != "" && sets.isComplete() && !t.hasOtherParameterSets(reader, sets) {
		t.Codec, needsConfig = codec, needsConfig || syntax == HEVC // hvc1 requires arrays that are marked complete.
	}
	if sets.isComplete() {
		if needsConfig {
			t.Config = syntax.buildConfig(sets, t.getPrefixBytes(syntax))
		}
		sequence := syntax.ParseSPS(sets[RoleSPS][0])
		if t.Width == 0 || t.Height == 0 {
			t.SetSize(sequence)
		}
		t.addAspectRatio(sequence)
	}
	source.Fail(reader.Err())
}

// addAspectRatio declares non-square pixels in a pasp box, because browsers ignore the SPS.
func (t *Track) addAspectRatio(sequence Sequence) {
	width, height := sequence.aspectRatio[0], sequence.aspectRatio[1]
	if min(width, height) > 0 && width != height && !t.HasDisplaySize && t.FindExtraBox("pasp") == nil {
		t.ExtraBoxes = append(t.ExtraBoxes, Box{Type: "pasp", Payload: binary.BigEndian.AppendUint64(nil, uint64(width)<<32|uint64(height))})
	}
}

// SetSize takes the coded size from sequence, if it is valid.
func (t *Track) SetSize(sequence Sequence) {
	if min(sequence.Width, sequence.Height) > 0 && max(sequence.Width, sequence.Height) < 1<<16 {
		t.Width, t.Height = sequence.Width, sequence.Height
	}
}

// hasOtherParameterSets reports whether a keyframe has a parameter set that is not in sets.
func (t *Track) hasOtherParameterSets(reader *Reader, sets parameterSets) bool {
	for _, sample := range t.Samples {
		if !sample.IsSync {
			continue
		}
		for role, nalUnit := range t.ListLeadingUnits(reader, sample) {
			if role.IsParameterSet() && !sets.contains(role, nalUnit) {
				return true
			}
		}
	}
	return false
}
