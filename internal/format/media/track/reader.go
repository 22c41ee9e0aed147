package track

import (
	"fmt"
	"io"
)

const readerBufferBytes = 8 << 10

// Reader gives a demuxer buffered random access to the source. It retains the first error, from
// reading or from Fail; after it, every read returns zeros.
type Reader struct {
	// IsLegacy makes demuxers and converters read the source as v0.6.0 did, to reproduce the tracks of a stored title.
	IsLegacy bool

	source       io.ReaderAt
	size         int64
	buffer       []byte
	bufferOffset int64
	err          error
}

// NewReader returns a Reader of the first size bytes of source.
func NewReader(source io.ReaderAt, size int64) *Reader { return &Reader{source: source, size: size} }

// Fork returns a Reader of the same source with its own buffer and error.
func (r *Reader) Fork() *Reader { return &Reader{IsLegacy: r.IsLegacy, source: r.source, size: r.size} }

// Size returns the length of the source.
func (r *Reader) Size() int64 { return r.size }

// Err returns the first error.
func (r *Reader) Err() error { return r.err }

// Fail records err, which may be nil, unless there is an earlier error.
func (r *Reader) Fail(err error) {
	if r.err == nil {
		r.err = err
	}
}

// Peek returns length bytes from offset. They are valid until the next call.
func (r *Reader) Peek(offset int64, length int) []byte {
	if offset < 0 || offset > r.size-int64(length) {
		r.Fail(NewInvalidError("the file is truncated: %d bytes are expected at offset %d, but its size is %d", length, offset, r.size))
	}
	if r.err == nil && (offset < r.bufferOffset || offset+int64(length) > r.bufferOffset+int64(len(r.buffer))) {
		count := int(min(int64(max(length, readerBufferBytes)), r.size-offset))
		if count > cap(r.buffer) {
			r.buffer = make([]byte, count)
		}
		r.buffer, r.bufferOffset = r.buffer[:count], offset
		r.Fail(ReadFull(r.source, r.buffer, offset))
	}
	if r.err != nil {
		return make([]byte, length)
	}
	return r.buffer[offset-r.bufferOffset:][:length]
}

// PeekUint returns the big-endian integer in length bytes, at most 8, from offset.
func (r *Reader) PeekUint(offset int64, length int) uint64 { return decodeUint(r.Peek(offset, length)) }

func decodeUint(data []byte) uint64 {
	var value uint64
	for _, next := range data {
		value = value<<8 | uint64(next)
	}
	return value
}

// CopyConfig returns a copy of the bytes [offset, end), which are limited to MaxConfigBytes.
func (r *Reader) CopyConfig(offset, end int64) []byte {
	if end-offset > MaxConfigBytes {
		r.Fail(NewTooLargeError(RemuxCommand, "the track header field at offset %d has %d bytes, expected at most %d", offset, end-offset, MaxConfigBytes))
		return nil
	}
	return append([]byte(nil), r.Peek(offset, int(end-offset))...)
}

// CopyTo fills destination from offset. Only a short range goes through the buffer.
func (r *Reader) CopyTo(destination []byte, offset int64) error {
	if len(destination) >= readerBufferBytes {
		return ReadFull(r.source, destination, offset)
	}
	copy(destination, r.Peek(offset, len(destination)))
	return r.err
}

// ReadFull fills buffer from offset.
func ReadFull(source io.ReaderAt, buffer []byte, offset int64) error {
	if count, err := source.ReadAt(buffer, offset); count < len(buffer) {
		return fmt.Errorf("read %d source bytes at offset %d: %w", len(buffer), offset, err)
	}
	return nil
}

// MemoryReserver is a source that bounds the memory for parsing it.
type MemoryReserver interface {
	// ReserveMemory precedes the allocation of byteCount more bytes for sample lists.
	ReserveMemory(byteCount int64) error
	// ReserveObjectMemory precedes the allocation of up to 5 temporary buffers of objectBytes each.
	ReserveObjectMemory(objectBytes int) error
}

// findReserver returns the source, or the archive that contains it, if that is a MemoryReserver.
func findReserver(source io.ReaderAt) (MemoryReserver, bool) {
	if section, isSection := source.(*io.SectionReader); isSection {
		source, _, _ = section.Outer()
	}
	reserver, found := source.(MemoryReserver)
	return reserver, found
}

// ReserveObjectMemory calls that method of the source's MemoryReserver, if it has one.
func ReserveObjectMemory(source io.ReaderAt, objectBytes int) error {
	if reserver, found := findReserver(source); found {
		return reserver.ReserveObjectMemory(objectBytes)
	}
	return nil
}

// ReserveSampleMemory precedes the allocation of count samples. It fails r if the source's MemoryReserver
// refuses. It reports whether r has no error.
func (r *Reader) ReserveSampleMemory(count int64) bool {
	const sampleBytes = 24
	if reserver, found := findReserver(r.source); found && r.err == nil {
		r.Fail(reserver.ReserveMemory(count * sampleBytes))
	}
	return r.err == nil
}
