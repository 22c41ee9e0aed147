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
	// startsFrameSet marks the first of several frames in a sample.
	startsFrameSet bool
}

// dolbyHeader is the start of a frame, up to the end of a dependent substream's channel map.
type dolbyHeader [13]byte

// readDolbyHeaders sets t.dolbyHeaders from the first sample that consists of valid frames. A sample of
// E-AC-3 has a frame for each substream, and several of each if they are short.
func (t *Track) readDolbyHeaders(reader *Reader) {
	const maxFrameCount = 8 * 9 * fullBlockCount
	for _, sample := range t.Samples {
		var headers []dolbyHeader
		offset, end := sample.Offset, sample.Offset+int64(sample.Size)
		for offset+int64(len(dolbyHeader{})) <= end && len(headers) < maxFrameCount {
			header := dolbyHeader(reader.Peek(offset, len(dolbyHeader{})))
			frame := ParseDolbyFrame(header[:AudioHeaderBytes])
			if frame.Size == 0 || frame.IsContinuation && headers == nil {
				break
			}
			headers, offset = append(headers, header), offset+int64(frame.Size)
		}
		if offset == end && headers != nil || reader.Err() != nil {
			t.dolbyHeaders = headers
			return
		}
	}
}

// buildSilentDolbySample has a silent frame for each of headers. Object audio gets only its channels.
func buildSilentDolbySample(headers []dolbyHeader) (sample []byte, sampleCount int) {
	for index, header := range headers {
		frame := ParseDolbyFrame(header[:AudioHeaderBytes])
		w := dolbyWriter{frame: make([]byte, max(frame.Size, maxSilenceBytes)), startsFrameSet: index == 0 && len(headers) > 1}
		if frame.codec == "ec-3" {
			w.writeEAC3Frame(header[:], frame.SampleCount/256)
		} else {
			w.writeAC3Frame(header[:])
			// crc1 covers the first 5/8 of the frame. It stays 0, and unused bits at that end make it valid.
			putDolbyCRC(w.frame[:(frame.Size>>2+frame.Size>>4)<<1])
		}
		putDolbyCRC(w.frame)
		if sample = append(sample, w.frame...); !frame.IsContinuation {
			sampleCount += frame.SampleCount
		}
	}
	return sample, sampleCount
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
	const independentType, dependentType, convertedType = 0, 1, 2
	streamType := w.copyField(header, 18) & 3      // syncword, strmtyp
	w.copyField(header, 3)                         // substreamid
	w.writeFields(1, uint64(len(w.frame)/2-1), 11) // frmsiz
	w.copyField(header, 4)                         // fscod, numblkscod
	w.copyChannelMode(header)
	w.lfeCount = w.copyField(header, 1)
	w.copyField(header, 5) // bsid
	if streamType == dependentType {
		for range w.programCount {
			w.copyField(header, 8*(w.copyField(header, 6)&1)) // dialnorm, compre, compr; compre marks the last dependent substream.
		}
		w.copyField(header, 16*w.copyField(header, 1)) // chanmape, chanmap
	} else {
		w.writeFields(w.programCount, 31<<1, 6) // dialnorm, compre
	}
	w.position += 2 // mixmdate, infomdate
	if blockCount < fullBlockCount {
		if streamType != dependentType {
			w.writeFields(1, uint64(ConvertFlag(w.startsFrameSet && streamType == independentType)), 1) // convsync or blkid
		}
		w.position++ // addbsie
	} else {
		if streamType == convertedType {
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
	if streamType == independentType && blockCount == fullBlockCount {
		w.position += 5 * w.channelCount // convexpstr
	} else if streamType == independentType {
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
