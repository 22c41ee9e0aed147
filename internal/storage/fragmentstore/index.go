package fragmentstore

import (
	"bytes"
	"encoding/binary"
	"math"
	"slices"
	"sort"

	"github.com/sovira/vodstore/internal/format/video"
)

// packedKey and entry have no padding, so a record of the index takes 34 bytes.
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

type record struct {
	key     packedKey
	entry   entry
	address uint16 // see LocateAddress
}

const indexBucketCount = 1024

// index maps keys to files. Versions are random, so their first bits spread the records evenly
// over sorted buckets, which take half the memory of a map. The zero value is empty.
type index struct {
	buckets [indexBucketCount][]record
	count   int
	// byDisk is indexed by entry.diskIndex.
	byDisk     [math.MaxUint8 + 1]diskUsage
	generation uint8
}

type diskUsage struct {
	copyCount   int
	storedBytes int64
	// replicaBytes is the part of storedBytes in read replicas.
	replicaBytes int64
	replicaCount int
}

// addUsage counts the file of stored once more, or once less if sign is -1.
func (i *index) addUsage(stored record, sign int) {
	byteCount, usage := int64(sign)*stored.entry.getSize(), &i.byDisk[stored.entry.diskIndex]
	i.count += sign
	usage.copyCount, usage.storedBytes = usage.copyCount+sign, usage.storedBytes+byteCount
	if stored.key.unpack().IsReplica() {
		usage.replicaBytes += byteCount
		usage.replicaCount += sign
	}
}

// search returns the bucket of key, and the position at which key is or belongs.
func (i *index) search(key packedKey) (bucket *[]record, position int, found bool) {
	bucket = &i.buckets[binary.LittleEndian.Uint16(key[:])%indexBucketCount]
	records := *bucket
	position, found = sort.Find(len(records), func(index int) int { return bytes.Compare(key[:], records[index].key[:]) })
	return bucket, position, found
}

func (i *index) get(key video.CopyKey) (entry, bool) {
	if bucket, position, found := i.search(packKey(key)); found {
		return (*bucket)[position].entry, true
	}
	return entry{}, false
}

// GetFileSize returns the size of a copy's file. It performs no I/O.
func (s *Store) GetFileSize(key video.CopyKey) (size int64, found bool) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	entry, found := s.index.get(key)
	return entry.getSize(), found
}

// ListVersionCopies returns the keys of a version's copies. It performs no I/O.
func (s *Store) ListVersionCopies(version video.Version) (keys []video.CopyKey) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	bucket, position, _ := s.index.search(packKey(video.CopyKey{Version: version}))
	for _, stored := range (*bucket)[position:] {
		key := stored.key.unpack()
		if key.Version != version {
			break
		}
		keys = append(keys, key)
	}
	return keys
}

// isCurrent reports whether observed is still the entry of key.
func (i *index) isCurrent(key video.CopyKey, observed entry) bool {
	current, exists := i.get(key)
	return exists && current == observed
}

func (i *index) put(key video.CopyKey, diskIndex int, size int64) {
	bucket, position, found := i.search(packKey(key))
	if found {
		i.addUsage((*bucket)[position], -1)
	} else {
		if length := len(*bucket); length == cap(*bucket) {
			*bucket = append(make([]record, 0, length+length/8+4), *bucket...) // append would double it.
		}
		*bucket = slices.Insert(*bucket, position, record{key: packKey(key)})
	}
	(*bucket)[position].address = 0
	updated := &(*bucket)[position].entry
	if i.generation++; i.generation == updated.generation {
		i.generation++
	}
	updated.diskIndex, updated.generation, updated.size[4] = uint8(diskIndex), i.generation, byte(size>>32)
	binary.LittleEndian.PutUint32(updated.size[:], uint32(size))
	i.addUsage((*bucket)[position], 1)
}

func (i *index) remove(key video.CopyKey) {
	if bucket, position, found := i.search(packKey(key)); found {
		i.addUsage((*bucket)[position], -1)
		*bucket = slices.Delete(*bucket, position, position+1)
	}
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

func (t *tombstones) remove(key video.CopyKey) {
	delete(t.recent, packKey(key))
	delete(t.older, packKey(key))
}

func (t *tombstones) contains(key video.CopyKey) bool {
	_, isRecent := t.recent[packKey(key)]
	_, isOlder := t.older[packKey(key)]
	return isRecent || isOlder
}
