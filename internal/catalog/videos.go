package catalog

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"

	"github.com/sovira/vodstore/internal/video"
)

// MaxListLimit is the largest page of ListVideos.
const MaxListLimit = 10_000

const maxConcurrentRetirements = 16

// GetVideo returns the current version, or ErrNotFound.
func (c *Catalog) GetVideo(ctx context.Context, id string) (*video.Placement, error) {
	results, err := c.getShard(id).read(ctx, clientv3.OpGet(currentPrefix+id), clientv3.OpGet(extrasPrefix+id+"/", clientv3.WithPrefix()))
	if err != nil {
		return nil, err
	}
	if len(results[0]) == 0 {
		return nil, fmt.Errorf("video %q: %w", id, ErrNotFound)
	}
	stored, err := decodeVersion(results[0][0], results[1])
	if err != nil {
		return nil, err
	}
	return &stored.Placement, nil
}

// GetVersion returns a current or replaced version, or ErrNotFound.
func (c *Catalog) GetVersion(ctx context.Context, reference video.Reference) (*video.Placement, error) {
	stored, err := c.getShard(reference.ID).readVersion(ctx, reference)
	if err != nil {
		return nil, err
	}
	return &stored.Placement, nil
}

// DeleteVideo retires the current and the replaced versions. It returns ErrNotFound if there is no
// current version. Only versions that exist at its first read are retired, so a retry after an
// unknown outcome cannot delete a concurrent upload.
func (c *Catalog) DeleteVideo(ctx context.Context, id string) error {
	results, err := c.getShard(id).read(ctx,
		clientv3.OpGet(currentPrefix+id), clientv3.OpGet(replacedPrefix+id+"/", clientv3.WithPrefix(), clientv3.WithKeysOnly()))
	if err != nil {
		return err
	}
	// The current version goes last, so that a delete that fails midway can be repeated.
	var group errgroup.Group
	group.SetLimit(maxConcurrentRetirements)
	for _, entry := range results[1] {
		group.Go(func() error {
			reference, err := parseVersionKey(entry.Key)
			if err != nil {
				return err
			}
			return c.RetireVersion(ctx, reference)
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	if len(results[0]) == 0 {
		return fmt.Errorf("video %q: %w", id, ErrNotFound)
	}
	var current video.Record
	if err := decodeRecord(results[0][0], &current); err != nil {
		return err
	}
	return c.RetireVersion(ctx, current.Reference())
}

// RetireVersion removes a current or replaced version and retires its copies. It is idempotent.
func (c *Catalog) RetireVersion(ctx context.Context, reference video.Reference) error {
	shard := c.getShard(reference.ID)
	return shard.update(ctx, func(ctx context.Context) (*change, error) {
		stored, err := shard.readVersion(ctx, reference)
		if errors.Is(err, ErrNotFound) {
			return nil, nil
		}
		if err != nil {
			return nil, err
		}
		return stored.retire(), nil
	})
}

// ListVideos returns, in ID order, up to limit current versions whose ID starts with prefix and is
// greater than after.
func (c *Catalog) ListVideos(ctx context.Context, after, prefix string, limit int) ([]*video.Placement, error) {
	if limit < 1 || limit > MaxListLimit {
		return nil, fmt.Errorf("list videos: limit is %d, expected 1 to %d", limit, MaxListLimit)
	}
	keys := keyRange{start: currentPrefix + max(prefix, after+"\x00"), end: clientv3.GetPrefixRangeEnd(currentPrefix + prefix)}
	if keys.start >= keys.end {
		return nil, nil
	}
	pages := make([][]*video.Placement, len(c.shards))
	err := c.forEachShard(ctx, func(ctx context.Context, shard *shard) (err error) {
		pages[shard.index], err = shard.listVideos(ctx, keys, limit)
		return err
	})
	if err != nil {
		return nil, err
	}
	merged := slices.Concat(pages...)
	slices.SortFunc(merged, func(a, b *video.Placement) int { return strings.Compare(a.ID, b.ID) })
	return slices.Clone(merged[:min(limit, len(merged))]), nil
}

func (s *shard) listVideos(ctx context.Context, keys keyRange, limit int) ([]*video.Placement, error) {
	var records []*mvccpb.KeyValue
	err := s.scanRange(ctx, keys, func(entry *mvccpb.KeyValue) error {
		if records = append(records, entry); len(records) == limit {
			return errStopScan
		}
		return nil
	})
	if err != nil || len(records) == 0 {
		return nil, err
	}
	// "a-1/" sorts before "a/", so the bounds are those of the keys, not of the first and last ID.
	extrasKeys := make([]string, len(records))
	for index, record := range records {
		extrasKeys[index] = extrasPrefix + parseVideoID(record.Key) + "/"
	}
	extras, err := s.readExtras(ctx, keyRange{start: slices.Min(extrasKeys), end: clientv3.GetPrefixRangeEnd(slices.Max(extrasKeys))})
	if err != nil {
		return nil, err
	}
	page := make([]*video.Placement, len(records))
	for index, record := range records {
		stored, err := decodeVersion(record, extras[parseVideoID(record.Key)])
		if err != nil {
			return nil, err
		}
		page[index] = &stored.Placement
	}
	return page, nil
}

// readExtras returns the entries of a range under extrasPrefix by video ID.
func (s *shard) readExtras(ctx context.Context, keys keyRange) (map[string][]*mvccpb.KeyValue, error) {
	extras := map[string][]*mvccpb.KeyValue{}
	return extras, s.scanRange(ctx, keys, func(entry *mvccpb.KeyValue) error {
		id := parseVideoID(entry.Key)
		extras[id] = append(extras[id], entry)
		return nil
	})
}

// ScanPlacements visits every version that exists in the shard throughout the call, at least once.
// The extra copies are read first, so they may be older than the record: use GetVersion before
// acting on a placement. visit may keep its argument.
func (c *Catalog) ScanPlacements(ctx context.Context, shardIndex int, visit func(*video.Placement) error) error {
	shard := c.shards[shardIndex]
	extras, err := shard.readExtras(ctx, keyRange{start: extrasPrefix, end: clientv3.GetPrefixRangeEnd(extrasPrefix)})
	if err != nil {
		return err
	}
	// An overwrite moves a record from currentPrefix to replacedPrefix; this order cannot miss it.
	for _, prefix := range []string{currentPrefix, replacedPrefix} {
		err := shard.scan(ctx, prefix, func(entry *mvccpb.KeyValue) error {
			stored, err := decodeVersion(entry, extras[parseVideoID(entry.Key)])
			if err != nil {
				return err
			}
			return visit(&stored.Placement)
		})
		if err != nil {
			return err
		}
	}
	return nil
}
