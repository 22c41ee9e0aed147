package catalog

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/sovira/vodstore/internal/format/video"
)

const (
	// usedRequestPrefix + <id>/<request ID> outlasts the Receipt of a request that has changed the catalog
	// or was retried, and rejects its delayed attempts. It holds the time of the write.
	usedRequestPrefix = "e/"
	// partialEffectSuffix follows that key once a request has had an effect before the commit of its Receipt.
	partialEffectSuffix = "/partial"
	// UsedRequestRetention is how long the catalog and the storage nodes' listings have a used request.
	UsedRequestRetention = 7 * 24 * time.Hour
	// maxUsedRequestCount keys take about 1 GB. More could fill a shard, which would then refuse takedowns for days.
	maxUsedRequestCount = 5_000_000
)

func (c *Catalog) formatUsedRequestKey(id string, attempt *Attempt) string {
	_, receiptKey := c.locateReceipt(id, attempt)
	return usedRequestPrefix + strings.TrimPrefix(receiptKey, uploadPrefix)
}

// addUsedRequest extends the commit of a receipt. A refusal also requires that there was no partial effect.
// It reports whether next writes the request's key.
func (c *Catalog) addUsedRequest(next *change, id string, attempt *Attempt, isRefusal bool) (isUsed bool) {
	key := c.formatUsedRequestKey(id, attempt)
	if next.conditions = append(next.conditions, hasRevision(key, 0)); isRefusal {
		next.conditions = append(next.conditions, hasRevision(key+partialEffectSuffix, 0))
	}
	if isUsed = len(next.operations) > 0 || !attempt.firstSentAt.IsZero(); isUsed {
		next.operations = append(next.operations, clientv3.OpPut(key, encodeValue(c.Now())))
	}
	return isUsed
}

// setPendingMarker makes the next marker of the attempt's write carry its request, from which a rebuild restores the
// request's key. Nodes and premieres have no markers.
func (c *Catalog) setPendingMarker(id string, attempt *Attempt) {
	if id != SettingsID {
		marker := newMarker(video.Reference{ID: id})
		marker.Request = &video.UsedRequest{ID: attempt.requestID, UsedAt: c.Now().Unix()}
		attempt.pendingMarker.Store(&marker)
	}
}

// getPendingMarker returns nil unless the attempt in ctx has a pendingMarker for id.
func getPendingMarker(ctx context.Context, id string) *video.Marker {
	if attempt := GetAttempt(ctx); attempt != nil {
		if marker := attempt.pendingMarker.Load(); marker != nil && marker.VideoID == id {
			return marker
		}
	}
	return nil
}

// writePendingMarker is for a request that has written no other marker, such as a refused one.
func (c *Catalog) writePendingMarker(ctx context.Context, id string) error {
	marker := getPendingMarker(ctx, id)
	if marker == nil {
		return nil
	}
	err := c.writeMarkers(ctx, MarkerBatch{VideoID: id, Markers: []video.Marker{*marker}})
	if errors.Is(err, ErrTooFewMarkers) { // Its text claims an effect.
		return fmt.Errorf("%w: too few storage nodes stored the idempotency key of the request for video %q: repeat the request", ErrUnavailable, id)
	}
	return err
}

func putUsedRequest(id string, request video.UsedRequest) clientv3.Op {
	return clientv3.OpPut(formatVersionKey(usedRequestPrefix, video.Reference{ID: id, Version: request.ID}), encodeValue(time.Unix(request.UsedAt, 0)))
}

// addPartialEffect extends a change that precedes the commit of the receipt of attempt, which may be nil.
func (c *Catalog) addPartialEffect(next *change, id string, attempt *Attempt) {
	if attempt != nil {
		key := c.formatUsedRequestKey(id, attempt)
		next.conditions = append(next.conditions, hasRevision(key, 0))
		next.operations = append(next.operations, clientv3.OpPut(key+partialEffectSuffix, encodeValue(c.Now())))
	}
}

// checkUnusedRequest returns ErrOutcomeUnknown if a condition of addUsedRequest fails.
func (c *Catalog) checkUnusedRequest(ctx context.Context, id string, attempt *Attempt, isRefusal bool) error {
	shard, receiptKey := c.locateReceipt(id, attempt)
	key := c.formatUsedRequestKey(id, attempt)
	stored, err := shard.readKeys(ctx, receiptKey, key, key+partialEffectSuffix)
	if stored[receiptKey] == nil && (stored[key] != nil || isRefusal && stored[key+partialEffectSuffix] != nil) {
		return ErrOutcomeUnknown
	}
	return err
}

// recordRetry is addUsedRequest for an attempt that has found the receipt of another.
func (c *Catalog) recordRetry(ctx context.Context, id string, attempt *Attempt) error {
	shard, _ := c.locateReceipt(id, attempt)
	isUsed := false
	err := shard.update(ctx, func(ctx context.Context) (*change, error) {
		_, revision, err := shard.readRawValue(ctx, c.formatUsedRequestKey(id, attempt))
		if isUsed = revision != 0; err != nil || isUsed || attempt.firstSentAt.IsZero() {
			return nil, err
		}
		next := &change{}
		isUsed = c.addUsedRequest(next, id, attempt, false)
		return next, nil
	})
	if err == nil && isUsed {
		c.setPendingMarker(id, attempt)
	}
	return err
}

// ExpireUsedRequests deletes the shard's keys that are older than UsedRequestRetention, and those of the oldest hours
// beyond maxUsedRequestCount, but none of the last hour. It returns the number that it scanned.
func (l *Leadership) ExpireUsedRequests(ctx context.Context, shardIndex int, now time.Time) (keyCount int, err error) {
	return l.expireUsedRequests(ctx, shardIndex, now, UsedRequestRetention, maxUsedRequestCount)
}

func (l *Leadership) expireUsedRequests(ctx context.Context, shardIndex int, now time.Time, retention time.Duration, maxKeyCount int) (keyCount int, err error) {
	var deletions []clientv3.Op
	keyCountByAge := map[time.Duration]int{}
	err = scanValues(ctx, l.shards[shardIndex], usedRequestPrefix, func(entry *mvccpb.KeyValue, usedAt time.Time) (err error) {
		keyCountByAge[now.Sub(usedAt).Truncate(time.Hour)]++
		if keyCount++; now.Sub(usedAt) > retention {
			deletions = append(deletions, clientv3.OpDelete(string(entry.Key)))
		}
		if len(deletions) == entriesPerBatch {
			err, deletions = l.applyFenced(ctx, shardIndex, deletions...), nil
		}
		return err
	})
	if err == nil && len(deletions) > 0 {
		err = l.applyFenced(ctx, shardIndex, deletions...)
	}
	for age, newerCount := time.Hour, keyCountByAge[0]; err == nil && age < retention; age += time.Hour {
		if newerCount += keyCountByAge[age]; newerCount > maxKeyCount {
			return l.expireUsedRequests(ctx, shardIndex, now, age, maxKeyCount)
		}
	}
	return keyCount, err
}
