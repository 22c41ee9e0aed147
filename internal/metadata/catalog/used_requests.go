package catalog

import (
	"context"
	"strings"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"
)

const (
	// usedRequestPrefix + <id>/<request ID> outlasts the Receipt of a request that has changed the catalog
	// or was retried, and rejects its delayed attempts. It holds the time of the write.
	usedRequestPrefix = "e/"
	// partialEffectSuffix follows that key once a request has had an effect before the commit of its Receipt.
	partialEffectSuffix  = "/partial"
	usedRequestRetention = 7 * 24 * time.Hour
	// maxUsedRequestCount keys take about 1 GB. More could fill a shard, which would then refuse takedowns for days.
	maxUsedRequestCount = 5_000_000
)

func (c *Catalog) formatUsedRequestKey(id string, attempt *Attempt) string {
	_, receiptKey := c.locateReceipt(id, attempt)
	return usedRequestPrefix + strings.TrimPrefix(receiptKey, uploadPrefix)
}

// addUsedRequest extends the commit of a receipt. A refusal also requires that there was no partial effect.
func (c *Catalog) addUsedRequest(next *change, id string, attempt *Attempt, isRefusal bool) {
	key := c.formatUsedRequestKey(id, attempt)
	if next.conditions = append(next.conditions, hasRevision(key, 0)); isRefusal {
		next.conditions = append(next.conditions, hasRevision(key+partialEffectSuffix, 0))
	}
	if len(next.operations) > 0 || !attempt.firstSentAt.IsZero() {
		next.operations = append(next.operations, clientv3.OpPut(key, encodeValue(c.Now())))
	}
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
	if attempt.firstSentAt.IsZero() {
		return nil
	}
	shard, _ := c.locateReceipt(id, attempt)
	return shard.update(ctx, func(ctx context.Context) (*change, error) {
		if _, revision, err := shard.readRawValue(ctx, c.formatUsedRequestKey(id, attempt)); err != nil || revision != 0 {
			return nil, err
		}
		next := &change{}
		c.addUsedRequest(next, id, attempt, false)
		return next, nil
	})
}

// ExpireUsedRequests deletes the shard's keys that are older than usedRequestRetention, and those of the oldest hours
// beyond maxUsedRequestCount, but none of the last hour. It returns the number that it scanned.
func (l *Leadership) ExpireUsedRequests(ctx context.Context, shardIndex int, now time.Time) (keyCount int, err error) {
	return l.expireUsedRequests(ctx, shardIndex, now, usedRequestRetention, maxUsedRequestCount)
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
