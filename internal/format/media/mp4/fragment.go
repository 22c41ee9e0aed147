package mp4

import (
	"bytes"
	"math"
	"math/bits"

	"github.com/sovira/vodstore/internal/format/media/track"
)

// The flags of tfhd, of trun and of a sample.
const (
	hasBaseDataOffset    = 0x1
	hasDescriptionIndex  = 0x2
	hasDefaultDuration   = 0x8
	hasDefaultSize       = 0x10
	hasDefaultFlags      = 0x20
	defaultBaseIsMoof    = 0x20000
	hasDataOffset        = 0x1
	hasFirstSampleFlags  = 0x4
	hasSampleDuration    = 0x100
	hasSampleSize        = 0x200
	hasSampleFlags       = 0x400
	hasCompositionOffset = 0x800
	sampleIsNonSync      = 0x10000
	sampleIsDependent    = 0x1000000
	sampleIsIndependent  = 0x2000000
)

// maxDecodeTime keeps sums of times from overflowing.
const maxDecodeTime = 1 << 60

type sampleDefaults struct{ duration, size, flags uint32 }

// readOptional reads a 32-bit field if flags has flag.
func (b *box) readOptional(flags, flag, fallback uint32) uint32 {
	if flags&flag == 0 {
		return fallback
	}
	return b.readUint32()
}

func newDamagedHeaderError(damaged box) error {
	return track.NewInvalidError("the file is damaged: the box at offset %d has type %q and size %d, expected a part of a fragment", damaged.start, damaged.boxType, damaged.reader.PeekUint(damaged.start, 4))
}

// checkFragmentHeader refuses a top-level box whose damaged header would hide fragments. A file may end with zeros.
func (p *parser) checkFragmentHeader(current box) {
	const chunkBytes = 4096
	switch {
	case current.boxType == "mdat" || current.boxType == "free" || current.boxType == "skip":
	case p.PeekUint(current.start, 4) == 0 || p.PeekUint(current.start+4, 4) == 0:
		for offset := current.start; offset < p.Size() && p.Err() == nil; offset += chunkBytes {
			if len(bytes.TrimLeft(p.Peek(offset, int(min(p.Size()-offset, chunkBytes))), "\x00")) > 0 {
				p.Fail(newDamagedHeaderError(current))
			}
		}
	case current.boxType != "moof" && current.end-current.offset >= 8 && string(p.Peek(current.offset+4, 4)) == "mfhd":
		p.Fail(newDamagedHeaderError(current))
	}
}

// checkMediaDataSize refuses an mdat box that contains a fragment after its samples.
func (p *parser) checkMediaDataSize(mdat box) {
	const signature, chunkBytes = "moof\x00\x00\x00\x10mfhd", 64 << 10
	for offset := max(mdat.offset, p.dataEnd); offset < mdat.end && p.Err() == nil; offset += chunkBytes - int64(len(signature)) {
		if bytes.Contains(p.Peek(offset, int(min(mdat.end-offset, chunkBytes))), []byte(signature)) {
			p.Fail(track.NewInvalidError("the file is damaged: the mdat box at offset %d has size %d, which includes the next fragment", mdat.start, p.PeekUint(mdat.start, 4)))
		}
	}
}

func (p *parser) countFragment(moof box) {
	for traf := range p.listChildren(moof) {
		if traf.boxType != "traf" {
			continue
		}
		header := p.requireBox(traf, "tfhd")
		header.readFullHeader()
		state := p.tracks[header.readUint32()]
		if state == nil {
			continue
		}
		state.IsStillImage = false
		for run := range p.listChildren(traf) {
			if run.boxType == "trun" && state.IsServed() {
				run.readFullHeader()
				p.Fail(p.movie.ReserveSamples(state.Track, int(run.readUint32())))
			}
		}
	}
}

