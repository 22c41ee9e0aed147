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
	"github.com/sovira/vodstore/internal/metadata/kv"
	"github.com/sovira/vodstore/internal/metadata/schema"
	"github.com/sovira/vodstore/internal/metadata/videostate"
)

const (
	// UsedRequestRetention is how long the catalog and the storage nodes' listings have a used request.
	UsedRequestRetention = 7 * 24 * time.Hour
	// maxUsedRequestCount keys take about 1 GB. More could fill a shard, which would then refuse takedowns for days.
	maxUsedRequestCount = 5_000_000
)

func (c *Catalog) formatUsedRequestKey(id string, attempt *Attempt) string {
	_, receiptKey := c.locateReceipt(id, attempt)
	return schema.UsedRequestPrefix + strings.TrimPrefix(receiptKey, schema.UploadPrefix)
}

// addUsedRequest extends the commit of a receipt. A refusal also requires that there was no partial effect.
// It reports whether next writes the request's key.
func (c *Catalog) addUsedRequest(next *change, id string, attempt *Attempt, isRefusal bool) (isUsed bool) {
	key := c.formatUsedRequestKey(id, attempt)
	if next.conditions = append(next.conditions, kv.HasRevision(key, 0)); isRefusal {
		next.conditions = append(next.conditions, kv.HasRevision(key+schema.PartialEffectSuffix, 0))
	}
	if isUsed = len(next.operations) > 0 || !attempt.firstSentAt.IsZero(); isUsed {
		next.operations = append(next.operations, clientv3.OpPut(key, schema.EncodeValue(c.Now())))
	}
	return isUsed
}

// newUsedRequest returns the part of a marker from which a rebuild restores the request's key.
func (c *Catalog) newUsedRequest(attempt *Attempt) *video.UsedRequest {
	return &video.UsedRequest{ID: attempt.requestID, UsedAt: c.Now().Unix()}
}

// setRequestMarker makes runConfirmed write a marker for a request that has no other. Nodes and premieres have no markers.
func (c *Catalog) setRequestMarker(id string, attempt *Attempt) {
	if id != SettingsID {
		marker := videostate.NewMarker(video.Reference{ID: id})
		marker.Request = c.newUsedRequest(attempt)
		attempt.requestMarker.Store(&marker)
	}
}

// getRequestMarker returns nil unless the attempt in ctx has a requestMarker for id.
func getRequestMarker(ctx context.Context, id string) *video.Marker {
	if attempt := GetAttempt(ctx); attempt != nil {
		if marker := attempt.requestMarker.Load(); marker != nil && marker.VideoID == id {
			return marker
		}
	}
	return nil
}

// writeRequestMarker is for a request that has changed no video, such as a refused or a repeated one.
func (c *Catalog) writeRequestMarker(ctx context.Context, id string) error {
	marker := getRequestMarker(ctx, id)
	if marker == nil {
		return nil
	}
	err := c.writeMarkers(ctx, MarkerBatch{VideoID: id, Markers: []video.Marker{*marker}})
	if err == nil {
		GetAttempt(ctx).requestMarker.CompareAndSwap(marker, nil)
	} else if errors.Is(err, ErrTooFewMarkers) { // Its text claims an effect.
		return fmt.Errorf("%w: too few storage nodes stored the idempotency key of the request for video %q: repeat the request", kv.ErrUnavailable, id)
	}
	return err
}

// ScanRequestMarkers visits the marker of each used request of a shard's videos.
func (c *Catalog) ScanRequestMarkers(ctx context.Context, shardIndex int, visit func(id string, markers []video.Marker)) error {
	return kv.ScanValues(ctx, c.Shards[shardIndex], schema.UsedRequestPrefix, func(entry *mvccpb.KeyValue, usedAt time.Time) error {
		reference, err := schema.ParseVersionKey(entry.Key)
		if err == nil && video.ValidateID(reference.ID) == nil && !strings.HasSuffix(string(entry.Key), schema.PartialEffectSuffix) {
			marker := videostate.NewMarker(video.Reference{ID: reference.ID})
			marker.Request = &video.UsedRequest{ID: reference.Version, UsedAt: usedAt.Unix()}
			visit(reference.ID, []video.Marker{marker})
		}
		return err
	})
}

