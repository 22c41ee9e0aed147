package catalog

import (
	"context"
	"fmt"
	"slices"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/sovira/vodstore/internal/format/video"
)

func putPublicPatterns(reference video.Reference, patterns []string) clientv3.Op {
	return clientv3.OpPut(formatVersionKey(publicPrefix, reference), encodeValue(patterns))
}

// GetPublicPatterns returns the patterns of a version's video.PublicFiles.
func (c *Catalog) GetPublicPatterns(ctx context.Context, reference video.Reference) (patterns []string, err error) {
	_, err = c.getShard(reference.ID).readValue(ctx, formatVersionKey(publicPrefix, reference), &patterns)
	return patterns, err
}

// SetPublicPatterns replaces the patterns of the current version.
func (c *Catalog) SetPublicPatterns(ctx context.Context, id string, precondition video.Precondition, patterns []string) error {
	shard := c.getShard(id)
	var record *video.Record
	err := shard.update(ctx, func(ctx context.Context) (*change, error) {
		current, err := shard.readCurrent(ctx, id)
		if err != nil {
			return nil, err
		}
		if current.record == nil {
			return nil, fmt.Errorf("video %q: %w", id, ErrNotFound)
		}
		if err := precondition.Check(current.record); err != nil {
			return nil, err
		}
		record = current.record
		key := formatVersionKey(publicPrefix, current.record.Reference())
		var stored []string
		revision, err := shard.readValue(ctx, key, &stored)
		if err != nil || slices.Equal(stored, patterns) {
			return nil, err
		}
		next := &change{
			conditions: []clientv3.Cmp{hasRevision(currentPrefix+id, current.revision), hasRevision(key, revision)},
			operations: []clientv3.Op{putPublicPatterns(current.record.Reference(), patterns)},
		}
		if len(stored) == 0 { // No cache can hold a file that is hidden now.
			return next, nil
		}
		return c.addPurgeNotice(next, EventFilesChanged, record), nil
	})
	if err == nil {
		c.writeMarker(ctx, record, video.Marker{VideoID: id, PatternChange: newPatternChange(patterns)})
	}
	return err
}

// SwapPublicPatterns replaces the patterns of a current or retained version, if they equal expected.
func (c *Catalog) SwapPublicPatterns(ctx context.Context, record *video.Record, expected, patterns []string) error {
	key, isStored := formatVersionKey(publicPrefix, record.Reference()), false
	err := c.updateVersionIfPresent(ctx, record.Reference(), func(ctx context.Context, version *storedVersion) (*change, error) {
		var stored []string
		revision, err := c.getShard(record.ID).readValue(ctx, key, &stored)
		if isStored = slices.Equal(stored, patterns); err != nil || !slices.Equal(stored, expected) {
			return nil, err
		}
		isStored = true
		next := &change{conditions: []clientv3.Cmp{version.isUnchanged(), hasRevision(key, revision)}, operations: []clientv3.Op{putPublicPatterns(record.Reference(), patterns)}}
		return c.addPurgeNotice(next, EventFilesChanged, record), nil
	})
	if err == nil && isStored {
		c.writeMarker(ctx, record, video.Marker{VideoID: record.ID, PatternChange: newPatternChange(patterns)})
	}
	return err
}
