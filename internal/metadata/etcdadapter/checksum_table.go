package etcdadapter

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"
	"sort"
	"sync"
	"sync/atomic"

	"github.com/zeebo/xxh3"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"go.etcd.io/etcd/server/v3/storage/schema"
)

// revisionBytes is the length of an encoded revision. A deletion's key has one more byte.
const revisionBytes = 17

// parseRevision returns the zero revision for invalid input, on which mvcc.BytesToRev panics.
func parseRevision(encoded []byte) mvcc.Revision {
	if (len(encoded) != revisionBytes && len(encoded) != revisionBytes+1) || encoded[8] != '_' || encoded[0]|encoded[9] != 0 {
		return mvcc.Revision{}
	}
	return mvcc.Revision{Main: int64(binary.BigEndian.Uint64(encoded)), Sub: int64(binary.BigEndian.Uint64(encoded[9:]))}
}

func hashEntry(key, value []byte) uint64 { return xxh3.HashSeed(value, xxh3.Hash(key)) }

// entryChecksum describes one entry of etcd's key bucket, which is never overwritten.
type entryChecksum struct {
	main      int64
	sub       int32
	deletedBy uint32 // the number of the compaction that has deleted it, from 1; accessed atomically
	hash      uint64
}

func (c *entryChecksum) isPresent() bool { return atomic.LoadUint32(&c.deletedBy) == 0 }

// isDeletedAfter reports whether one of the first compactionCount compactions has deleted the entry.
func (c *entryChecksum) isDeletedAfter(compactionCount uint32) bool {
	return !c.isPresent() && atomic.LoadUint32(&c.deletedBy) <= compactionCount
}

// checksumList is sorted by revision. Later changes of the table only set deletedBy in it.
type checksumList []entryChecksum

// findRevision returns the index of the first entry at or after revision.
func (l checksumList) findRevision(revision mvcc.Revision) (index int, isFound bool) {
	return sort.Find(len(l), func(index int) int {
		return cmp.Or(cmp.Compare(revision.Main, l[index].main), cmp.Compare(revision.Sub, int64(l[index].sub)))
	})
}

func (l checksumList) containsEntry(key, value []byte) bool {
	index, isFound := l.findRevision(parseRevision(key))
	return isFound && l[index].hash == hashEntry(key, value)
}

// checksumTable is what the key bucket must contain. It is in memory, at 24 bytes an entry, so that
// it also reveals a stale page, whose entries would match checksums stored beside them.
type checksumTable struct {
	mutex sync.RWMutex
	checksumView
	deletedCount int
}

// checksumView is a checksumTable at one moment.
type checksumView struct {
	entries         checksumList
	content         contentChecksum
	compactionCount uint32 // of those that have finished
}

// contentChecksum summarizes the key bucket.
type contentChecksum struct {
	Sum uint64 `json:"sum"` // of hashEntry over all entries
	// The revisions up to which the last compaction was requested, and is complete.
	ScheduledCompaction int64 `json:"scheduled_compaction"`
	FinishedCompaction  int64 `json:"finished_compaction"`
}

func (t *checksumTable) getView() checksumView {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	return t.checksumView
}

// recordPut takes an entry of any bucket. Those of the key bucket must come in revision order.
func (t *checksumTable) recordPut(bucket, key, value []byte) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	switch isMeta := bytes.Equal(bucket, schema.Meta.Name()); {
	case bytes.Equal(bucket, schema.Key.Name()):
		revision, hash := parseRevision(key), hashEntry(key, value)
		t.entries = append(t.entries, entryChecksum{main: revision.Main, sub: int32(revision.Sub), hash: hash})
		t.content.Sum += hash
	case isMeta && bytes.Equal(key, schema.ScheduledCompactKeyName):
		t.content.ScheduledCompaction = parseRevision(value).Main
	case isMeta && bytes.Equal(key, schema.FinishedCompactKeyName):
		t.content.FinishedCompaction = parseRevision(value).Main
		t.compactionCount++
	}
}

func (t *checksumTable) recordDelete(key []byte) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if index, isFound := t.entries.findRevision(parseRevision(key)); isFound && atomic.CompareAndSwapUint32(&t.entries[index].deletedBy, 0, t.compactionCount+1) {
		t.content.Sum -= t.entries[index].hash
		t.deletedCount++
	}
}

// discardDeleted frees the memory of the entries that compactions have deleted.
func (t *checksumTable) discardDeleted() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.deletedCount > len(t.entries)/4 {
		t.entries, t.deletedCount = slices.DeleteFunc(slices.Clone(t.entries), func(entry entryChecksum) bool { return !entry.isPresent() }), 0
	}
}
