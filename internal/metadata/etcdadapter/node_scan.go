package etcdadapter

import (
	"context"
	"maps"
	"sync"
	"time"

	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"go.uber.org/zap"
	"golang.org/x/sync/semaphore"
	"google.golang.org/grpc"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/platform/wait"
)

const (
	indexCheckInterval = time.Second
	// maxIndexLag is the number of revisions that a scan may have to index first.
	maxIndexLag = 1000
)

// indexBuilds bounds the processor time that the replicas of one process take from lookups.
var indexBuilds = semaphore.NewWeighted(2)

// nodeScanner keeps one replica's nodeIndex, and answers scans from it.
type nodeScanner struct {
	server *Server
	mutex  sync.Mutex
	index  *nodeIndex // nil until it is built, and after an error
}

// run builds the index, and again whenever half of it is stale, until ctx ends.
func (s *nodeScanner) run(ctx context.Context) {
	for err := s.rebuildIndex(ctx); wait.Sleep(ctx, indexCheckInterval); {
		if err != nil {
			s.server.etcd.Logger().Error("scans of one node's records read the whole shard", zap.Error(err))
			return
		}
		s.mutex.Lock()
		if s.index != nil && s.server.etcd.KV().Rev()-s.index.nextMain > maxIndexLag {
			s.updateIndex().Close()
		}
		isStale := s.index == nil || s.index.staleCount > max(s.index.recordCount/2, maxIndexLag)
		s.mutex.Unlock()
		if isStale {
			err = s.rebuildIndex(ctx)
		}
	}
}

func (s *nodeScanner) rebuildIndex(ctx context.Context) error {
	if err := indexBuilds.Acquire(ctx, 1); err != nil {
		return err
	}
	defer indexBuilds.Release(1)
	database, index := s.server.openRevisions(), newNodeIndex()
	defer database.Close()
	if err := index.addRevisions(ctx, database); err != nil {
		return err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.index, index.staleCount = index, 0
	return nil
}

// updateIndex returns the snapshot that the index now describes. It requires the mutex.
func (s *nodeScanner) updateIndex() databaseSnapshot {
	database := s.server.openRevisions()
	if s.index != nil && s.index.addRevisions(context.Background(), database) != nil {
		s.index = nil // The rebuild reports the error.
	}
	return database
}

// sendRecords sends the records of one snapshot that have a home on one of nodes. It sends nothing
// unless isIndexed.
func (s *nodeScanner) sendRecords(stream grpc.ServerStream, nodes []video.NodeID) (isIndexed bool, err error) {
	s.mutex.Lock()
	database := s.updateIndex()
	defer database.Close()
	if s.index == nil {
		s.mutex.Unlock()
		return false, nil
	}
	lists, newest := s.index.copyLists(nodes), maps.Clone(s.index.newest)
	s.mutex.Unlock()
	return true, sendRevisions(stream, func(yield func(mvcc.Revision, []byte) bool) {
		for _, revision := range mergeLists(lists) {
			// A compaction has removed the revisions that are not found.
			for found, value := range database.iterateFrom(revision) {
				if found == revision && !yield(revision, value) {
					return
				}
				break
			}
		}
	}, func(stored storedRevision) bool { return stored.isCurrent(newest) })
}
