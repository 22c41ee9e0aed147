package etcdadapter

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"

	bolt "go.etcd.io/bbolt"
	"go.etcd.io/etcd/pkg/v3/traceutil"
	"go.etcd.io/etcd/server/v3/storage/backend"
	"go.etcd.io/etcd/server/v3/storage/mvcc"

	"github.com/sovira/vodstore/internal/rpc/control"
)

// installChecks puts a checkedBackend below the key-value store of a server that has not started.
func (s *Server) installChecks(table *checksumTable) {
	checked, store := newCheckedBackend(s.etcd.Backend(), table, &s.damage), s.etcd.KV()
	s.database.Store(checked)
	*getPrivateField[backend.Backend](store, "store", "b") = checked
	*getPrivateField[mvcc.WatchableKV](s.etcd, "kv") = checkedStore{store, s}
	s.replaceServerBackend(checked)
}

// replaceServerBackend guards the reads outside the store, such as the periodic one of the storage version.
func (s *Server) replaceServerBackend(checked *checkedBackend) {
	mutex := getPrivateField[sync.RWMutex](s.etcd, "bemu")
	mutex.Lock()
	defer mutex.Unlock()
	*getPrivateField[backend.Backend](s.etcd, "be") = checked
}

// checkedStore keeps the checks when a Raft snapshot replaces the database.
type checkedStore struct {
	mvcc.WatchableKV
	server *Server
}

// Write completes Restore, after which etcd sets its own backend. Only this goroutine reads that field without its mutex.
func (c checkedStore) Write(trace *traceutil.Trace) mvcc.TxnWrite {
	if checked := c.server.database.Load(); c.server.etcd.Backend() == checked.Backend {
		c.server.replaceServerBackend(checked)
	}
	return c.WatchableKV.Write(trace)
}

func (c checkedStore) Restore(database backend.Backend) error {
	table, err := c.server.verifyBackend(context.Background(), database)
	if err != nil {
		return err
	}
	checked := newCheckedBackend(database, table, &c.server.damage)
	c.server.database.Store(checked)
	return c.WatchableKV.Restore(checked)
}

func (s *Server) verifyBackend(ctx context.Context, database backend.Backend) (*checksumTable, error) {
	content, err := s.files.verifyDatabase(ctx, *getPrivateField[*bolt.DB](database, "db")) // Backend.Snapshot would commit.
	return &content.table, err
}

// Scrub verifies the whole database. GetDamage has the result.
func (s *Server) Scrub(ctx context.Context) {
	database := s.database.Load()
	_, err := s.verifyBackend(ctx, database.Backend)
	if damage, isDamaged := errors.AsType[*DamageError](err); isDamaged {
		s.damage.setCause(damage.Cause)
	}
	database.snapshotMutex.Lock()
	defer database.snapshotMutex.Unlock()
	database.table.discardDeleted()
}

// GetDamage returns a *DamageError once the replica has found damage. From then on it answers no client.
func (s *Server) GetDamage() error { return s.damage.getError() }

// ReportDamage is for damage that only a comparison with the other members shows.
func (s *Server) ReportDamage(cause error) {
	s.database.Load().divergence.setCause(cause)
	s.damage.setCause(cause)
}

// GetChecksum returns the checksum of the entries up to revision, or of all for 0 or a revision that
// the replica has not reached with all earlier commits. It does not read the database.
func (s *Server) GetChecksum(ctx context.Context, revision int64) (*control.ShardChecksum, error) {
	if err := s.WaitForCommits(ctx); err != nil {
		return nil, err
	}
	current := s.etcd.KV().Rev()
	revision = min(cmp.Or(revision, current), current)
	view := s.database.Load().table.getView()
	entries, content := view.entries, view.content
	if content.ScheduledCompaction > min(content.FinishedCompaction, revision) {
		return nil, fmt.Errorf("revision %d has no checksum during or after the compaction at %d", revision, content.ScheduledCompaction)
	}
	for index := len(entries) - 1; index >= 0 && entries[index].main > revision; index-- {
		content.Sum -= entries[index].hash
	}
	return &control.ShardChecksum{Revision: revision, CompactedRevision: content.FinishedCompaction, Sum: content.Sum}, s.GetDamage()
}
