package catalog

import (
	"context"
	"slices"
	"strings"
	"time"

	"github.com/zeebo/xxh3"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/sovira/vodstore/internal/format/video"
)

// The transactions here recover what viewers may access: deletions and public files.

// maxMarkerPatternBytes bounds the public file patterns in a marker.
const maxMarkerPatternBytes = 4 << 10

// RecoverDeletion retires a version without changing the deletion time of its ID. It reports whether the version existed.
func (c *Catalog) RecoverDeletion(ctx context.Context, reference video.Reference) (isChanged bool, err error) {
	err = c.updateVersionIfPresent(ctx, reference, func(_ context.Context, stored *storedVersion) (*change, error) {
		next := stored.retire(c.Now())
		next.operations = slices.DeleteFunc(next.operations, func(operation clientv3.Op) bool { return string(operation.KeyBytes()) == deletionPrefix+reference.ID })
		isChanged = true
		return next, nil
	})
	return isChanged, err
}

// RecoverDeletionTime revokes the playback paths of id's versions up to commitOrder, which is at
// least the creation time of each of them.
func (c *Catalog) RecoverDeletionTime(ctx context.Context, id string, commitOrder uint64) error {
	shard, key, deletedAt := c.getShard(id), deletionPrefix+id, decodeTime(commitOrder)
	return shard.update(ctx, func(ctx context.Context) (*change, error) {
		var stored time.Time
		revision, err := shard.readValue(ctx, key, &stored)
		if err != nil || !stored.Before(deletedAt) {
			return nil, err
		}
		return &change{conditions: []clientv3.Cmp{hasRevision(key, revision)}, operations: []clientv3.Op{clientv3.OpPut(key, encodeValue(deletedAt))}}, nil
	})
}

func newPatternChange(patterns []string) *video.PatternChange {
	joined := strings.Join(patterns, "\x00")
	if len(joined) > maxMarkerPatternBytes {
		patterns = nil
	}
	return &video.PatternChange{ChangedAt: time.Now().UnixNano(), Checksum: xxh3.HashString(joined), Patterns: patterns}
}

// RecoverPublicPatterns applies the latest change. Patterns that were too large for a marker become
// empty, which hides the files, unless the catalog already has them.
func (c *Catalog) RecoverPublicPatterns(ctx context.Context, reference video.Reference, latest *video.PatternChange) error {
	return c.updateVersionIfPresent(ctx, reference, func(ctx context.Context, stored *storedVersion) (*change, error) {
		key := formatVersionKey(publicPrefix, reference)
		var patterns []string
		revision, err := c.getShard(reference.ID).readValue(ctx, key, &patterns)
		if err != nil || newPatternChange(patterns).Checksum == latest.Checksum || slices.Equal(patterns, latest.Patterns) {
			return nil, err
		}
		return &change{conditions: []clientv3.Cmp{stored.isUnchanged(), hasRevision(key, revision)}, operations: []clientv3.Op{putPublicPatterns(reference, latest.Patterns)}}, nil
	})
}
