package catalog

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/metadata/changelog"
	"github.com/sovira/vodstore/internal/metadata/kv"
	"github.com/sovira/vodstore/internal/metadata/schema"
	"github.com/sovira/vodstore/internal/metadata/videostate"
)

const (
	// noticesPerGroup keeps a transaction within etcd's 128 operations. Of nested transactions, etcd counts only the longest.
	noticesPerGroup = 50
	// maxNoticesPerClaim leaves room in 78 such groups for a last entry with maxVersionsPerEdit notices.
	maxNoticesPerClaim = 1000
	// backlogSampleCount bounds the queued notices that FindOldestNoticeTime reads.
	backlogSampleCount = 512
)

// PurgeDelay is the time within which gateways apply a takedown. After an earlier purge, a cache could fill again.
const PurgeDelay = 10 * time.Second

// The values of PurgeNotice.Event.
const (
	EventVideoDeleted  = videostate.EventVideoDeleted
	EventVersionPurged = videostate.EventVersionPurged
	EventFilesChanged  = videostate.EventFilesChanged
)

// PurgeNotice says that caches may hold content that is no longer served. The change log has it
// from the transaction that makes it so (journal/purge-timers.md).
type PurgeNotice struct {
	Event        string
	Reference    video.Reference // with the public version
	AttemptCount int
	// MarkerID is the ID of its video.MarkerNotice, or 0 in a notice of v0.5.0.
	MarkerID uint64
	// IsTimerStarted means that the due time follows an observation of the takedown by PurgeDelay. Only such a notice may be completed.
	IsTimerStarted bool `cbor:",omitempty"`
	// CreatedAt is the cluster's time of the takedown, or else of the first claim, in Unix seconds.
	CreatedAt int64 `cbor:",omitempty"`

	key        string
	shardIndex int
}

// EnablePurgeNotices makes this client's takedowns store a notice, and its timers last for delay,
// which must be positive. Call it before any write.
func (c *Catalog) EnablePurgeNotices(delay time.Duration) { c.purgeDelay = delay }

func (c *Catalog) needsNotices() bool { return c.purgeDelay > 0 }

func newPurgeNotice(id string, notice *video.MarkerNotice) *PurgeNotice {
	return &PurgeNotice{Event: notice.Event, Reference: video.Reference{ID: id, Version: notice.PublicVersion}, MarkerID: notice.ID}
}

// addPurgeNotice is for the writes of a rebuild, which have no entry in the change log. notice may be nil. It is due
// at once, because a commit can be late by any time. Its time is zero, for which a gateway of v0.7.0 starts a timer too.
func addPurgeNotice(next *change, id string, notice *video.MarkerNotice) {
	if notice != nil {
		next.operations = append(next.operations, newPurgeNotice(id, notice).schedule(time.UnixMilli(0)))
	}
}

func (n *PurgeNotice) listMarkers(isDelivered bool) []video.Marker {
	if n.MarkerID == 0 {
		return nil
	}
	marker := videostate.NewMarker(video.Reference{ID: n.Reference.ID})
	marker.Notice = &video.MarkerNotice{ID: n.MarkerID, Event: n.Event, PublicVersion: n.Reference.Version, IsDelivered: isDelivered}
	return []video.Marker{marker}
}

func formatPurgeNoticePrefix(dueAt time.Time) string {
	return fmt.Sprintf("%s%016x/", schema.PurgeNoticePrefix, dueAt.UnixMilli())
}

// schedule gives the notice a new key, and returns the operation that stores it there.
func (n *PurgeNotice) schedule(dueAt time.Time) clientv3.Op {
	n.key = fmt.Sprintf("%s%016x", formatPurgeNoticePrefix(dueAt), rand.Uint64())
	return clientv3.OpPut(n.key, schema.EncodeValue(n))
}

// reschedule returns the change that moves a notice whose key has revision.
func (n *PurgeNotice) reschedule(revision int64, dueAt time.Time) *change {
	key := n.key
	return &change{conditions: []clientv3.Cmp{kv.HasRevision(key, revision)}, operations: []clientv3.Op{clientv3.OpDelete(key), n.schedule(dueAt)}}
}

// newNoticesEnd follows the keys of the notices that no gateway has seen.
var newNoticesEnd = formatPurgeNoticePrefix(time.UnixMilli(1))

