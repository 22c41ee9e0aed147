package track

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"strconv"

	"github.com/bluenviron/mediacommon/v2/pkg/codecs/av1"
	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"
)

// videoRanges maps the transfer characteristics of ITU-T H.273 to VIDEO-RANGE. All others are SDR.
var videoRanges = map[byte]string{16: "PQ", 18: "HLG"}

// VideoSignals is what the NAL units of a video stream say about its presentation.
type VideoSignals struct {
	// IsComplete is true if the demuxer passes the units of every picture to ReadUnit.
	IsComplete bool
	// HasOpenGOP is true if a sync sample of H.264 or HEVC is not an IDR picture.
	HasOpenGOP bool
	// LacksParameterSets is true if a keyframe does not repeat a parameter set that has changed.
	LacksParameterSets bool
	// CaptionChannels are the sorted INSTREAM-ID values of the embedded captions.
	CaptionChannels []string
	videoRange      string
	// usesSecondChannel is the state of each CEA-608 field.
	usesSecondChannel [2]bool
	sequences         sequenceSummary
	parameterChanges  parameterChanges
}

// ReadUnit examines a parameter set or an SEI unit, and reports whether it is an H.264 recovery point.
func (v *VideoSignals) ReadUnit(syntax Syntax, role UnitRole, nalUnit []byte) (isRecoveryPoint bool) {
	const registeredUserData, recoveryPoint, alternativeTransfer = 4, 6, 147
	if role.IsParameterSet() {
		v.parameterChanges.add(role, nalUnit)
	}
	if role == RoleSPS {
		v.readSPS(syntax, nalUnit)
	}
	if role != RoleSEI || len(nalUnit) < 3 {
		return false
	}
	messages := h264.EmulationPreventionRemove(nalUnit)[1:]
	if syntax == HEVC {
		messages = messages[1:]
	}
	readNumber := func() (value int) {
		for part := byte(255); part == 255 && len(messages) > 0; value += int(part) {
			part, messages = messages[0], messages[1:]
		}
		return value
	}
	for len(messages) > 0 {
		payloadType, size := readNumber(), readNumber()
		payload := messages[:min(size, len(messages))]
		switch messages = messages[len(payload):]; {
		case payloadType == recoveryPoint:
			isRecoveryPoint = syntax == H264
		case payloadType == registeredUserData:
			v.readCaptions(payload)
		case payloadType == alternativeTransfer && len(payload) > 0:
			v.videoRange = cmp.Or(videoRanges[payload[0]], v.videoRange)
		}
	}
	return isRecoveryPoint
}

// readCaptions finds the channels in the cc_data of ATSC A/53.
func (v *VideoSignals) readCaptions(payload []byte) {
	const isValid, secondField, packetStart, firstControlCode, firstCharacter = 4, 1, 3, 0x10, 0x20
	data, found := bytes.CutPrefix(payload, []byte("\xb5\x00\x31GA94\x03"))
	if !found || len(data) < 2 {
		return
	}
	addChannel := func(prefix string, number byte) {
		channel := prefix + strconv.Itoa(int(number))
		if index, found := slices.BinarySearch(v.CaptionChannels, channel); !found {
			v.CaptionChannels = slices.Insert(v.CaptionChannels, index, channel)
		}
	}
	for entry := range slices.Chunk(data[2:][:3*min(int(data[0]&31), (len(data)-2)/3)], 3) {
		switch entryType, code := entry[0]&3, entry[1]&0x7f; {
		case entry[0]&isValid == 0:
		case entryType == packetStart && entry[2]>>5 > 0 && entry[2]>>5 < 7:
			addChannel("SERVICE", entry[2]>>5)
		// Characters in the second field may be programme data (XDS), so only its control codes count.
		case entryType <= secondField && code >= firstControlCode && (code < firstCharacter || entryType != secondField):
			if code < firstCharacter {
				v.usesSecondChannel[entryType] = code&8 != 0
			}
			number := 1 + 2*entryType
			if v.usesSecondChannel[entryType] {
				number++
			}
			addChannel("CC", number)
		}
	}
}

// GetVideoRange returns "PQ", "HLG" or, for SDR, "". The container's description takes precedence over the stream's.
func (t *Track) GetVideoRange() string {
	var declared, configured byte
	if color := t.FindExtraBox("colr"); bytes.HasPrefix(color, []byte("ncl")) { // nclx, or QuickTime's nclc
		declared = color[7]
	}
	if syntax, found := t.GetSyntax(); found {
		for _, nalUnit := range syntax.parseConfig(t.Config)[RoleSPS] {
			configured = syntax.ParseSPS(nalUnit).transfer
		}
	} else if t.Codec == "vp09" {
		configured = t.Config[8]
	} else if t.Codec == "av01" {
		configured = findAV1Transfer(t.Config[4:])
	}
	_, compatibility := t.describeDolbyVision()
	return cmp.Or(compatibility.videoRange, videoRanges[declared], t.Signals.videoRange, videoRanges[configured])
}

// findAV1Transfer reads the sequence header that starts the OBUs of an av1C box.
func findAV1Transfer(units []byte) byte {
	const hasSizeField = 2
	var header av1.SequenceHeader
	if len(units) < 2 || header.Unmarshal(append([]byte{units[0] &^ hasSizeField}, units[2:min(2+int(units[1]), len(units))]...)) != nil {
		return 0
	}
	return byte(header.ColorConfig.TransferCharacteristics)
}

// DolbyVisionBoxTypes are the types of the configuration box for profiles up to 7, up to 10, and above.
var DolbyVisionBoxTypes = []string{"dvcC", "dvvC", "dvwC"}

// baseLayer describes how a player without Dolby Vision shows the stream. brand is empty if it cannot.
type baseLayer struct{ brand, videoRange string }

// baseLayers is indexed by dv_bl_signal_compatibility_id.
var baseLayers = map[byte]baseLayer{0: {"", "PQ"}, 1: {"db1p", "PQ"}, 2: {"db2g", ""}, 4: {"db4h", "HLG"}}

// describeDolbyVision returns the Dolby Vision codec string, or "".
func (t *Track) describeDolbyVision() (codec string, compatibility baseLayer) {
	entryTypes := map[string]string{"hvc1": "dvh1", "dvh1": "dvh1", "hev1": "dvhe", "dvhe": "dvhe", "avc1": "dva1", "avc3": "dvav", "av01": "dav1"}
	for _, boxType := range DolbyVisionBoxTypes {
		if config, entryType := t.FindExtraBox(boxType), entryTypes[t.getCodecFamily()]; len(config) >= 5 && entryType != "" {
			return fmt.Sprintf("%s.%02d.%02d", entryType, config[2]>>1, config[2]&1<<5|config[3]>>3), baseLayers[config[4]>>4]
		}
	}
	return "", baseLayer{}
}

// GetSupplementalCodecs returns the value of SUPPLEMENTAL-CODECS for backward-compatible Dolby Vision, or "".
func (t *Track) GetSupplementalCodecs() string {
	if codec, compatibility := t.describeDolbyVision(); compatibility.brand != "" {
		return codec + "/" + compatibility.brand
	}
	return ""
}

// ApplyDolbyVision declares profile 5, whose base layer has wrong colours by itself, as Dolby Vision alone.
func (t *Track) ApplyDolbyVision() {
	if codec, _ := t.describeDolbyVision(); codec != "" && codec[:3] == "dvh" && codec[5:7] == "05" {
		t.Codec, t.CodecString = codec[:4], codec
	}
}
