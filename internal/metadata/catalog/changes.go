package catalog

import (
	"context"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/metadata/changelog"
)

// ListChanges returns up to limit entries of the change log after cursor. It has those of all writes that were acknowledged before the call.
func (c *Catalog) ListChanges(ctx context.Context, cursor string, filter changelog.Filter, limit int) (changelog.Page, error) {
	if err := c.CheckUpgradeComplete(ctx); err != nil { // v0.7.0 logs nothing.
		return changelog.Page{}, err
	}
	if err := c.forEachShard(ctx, func(ctx context.Context, shard *shard) error { return c.AppendNewChanges(ctx, shard.Index) }); err != nil {
		return changelog.Page{}, err
	}
	var readers []changelog.ShardReader
	for _, shard := range c.shards {
		readers = append(readers, shard.readLog)
	}
	clusterID := ""
	if c.credentials != nil {
		clusterID = c.credentials.ClusterID
	}
	return changelog.Read(ctx, clusterID, readers, cursor, filter, limit)
}

// readLog implements changelog.ShardReader. It publishes no pending write.
func (s *shard) readLog(ctx context.Context, reads ...clientv3.Op) ([][]*mvccpb.KeyValue, error) {
	results, _, err := s.readCompleteWithRevision(ctx, reads...)
	return results, err
}

// ListChangedIDs is changelog.ListChangedIDs. It covers only the IDs of HasLoggedWrites.
func (c *Catalog) ListChangedIDs(ctx context.Context, shardIndex int, after changelog.Checkpoint) (map[string]bool, changelog.Checkpoint, error) {
	return changelog.ListChangedIDs(ctx, c.shards[shardIndex].readLog, after)
}

// HasLoggedWrites reports whether the change log has every write that changes what a client may read of id.
func HasLoggedWrites(id string) bool { return id != siteID && !video.IsStagingID(id) }

// AppendNewChanges is changelog.AppendNewChanges. The controller calls it, so that a log without readers stays compact.
func (c *Catalog) AppendNewChanges(ctx context.Context, shardIndex int) error {
	return changelog.AppendNewChanges(ctx, c.Shards[shardIndex], c.Now)
}

// ExpireChanges deletes the shard's entries that are older than changelog.Retention, or beyond the newest maxEntryCount.
func (l *Leadership) ExpireChanges(ctx context.Context, shardIndex int, now time.Time, maxEntryCount uint64) error {
	deletions, expiredNumber, err := changelog.ListExpiredSegments(ctx, l.Shards[shardIndex], now, maxEntryCount)
	if err != nil || len(deletions) == 0 {
		return err
	} else if err := l.queueLoggedNotices(ctx, shardIndex, expiredNumber); err != nil {
		return err
	}
	return l.ApplyFenced(ctx, shardIndex, deletions...)
}