// findPurgeNotice returns the first notice in keys and its revision, or nil.
func (s *shard) findPurgeNotice(ctx context.Context, keys kv.Range) (*PurgeNotice, int64, error) {
	for {
		response, err := s.Get(ctx, keys.Start, clientv3.WithRange(keys.End), clientv3.WithLimit(1))
		if err != nil || len(response.Kvs) == 0 {
			return nil, 0, err
		}
		entry := response.Kvs[0]
		if notice := (&PurgeNotice{key: string(entry.Key), shardIndex: s.Index}); schema.DecodeValue(entry, notice) == nil {
			return notice, entry.ModRevision, nil
		}
		keys.Start = string(entry.Key) + "\x00" // An undecodable notice cannot be delivered, and must not delay the others.
	}
}

// ClaimPurgeNotice returns a queued notice of the shard that is due at now, or nil. New ones come last. Unless the caller
// completes it or starts its timer, it is due again after getRetryDelay(AttemptCount).
func (c *Catalog) ClaimPurgeNotice(ctx context.Context, shardIndex int, now time.Time, getRetryDelay func(attemptCount int) time.Duration) (notice *PurgeNotice, err error) {
	shard := c.shards[shardIndex]
	err = shard.update(ctx, func(ctx context.Context) (_ *change, err error) {
		var revision int64
		if notice, revision, err = shard.findPurgeNotice(ctx, kv.Range{Start: newNoticesEnd, End: formatPurgeNoticePrefix(now)}); err == nil && notice == nil {
			notice, revision, err = shard.findPurgeNotice(ctx, kv.Range{Start: schema.PurgeNoticePrefix, End: newNoticesEnd})
		}
		if notice == nil {
			return nil, err
		}
		if notice.IsTimerStarted {
			notice.AttemptCount++
		}
		notice.CreatedAt = cmp.Or(notice.CreatedAt, now.Unix())
		return notice.reschedule(revision, now.Add(getRetryDelay(notice.AttemptCount))), nil
	})
	return notice, err
}

// StartPurgeTimer makes a claimed notice due when every gateway has applied its takedown, also one without metadata.
func (c *Catalog) StartPurgeTimer(ctx context.Context, claimed *PurgeNotice) error {
	if err := c.PublishPendingWrites(ctx, claimed.Reference.ID); err != nil {
		return err
	}
	shard, dueAt := c.shards[claimed.shardIndex], c.Now().Add(c.getPurgeDelay())
	return shard.update(ctx, func(ctx context.Context) (*change, error) {
		_, revision, err := shard.ReadRawValue(ctx, claimed.key)
		if err != nil || revision == 0 {
			return nil, err
		}
		started := *claimed
		started.IsTimerStarted = true
		return started.reschedule(revision, dueAt), nil
	})
}

func (c *Catalog) getPurgeDelay() time.Duration { return cmp.Or(c.purgeDelay, PurgeDelay) }

func countNotices(entry *videostate.Change) int { return len(entry.Notices) }

// prepareLoggedNotices returns the change that moves the notices within limit from the change log to the queue, or nil.
func (s *shard) prepareLoggedNotices(ctx context.Context, limit changelog.BatchLimit, startsTimers bool, dueAt time.Time) (next *change, notices []*PurgeNotice, err error) {
	limit.TaskCount = min(limit.TaskCount, maxNoticesPerClaim)
	batch, err := changelog.ConsumerPurgeEvents.ReadBatch(ctx, s.Shard, limit, countNotices)
	if batch.Advance == nil {
		return nil, nil, err
	}
	var puts []clientv3.Op
	for _, entry := range batch.Changes {
		for _, logged := range entry.Notices {
			notice := newPurgeNotice(entry.ID, &logged)
			notice.shardIndex, notice.CreatedAt = s.Index, time.UnixMicro(entry.UnixMicro).Unix()
			if startsTimers && !entry.IsUnspread {
				notice.IsTimerStarted, notice.AttemptCount = true, 1
			}
			notices, puts = append(notices, notice), append(puts, notice.schedule(dueAt))
		}
	}
	next = &change{conditions: batch.Advance.Conditions, operations: batch.Advance.Operations}
	for group := range slices.Chunk(puts, noticesPerGroup) {
		next.operations = append(next.operations, clientv3.OpTxn(nil, group, nil))
	}
	return next, notices, nil
}

