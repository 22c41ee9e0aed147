package catalog

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"strings"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc/metadata"

	"github.com/sovira/vodstore/internal/format/video"
)

// MaxListLimit is the largest page of ListVideos.
const MaxListLimit = 10_000

// ListVideos returns, in ID order, up to limit current versions whose ID starts with prefix and is
// greater than after.
func (c *Catalog) ListVideos(ctx context.Context, after, prefix string, limit int) ([]*video.Placement, error) {
	if limit < 1 || limit > MaxListLimit {
		return nil, fmt.Errorf("list videos: limit is %d, expected 1 to %d", limit, MaxListLimit)
	}
	// The hash spreads IDs evenly, so one round with twice each shard's share nearly always suffices.
	shardLimit := min(limit, 2*limit/len(c.shards)+8)
	var listed []*video.Placement
	for len(listed) < limit {
		keys := keyRange{start: currentPrefix + max(prefix, after+"\x00"), end: clientv3.GetPrefixRangeEnd(currentPrefix + prefix)}
		if keys.start >= keys.end || after == lastKey {
			break
		}
		pages := make([][]*video.Placement, len(c.shards))
		err := c.forEachShard(ctx, func(ctx context.Context, shard *shard) (err error) {
			pages[shard.index], err = shard.listVideos(ctx, keys, shardLimit)
			return err
		})
		if err != nil {
			return nil, err
		}
		// The round is complete up to the first ID at which a shard's page was cut off.
		after = lastKey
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

func (s *shard) listVideos(ctx context.Context, keys keyRange, limit int) ([]*video.Placement, error) {
	records, err := s.readPage(ctx, keys.newRequest(), limit)
	if err != nil || len(records) == 0 {
		return nil, err
	}
	// "a-1/" sorts before "a/", so the bounds are those of the keys, not of the first and last ID.
	extrasKeys := make([]string, len(records))
	for index, record := range records {
		extrasKeys[index] = extrasPrefix + parseVideoID(record.Key) + "/"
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
		stored, err := decodeVersion(record, extras[parseVideoID(record.Key)])
		if err != nil {
			return nil, err
		}
		page[index] = &stored.Placement
	}
	return page, nil
}

// readPage returns the first limit entries of a range of current records.
func (s *shard) readPage(ctx context.Context, request *pb.RangeRequest, limit int) (page []*mvccpb.KeyValue, err error) {
	err = s.runPublishedRead(ctx, func(ctx context.Context) (_ []keyRange, err error) {
		// A page also shows that the IDs between its records are absent.
		pending := keyRange{pendingPrefix + strings.TrimPrefix(string(request.Key), currentPrefix), getPrefixRange(pendingPrefix).end}
		if page, err = s.receivePage(ctx, request, limit); len(page) == limit {
			pending.end = getPendingRange(parseVideoID(page[limit-1].Key)).end
		} else if end, hasEnd := strings.CutPrefix(string(request.RangeEnd), currentPrefix); hasEnd {
			pending.end = pendingPrefix + end
		}
		return []keyRange{pending}, err
	})
	return page, err
}

// receivePage is hedged like a lookup.
func (s *shard) receivePage(ctx context.Context, request *pb.RangeRequest, limit int) ([]*mvccpb.KeyValue, error) {
	pageContext := metadata.AppendToOutgoingContext(ctx, PageSizeHeader, strconv.Itoa(limit))
	return readHedged(pageContext, s.members, func(ctx context.Context, member pb.KVClient) (page []*mvccpb.KeyValue, err error) {
		err = receiveRange(ctx, member, request, func(chunk []*mvccpb.KeyValue) bool {
			page = append(page, chunk...)
			return len(page) < limit
		})
		return page[:min(limit, len(page))], err
	})
}
