package mp4

import (
	"bytes"
	"errors"

	"github.com/sovira/vodstore/internal/format/media/track"
)

// Subsegment is an entry of a sidx box.
type Subsegment struct {
	Offset, Length int64
	Seconds        float64
}

// ParseSegmentIndex returns the entries of the sidx box at the start of data, with offsets from there.
func ParseSegmentIndex(data []byte) (subsegments []Subsegment, err error) {
	const nestedIndexFlag = 1 << 31
	p := &parser{Reader: track.NewReader(bytes.NewReader(data), int64(len(data)))}
	index := p.readHeader(0, p.Size())
	fieldBytes, _ := index.readFullHeader()
	index.advance(4) // reference_ID
	timescale := index.readUint32()
	index.advance(int64(fieldBytes)) // earliest_presentation_time
	offset := index.end + int64(min(index.readUint(fieldBytes), 1<<48))
	index.advance(2)
	isValid := index.boxType == "sidx" && timescale > 0
	for count := index.readUint(2); count > 0 && isValid && p.Err() == nil; count-- {
		length, ticks := int64(index.readUint32()), index.readUint32()
		index.advance(4) // stream access point
		subsegments = append(subsegments, Subsegment{offset, length, float64(ticks) / float64(timescale)})
		offset, isValid = offset+length, length > 0 && length < nestedIndexFlag
	}
	if !isValid || p.Err() != nil {
		return nil, errors.New("expected one complete sidx box that lists media; package WebM with a SegmentTemplate")
	}
	return subsegments, nil
}
