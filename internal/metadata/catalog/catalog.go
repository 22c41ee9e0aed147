// Package catalog is the client of the sharded metadata store: its key layout, its value formats
// and the transactions that keep the records consistent with the stored fragments.
//
// Every read is linearizable. Every call is bounded by its context and by a timeout of its own.
package catalog

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/zeebo/xxh3"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"
	"google.golang.org/grpc"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/rpc/control"
	"github.com/sovira/vodstore/internal/rpc/credentials"
)

var (
	// ErrNotFound means that the video, version or node is not in the catalog.
	ErrNotFound = errors.New("not found")
	// ErrUnavailable means that no majority of the metadata members answered in time. A write that
	// returns it may still take effect.
	ErrUnavailable = errors.New("metadata is unavailable")
)

// Catalog is safe for concurrent use.
type Catalog struct {
	shards         []*shard
	scanSlots      *semaphore.Weighted // for scanSnapshot
	confirmsShards bool                // see confirmShard
	markerWriter   MarkerWriter
	formatLevel    atomic.Uint32 // of all registered nodes; 0 without a NodeWatcher
	rosterLimit    atomic.Uint32
	purgeDelay     time.Duration // 0 until EnablePurgeNotices
	// credentials and memberClient are nil after Connect.
	credentials  *credentials.Credentials
	memberClient *http.Client
}

// Open returns a client of the cluster's metadata store. It connects to a member on first use.
func Open(cluster *credentials.Credentials) (*Catalog, error) {
	endpoints, err := ListEndpoints(cluster)
	if err != nil {
		return nil, err
	}
	catalog, err := Connect(endpoints)
	if err == nil {
		catalog.confirmsShards = true
		catalog.credentials, catalog.memberClient = cluster, control.NewHTTPClient(cluster.NewTLSConfig())
	}
	return catalog, err
}

// Connect is Open for explicit endpoints, followed by AssumeNewCluster.
func Connect(endpoints Endpoints) (*Catalog, error) {
	if len(endpoints.Shards) == 0 {
		return nil, errors.New("open catalog: 0 shards are configured, expected at least 1")
	}
	catalog := &Catalog{scanSlots: semaphore.NewWeighted(maxConcurrentScans)}
	options := append([]grpc.DialOption{withShardCountHeader(len(endpoints.Shards))}, endpoints.DialOptions...)
	for index, addresses := range endpoints.Shards {
		shard, err := newShard(index, addresses, endpoints.TLS, options...)
		if err != nil {
			catalog.Close()
			return nil, fmt.Errorf("open catalog shard %d: %w", index, err)
		}
		shard.catalog = catalog
		catalog.shards = append(catalog.shards, shard)
	}
	return catalog, nil
}

// Close releases the connections.
func (c *Catalog) Close() {
	for _, shard := range c.shards {
		shard.members.close()
	}
	if c.memberClient != nil {
		c.memberClient.CloseIdleConnections()
	}
}

// ShardCount returns the number of shards, which is fixed for the life of a cluster.
func (c *Catalog) ShardCount() int { return len(c.shards) }

// GetShardIndex returns the shard that holds every key of the video. The hash is a stored format.
func (c *Catalog) GetShardIndex(videoID string) int {
	return int(xxh3.HashString(videoID) % uint64(len(c.shards)))
}

// GroupByShard returns references by the index of their shard.
func (c *Catalog) GroupByShard(references []video.Reference) map[int][]video.Reference {
	byShard := map[int][]video.Reference{}
	for _, reference := range references {
		shardIndex := c.GetShardIndex(reference.ID)
		byShard[shardIndex] = append(byShard[shardIndex], reference)
	}
	return byShard
}

func (c *Catalog) getShard(videoID string) *shard { return c.shards[c.GetShardIndex(videoID)] }

// forEachShard calls task for all shards concurrently and returns the first error.
func (c *Catalog) forEachShard(ctx context.Context, task func(context.Context, *shard) error) error {
	group, ctx := errgroup.WithContext(ctx)
	for _, shard := range c.shards {
		group.Go(func() error { return task(ctx, shard) })
	}
	return group.Wait()
}
