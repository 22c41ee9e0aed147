package track

import (
	"encoding/binary"

	"github.com/bluenviron/mediacommon/v2/pkg/bits"
)

const (
	dualMonoMode, stereoMode = 0, 2 // acmod
	fullBlockCount           = 6
	exponentStrategyD45      = 3
	// maxSilenceBytes bounds the fields of a silent frame of 5.1 channels, with a CRC.
	maxSilenceBytes = 80
)

// dolbyWriter writes a silent frame of AC-3 or E-AC-3 (ATSC A/52, sections 5.3 and E.2.2). SNR offsets
// of 0 allocate no mantissas. Later blocks reuse all parameters of the first, so their bits are all 0.
type dolbyWriter struct {
	frame    []byte
	position int
	// channelMode is acmod. channelCount excludes the LFE channel, and programCount is 2 for dual mono.
	channelMode, channelCount, lfeCount, programCount int
}

// buildSilentDolbyFrame has the size and format of t's first frame. It returns nil for E-AC-3 with
// further substreams, object audio or several frames in a sample.
func (t *Track) buildSilentDolbyFrame() []byte {
	size, isEnhanced := t.frame.Size, t.frame.codec == "ec-3"
	if size < maxSilenceBytes || int(t.Samples[0].Size) != size || len(t.Config) > minConfigBytes["dec3"] && t.Config[len(t.Config)-1] != 0 {
		return nil
	}
	w := dolbyWriter{frame: make([]byte, size)}
	if isEnhanced {
		w.writeEAC3Frame(t.frame.dolbyHeader[:], t.frame.SampleCount/256)
	} else {
		w.writeAC3Frame(t.frame.dolbyHeader[:])
		// crc1 covers the first 5/8 of the frame. It stays 0, and unused bits at that end make it valid.
		putDolbyCRC(w.frame[:(size>>2+size>>4)<<1])
	}
	putDolbyCRC(w.frame)
	return w.frame
}

// putDolbyCRC sets the last 2 bytes of data so that the CRC of all bytes after the sync word is 0.
func putDolbyCRC(data []byte) {
	end := len(data) - 2
	binary.BigEndian.PutUint16(data[end:], uint16(ComputeCRC(data[2:end], 0, 0x8005<<16)>>16))
}

// writeFields writes value count times, in bitCount bits each.
func (w *dolbyWriter) writeFields(count int, value uint64, bitCount int) {
	for range count {
		bits.WriteBitsUnsafe(w.frame, &w.position, value, bitCount)
	}
}

// copyField copies and returns the next bitCount bits of header.
func (w *dolbyWriter) copyField(header []byte, bitCount int) int {
	position := w.position
	value := bits.ReadBitsUnsafe(header, &position, bitCount)
	w.writeFields(1, value, bitCount)
	return int(value)
}

func (w *dolbyWriter) copyChannelMode(header []byte) {
	w.channelMode, w.programCount = w.copyField(header, 3), 1
	if w.channelCount = [8]int{2, 1, 2, 3, 3, 4, 4, 5}[w.channelMode]; w.channelMode == dualMonoMode {
		w.programCount = 2
	}
}

func (w *dolbyWriter) writeAC3Frame(header []byte) {
	w.copyField(header, 16) // syncword
	w.position += 16        // crc1
	w.copyField(header, 16) // fscod to bsmod
	w.copyChannelMode(header)
	mixFieldBits := [8]int{0, 0, 2, 2, 2, 4, 2, 4}[w.channelMode] // cmixlev, surmixlev, dsurmod
	w.lfeCount = w.copyField(header, mixFieldBits+1) & 1
	w.writeFields(w.programCount, 31<<3, 8)         // dialnorm to audprodie
	w.position += 5                                 // copyrightb to addbsie
	w.position += 2*w.channelCount + w.programCount // blksw, dithflag, dynrnge
	w.writeFields(1, 0b10, 2)                       // cplstre, cplinu
	if w.channelMode == stereoMode {
		w.writeFields(1, 1<<4, 5) // rematstr, rematflg
	}
	w.writeFields(w.channelCount, exponentStrategyD45, 2)
	w.writeFields(w.lfeCount, 1, 1) // lfeexpstr
	w.writeExponents()
	w.writeFields(1, 0b1_10_01_01_10_111, 12) // baie and the default parameters
	w.writeFields(1, 1, 1)                    // snroffste
}

func (w *dolbyWriter) writeEAC3Frame(header []byte, blockCount int) {
	const convertedStreamType = 2
	isConverted := w.copyField(header, 18)&3 == convertedStreamType // syncword, strmtyp
	w.copyField(header, 18)                                         // substreamid to numblkscod
	w.copyChannelMode(header)
	w.lfeCount = w.copyField(header, 1)
	w.copyField(header, 5)                  // bsid
	w.writeFields(w.programCount, 31<<1, 6) // dialnorm, compre
	w.position += 2                         // mixmdate, infomdate
	if blockCount < fullBlockCount {
		w.position += 2 // convsync or blkid, addbsie
	} else {
		if isConverted {
			w.writeFields(1, 36, 6) // frmsizecod of 640 kbit/s
		}
		w.writeFields(1, 0b010, 3) // addbsie, expstre, ahte
	}
	w.writeFields(1, 1<<5, 10) // snroffststr to spxattene, with only dithflage
	if w.channelMode >= stereoMode {
		w.position += blockCount // cplinu, cplstre
	}
	w.writeFields(w.channelCount, exponentStrategyD45, 2)
	w.position += 2 * w.channelCount * (blockCount - 1)
	w.writeFields(w.lfeCount, 1<<(blockCount-1), blockCount) // lfeexpstr
	if !isConverted && blockCount == fullBlockCount {
		w.position += 5 * w.channelCount // convexpstr
	} else if !isConverted {
		w.position++ // convexpstre
	}
	w.position += 10 + min(blockCount-1, 1)           // frmcsnroffst, frmfsnroffst, blkstrtinfoe
	w.position += w.channelCount + w.programCount + 1 // dithflag, dynrnge, spxinu
	if w.channelMode == stereoMode {
		w.position += 4 // rematflg
	}
	w.writeExponents()
}

// writeExponents gives each channel the lowest bandwidth and constant exponents.
func (w *dolbyWriter) writeExponents() {
	const firstExponent, constantGroup, groupCount, lfeGroupCount = 15, 62, 6, 2
	w.position += 6 * w.channelCount // chbwcod
	for range w.channelCount {
		w.writeFields(1, firstExponent, 4)
		w.writeFields(groupCount, constantGroup, 7)
		w.position += 2 // gainrng
	}
	w.writeFields(w.lfeCount, firstExponent, 4)
	w.writeFields(w.lfeCount*lfeGroupCount, constantGroup, 7)
}
