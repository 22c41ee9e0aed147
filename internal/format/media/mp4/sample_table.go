package mp4

import (
	"math"

	"github.com/sovira/vodstore/internal/format/media/track"
)

// readSampleTable streams the tables of an stbl box into t.Samples. No table is held in memory.
func (p *parser) readSampleTable(state *trackState) {
	t, table, sizes := state.Track, state.sampleTable, state.sizes
	t.Samples = t.Samples[:sizes.count]
	for i := range t.Samples {
		if t.Samples[i].Size = sizes.constantSize; sizes.entryBytes > 0 {
			t.Samples[i].Size = uint32(sizes.readUint(sizes.entryBytes))
		}
	}
	p.readOffsets(t, table)
	timedCount := readRuns(p.requireBox(table, "stts"), t.Samples, func(sample *track.Sample, duration uint32) {
		// Some muxers store a negative duration, which ffmpeg also reads as 1.
		if sample.Duration = duration; duration > math.MaxInt32 {
			sample.Duration = 1
		}
	})
	if timedCount < len(t.Samples) {
		p.Fail(track.NewInvalidError("the stts box of %s covers %d samples, expected %d", t, timedCount, len(t.Samples)))
	}
	state.endTime = t.SumDurations()
	if offsets := p.findBox(table, "ctts"); offsets.exists() {
		// QuickTime stores negative offsets in version 0 too.
		readRuns(offsets, t.Samples, func(sample *track.Sample, offset uint32) { sample.CompositionOffset = int32(offset) })
	}
	syncSamples := p.findBox(table, "stss")
	if !syncSamples.exists() {
		for i := range t.Samples {
			t.Samples[i].IsSync = true
		}
		return
	}
	syncSamples.readFullHeader()
	for range min(syncSamples.readEntryCount(32), len(t.Samples)) {
		if number := int(syncSamples.readUint32()); number >= 1 && number <= len(t.Samples) {
			t.Samples[number-1].IsSync = true
		}
	}
}

// sizeTable is an stsz or stz2 box, positioned at its first entry.
type sizeTable struct {
	box
	count, entryBytes int
	constantSize      uint32 // used if entryBytes is 0
}

func (p *parser) openSizeTable(t *track.Track, table box) sizeTable {
	sizes := sizeTable{box: p.findBox(table, "stz2")}
	if sizes.exists() {
		sizes.advance(7)
		entryBits := int(sizes.readUint(1))
		if sizes.entryBytes = entryBits / 8; entryBits != 8 && entryBits != 16 {
			p.Fail(track.NewUnsupportedError(track.RemuxCommand, "the stz2 box of %s has %d-bit entries, expected 8 or 16", t, entryBits))
		}
	} else {
		sizes.box = p.requireBox(table, "stsz")
		sizes.readFullHeader()
		if sizes.constantSize = sizes.readUint32(); sizes.constantSize == 0 {
			sizes.entryBytes = 4
		}
	}
	sizes.count = sizes.readEntryCount(8 * int64(sizes.entryBytes))
	return sizes
}

func (p *parser) readOffsets(t *track.Track, table box) {
	chunks, offsetBytes := p.findBox(table, "co64"), 8
	if !chunks.exists() {
		chunks, offsetBytes = p.requireBox(table, "stco"), 4
	}
	chunks.readFullHeader()
	chunkCount := min(chunks.readEntryCount(8*int64(offsetBytes)), track.MaxSampleCount)
	runs := p.requireBox(table, "stsc")
	runs.reader = p.Fork() // The two tables are read alternately.
	runs.readFullHeader()
	remainingRuns := runs.readEntryCount(96)
	var nextRunChunk, nextRunSamples, samplesPerChunk int
	readRun := func() {
		if nextRunChunk = math.MaxInt; remainingRuns > 0 {
			remainingRuns--
			nextRunChunk, nextRunSamples = int(runs.readUint32()), int(runs.readUint32())
			runs.advance(4) // sample_description_index
		}
	}
	readRun()
	index := 0
	for chunk := 1; chunk <= chunkCount && index < len(t.Samples); chunk++ {
		if chunk >= nextRunChunk {
			samplesPerChunk = nextRunSamples
			readRun()
		}
		offset := int64(min(chunks.readUint(offsetBytes), 1<<62))
		for end := min(index+samplesPerChunk, len(t.Samples)); index < end; index++ {
			t.Samples[index].Offset = offset
			offset += int64(t.Samples[index].Size)
		}
	}
	p.Fail(runs.reader.Err())
	if index < len(t.Samples) {
		p.Fail(track.NewInvalidError("the chunks of %s hold %d samples, expected %d", t, index, len(t.Samples)))
	}
}

// readRuns applies a table of (sample count, value) pairs and returns how many samples it covers.
func readRuns(table box, samples []track.Sample, apply func(sample *track.Sample, value uint32)) int {
	table.readFullHeader()
	index := 0
	for range min(table.readEntryCount(64), track.MaxSampleCount) {
		count, value := int(table.readUint32()), table.readUint32()
		for end := min(index+count, len(samples)); index < end; index++ {
			apply(&samples[index], value)
		}
	}
	return index
}
