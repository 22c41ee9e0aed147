package fragmentstore

import (
	"encoding/binary"

	"github.com/sovira/vodstore/internal/video"
)

// packedKey and entry have no padding, so a slot of the index takes 32 bytes.
type packedKey [25]byte

func packKey(key video.CopyKey) (packed packedKey) {
	copy(packed[:], key.Version[:])
	packed[16] = key.Fragment
	binary.LittleEndian.PutUint64(packed[17:], uint64(key.ID))
	return packed
}

func (p packedKey) unpack() video.CopyKey {
	return video.CopyKey{Version: video.Version(p[:16]), Fragment: p[16], ID: video.CopyID(binary.LittleEndian.Uint64(p[17:]))}
}

// entry locates a copy.
type entry struct {
	size      [5]byte
	diskIndex uint8
	// generation distinguishes successive files of one key, so that what was observed of the
	// earlier file is not applied to the later one.
	generation uint8
}

func (e entry) getSize() int64 {
	return int64(binary.LittleEndian.Uint32(e.size[:])) | int64(e.size[4])<<32
}

// index maps keys to files.
type index struct {
	entries     map[packedKey]entry
	storedBytes int64
	generation  uint8
}

func (i *index) get(key video.CopyKey) (entry, bool) {
	found, exists := i.entries[packKey(key)]
	return found, exists
}

// isCurrent reports whether observed is still the entry of key.
func (i *index) isCurrent(key video.CopyKey, observed entry) bool {
	current, exists := i.get(key)
	return exists && current == observed
}

func (i *index) put(key video.CopyKey, diskIndex int, size int64) {
	previous, _ := i.get(key)
	if i.generation++; i.generation == previous.generation {
		i.generation++
	}
	added := entry{diskIndex: uint8(diskIndex), generation: i.generation}
	binary.LittleEndian.PutUint32(added.size[:], uint32(size))
	added.size[4] = byte(size >> 32)
	i.entries[packKey(key)] = added
	i.storedBytes += size - previous.getSize()
}

func (i *index) remove(key video.CopyKey) {
	previous, _ := i.get(key)
	i.storedBytes -= previous.getSize()
	delete(i.entries, packKey(key))
}

// tombstoneGenerationSize is the least number of recently deleted keys that are remembered.
const tombstoneGenerationSize = 1 << 16

// tombstones is a bounded set of deleted keys.
type tombstones struct {
	recent, older map[packedKey]struct{}
}

func (t *tombstones) add(key video.CopyKey) {
	if t.recent == nil || len(t.recent) >= tombstoneGenerationSize {
		t.recent, t.older = map[packedKey]struct{}{}, t.recent
	}
	t.recent[packKey(key)] = struct{}{}
}

func (t *tombstones) contains(key video.CopyKey) bool {
	_, isRecent := t.recent[packKey(key)]
	_, isOlder := t.older[packKey(key)]
	return isRecent || isOlder
}
