package mpegts

import (
	"slices"

	"github.com/sovira/vodstore/internal/format/media/track"
)

// Segment is the served packets of a source range, at 188 bytes each and on a continuous timeline.
// It is immutable.
type Segment struct {
	// Size is the number of served bytes.
	Size       int
	EndSeconds float64

	reader     packetReader
	start, end int64
	filter     pidFilter
	shifts     []timeShift
}

// pidFilter lists the PIDs that are served. nil serves all.
type pidFilter []int

func (f pidFilter) isServed(pid int) bool { return f == nil || slices.Contains(f, pid) }

// IsVerbatim reports whether the served bytes are one unchanged range of the source.
func (s *Segment) IsVerbatim() bool { return int64(s.Size) == s.end-s.start && len(s.shifts) == 0 }

// Fill writes the Size served bytes to object.
func (s *Segment) Fill(object []byte) error {
	if s.IsVerbatim() {
		return track.ReadFull(s.reader.source, object, s.start)
	}
	return s.visitServedPackets(func(p *packet, servedOffset, _ int) error {
		copy(object[servedOffset:], p.data)
		return nil
	})
}

// VisitExtents calls visit, in source order, for each range that the source and the served bytes share.
func (s *Segment) VisitExtents(visit func(sourceOffset int64, servedOffset, length int) error) error {
	if s.IsVerbatim() {
		return visit(s.start, 0, s.Size)
	}
	var sourceOffset int64
	var start, length int
	err := s.visitServedPackets(func(p *packet, servedOffset, editedBytes int) (err error) {
		if editedBytes > 0 || p.offset != sourceOffset+int64(length) || length == 0 {
			err = visit(sourceOffset, start, length)
			sourceOffset, start, length = p.offset+int64(editedBytes), servedOffset+editedBytes, 0
		}
		length += PacketBytes - editedBytes
		return err
	})
	if err != nil {
		return err
	}
	return visit(sourceOffset, start, length)
}

func (s *Segment) visitServedPackets(visit func(p *packet, servedOffset, editedBytes int) error) error {
	var ticks int64
	servedOffset, shifts := 0, s.shifts
	return s.reader.visitPackets(s.start, s.end, func(p *packet) (isDone bool, err error) {
		for ; len(shifts) > 0 && shifts[0].offset <= p.offset; shifts = shifts[1:] {
			ticks = shifts[0].ticks
		}
		if !s.filter.isServed(p.pid) {
			return false, nil
		}
		editedBytes := 0
		if ticks != 0 {
			editedBytes = p.shiftTimes(ticks)
		}
		servedOffset += PacketBytes
		return servedOffset == s.Size, visit(p, servedOffset-PacketBytes, editedBytes)
	})
}
