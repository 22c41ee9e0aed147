package catalog

import (
	"context"
	"fmt"
	"math/rand/v2"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/sovira/vodstore/internal/format/video"
)

// purgeNoticePrefix + <due time>/<random> holds a PurgeNotice until it has been delivered.
const purgeNoticePrefix = "purge/"

// The values of PurgeNotice.Event.
const (
	EventVideoDeleted  = "video_deleted"
	EventVersionPurged = "version_purged"
	EventFilesChanged  = "public_files_changed"
)

// PurgeNotice says that caches may hold content that is no longer served. It is written in the
// transaction that makes it so.
type PurgeNotice struct {
	Event        string
	Reference    video.Reference // with the public version
	AttemptCount int

	key        string
	shardIndex int
}

// EnablePurgeNotices makes this client's takedowns store a notice that is due after delay, which
// must be positive. Call it before any write.
func (c *Catalog) EnablePurgeNotices(delay time.Duration) { c.purgeDelay = delay }

func (c *Catalog) addPurgeNotice(next *change, event string, record *video.Record) *change {
	if c.purgeDelay > 0 {
		notice := PurgeNotice{Event: event, Reference: video.Reference{ID: record.ID, Version: record.GetPublicVersion()}}
		next.operations = append(next.operations, notice.schedule(c.Now().Add(c.purgeDelay)))
	}
	return next
}

func formatPurgeNoticePrefix(dueAt time.Time) string {
	return fmt.Sprintf("%s%016x/", purgeNoticePrefix, dueAt.UnixMilli())
}

// schedule gives the notice a new key, and returns the operation that stores it there.
func (n *PurgeNotice) schedule(dueAt time.Time) clientv3.Op {
	n.key = fmt.Sprintf("%s%016x", formatPurgeNoticePrefix(dueAt), rand.Uint64())
	return clientv3.OpPut(n.key, encodeValue(n))
}

// ClaimPurgeNotice returns the shard's first notice that is due at now, or nil. Unless the caller
// completes it, it is due again after getRetryDelay(AttemptCount).
func (c *Catalog) ClaimPurgeNotice(ctx context.Context, shardIndex int, now time.Time, getRetryDelay func(attemptCount int) time.Duration) (notice *PurgeNotice, err error) {
	shard := c.shards[shardIndex]
	err = shard.update(ctx, func(ctx context.Context) (*change, error) {
		response, err := shard.Get(ctx, purgeNoticePrefix, clientv3.WithRange(formatPurgeNoticePrefix(now)), clientv3.WithLimit(1))
		if notice = nil; err != nil || len(response.Kvs) == 0 {
			return nil, err
		}
		entry := response.Kvs[0]
		notice = &PurgeNotice{shardIndex: shardIndex}
		if err := decodeValue(entry, notice); err != nil {
			return nil, err
		}
		notice.AttemptCount++
		return &change{
			conditions: []clientv3.Cmp{hasRevision(string(entry.Key), entry.ModRevision)},
			operations: []clientv3.Op{clientv3.OpDelete(string(entry.Key)), notice.schedule(now.Add(getRetryDelay(notice.AttemptCount)))},
		}, nil
	})
	return notice, err
}

// CompletePurgeNotice removes a claimed notice.
func (c *Catalog) CompletePurgeNotice(ctx context.Context, notice *PurgeNotice) error {
	return c.shards[notice.shardIndex].setValue(ctx, notice.key, "")
}