// ClaimLoggedNotices returns maxCount notices that have been in the shard's change log for PurgeDelay, and the others of the last one's write. Unless
// the caller completes one or starts its timer, ClaimPurgeNotice returns it after retryDelay. hasMore means that another call may find more.
func (c *Catalog) ClaimLoggedNotices(ctx context.Context, shardIndex, maxCount int, retryDelay time.Duration) (notices []*PurgeNotice, hasMore bool, err error) {
	shard, sent := c.shards[shardIndex], (*change)(nil)
	err = shard.update(ctx, func(ctx context.Context) (_ *change, err error) {
		if notices, hasMore = nil, false; sent != nil && !sent.wasRejected { // If it was applied, the notices become due again.
			return nil, nil
		}
		limit := changelog.BatchLimit{AppendedBefore: c.Now().Add(-c.getPurgeDelay()), TaskCount: maxCount}
		sent, notices, err = shard.prepareLoggedNotices(ctx, limit, true, c.Now().Add(retryDelay))
		hasMore = sent != nil
		return sent, err
	})
	if err != nil {
		return nil, false, err
	}
	return notices, hasMore, nil
}

// queueLoggedNotices keeps the unclaimed notices up to the entry lastNumber, which is about to expire.
func (c *Catalog) queueLoggedNotices(ctx context.Context, shardIndex int, lastNumber uint64) (err error) {
	shard, limit := c.shards[shardIndex], changelog.BatchLimit{LastNumber: lastNumber, TaskCount: maxNoticesPerClaim}
	for hasMore := lastNumber > 0; hasMore && err == nil; {
		err = shard.update(ctx, func(ctx context.Context) (*change, error) {
			next, _, err := shard.prepareLoggedNotices(ctx, limit, false, time.UnixMilli(0))
			hasMore = next != nil
			return next, err
		})
	}
	return err
}

// FindOldestNoticeTime returns since when the shard has had an undelivered notice, or the zero time. Of a long queue, it reads those that are due first.
func (c *Catalog) FindOldestNoticeTime(ctx context.Context, shardIndex int) (oldest time.Time, err error) {
	shard := c.shards[shardIndex]
	batch, err := changelog.ConsumerPurgeEvents.ReadBatch(ctx, shard.Shard, changelog.BatchLimit{TaskCount: 1}, func(*videostate.Change) int { return 1 })
	if err != nil {
		return oldest, err
	}
	queued, err := shard.Read(ctx, clientv3.OpGet(schema.PurgeNoticePrefix, clientv3.WithPrefix(), clientv3.WithLimit(backlogSampleCount)))
	oldest = batch.FirstAppendedAt
	for _, entry := range slices.Concat(queued...) {
		var notice PurgeNotice
		if schema.DecodeValue(entry, &notice) == nil && notice.CreatedAt > 0 && (oldest.IsZero() || notice.CreatedAt < oldest.Unix()) {
			oldest = time.Unix(notice.CreatedAt, 0)
		}
	}
	return oldest, err
}

// scanNoticeMarkers visits the marker of each undelivered notice of a shard.
func (s *shard) scanNoticeMarkers(ctx context.Context, visit func(id string, markers []video.Marker)) error {
	err := changelog.ConsumerPurgeEvents.ScanUnconsumed(ctx, s.Shard, func(entry *videostate.Change) {
		for _, notice := range entry.Notices {
			visit(entry.ID, newPurgeNotice(entry.ID, &notice).listMarkers(false))
		}
	})
	if err != nil {
		return err
	}
	return s.scanQueuedNoticeMarkers(ctx, visit)
}

func (s *shard) scanQueuedNoticeMarkers(ctx context.Context, visit func(id string, markers []video.Marker)) error {
	return kv.ScanValues(ctx, s.Shard, schema.PurgeNoticePrefix, func(_ *mvccpb.KeyValue, notice PurgeNotice) error {
		visit(notice.Reference.ID, notice.listMarkers(false))
		return nil
	})
}

// CompletePurgeNotice removes a claimed notice.
func (c *Catalog) CompletePurgeNotice(ctx context.Context, notice *PurgeNotice) error {
	return cmp.Or(c.shards[notice.shardIndex].SetValue(ctx, notice.key, ""),
		c.writeMarkers(ctx, MarkerBatch{VideoID: notice.Reference.ID, Markers: notice.listMarkers(true)}))
}
