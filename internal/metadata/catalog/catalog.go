// Package catalog stores the videos: the transactions that keep their records consistent with the
// fragments and the markers. A Catalog also gives access to the store and the registry below it.
package catalog

import (
	"context"
	"net/http"
	"time"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/metadata/kv"
	"github.com/sovira/vodstore/internal/metadata/registry"
	"github.com/sovira/vodstore/internal/rpc/control"
	"github.com/sovira/vodstore/internal/rpc/credentials"
)

// Catalog is safe for concurrent use.
type Catalog struct {
	*kv.Store
	*registry.Registry
	shards         []*shard
	confirmsShards bool // see confirmShard
	markerWriter   MarkerWriter
	versionCheck   func(context.Context, MarkerBatch) error
	refreshNodes   func(context.Context) int
	purgeDelay     time.Duration // 0 until EnablePurgeNotices
	trashRetention time.Duration
	// credentials and memberClient are nil after Connect.
	credentials  *credentials.Credentials
	memberClient *http.Client
}

// Open returns a client of the cluster's metadata store. It connects to a member on first use.
func Open(cluster *credentials.Credentials) (*Catalog, error) {
	endpoints, err := kv.ListEndpoints(cluster)
	if err != nil {
		return nil, err
	}
	catalog, err := Connect(endpoints)
	if err == nil {
		catalog.confirmsShards = true
		catalog.credentials, catalog.memberClient = cluster, control.NewHTTPClient(cluster.NewTLSConfig())
		catalog.FollowLayout(catalog.memberClient, cluster)
	}
	return catalog, err
}

// Connect is Open for explicit endpoints, followed by AssumeNewCluster.
func Connect(endpoints kv.Endpoints) (*Catalog, error) {
	store, err := kv.NewStore(endpoints)
	if err != nil {
		return nil, err
	}
	catalog := &Catalog{Store: store}
	catalog.Registry = registry.New(store, catalog)
	for _, stored := range store.Shards {
		catalog.shards = append(catalog.shards, &shard{Shard: stored, catalog: catalog})
	}
	return catalog, nil
}

// Close releases the connections.
func (c *Catalog) Close() {
	c.Store.Close()
	if c.memberClient != nil {
		c.memberClient.CloseIdleConnections()
	}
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
	return c.ForEachShard(ctx, func(ctx context.Context, stored *kv.Shard) error { return task(ctx, c.shards[stored.Index]) })
}
