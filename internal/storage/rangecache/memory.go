package rangecache

import (
	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/platform/buffer"
)

// With the memory of a real node, a granule is then about one window.
const memoryGranuleCount, memoryPiecesPerGranule = 1024, 16

// Free memory takes any range of a data fragment, so that its second request is already a hit.
var memoryThreshold = threshold{minRequests: -1, margin: 1.5}

// Memory is a cache in memory. It is safe for concurrent use, and deterministic.
type Memory struct {
	*policy[[]byte]
}

// NewMemory returns an empty cache.
func NewMemory(capacityBytes int64) *Memory {
	return &Memory{newPolicy(capacityBytes, memoryGranuleCount, 1, memoryPiecesPerGranule, func(piece[[]byte]) {})}
}

// Offer copies what is worth caching of consecutive blocks that have been read from a disk.
func (m *Memory) Offer(key video.CopyKey, offset int64, blocks ...[]byte) {
	for _, missing := range m.selectMissing(coverBlocks(key, offset, blocks), memoryThreshold) {
		m.insertPiece(piece[[]byte]{missing, missing.copyFrom(offset, blocks)})
	}
}

// Read returns nil unless the whole range is cached.
func (m *Memory) Read(key video.CopyKey, offset int64, length int) *buffer.Buffer {
	pieces := make([]piece[[]byte], 0, 4)
	if m.visitPrefix(newExtent(key, offset, length), func(cached piece[[]byte]) { pieces = append(pieces, cached) }) < max(length, 1) {
		return nil
	}
	data := buffer.Get(length)
	for _, cached := range pieces {
		start := max(offset, cached.start)
		copy(data.Bytes()[start-offset:], cached.value[start-cached.start:])
	}
	return data
}

// IsFull reports whether the cache is near its limit, which varies with the windows.
func (m *Memory) IsFull() bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.usedBytes > m.limitBytes/4*3
}
