package etcdadapter

import (
	"errors"
	"fmt"
	"io"
	"iter"

	bolt "go.etcd.io/bbolt"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"google.golang.org/protobuf/encoding/protowire"
)

// databaseSnapshot is a replica's writes at one moment, in revision order.
type databaseSnapshot struct {
	io.Closer
	revisions *bolt.Cursor
	// Up to compacted each key occurs once, so only later revisions can supersede one.
	compacted mvcc.Revision
}

func openSnapshot(server *etcdserver.EtcdServer) databaseSnapshot {
	snapshot := server.Backend().Snapshot()
	// etcd's snapshot embeds a bbolt transaction. Its own readers copy each range into new slices.
	transaction := snapshot.(interface{ Bucket([]byte) *bolt.Bucket })
	database := databaseSnapshot{Closer: snapshot, revisions: transaction.Bucket(schema.Key.Name()).Cursor()}
	if encoded := transaction.Bucket(schema.Meta.Name()).Get(schema.FinishedCompactKeyName); encoded != nil {
		database.compacted = mvcc.BytesToRev(encoded)
	}
	return database
}

// seekRevision moves to the first write at or after revision.
func seekRevision(revisions *bolt.Cursor, revision mvcc.Revision) (key, value []byte) {
	return revisions.Seek(mvcc.RevToBytes(revision, mvcc.NewRevBytes()))
}

// iterateFrom yields the encoded writes from the revision firstMain on.
func (d databaseSnapshot) iterateFrom(firstMain int64) iter.Seq2[mvcc.Revision, []byte] {
	return func(yield func(mvcc.Revision, []byte) bool) {
		key, value := seekRevision(d.revisions, mvcc.Revision{Main: firstMain})
		for key != nil && yield(mvcc.BytesToRev(key), value) {
			key, value = d.revisions.Next()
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
