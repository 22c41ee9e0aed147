package video

import (
	"cmp"
	"encoding/binary"
	"fmt"

	"github.com/fxamacker/cbor/v2"
	"github.com/zeebo/xxh3"

	"github.com/sovira/vodstore/internal/platform/storedcbor"
)

// PackedMarker is a Marker in the form in which a rebuild holds and transfers it. Nearly
// all are of commits, which need no reflection in this form (journal/rebuild-speed.md). It is never stored.
type PackedMarker []byte

// The offsets of a PackedMarker's little-endian fields. The video ID and the record follow the header.
// If the marker has any other field, the rest is the whole Marker in CBOR, without its record.
const (
	packedLengthOffset       = 0
	packedRecordLengthOffset = packedLengthOffset + 4
	packedIDLengthOffset     = packedRecordLengthOffset + 4
	packedVersionOffset      = packedIDLengthOffset + 4
	packedFragmentOffset     = packedVersionOffset + len(Version{})
	packedCopyIDOffset       = packedFragmentOffset + 1
	packedOrderOffset        = packedCopyIDOffset + 8
	packedTimeOffset         = packedOrderOffset + 8
	packedHeaderBytes        = packedTimeOffset + 8
)

// AppendPacked appends the marker's PackedMarker to packed.
func (m *Marker) AppendPacked(packed []byte) []byte {
	start := len(packed)
	for _, length := range []int{0, len(m.Record), len(m.VideoID)} {
		packed = binary.LittleEndian.AppendUint32(packed, uint32(length))
	}
	packed = append(append(packed, m.Key.Version[:]...), m.Key.Fragment)
	for _, field := range []uint64{uint64(m.Key.ID), m.CommitOrder, uint64(m.WrittenAt)} {
		packed = binary.LittleEndian.AppendUint64(packed, field)
	}
	packed = append(append(packed, m.VideoID...), m.Record...)
	if m.IsDeleted || m.IsDiscarded || m.Incarnation != nil || m.DeletesEarlierVersions || m.NeedsNotices || m.RemovalOrder > 0 ||
		m.PatternChange != nil || m.Notice != nil || m.Hiding != nil || m.TakedownAfter != nil || m.Request != nil || m.DenyList != nil || m.IsTrash || m.Availability != nil ||
		m.HasReservedIncarnations || m.IsMove || m.ReservingHistory != 0 || m.TakedownActor != nil || m.RequestedPeriod != nil {
		withoutRecord := *m
		withoutRecord.Record = nil
		encoded, _ := cbor.Marshal(&withoutRecord) // Integers and strings cannot fail.
		packed = append(packed, encoded...)
	}
	binary.LittleEndian.PutUint32(packed[start+packedLengthOffset:], uint32(len(packed)-start))
	return packed
}

// SplitPackedMarkers visits the markers of a concatenation, after it has checked their lengths.
func SplitPackedMarkers(packed []byte, visit func(PackedMarker)) error {
	for rest := PackedMarker(packed); len(rest) > 0; {
		if len(rest) < packedHeaderBytes {
			return fmt.Errorf("packed marker has %d bytes, expected at least %d", len(rest), packedHeaderBytes)
		}
		length := rest.getLength(packedLengthOffset)
		if length < rest.getRecordEnd() || length > len(rest) {
			return fmt.Errorf("packed marker has length %d, expected %d to %d", length, rest.getRecordEnd(), len(rest))
		}
		visit(rest[:length:length])
		rest = rest[length:]
	}
	return nil
}

// UnpackMarkers returns the markers of a concatenation.
func UnpackMarkers(packed []byte) (markers []Marker, err error) {
	splitErr := SplitPackedMarkers(packed, func(next PackedMarker) {
		markers = append(markers, Marker{})
		err = cmp.Or(err, next.Unpack(&markers[len(markers)-1]))
	})
	return markers, cmp.Or(splitErr, err)
}

func (p PackedMarker) getLength(offset int) int { return int(binary.LittleEndian.Uint32(p[offset:])) }

func (p PackedMarker) getIDEnd() int { return packedHeaderBytes + p.getLength(packedIDLengthOffset) }

func (p PackedMarker) getRecordEnd() int { return p.getIDEnd() + p.getLength(packedRecordLengthOffset) }

// HashVideoID returns the XXH3 hash of the video ID.
func (p PackedMarker) HashVideoID() uint64 { return xxh3.Hash(p[packedHeaderBytes:p.getIDEnd()]) }

// GetKey returns Marker.Key.
func (p PackedMarker) GetKey() CopyKey {
	return CopyKey{Version: Version(p[packedVersionOffset:]), Fragment: p[packedFragmentOffset], ID: CopyID(binary.LittleEndian.Uint64(p[packedCopyIDOffset:]))}
}

// Unpack overwrites marker, whose Record then shares the memory of p.
func (p PackedMarker) Unpack(marker *Marker) error {
	idEnd, recordEnd := p.getIDEnd(), p.getRecordEnd()
	*marker = Marker{
		Key: p.GetKey(), VideoID: string(p[packedHeaderBytes:idEnd]),
		CommitOrder: binary.LittleEndian.Uint64(p[packedOrderOffset:]), WrittenAt: int64(binary.LittleEndian.Uint64(p[packedTimeOffset:])),
	}
	if idEnd < recordEnd {
		marker.Record = p[idEnd:recordEnd:recordEnd]
	}
	if recordEnd == len(p) {
		return nil
	}
	return storedcbor.Unmarshal(p[recordEnd:], marker)
}