func (p *parser) readFragment(moof box) {
	dataOffset := moof.start
	for traf := range p.listChildren(moof) {
		if traf.boxType != "traf" {
			continue
		}
		header := p.requireBox(traf, "tfhd")
		_, flags := header.readFullHeader()
		trackID := header.readUint32()
		state := p.tracks[trackID]
		if state == nil {
			p.Fail(track.NewInvalidError("the fragment at offset %d has track ID %d, which the moov box does not declare", moof.start, trackID))
			return
		}
		if flags&hasBaseDataOffset != 0 {
			dataOffset = int64(min(header.readUint(8), 1<<62))
			if p.joinOffset > 0 && moof.start > p.joinOffset && dataOffset < moof.start {
				p.Fail(newJoinError(p.joinOffset, "data offsets that count from its own start"))
			}
		} else if flags&defaultBaseIsMoof != 0 {
			dataOffset = moof.start
		}
		header.readOptional(flags, hasDescriptionIndex, 0)
		defaults := sampleDefaults{
			duration: header.readOptional(flags, hasDefaultDuration, state.defaults.duration),
			size:     header.readOptional(flags, hasDefaultSize, state.defaults.size),
			flags:    header.readOptional(flags, hasDefaultFlags, state.defaults.flags),
		}
		if decodeTime := p.findBox(traf, "tfdt"); decodeTime.exists() {
			fieldBytes, _ := decodeTime.readFullHeader()
			state.setDecodeTime(min(max(int64(decodeTime.readUint(fieldBytes)), -maxDecodeTime), maxDecodeTime))
		}
		baseOffset := dataOffset
		for run := range p.listChildren(traf) {
			if run.boxType == "trun" {
				dataOffset = p.readRun(state, run, defaults, baseOffset, dataOffset)
				p.dataEnd = max(p.dataEnd, dataOffset)
			}
		}
	}
}

// setDecodeTime absorbs a gap or a small overlap into the previous sample's duration. After any
// other jump the track continues without a gap, until alignJumps.
func (s *trackState) setDecodeTime(time int64) {
	if len(s.Samples) == 0 {
		s.StartTime = time
	} else {
		previous := &s.Samples[len(s.Samples)-1]
		if duration := int64(previous.Duration) + time - s.endTime; duration > 0 && duration <= math.MaxInt32 {
			previous.Duration = uint32(duration)
		} else if time != s.endTime {
			s.jumps = append(s.jumps, timeJump{len(s.Samples), s.ToSeconds(s.endTime - time)})
		}
	}
	s.endTime = time
}

// readRun appends the samples of a trun box and returns the offset after their data.
func (p *parser) readRun(state *trackState, run box, defaults sampleDefaults, baseOffset, dataOffset int64) int64 {
	_, flags := run.readFullHeader()
	const sampleFields = hasSampleDuration | hasSampleSize | hasSampleFlags | hasCompositionOffset
	count := run.readEntryCount(32 * int64(bits.OnesCount32(flags&sampleFields)))
	if flags&hasDataOffset != 0 {
		dataOffset = baseOffset + int64(int32(run.readUint32()))
	}
	sampleFlags := run.readOptional(flags, hasFirstSampleFlags, defaults.flags)
	if !state.IsServed() && flags&hasSampleSize == 0 {
		return dataOffset + int64(min(uint64(count)*uint64(defaults.size), uint64(p.Size())))
	}
	for i := 0; i < count && p.Err() == nil; i++ {
		sample := track.Sample{Offset: dataOffset}
		sample.Duration = run.readOptional(flags, hasSampleDuration, defaults.duration)
		sample.Size = run.readOptional(flags, hasSampleSize, defaults.size)
		sample.IsSync = run.readOptional(flags, hasSampleFlags, sampleFlags)&(sampleIsNonSync|sampleIsDependent) == 0
		sample.CompositionOffset = int32(run.readOptional(flags, hasCompositionOffset, 0))
		sampleFlags = defaults.flags
		dataOffset += int64(sample.Size)
		if state.IsServed() {
			state.Samples = append(state.Samples, sample)
			state.endTime += int64(sample.Duration)
		}
	}
	return dataOffset
}
