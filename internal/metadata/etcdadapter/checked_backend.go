package etcdadapter

import (
	"bytes"
	"fmt"
	"runtime/debug"
	"sync"
	"sync/atomic"

	bolt "go.etcd.io/bbolt"
	"go.etcd.io/etcd/server/v3/storage/backend"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"go.uber.org/zap"
	"go.uber.org/zap/zapcore"
)

// checkedBackend lies between etcd's key-value store and its database, which has no checksums. It
// verifies each entry that is read, for a client or for a transaction's condition, so that a damaged
// disk stops a replica and does not change its answers. See journal/bugs/diverged_member_loses_uploads.md.
type checkedBackend struct {
	backend.Backend
	table  *checksumTable
	damage *damageReport
	// discardsCommits is set once a write has met damage, because its result may be wrong under a valid checksum.
	// The next start verifies the database and, if the damage was transient, applies the Raft entries again.
	discardsCommits atomic.Bool
	// divergence is a difference from the other members. It is stored, because no verification would find it again.
	divergence damageReport
	etcdHooks  backend.Hooks // nil unless a server uses the database
	// snapshotMutex keeps the table's deleted entries while a snapshot that may hold them is opened.
	snapshotMutex sync.RWMutex
}

// damageReport holds the first damage that a replica has found.
type damageReport struct{ cause atomic.Pointer[error] }

func (r *damageReport) setCause(cause error) { r.cause.CompareAndSwap(nil, &cause) }

// getError returns nil or a *DamageError.
func (r *damageReport) getError() error {
	if cause := r.cause.Load(); cause != nil {
		return &DamageError{*cause}
	}
	return nil
}

// guardRead calls read, in which bbolt panics if a page is invalid or unreadable.
func guardRead(reportDamage func(error), read func()) {
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() {
		if cause := recover(); cause != nil {
			reportDamage(fmt.Errorf("read a page: %v", cause))
		}
	}()
	read()
}

// absentBucketHook turns etcd's exit at a root page without a bucket into a panic, for guardRead.
type absentBucketHook struct{}

func (absentBucketHook) OnWrite(entry *zapcore.CheckedEntry, fields []zapcore.Field) {
	if entry.Message == "failed to find a bucket" {
		panic(entry.Message)
	}
	zapcore.WriteThenFatal.OnWrite(entry, fields)
}

// newCheckedBackend makes each later commit of database store the checksum of table.
func newCheckedBackend(database backend.Backend, table *checksumTable, damage *damageReport) *checkedBackend {
	checked := &checkedBackend{Backend: database, table: table, damage: damage}
	database.BatchTx().LockOutsideApply()
	defer database.BatchTx().Unlock()
	hooks := getPrivateField[backend.Hooks](database, "hooks")
	checked.etcdHooks, *hooks = *hooks, checked
	logger := getPrivateField[*zap.Logger](database, "lg")
	*logger = (*logger).WithOptions(zap.WithFatalHook(absentBucketHook{}))
	return checked
}

func (b *checkedBackend) OnPreCommitUnsafe(transaction backend.UnsafeReadWriter) {
	if !b.discardsCommits.Load() {
		guardRead(b.reportApplyDamage, func() { b.putChecksum(transaction) })
	}
	if b.discardsCommits.Load() {
		// Without a transaction, etcd commits nothing and begins the next one.
		if pending := getPrivateField[*bolt.Tx](transaction, "tx"); *pending != nil {
			_ = (*pending).Rollback() // It fails only for a closed transaction.
			*pending = nil
		}
	}
}

func (b *checkedBackend) putChecksum(transaction backend.UnsafeReadWriter) {
	if pending := *getPrivateField[*bolt.Tx](transaction, "tx"); pending != nil {
		newPathChecker(pending).checkRange(openCheckedBucket(pending, schema.Meta.Name()), nil, []byte{0xff}, 0)
		newPathChecker(pending).checkRange(openCheckedBucket(pending, schema.Members.Name()), nil, []byte{0xff}, 0)
	}
	if b.etcdHooks != nil {
		b.etcdHooks.OnPreCommitUnsafe(transaction)
	}
	checksum := storedChecksum{contentChecksum: b.table.getView().content}
	checksum.Applied.Index, checksum.Applied.Term = schema.UnsafeReadConsistentIndex(transaction)
	if cause := b.divergence.cause.Load(); cause != nil {
		checksum.Damage = (*cause).Error()
	}
	if err := storeChecksum(transaction, &checksum); err != nil {
		b.reportApplyDamage(err)
	}
}

func (b *checkedBackend) reportApplyDamage(cause error) {
	b.discardsCommits.Store(true)
	b.damage.setCause(cause)
}

// ReadTx evaluates the conditions of writes.
func (b *checkedBackend) ReadTx() backend.ReadTx {
	return &checkedReadTx{ReadTx: b.Backend.ReadTx(), database: b, reportDamage: b.reportApplyDamage}
}

func (b *checkedBackend) ConcurrentReadTx() backend.ReadTx {
	return &checkedReadTx{ReadTx: b.Backend.ConcurrentReadTx(), database: b, reportDamage: b.damage.setCause}
}

