package etcdadapter

import (
	"errors"
	"fmt"
	"io"
	"iter"

	bolt "go.etcd.io/bbolt"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"google.golang.org/protobuf/encoding/protowire"
)

// databaseSnapshot is a replica's writes at one moment, in revision order.
// Its readers yield only verified entries, and end early at damage.
type databaseSnapshot struct {
	io.Closer
	revisions *bolt.Cursor
	// Up to compacted each key occurs once, so only later revisions can supersede one.
	compacted mvcc.Revision
	// before and after enclose the moment of the snapshot.
	before, after checksumView
	damage        *damageReport
}

func (s *Server) openRevisions() databaseSnapshot { return s.database.Load().openRevisions() }

func (b *checkedBackend) openRevisions() databaseSnapshot {
	b.snapshotMutex.RLock()
	defer b.snapshotMutex.RUnlock()
	before := b.table.getView()
	snapshot := b.Snapshot()
	database := databaseSnapshot{Closer: snapshot, compacted: mvcc.Revision{Main: before.content.FinishedCompaction}, before: before, after: b.table.getView(), damage: b.damage}
	// etcd's snapshot embeds a bbolt transaction. Its own readers copy each range into new slices.
	transaction := snapshot.(interface{ Bucket([]byte) *bolt.Bucket })
	guardRead(b.damage.setCause, func() { database.revisions = transaction.Bucket(schema.Key.Name()).Cursor() })
	return database
}

// iterateFrom yields the encoded writes from the revision first on.
func (d databaseSnapshot) iterateFrom(first mvcc.Revision) iter.Seq2[mvcc.Revision, []byte] {
	return func(yield func(mvcc.Revision, []byte) bool) {
		move := func() (key, value []byte) { return d.revisions.Seek(mvcc.RevToBytes(first, mvcc.NewRevBytes())) }
		moveToNext, expected := d.revisions.Next, d.after.entries
		for index, _ := expected.findRevision(first); ; index, move = index+1, moveToNext {
			var key, value []byte
			var hash uint64
			guardRead(d.damage.setCause, func() {
				key, value = move()
				hash = hashEntry(key, value)
			})
			for index < len(expected) && expected[index].hash != hash && !expected[index].isPresent() {
				index++
			}
			switch {
			case key == nil && index >= len(d.before.entries):
				return
			case index == len(expected):
				d.damage.setCause(errors.New("an unknown entry follows the last revision"))
				return
			case expected[index].hash != hash || expected[index].isDeletedAfter(d.before.compactionCount):
				d.damage.setCause(newEntryError(expected[index].main))
				return
			case !yield(parseRevision(key), value):
				return
			}
		}
	}
}

// storedRevision is one write in the database.
type storedRevision struct {
	revision   mvcc.Revision
	key, value []byte
	version    uint64 // 1 when the write created the key, 0 when it deleted it
}

// recordIfRewritten updates newest, the last revisions of the keys that were written more than once.
func (s *storedRevision) recordIfRewritten(newest map[string]mvcc.Revision) {
	if _, isKnown := newest[string(s.key)]; isKnown || s.version != 1 {
		newest[string(s.key)] = s.revision
	}
}

// isCurrent reports whether the write holds its key's value.
func (s *storedRevision) isCurrent(newest map[string]mvcc.Revision) bool {
	last, isKnown := newest[string(s.key)]
	return s.version > 0 && (!isKnown || last == s.revision)
}

// parse reads the key, version and value of an encoded mvccpb.KeyValue without allocating.
func (s *storedRevision) parse(encoded []byte) error {
	for len(encoded) > 0 {
		number, wireType, tagLength := protowire.ConsumeTag(encoded)
		valueLength := protowire.ConsumeFieldValue(number, wireType, encoded[max(tagLength, 0):])
		if tagLength < 0 || valueLength < 0 {
			return fmt.Errorf("decode revision %d: %w", s.revision.Main, errors.Join(protowire.ParseError(tagLength), protowire.ParseError(valueLength)))
		}
		switch number {
		case keyField:
			s.key, _ = protowire.ConsumeBytes(encoded[tagLength:])
		case valueField:
			s.value, _ = protowire.ConsumeBytes(encoded[tagLength:])
		case versionField:
			s.version, _ = protowire.ConsumeVarint(encoded[tagLength:])
		}
		encoded = encoded[tagLength+valueLength:]
	}
	return nil
}
