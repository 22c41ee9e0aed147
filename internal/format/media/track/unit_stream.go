package track

import (
	"encoding/binary"
	"sort"
)

// maxUnitCount bounds the memory of a UnitStream, at 16 bytes for each unit.
const maxUnitCount = 2 * MaxSampleCount

// ExtentFunc receives the length bytes at offset of a stream, which are at sourceOffset of the source.
type ExtentFunc func(offset, sourceOffset int64, length int) error

// UnitStream holds the samples of a track that the source does not store as MP4 needs them. It is a
// sequence of units, which are ranges of a payload: audio frames, or NAL units that each get a length prefix.
type UnitStream struct {
	Source *Reader
	// VisitPayload visits the extents of the payload range [start, end). If it is nil, Source is the payload.
	VisitPayload func(start, end int64, visit ExtentFunc) error
	// PrefixBytes is LengthPrefixBytes or 0.
	PrefixBytes int64
	Size        int64
	units       []unit
}

// unit starts at offset of the stream, with its prefix, and ends where the next one starts.
type unit struct{ offset, payloadOffset int64 }

// AppendUnit extends the stream by the length bytes at payloadOffset, which follow the previous unit.
func (s *UnitStream) AppendUnit(payloadOffset int64, length int) error {
	if len(s.units) == maxUnitCount {
		return NewTooLargeError(SplitCommand, "a track has more than %d frames or NAL units", maxUnitCount)
	}
	// Each unit may start a sample, and append holds both lists twice while they grow.
	const batchCount, samplesPerUnit = 4096, 4
	if len(s.units)%batchCount == 0 && !s.Source.ReserveSampleMemory(batchCount*samplesPerUnit) {
		return s.Source.Err()
	}
	s.units = append(s.units, unit{s.Size, payloadOffset})
	s.Size += s.PrefixBytes + int64(length)
	return nil
}

func (s *UnitStream) findUnit(offset int64) int {
	return sort.Search(len(s.units), func(i int) bool { return s.units[i].offset > offset }) - 1
}

func (s *UnitStream) getUnitEnd(index int) int64 {
	if index+1 < len(s.units) {
		return s.units[index+1].offset
	}
	return s.Size
}

// VisitExtents visits, in order, the parts of the range [start, end) that are bytes of the source.
func (s *UnitStream) VisitExtents(start, end int64, visit ExtentFunc) error {
	if start >= end {
		return nil
	}
	index, last := s.findUnit(start), s.findUnit(end-1)
	// getShift returns the difference between a unit's offsets in the stream and in the payload.
	getShift := func(i int) int64 { return s.units[i].offset + s.PrefixBytes - s.units[i].payloadOffset }
	intersect := func(payloadOffset, sourceOffset int64, length int) error {
		for ; index <= last; index++ {
			offset, unitEnd := payloadOffset+getShift(index), min(s.getUnitEnd(index), end)
			from, to := max(offset, start, s.units[index].offset+s.PrefixBytes), min(offset+int64(length), unitEnd)
			if from < to {
				if err := visit(from, sourceOffset+from-offset, int(to-from)); err != nil {
					return err
				}
			}
			if to < unitEnd {
				break
			}
		}
		return nil
	}
	payloadStart, payloadEnd := start-getShift(index), end-getShift(last)
	if s.VisitPayload == nil {
		return intersect(payloadStart, payloadStart, int(payloadEnd-payloadStart))
	}
	return s.VisitPayload(max(payloadStart, 0), payloadEnd, intersect)
}

// ReadAt reads a range that is within the stream.
func (s *UnitStream) ReadAt(buffer []byte, start int64) (int, error) {
	end := start + int64(len(buffer))
	for index := max(s.findUnit(start), 0); s.PrefixBytes > 0 && index < len(s.units) && s.units[index].offset < end; index++ {
		var prefix [LengthPrefixBytes]byte
		offset := s.units[index].offset
		binary.BigEndian.PutUint32(prefix[:], uint32(s.getUnitEnd(index)-offset-s.PrefixBytes))
		copy(buffer[max(offset-start, 0):], prefix[min(max(start-offset, 0), s.PrefixBytes):])
	}
	reader := s.Source.Fork()
	if err := s.VisitExtents(start, end, func(offset, sourceOffset int64, length int) error {
		return reader.CopyTo(buffer[offset-start:][:length], sourceOffset)
	}); err != nil {
		return 0, err
	}
	return len(buffer), nil
}
