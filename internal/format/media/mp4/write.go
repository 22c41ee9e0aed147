package mp4

import (
	"encoding/binary"
	"math"
	"math/bits"
	"slices"

	"github.com/sovira/vodstore/internal/format/media/track"
)

const (
	geometryBytes = 44
	// outputTrackID is the ID of the only track of each rendition.
	outputTrackID = 1
)

var identityMatrix = EncodeWords(0x10000, 0, 0, 0, 0x10000, 0, 0, 0, 0x40000000)

// BuildBox returns a box whose payload is the concatenation of parts.
func BuildBox(boxType string, parts ...[]byte) []byte {
	payload := slices.Concat(parts...)
	return slices.Concat(EncodeWords(uint32(8+len(payload))), []byte(boxType), payload)
}

// EncodeWords returns the big-endian bytes of words.
func EncodeWords(words ...uint32) []byte { return appendWords(nil, words...) }

func appendWords(data []byte, words ...uint32) []byte {
	for _, word := range words {
		data = binary.BigEndian.AppendUint32(data, word)
	}
	return data
}

// BuildGeometry returns the matrix and the size of a tkhd box, for a counterclockwise rotation.
// If isMirrored, a horizontal flip precedes it.
func BuildGeometry(width, height int, degrees float64, isMirrored bool) []byte {
	scaleX := 1.0
	if isMirrored {
		scaleX = -1
	}
	sine, cosine := math.Sincos(degrees * math.Pi / 180)
	encode := func(value float64) uint32 { return uint32(int32(math.Round(value * 0x10000))) }
	return EncodeWords(encode(scaleX*cosine), encode(-scaleX*sine), 0, encode(sine), encode(cosine), 0, 0, 0, 0x40000000, uint32(width)<<16, uint32(height)<<16)
}

// BuildInitSegment returns the ftyp and moov boxes of a fragmented file that holds only t.
func BuildInitSegment(t *track.Track) []byte {
	handler, volume, mediaHeader := "vide", uint32(0), BuildBox("vmhd", EncodeWords(1, 0, 0))
	if t.Kind == track.Audio {
		handler, volume, mediaHeader = "soun", 0x100, BuildBox("smhd", EncodeWords(0, 0))
	}
	geometry := t.Geometry
	if geometry == nil {
		geometry = BuildGeometry(t.Width, t.Height, 0, false)
	}
	const enabledInMovie, undeterminedLanguage = 3, 0x55c4
	emptyTable := EncodeWords(0, 0)
	sampleTable := BuildBox("stbl", BuildBox("stsd", EncodeWords(0, 1), buildSampleEntry(t)),
		BuildBox("stts", emptyTable), BuildBox("stsc", emptyTable), BuildBox("stsz", EncodeWords(0, 0, 0)), BuildBox("stco", emptyTable))
	dataInformation := BuildBox("dinf", BuildBox("dref", EncodeWords(0, 1), BuildBox("url ", EncodeWords(1))))
	return slices.Concat(
		BuildBox("ftyp", []byte("iso6\x00\x00\x00\x00iso6mp41")),
		BuildBox("moov",
			BuildBox("mvhd", EncodeWords(0, 0, 0, 1000, 0, 0x10000, 0x100<<16, 0, 0), identityMatrix, make([]byte, 24), EncodeWords(outputTrackID+1)),
			BuildBox("trak",
				BuildBox("tkhd", EncodeWords(enabledInMovie, 0, 0, outputTrackID, 0, 0, 0, 0, 0, volume<<16), geometry),
				BuildBox("mdia",
					BuildBox("mdhd", EncodeWords(0, 0, 0, t.Timescale, 0, undeterminedLanguage<<16)),
					BuildBox("hdlr", EncodeWords(0, 0), []byte(handler), make([]byte, 13)),
					BuildBox("minf", mediaHeader, dataInformation, sampleTable))),
			BuildBox("mvex", BuildBox("trex", EncodeWords(0, outputTrackID, 1, 0, 0, 0)))))
}

