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

// findDatabase returns the path of the database for a log whose last snapshot entry has snapshotIndex.
// After a crash, a Raft snapshot may be in the log and not yet in place of the database.
func (f *Files) findDatabase(snapshotIndex uint64) string {
	if receivedPath, err := snap.New(zap.NewNop(), datadir.ToSnapDir(f.Directory)).DBFilePath(snapshotIndex); err == nil {
		return receivedPath
	}
	return datadir.ToBackendFileName(f.Directory)
}

// prepareStart is prepareDatabase for the replica's own database.
func (f *Files) prepareStart(committed *control.ShardConfiguration) (*databaseContent, error) {
	snapshots, err := wal.ValidSnapshotEntries(zap.NewNop(), datadir.ToWALDir(f.Directory))
	if err != nil || len(snapshots) == 0 {
		return nil, cmp.Or(err, errors.New("the log has no snapshot entry"))
	}
	path, snapshotIndex := datadir.ToBackendFileName(f.Directory), snapshots[len(snapshots)-1].GetIndex()
	if receivedPath := f.findDatabase(snapshotIndex); receivedPath != path {
		if err := os.Rename(receivedPath, path); err != nil {
			return nil, err
		}
	}
	return f.prepareDatabase(path, snapshotIndex, committed)
}

// openDatabase verifies the database at path, or creates it.
func (f *Files) openDatabase(path string) (database *checkedBackend, content *databaseContent, err error) {
	content = &databaseContent{}
	if fileutil.Exist(path) {
		if content, err = f.verifyFile(path); err != nil {
			return nil, nil, err
		}
	}
	unchecked := backend.NewDefaultBackend(zap.NewNop(), path)
	// Each commit of a checkedBackend uses these buckets, and a timer may start one at any moment.
	schema.NewMembershipBackend(zap.NewNop(), unchecked).MustCreateBackendBuckets()
	schema.CreateMetaBucket(unchecked.BatchTx())
	return newCheckedBackend(unchecked, &content.table, &damageReport{}), content, nil
}

// prepareDatabase is openDatabase for one that etcd loads next. It rewrites what the checksum does not
// cover, including the members' current addresses. A stale root page can give a valid earlier database,
// so it must have applied minIndex. committed may be nil. It replaces an older configuration, so that all
// candidates count the same majority; the log's earlier changes then have no effect.
func (f *Files) prepareDatabase(path string, minIndex uint64, committed *control.ShardConfiguration) (*databaseContent, error) {
	database, content, err := f.openDatabase(path)
	if err != nil {
		return nil, err
	}
	if content.applied.Index < minIndex {
		return nil, errors.Join(&DamageError{fmt.Errorf("its applied index is %d, expected at least %d", content.applied.Index, minIndex)}, database.Close())
	}
	configuration := f.newConfiguration(&content.members)
	if committed != nil && committed.CountSteps() > configuration.CountSteps() {
		configuration = committed
	}
	if configuration.FindReplica(f.name) == nil {
		return nil, errors.Join(ErrRemoved, database.Close())
	} else if content.members, err = f.saveMembers(database, content.members, configuration); err != nil {
		return nil, errors.Join(err, database.Close())
	}
	members := schema.NewMembershipBackend(zap.NewNop(), database)
	members.MustSaveClusterVersionToBackend(&version.V3_7)
	transaction := database.BatchTx()
	transaction.LockOutsideApply()
	if content.applied.IsZero() {
		content.applied = initialPosition
		schema.UnsafeUpdateConsistentIndexForce(transaction, initialPosition.Index, initialPosition.Term)
	}
	schema.UnsafeSetStorageVersion(transaction, &version.V3_7)
	transaction.Unlock()
	finishCompaction(database)
	return content, errors.Join(database.Close(), database.damage.getError())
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
