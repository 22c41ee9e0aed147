package catalog

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/metadata/kv"
	"github.com/sovira/vodstore/internal/metadata/schema"
)

// MaxListLimit is the largest page of ListVideos.
const MaxListLimit = 10_000

// ListVideos returns, in ID order, up to limit current versions whose ID starts with prefix and is
// greater than after. An entry may have IsUndecodable.
func (c *Catalog) ListVideos(ctx context.Context, after, prefix string, limit int) ([]*video.Placement, error) {
	return c.listRecords(ctx, max(after, video.StagingEnd), prefix, limit)
}

// listRecords is ListVideos that includes staging IDs.
func (c *Catalog) listRecords(ctx context.Context, after, prefix string, limit int) ([]*video.Placement, error) {
	if limit < 1 || limit > MaxListLimit {
		return nil, fmt.Errorf("list videos: limit is %d, expected 1 to %d", limit, MaxListLimit)
	}
	// The hash spreads IDs evenly, so one round with twice each shard's share nearly always suffices.
	shardLimit := min(limit, 2*limit/len(c.shards)+8)
	var listed []*video.Placement
	for len(listed) < limit {
		keys := kv.Range{Start: schema.CurrentPrefix + max(prefix, after+"\x00"), End: clientv3.GetPrefixRangeEnd(schema.CurrentPrefix + prefix)}
		if keys.Start >= keys.End || after == schema.LastKey {
			break
		}
		pages := make([][]*video.Placement, len(c.shards))
		err := c.forEachShard(ctx, func(ctx context.Context, shard *shard) (err error) {
			pages[shard.Index], err = shard.listVideos(ctx, keys, shardLimit)
			return err
		})
		if err != nil {
			return nil, err
		}
		// The round is complete up to the first ID at which a shard's page was cut off.
		after = schema.LastKey
		for _, page := range pages {
			if len(page) == shardLimit {
				after = min(after, page[shardLimit-1].ID)
			}
		}
		for shardIndex, page := range pages {
			// A misconfigured gateway of v0.6.0 may have stored a record in another shard, where no lookup or delete finds it.
			listed = append(listed, slices.DeleteFunc(page, func(placement *video.Placement) bool {
				return placement.ID > after || c.GetShardIndex(placement.ID) != shardIndex
			})...)
		}
	}
	slices.SortFunc(listed, func(a, b *video.Placement) int { return strings.Compare(a.ID, b.ID) })
	return listed[:min(limit, len(listed))], nil
}

func (s *shard) listVideos(ctx context.Context, keys kv.Range, limit int) ([]*video.Placement, error) {
	records, err := s.readPage(ctx, keys.NewRequest(), limit)
	if err != nil || len(records) == 0 {
		return nil, err
	}
	// "a-1/" sorts before "a/", so the bounds are those of the keys, not of the first and last ID.
	extrasKeys := make([]string, len(records))
	for index, record := range records {
		extrasKeys[index] = schema.ExtrasPrefix + schema.ParseVideoID(record.Key) + "/"
	}
	response, err := s.Get(ctx, slices.Min(extrasKeys), clientv3.WithRange(clientv3.GetPrefixRangeEnd(slices.Max(extrasKeys))))
	if err != nil {
		return nil, err
	}
	extras := entriesByVideo{}
	for _, entry := range response.Kvs {
		extras.add(entry)
	}
	page := make([]*video.Placement, len(records))
	for index, record := range records {
		id := schema.ParseVideoID(record.Key)
		if stored, err := decodeVersion(record, extras[id]); err == nil {
			page[index] = &stored.Placement
		} else if page[index], err = listUndecodableVideo(id, err); err != nil {
			return nil, err
		}
	}
	return page, nil
}

// listUndecodableVideo returns the entry of a video whose read has failed with a DecodeError, and otherwise err.
// A listing that omitted the video would report it as deleted.
func listUndecodableVideo(id string, err error) (*video.Placement, error) {
	if !errors.As(err, new(*schema.DecodeError)) || video.IsStagingID(id) {
		return nil, err
	}
	return &video.Placement{Record: video.Record{ID: id}, IsUndecodable: true}, nil
}

// readPage returns the first limit entries of a range of current records.
func (s *shard) readPage(ctx context.Context, request *pb.RangeRequest, limit int) (page []*mvccpb.KeyValue, err error) {
	err = s.runPublishedRead(ctx, func(ctx context.Context) (_ []kv.Range, err error) {
		// A page also shows that the IDs between its records are absent.
		pending := kv.Range{Start: schema.PendingPrefix + strings.TrimPrefix(string(request.Key), schema.CurrentPrefix), End: kv.GetPrefixRange(schema.PendingPrefix).End}
		if page, err = s.ReceivePage(ctx, request, limit); len(page) == limit {
			pending.End = getPendingRange(schema.ParseVideoID(page[limit-1].Key)).End
		} else if end, hasEnd := strings.CutPrefix(string(request.RangeEnd), schema.CurrentPrefix); hasEnd {
			pending.End = schema.PendingPrefix + end
		}
		return []kv.Range{pending}, err
	})
	return page, err
}
