package catalog

import (
	"context"

	"go.etcd.io/etcd/api/v3/mvccpb"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/metadata/kv"
	"github.com/sovira/vodstore/internal/metadata/schema"
)

// entriesByVideo groups entries by the video ID in their keys.
type entriesByVideo map[string][]*mvccpb.KeyValue

func (e entriesByVideo) add(entry *mvccpb.KeyValue) {
	id := schema.ParseVideoID(entry.Key)
	e[id] = append(e[id], entry)
}

// ScanPlacements visits, in any order, every current and replaced version that the shard holds at
// one moment of the call. The extra copies are read first, so they may be older than the record:
// use GetVersion before acting on a placement. visit may keep its argument.
func (c *Catalog) ScanPlacements(ctx context.Context, shardIndex int, visit func(*video.Placement) error) error {
	shard := c.shards[shardIndex]
	extras, err := shard.readExtras(ctx)
	if err != nil {
		return err
	}
	return c.ScanSnapshot(ctx, shard.Shard, recordRange, extras.decodePlacements(visit))
}

// recordRange contains the current and the replaced records, and some other keys.
var recordRange = kv.Range{Start: schema.ReplacedPrefix, End: kv.GetPrefixRange(schema.CurrentPrefix).End}

func (s *shard) readExtras(ctx context.Context) (entriesByVideo, error) {
	extras := entriesByVideo{}
	return extras, s.Scan(ctx, schema.ExtrasPrefix, func(entry *mvccpb.KeyValue) error {
		extras.add(entry)
		return nil
	})
}

// decodePlacements returns a visitor of recordRange that adds the extra copies in e to each record.
func (e entriesByVideo) decodePlacements(visit func(*video.Placement) error) func(*mvccpb.KeyValue) error {
	return func(entry *mvccpb.KeyValue) error {
		if !schema.IsRecordKey(entry.Key) {
			return nil
		}
		stored, err := decodeVersion(entry, e[schema.ParseVideoID(entry.Key)])
		if err != nil {
			return err
		}
		return visit(&stored.Placement)
	}
}

// ScanPublishedShard visits all keys of a shard at one revision, and returns nil once every write that it has seen is published.
func (c *Catalog) ScanPublishedShard(ctx context.Context, shardIndex int, visit func(*mvccpb.KeyValue) error) error {
	return c.shards[shardIndex].runPublishedRead(ctx, func(ctx context.Context) ([]kv.Range, error) {
		return []kv.Range{kv.GetPrefixRange(schema.PendingPrefix)}, c.ScanSnapshot(ctx, c.Shards[shardIndex], kv.Range{Start: schema.FirstKey, End: schema.LastKey}, visit)
	})
}