func buildSampleEntry(t *track.Track) []byte {
	const dataReferenceIndex, resolution72DPI, colorDepth = 1, 72 << 16, 24
	config := BuildBox(track.ConfigBoxTypes[t.Codec], t.Config)
	if t.Kind == track.Video {
		for _, extra := range t.ExtraBoxes {
			config = append(config, BuildBox(extra.Type, extra.Payload)...)
		}
		return BuildBox(t.Codec, EncodeWords(0, dataReferenceIndex, 0, 0, 0, 0, uint32(t.Width<<16|t.Height), resolution72DPI, resolution72DPI, 0),
			[]byte{0, 1}, make([]byte, 32), EncodeWords(colorDepth<<16|0xffff), config)
	}
	sampleRate, sampleBits := t.SampleRate, 16
	for sampleRate > math.MaxUint16 { // The codec configuration has the true rate.
		sampleRate /= 2
	}
	if t.Codec == "fLaC" {
		sampleBits = t.SampleBits
	}
	return BuildBox(t.Codec, EncodeWords(0, dataReferenceIndex, 0, 0, uint32(t.ChannelCount<<16|sampleBits), 0, uint32(sampleRate<<16)), config)
}

// AppendFragmentHeader appends a moof box and the header of the mdat box that holds samples, which
// must not be empty. Their composition offsets must not be negative.
func AppendFragmentHeader(data []byte, sequenceNumber int, decodeTime int64, samples []track.Sample) []byte {
	// Only the fields that vary are stored for each sample.
	first, last := samples[0], samples[len(samples)-1]
	runFlags, dataBytes := uint32(hasDataOffset|hasSampleSize), uint32(0)
	for i, sample := range samples {
		dataBytes += sample.Size
		if sample.Duration != first.Duration {
			runFlags |= hasSampleDuration
		}
		if i > 0 && sample.IsSync != last.IsSync {
			runFlags |= hasSampleFlags
		}
		if sample.CompositionOffset != 0 {
			runFlags |= hasCompositionOffset
		}
	}
	runBytes := uint32(20 + 4*len(samples)*bits.OnesCount32(runFlags&^hasDataOffset))
	if runFlags&hasSampleFlags == 0 && first.IsSync != last.IsSync {
		runFlags, runBytes = runFlags|hasFirstSampleFlags, runBytes+4
	}
	const movieHeaderBytes, trackHeaderBytes, decodeTimeBytes, boxHeaderBytes = 16, 24, 20, 8
	trackBytes := boxHeaderBytes + trackHeaderBytes + decodeTimeBytes + runBytes
	moofBytes := boxHeaderBytes + movieHeaderBytes + trackBytes
	appendBox := func(size uint32, boxType string, words ...uint32) {
		data = appendWords(append(appendWords(data, size), boxType...), words...)
	}
	appendBox(moofBytes, "moof")
	appendBox(movieHeaderBytes, "mfhd", 0, uint32(sequenceNumber))
	appendBox(trackBytes, "traf")
	appendBox(trackHeaderBytes, "tfhd", defaultBaseIsMoof|hasDefaultDuration|hasDefaultFlags, outputTrackID, first.Duration, encodeSampleFlags(last))
	appendBox(decodeTimeBytes, "tfdt", 1<<24, uint32(decodeTime>>32), uint32(decodeTime))
	appendBox(runBytes, "trun", runFlags, uint32(len(samples)), moofBytes+boxHeaderBytes)
	appendOptional := func(flag, value uint32) {
		if runFlags&flag != 0 {
			data = binary.BigEndian.AppendUint32(data, value)
		}
	}
	appendOptional(hasFirstSampleFlags, encodeSampleFlags(first))
	for _, sample := range samples {
		appendOptional(hasSampleDuration, sample.Duration)
		appendOptional(hasSampleSize, sample.Size)
		appendOptional(hasSampleFlags, encodeSampleFlags(sample))
		appendOptional(hasCompositionOffset, uint32(sample.CompositionOffset))
	}
	appendBox(boxHeaderBytes+dataBytes, "mdat")
	return data
}

func encodeSampleFlags(sample track.Sample) uint32 {
	if sample.IsSync {
		return sampleIsIndependent
	}
	return sampleIsDependent | sampleIsNonSync
}
