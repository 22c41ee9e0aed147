package etcdadapter

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"time"

	"go.etcd.io/etcd/api/v3/version"
	"go.etcd.io/etcd/client/pkg/v3/fileutil"
	"go.etcd.io/etcd/pkg/v3/traceutil"
	"go.etcd.io/etcd/server/v3/etcdserver/api/snap"
	"go.etcd.io/etcd/server/v3/lease"
	"go.etcd.io/etcd/server/v3/storage/backend"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.uber.org/zap"

	"github.com/sovira/vodstore/internal/rpc/control"
)

// prepareStart returns the checksums of the database that etcd will load, or a *DamageError.
func (f *Files) prepareStart() (*checksumTable, error) {
	snapshots, err := wal.ValidSnapshotEntries(zap.NewNop(), datadir.ToWALDir(f.Directory))
	if err != nil || len(snapshots) == 0 {
		return nil, cmp.Or(err, errors.New("the log has no snapshot entry"))
	}
	path, snapshotIndex := datadir.ToBackendFileName(f.Directory), snapshots[len(snapshots)-1].GetIndex()
	// After a crash, a Raft snapshot may be in the log and not yet in place of the database.
	if receivedPath, err := snap.New(zap.NewNop(), datadir.ToSnapDir(f.Directory)).DBFilePath(snapshotIndex); err == nil {
		if err := os.Rename(receivedPath, path); err != nil {
			return nil, err
		}
	}
	table, _, err := f.prepareDatabase(path, snapshotIndex)
	return table, err
}

// openDatabase verifies the database at path, or creates it. It also returns the position of the last
// entry that the database has applied.
func (f *Files) openDatabase(path string) (database *checkedBackend, applied control.LogPosition, err error) {
	table := &checksumTable{}
	if fileutil.Exist(path) {
		if table, applied, err = f.verifyFile(path); err != nil {
			return nil, applied, err
		}
	}
	unchecked := backend.NewDefaultBackend(zap.NewNop(), path)
	// Each commit of a checkedBackend uses these buckets, and a timer may start one at any moment.
	schema.NewMembershipBackend(zap.NewNop(), unchecked).MustCreateBackendBuckets()
	schema.CreateMetaBucket(unchecked.BatchTx())
	return newCheckedBackend(unchecked, f, table, &damageReport{}), applied, nil
}

// prepareDatabase is openDatabase for one that etcd loads next. It rewrites what the checksum does not
// cover, including the members' current addresses. A stale root page can give a valid earlier database,
// so it must have applied minIndex.
func (f *Files) prepareDatabase(path string, minIndex uint64) (*checksumTable, control.LogPosition, error) {
	database, applied, err := f.openDatabase(path)
	if err != nil {
		return nil, applied, err
	}
	if applied.Index < minIndex {
		return nil, applied, errors.Join(&DamageError{fmt.Errorf("its applied index is %d, expected at least %d", applied.Index, minIndex)}, database.Close())
	}
	members := schema.NewMembershipBackend(zap.NewNop(), database)
	for _, member := range f.members {
		members.MustSaveMemberToBackend(member)
	}
	members.MustSaveClusterVersionToBackend(&version.V3_7)
	transaction := database.BatchTx()
	transaction.LockOutsideApply()
	if applied.IsZero() {
		applied = initialPosition
		schema.UnsafeUpdateConsistentIndexForce(transaction, applied.Index, applied.Term)
	}
	schema.MustUnsafeSaveConfStateToBackend(zap.NewNop(), transaction, f.getConfState())
	schema.UnsafeSetStorageVersion(transaction, &version.V3_7)
	transaction.Unlock()
	finishCompaction(database)
	return database.table, applied, errors.Join(database.Close(), database.damage.getError())
}

// finishCompaction completes an interrupted compaction, which etcd would resume before installChecks.
func finishCompaction(database *checkedBackend) {
	if content := database.table.getView().content; content.ScheduledCompaction > content.FinishedCompaction {
		store := loadStore(database)
		defer store.Close()
		// The store has resumed it. A second request gets ErrCompacted, and ends after the first.
		finished, _ := store.Compact(traceutil.TODO(), content.ScheduledCompaction)
		<-finished
	}
}

func loadStore(database backend.Backend) mvcc.KV {
	return mvcc.NewStore(zap.NewNop(), database, &lease.FakeLessor{}, mvcc.StoreConfig{CompactionBatchLimit: 100_000, CompactionSleepInterval: time.Nanosecond})
}