func (b *checkedBackend) BatchTx() backend.BatchTx { return checkedBatchTx{b.Backend.BatchTx(), b} }

// readRange has no way to return an error, and etcd ends the process if a single key is absent. So
// damage gives an empty entry, and the Server withholds every response from then on.
func (b *checkedBackend) readRange(reader backend.UnsafeReader, checkPages func(), reportDamage func(error), bucket backend.Bucket, key, endKey []byte, limit int64) (keys, values [][]byte) {
	readEntries := func() {
		checkPages()
		keys, values = reader.UnsafeRange(bucket, key, endKey, limit)
	}
	if bucket.ID() != schema.Key.ID() {
		guardRead(reportDamage, readEntries)
		return keys, values
	}
	isIntact := false
	guardRead(reportDamage, func() {
		readEntries()
		expected := b.table.getView().entries
		for index := range keys {
			// The mapped page may be read from the disk again after the check.
			if values[index] = bytes.Clone(values[index]); !expected.containsEntry(keys[index], values[index]) {
				key = bytes.Clone(keys[index])
				return
			}
		}
		isIntact = endKey != nil || len(keys) == 1
	})
	if isIntact {
		return keys, values
	}
	reportDamage(newEntryError(parseRevision(key).Main))
	if endKey != nil {
		return nil, nil
	}
	return [][]byte{key}, [][]byte{nil}
}

func newEntryError(revision int64) error {
	return fmt.Errorf("an entry of revision %d is absent or differs from its checksum", revision)
}

type checkedReadTx struct {
	backend.ReadTx
	database     *checkedBackend
	reportDamage func(error)
	openedBucket backend.Bucket // the last one, or nil
	openedPages  *bolt.Bucket   // of openedBucket, or nil
	paths        pathChecker    // of openedPages
}

// openBucket fills etcd's cache of buckets, which would keep its mutex locked if the root page is invalid.
func (t *checkedReadTx) openBucket(bucket backend.Bucket) {
	mutex, buckets := *getPrivateField[*sync.RWMutex](t.ReadTx, "baseReadTx", "txMu"), *getPrivateField[map[backend.BucketID]*bolt.Bucket](t.ReadTx, "baseReadTx", "buckets")
	mutex.Lock()
	defer mutex.Unlock()
	if _, isCached := buckets[bucket.ID()]; !isCached {
		var opened *bolt.Bucket // etcd reads nil as an empty bucket.
		transaction := *getPrivateField[*bolt.Tx](t.ReadTx, "baseReadTx", "tx")
		guardRead(t.reportDamage, func() { opened = openCheckedBucket(transaction, bucket.Name()) })
		buckets[bucket.ID()] = opened
	}
	if t.openedBucket, t.openedPages = bucket, buckets[bucket.ID()]; t.openedPages != nil {
		t.paths = newPathChecker(t.openedPages.Tx())
	}
}

func (t *checkedReadTx) UnsafeRange(bucket backend.Bucket, key, endKey []byte, limit int64) (keys, values [][]byte) {
	if t.openedBucket == nil || t.openedBucket.ID() != bucket.ID() {
		t.openBucket(bucket)
	}
	return t.database.readRange(t.ReadTx, func() { t.paths.checkRange(t.openedPages, key, endKey, limit) }, t.reportDamage, bucket, key, endKey, limit)
}

type checkedBatchTx struct {
	backend.BatchTx
	database *checkedBackend
}

func (t checkedBatchTx) UnsafeRange(bucket backend.Bucket, key, endKey []byte, limit int64) (keys, values [][]byte) {
	checkPages := func() {
		newPathChecker(t.getTransaction()).checkRange(openCheckedBucket(t.getTransaction(), bucket.Name()), key, endKey, limit)
	}
	return t.database.readRange(t.BatchTx, checkPages, t.database.reportApplyDamage, bucket, key, endKey, limit)
}

func (t checkedBatchTx) getTransaction() *bolt.Tx { return *getPrivateField[*bolt.Tx](t.BatchTx, "tx") }

// guardWrite is guardRead for a change of key.
func (t checkedBatchTx) guardWrite(bucket backend.Bucket, key []byte, write func()) {
	guardRead(t.database.reportApplyDamage, func() {
		checkWritePath(t.getTransaction(), bucket.Name(), key)
		write()
	})
}

func (t checkedBatchTx) UnsafePut(bucket backend.Bucket, key, value []byte) {
	t.database.table.recordPut(bucket.Name(), key, value)
	t.guardWrite(bucket, key, func() { t.BatchTx.UnsafePut(bucket, key, value) })
}

func (t checkedBatchTx) UnsafeSeqPut(bucket backend.Bucket, key, value []byte) {
	t.database.table.recordPut(bucket.Name(), key, value)
	t.guardWrite(bucket, key, func() { t.BatchTx.UnsafeSeqPut(bucket, key, value) })
}

func (t checkedBatchTx) UnsafeDelete(bucket backend.Bucket, key []byte) {
	if bucket.ID() == schema.Key.ID() {
		t.database.table.recordDelete(key)
	}
	t.guardWrite(bucket, key, func() { t.BatchTx.UnsafeDelete(bucket, key) })
}
