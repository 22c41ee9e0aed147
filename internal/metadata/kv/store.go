// Package kv is the client of the etcd shards: hedged reads, scans and compare-and-swap transactions.
//
// Every read is linearizable, unless its context is from WithStaleReads.
// Every call is bounded by its context and by a timeout of its own.
package kv

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/zeebo/xxh3"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"
	"google.golang.org/grpc"
)

var (
	// ErrNotFound means that the video, version or node is not in the catalog.
	ErrNotFound = errors.New("not found")
	// ErrUnavailable means that no majority of the metadata members answered in time. A write that
	// returns it may still take effect.
	ErrUnavailable = errors.New("metadata is unavailable")
)

// Store is a client of all shards. It is safe for concurrent use.
type Store struct {
	Shards    []*Shard
	scanSlots *semaphore.Weighted // for ScanSnapshot
	now       func() time.Time
	layout    layoutFollower
}

// NewStore returns a client that connects to a member on first use.
func NewStore(endpoints Endpoints) (*Store, error) {
	if len(endpoints.Shards) == 0 {
		return nil, errors.New("open catalog: 0 shards are configured, expected at least 1")
	}
	store := &Store{scanSlots: semaphore.NewWeighted(maxConcurrentScans), now: time.Now}
	store.layout.failures = make(chan struct{}, 1)
	options := append([]grpc.DialOption{withShardCountHeader(len(endpoints.Shards)), grpc.WithChainUnaryInterceptor(store.layout.observeCall)}, endpoints.DialOptions...)
	for index, addresses := range endpoints.Shards {
		shard, err := newShard(index, addresses, endpoints.TLS, options...)
		if err != nil {
			store.Close()
			return nil, fmt.Errorf("open catalog shard %d: %w", index, err)
		}
		store.Shards = append(store.Shards, shard)
	}
	return store, nil
}

// Close releases the connections.
func (s *Store) Close() {
	s.layout.stop()
	for _, shard := range s.Shards {
		shard.members.close()
	}
}

// SetClock replaces the wall clock by the cluster's time. It must precede every other call.
func (s *Store) SetClock(now func() time.Time) { s.now = now }

// Now returns the time in which stored deadlines are written and compared. It orders nothing.
func (s *Store) Now() time.Time { return s.now() }

// ShardCount returns the number of shards, which is fixed for the life of a cluster.
func (s *Store) ShardCount() int { return len(s.Shards) }

// GetShardIndex returns the shard that holds every key of the video. The hash is a stored format.
func (s *Store) GetShardIndex(videoID string) int {
	return GetShardIndex(videoID, len(s.Shards))
}

// GetShardIndex is Store.GetShardIndex without a connection.
func GetShardIndex(videoID string, shardCount int) int {
	return int(xxh3.HashString(videoID) % uint64(shardCount))
}

// ForEachShard calls task for all shards concurrently and returns the first error.
func (s *Store) ForEachShard(ctx context.Context, task func(context.Context, *Shard) error) error {
	group, ctx := errgroup.WithContext(ctx)
	for _, shard := range s.Shards {
		group.Go(func() error { return task(ctx, shard) })
	}
	return group.Wait()
}

// GetKeyRevision returns the revision of the key's last write in any shard, or 0 if it is absent.
func (s *Store) GetKeyRevision(ctx context.Context, key string) (revision int64, err error) {
	for index := 0; index < len(s.Shards) && revision == 0 && err == nil; index++ {
		_, revision, err = s.Shards[index].ReadRawValue(ctx, key)
	}
	return revision, err
}
