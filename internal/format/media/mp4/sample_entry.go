package mp4

import (
	"bytes"
	"encoding/binary"
	"math"

	"github.com/sovira/vodstore/internal/format/manifest"
	"github.com/sovira/vodstore/internal/format/media/track"
)

// The display flags of a tx3g sample entry.
const displayFlagsOffset, allSamplesForced = 8, 1 << 31

// readSampleDescription sets the codec fields of t from an stsd box.
func (p *parser) readSampleDescription(t *track.Track, description box) {
	if !description.exists() {
		return
	}
	isQuickTimeLayout := description.readUint32()>>24 == 0
	description.advance(4) // entry_count
	var first box
	for entry := range p.listChildren(description) {
		if !first.exists() {
			first, t.Codec = entry, entry.boxType
		} else if t.Kind != track.Data && !bytes.Equal(p.CopyConfig(first.start, first.end), p.CopyConfig(entry.start, entry.end)) {
			t.UnservedReason = "it has several sample descriptions (its codec parameters change)"
			return
		}
	}
	const quickTimeMP3 = ".mp3"
	if t.Codec == quickTimeMP3 {
		t.Codec, t.Config = "mp4a", track.BuildESDS(track.ObjectTypeMP3, nil)
	}
	switch {
	case t.Codec == "encv" || t.Codec == "enca" || t.Codec == "drms" || t.Codec == "drmi":
		t.UnservedReason = track.EncryptedReason
	case t.Codec == "tx3g" && first.end-first.offset >= displayFlagsOffset+4 && p.PeekUint(first.offset+displayFlagsOffset, 4)&allSamplesForced != 0:
		t.Roles |= manifest.RoleForced
	case track.ConfigBoxTypes[t.Codec] == "":
	case t.Kind == track.Video:
		p.readVideoEntry(t, first)
	case t.Kind == track.Audio:
		p.readAudioEntry(t, first, isQuickTimeLayout)
	}
}

// readVideoEntry keeps the child boxes, but not the QuickTime terminator, which browsers reject.
func (p *parser) readVideoEntry(t *track.Track, entry box) {
	entry.advance(24)
	t.Width, t.Height = int(entry.readUint(2)), int(entry.readUint(2))
	entry.advance(50)
	extraBytes := 0
	for child := range p.listChildren(p.trimTrailer(entry)) {
		payload := p.CopyConfig(child.offset, child.end)
		if child.boxType == track.ConfigBoxTypes[t.Codec] {
			t.Config = payload
		} else if payload, isValid := repairExtraBox(child.boxType, payload); isValid && extraBytes+len(payload) < track.MaxConfigBytes {
			t.ExtraBoxes, extraBytes = append(t.ExtraBoxes, track.Box{Type: child.boxType, Payload: payload}), extraBytes+int(child.end-child.start)
		}
	}
}

// minExtraBytes has the payload sizes of optional boxes. Chromium refuses a stream in which one is shorter.
var minExtraBytes = map[string]int{"colr": 10, "pasp": 8, "clap": 32, "btrt": 12, "fiel": 2, "mdcv": 24, "clli": 4, "SmDm": 28, "CoLL": 8, "dvcC": 24, "dvvC": 24}

// repairExtraBox returns the payload with which a child of a video sample entry is served.
func repairExtraBox(boxType string, payload []byte) (repaired []byte, isValid bool) {
	switch {
	case len(payload) < minExtraBytes[boxType]:
		return nil, false
	case boxType == "pasp":
		return payload, binary.BigEndian.Uint32(payload) > 0 && binary.BigEndian.Uint32(payload[4:]) > 0
	// Some Android cameras omit the byte of the full range flag.
	case boxType == "colr" && string(payload[:4]) == "nclx" && len(payload) == 10:
		return append(payload, 0), true
	}
	return payload, true
}

// readAudioEntry reads the QuickTime versions 1 and 2 too, whose configuration is in a wave box.
func (p *parser) readAudioEntry(t *track.Track, entry box, isQuickTimeLayout bool) {
	entry.advance(8)
	version := entry.readUint(2)
	entry.advance(6)
	t.ChannelCount, t.SampleBits = int(entry.readUint(2)), int(entry.readUint(2))
	entry.advance(4)
	t.SampleRate = int(entry.readUint32() >> 16)
	if isQuickTimeLayout && version == 1 {
		entry.advance(16)
	} else if isQuickTimeLayout && version == 2 {
		entry.advance(4)
		if rate := math.Float64frombits(entry.readUint(8)); rate > 0 && rate < math.MaxInt32 {
			t.SampleRate = int(rate)
		}
		t.ChannelCount = int(entry.readUint32() & math.MaxUint16)
		entry.advance(20)
	}
	entry = p.trimTrailer(entry)
	configType := track.ConfigBoxTypes[t.Codec]
	config := p.findBox(entry, configType)
	if !config.exists() {
		config = p.findBox(entry, "wave", configType)
	}
	if config.exists() {
		t.Config = p.CopyConfig(config.offset, config.end)
	}
}
