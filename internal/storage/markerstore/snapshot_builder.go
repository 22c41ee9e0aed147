package markerstore

import (
	"github.com/zeebo/xxh3"

	"github.com/sovira/vodstore/internal/format/video"
)

const chunkBytes = 64 << 10

// snapshotBuilder packs markers into the chunks of a snapshot.
type snapshotBuilder struct {
	snapshot *snapshot
	// byContent has the markers of addDistinctMarker, by their hash without WrittenAt.
	byContent map[xxh3.Uint128]addedMarker
	buffer    []byte
}

type addedMarker struct {
	packed    []byte // within its chunk
	writtenAt int64
}

func newSnapshotBuilder(target *snapshot) *snapshotBuilder {
	return &snapshotBuilder{snapshot: target, byContent: map[xxh3.Uint128]addedMarker{}}
}

// packMarker returns bytes that the next call overwrites.
func (b *snapshotBuilder) packMarker(marker *video.Marker) []byte {
	b.buffer = marker.AppendPacked(b.buffer[:0])
	return b.buffer
}

func (b *snapshotBuilder) addMarker(marker *video.Marker) { b.addPacked(b.packMarker(marker)) }

// addPacked returns the copy of packed. A chunk never grows beyond its capacity, so the copy stays in place.
func (b *snapshotBuilder) addPacked(packed []byte) []byte {
	chunks := b.snapshot.chunks
	if len(chunks) == 0 || len(chunks[len(chunks)-1])+len(packed) > chunkBytes {
		chunks = append(chunks, make([]byte, 0, max(chunkBytes, len(packed))))
	}
	last := append(chunks[len(chunks)-1], packed...)
	chunks[len(chunks)-1] = last
	b.snapshot.chunks = chunks
	b.snapshot.markerCount++
	return last[len(last)-len(packed):]
}

// addDistinctMarker keeps only the latest of equal markers, as a compaction would.
func (b *snapshotBuilder) addDistinctMarker(marker *video.Marker) {
	content := *marker
	content.WrittenAt = 0
	hash := xxh3.Hash128(b.packMarker(&content))
	added, isRepeated := b.byContent[hash]
	if isRepeated && marker.WrittenAt <= added.writtenAt {
		return
	}
	if packed := b.packMarker(marker); len(packed) == len(added.packed) {
		copy(added.packed, packed)
	} else {
		added.packed = b.addPacked(packed)
	}
	b.byContent[hash] = addedMarker{added.packed, marker.WrittenAt}
}
