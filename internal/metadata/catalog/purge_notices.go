package catalog

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/zeebo/xxh3"
	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/sovira/vodstore/internal/format/video"
)

// purgeNoticePrefix + <due time>/<random> holds a PurgeNotice until it has been delivered.
const purgeNoticePrefix = "purge/"

// PurgeDelay is the time within which gateways apply a takedown. After an earlier purge, a cache could fill again.
const PurgeDelay = 10 * time.Second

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
	// MarkerID is the ID of its video.MarkerNotice, or 0 in a notice of v0.5.0.
	MarkerID uint64
	// IsTimerStarted means that the due time follows an observation of the takedown by PurgeDelay. Only such a notice may be completed.
	IsTimerStarted bool `cbor:",omitempty"`

	key        string
	shardIndex int
}

// EnablePurgeNotices makes this client's takedowns store a notice, and its timers last for delay,
// which must be positive. Call it before any write.
func (c *Catalog) EnablePurgeNotices(delay time.Duration) { c.purgeDelay = delay }

func (c *Catalog) needsNotices() bool { return c.purgeDelay > 0 }

// NewMarkerNotice returns the notice of an event, which order distinguishes from others of its kind.
func NewMarkerNotice(event string, record *video.Record, order int64) *video.MarkerNotice {
	return &video.MarkerNotice{ID: xxh3.HashString(fmt.Sprint(event, record.Version, order)), Event: event, PublicVersion: record.GetPublicVersion()}
}

// newNotice returns the notice of the removal of record, or nil unless isNeeded.
func newNotice(isNeeded bool, event string, record *video.Record) *video.MarkerNotice {
	if !isNeeded {
		return nil
	}
	return NewMarkerNotice(event, record, 0)
}

func newPurgeNotice(id string, notice *video.MarkerNotice) *PurgeNotice {
	return &PurgeNotice{Event: notice.Event, Reference: video.Reference{ID: id, Version: notice.PublicVersion}, MarkerID: notice.ID}
}

// addPurgeNotice extends next to store notice, unless that is nil. It is due at once, because a commit can be
// late by any time. Its time is zero, for which a gateway of v0.7.0 starts a timer too.
func (c *Catalog) addPurgeNotice(next *change, id string, notice *video.MarkerNotice) *change {
	if notice != nil {
		next.operations = append(next.operations, newPurgeNotice(id, notice).schedule(time.UnixMilli(0)))
	}
	return next
}

func (n *PurgeNotice) listMarkers(isDelivered bool) []video.Marker {
	if n.MarkerID == 0 {
		return nil
	}
	marker := newMarker(video.Reference{ID: n.Reference.ID})
	marker.Notice = &video.MarkerNotice{ID: n.MarkerID, Event: n.Event, PublicVersion: n.Reference.Version, IsDelivered: isDelivered}
	return []video.Marker{marker}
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
// completes it or starts its timer, it is due again after getRetryDelay(AttemptCount).
func (c *Catalog) ClaimPurgeNotice(ctx context.Context, shardIndex int, now time.Time, getRetryDelay func(attemptCount int) time.Duration) (notice *PurgeNotice, err error) {
	shard := c.shards[shardIndex]
	err = shard.update(ctx, func(ctx context.Context) (*change, error) {
		var entry *mvccpb.KeyValue
		// An undecodable notice cannot be delivered, and must not delay the others.
		for start := purgeNoticePrefix; ; start = string(entry.Key) + "\x00" {
			response, err := shard.Get(ctx, start, clientv3.WithRange(formatPurgeNoticePrefix(now)), clientv3.WithLimit(1))
			if notice = nil; err != nil || len(response.Kvs) == 0 {
				return nil, err
			}
			if entry, notice = response.Kvs[0], (&PurgeNotice{shardIndex: shardIndex}); decodeValue(entry, notice) == nil {
				break
			}
		}
		if notice.IsTimerStarted {
			notice.AttemptCount++
		}
		return &change{
			conditions: []clientv3.Cmp{hasRevision(string(entry.Key), entry.ModRevision)},
			operations: []clientv3.Op{clientv3.OpDelete(string(entry.Key)), notice.schedule(now.Add(getRetryDelay(notice.AttemptCount)))},
		}, nil
	})
	return notice, err
}

// StartPurgeTimer makes a claimed notice due when every gateway has applied its takedown, also one without metadata.
func (c *Catalog) StartPurgeTimer(ctx context.Context, claimed *PurgeNotice) error {
	if err := c.PublishPendingWrites(ctx, claimed.Reference.ID); err != nil {
		return err
	}
	shard, started, dueAt := c.shards[claimed.shardIndex], *claimed, c.Now().Add(cmp.Or(c.purgeDelay, PurgeDelay))
	started.IsTimerStarted = true
	return shard.update(ctx, func(ctx context.Context) (*change, error) {
		_, revision, err := shard.readRawValue(ctx, claimed.key)
		if err != nil || revision == 0 {
			return nil, err
		}
		return &change{conditions: []clientv3.Cmp{hasRevision(claimed.key, revision)}, operations: []clientv3.Op{clientv3.OpDelete(claimed.key), started.schedule(dueAt)}}, nil
	})
}

// CompletePurgeNotice removes a claimed notice.
func (c *Catalog) CompletePurgeNotice(ctx context.Context, notice *PurgeNotice) error {
	return cmp.Or(c.shards[notice.shardIndex].setValue(ctx, notice.key, ""),
		c.writeMarkers(ctx, MarkerBatch{VideoID: notice.Reference.ID, Markers: notice.listMarkers(true)}))
}
