package media

import (
	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"
	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h265"

	"github.com/sovira/vodstore/internal/format/media/track"
)

// hasOpenGOP reports whether an H.264 or HEVC track has a sync sample that is not an IDR picture.
func hasOpenGOP(reader *track.Reader, t *track.Track) bool {
	const maxUnitCount, maxExaminedSamples = 64, 1000
	var lengthBytes int64
	var classifyUnit func(header byte) (isSlice, isIDR bool)
	switch track.ConfigBoxTypes[t.Codec] {
	case "avcC":
		lengthBytes, classifyUnit = int64(t.Config[4]&3)+1, classifyH264Unit
	case "hvcC":
		lengthBytes, classifyUnit = int64(t.Config[21]&3)+1, classifyHEVCUnit
	default:
		return false
	}
	examinedCount := 0
	for _, sample := range t.Samples {
		if !sample.IsSync {
			continue
		}
		if examinedCount++; examinedCount > maxExaminedSamples {
			break
		}
		offset, end := sample.Offset, sample.Offset+int64(sample.Size)
		for unit := 0; unit < maxUnitCount && offset+lengthBytes < end; unit++ {
			header := reader.PeekUint(offset, int(lengthBytes)+1)
			if isSlice, isIDR := classifyUnit(byte(header)); isIDR {
				break
			} else if isSlice {
				return true
			}
			offset += lengthBytes + int64(header>>8)
		}
	}
	return false
}

func classifyH264Unit(header byte) (isSlice, isIDR bool) {
	unitType := h264.NALUType(header & 31)
	return unitType == h264.NALUTypeNonIDR || unitType == h264.NALUTypeIDR, unitType == h264.NALUTypeIDR
}

func classifyHEVCUnit(header byte) (isSlice, isIDR bool) {
	unitType := h265.NALUType(header >> 1 & 63)
	return unitType <= h265.NALUType_CRA_NUT, unitType == h265.NALUType_IDR_W_RADL || unitType == h265.NALUType_IDR_N_LP
}
