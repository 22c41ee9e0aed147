// Package buffer provides pooled, reference-counted byte buffers.
package buffer

import (
	"fmt"
	"math/bits"
	"sync"
	"sync/atomic"
)

const (
	minCapacity = 512
	// Larger buffers bypass sync.Pool, which would keep one of each class for every processor.
	maxSmallCapacity = 64 << 10
	// Each doubling of the size has 1<<stepBits size classes, so at most 1/8 of a buffer is unused.
	stepBits = 3
)

const classCount = bits.UintSize << stepBits

var (
	smallBuffers [classCount]sync.Pool
	largeBuffers freeList
)

// Buffer is a byte slice that returns to a pool when its last reference is released. A Buffer
// that is never released is garbage collected.
type Buffer struct {
	data       []byte
	class      int
	references atomic.Int32
}

// Get returns a buffer of size bytes with one reference. Its content is undefined.
func Get(size int) *Buffer {
	class, capacity := classifySize(size)
	var buffer *Buffer
	if capacity > maxSmallCapacity {
		buffer = largeBuffers.take(class, capacity)
	} else {
		buffer, _ = smallBuffers[class].Get().(*Buffer)
	}
	if buffer == nil {
		buffer = &Buffer{data: make([]byte, capacity), class: class}
	}
	buffer.data = buffer.data[:size]
	buffer.references.Store(1)
	return buffer
}

// Copy returns a buffer with a copy of data.
func Copy(data []byte) *Buffer {
	buffer := Get(len(data))
	copy(buffer.data, data)
	return buffer
}

func classifySize(size int) (class, capacity int) {
	last := max(size, minCapacity) - 1
	shift := bits.Len(uint(last)) - 1 - stepBits
	return shift<<stepBits + last>>shift, (last>>shift + 1) << shift
}

// Bytes returns the content, which is valid while the caller holds a reference.
func (b *Buffer) Bytes() []byte { return b.data }

// Capacity returns the number of bytes that the buffer occupies in memory.
func (b *Buffer) Capacity() int { return cap(b.data) }

// Truncate shortens the content to size bytes. It must not run concurrently with Bytes.
func (b *Buffer) Truncate(size int) { b.data = b.data[:size:cap(b.data)] }

// Retain adds a reference. The caller must already hold one.
func (b *Buffer) Retain() {
	if count := b.references.Add(1); count < 2 {
		panic(fmt.Sprintf("buffer: Retain of a released buffer: reference count %d", count))
	}
}

// Release removes a reference. It does nothing if b is nil.
func (b *Buffer) Release() {
	if b == nil {
		return
	}
	switch count := b.references.Add(-1); {
	case count == 0 && b.Capacity() > maxSmallCapacity:
		largeBuffers.put(b)
	case count == 0:
		smallBuffers[b.class].Put(b)
	case count < 0:
		panic(fmt.Sprintf("buffer: Release of a released buffer: reference count %d", count))
	}
}