func putUsedRequest(id string, request video.UsedRequest) clientv3.Op {
	return clientv3.OpPut(schema.FormatVersionKey(schema.UsedRequestPrefix, video.Reference{ID: id, Version: request.ID}), schema.EncodeValue(time.Unix(request.UsedAt, 0)))
}

// checkUnusedRequest returns ErrOutcomeUnknown if a condition of addUsedRequest fails.
func (c *Catalog) checkUnusedRequest(ctx context.Context, id string, attempt *Attempt, isRefusal bool) error {
	shard, receiptKey := c.locateReceipt(id, attempt)
	key := c.formatUsedRequestKey(id, attempt)
	stored, err := shard.ReadKeys(ctx, receiptKey, key, key+schema.PartialEffectSuffix)
	if stored[receiptKey] == nil && (stored[key] != nil || isRefusal && stored[key+schema.PartialEffectSuffix] != nil) {
		return ErrOutcomeUnknown
	}
	return err
}

// GetRequestID returns the argument of IsSettingComplete, which is zero for a nil attempt.
func (a *Attempt) GetRequestID() video.Version {
	if a == nil {
		return video.Version{}
	}
	return a.requestID
}

// IsSettingComplete reports whether an attempt of a request for SettingsID has stored its result.
func (c *Catalog) IsSettingComplete(ctx context.Context, requestID video.Version) (bool, error) {
	if requestID == (video.Version{}) {
		return false, nil
	}
	attempt := &Attempt{requestID: requestID}
	shard, receiptKey := c.locateReceipt(SettingsID, attempt)
	key := c.formatUsedRequestKey(SettingsID, attempt)
	stored, err := shard.ReadKeys(ctx, receiptKey, key)
	return stored[receiptKey] != nil || stored[key] != nil, err
}

// recordRetry is addUsedRequest for an attempt that has found the receipt of another.
func (c *Catalog) recordRetry(ctx context.Context, id string, attempt *Attempt) error {
	shard, _ := c.locateReceipt(id, attempt)
	isUsed := false
	err := shard.update(ctx, func(ctx context.Context) (*change, error) {
		_, revision, err := shard.ReadRawValue(ctx, c.formatUsedRequestKey(id, attempt))
		if isUsed = revision != 0; err != nil || isUsed || attempt.firstSentAt.IsZero() {
			return nil, err
		}
		next := &change{}
		isUsed = c.addUsedRequest(next, id, attempt, false)
		return next, nil
	})
	if err == nil && isUsed {
		c.setRequestMarker(id, attempt)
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
	err = kv.ScanValues(ctx, l.Shards[shardIndex], schema.UsedRequestPrefix, func(entry *mvccpb.KeyValue, usedAt time.Time) (err error) {
		keyCountByAge[now.Sub(usedAt).Truncate(time.Hour)]++
		if keyCount++; now.Sub(usedAt) > retention {
			deletions = append(deletions, clientv3.OpDelete(string(entry.Key)))
		}
		if len(deletions) == kv.EntriesPerBatch {
			err, deletions = l.ApplyFenced(ctx, shardIndex, deletions...), nil
		}
		return err
	})
	if err == nil && len(deletions) > 0 {
		err = l.ApplyFenced(ctx, shardIndex, deletions...)
	}
	for age, newerCount := time.Hour, keyCountByAge[0]; err == nil && age < retention; age += time.Hour {
		if newerCount += keyCountByAge[age]; newerCount > maxKeyCount {
			return l.expireUsedRequests(ctx, shardIndex, now, age, maxKeyCount)
		}
	}
	return keyCount, err
}
