package catalog

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc/metadata"

	"github.com/sovira/vodstore/internal/format/video"
)

// These gRPC headers of a RangeStream call allow a metadata member to do less work.
// The whole range in order is also a valid answer.
const (
	// UnorderedHeader means that the keys may be sent in any order.
	UnorderedHeader = "vodstore-unordered"
	// PageSizeHeader is the number of keys after which the client stops reading. The request's own
	// limit would make etcd count all remaining keys.
	PageSizeHeader = "vodstore-page-size"
)

const (
	// scanStallTimeout is how long a scan waits for the next chunk from a member.
	scanStallTimeout = 5 * time.Second
	// snapshotScanTimeout bounds how long a slow client keeps a member from reusing database pages.
	snapshotScanTimeout = 30 * time.Minute
	// maxConcurrentScans bounds the processor time that one client's full scans take from lookups.
	maxConcurrentScans = 4
)

// keyRange is the keys in [start, end).
type keyRange struct {
	start, end string
}

func (r keyRange) newRequest() *pb.RangeRequest {
	return &pb.RangeRequest{Key: []byte(r.start), RangeEnd: []byte(r.end)}
}

func getPrefixRange(prefix string) keyRange {
	return keyRange{prefix, clientv3.GetPrefixRangeEnd(prefix)}
}

// scan visits the keys with the prefix in order, in bounded memory. It sees every key that exists
// throughout the scan, but is not a snapshot: after a member fails it resumes at a later revision.
func (s *shard) scan(ctx context.Context, prefix string, visit func(*mvccpb.KeyValue) error) error {
	return s.scanRange(ctx, getPrefixRange(prefix), visit)
}

func (s *shard) scanRange(ctx context.Context, keys keyRange, visit func(*mvccpb.KeyValue) error) error {
	for lastProgress := time.Now(); ; {
		var visitErr error
		err := s.streamRange(ctx, keys, func(chunk []*mvccpb.KeyValue) error {
			if visitErr = visitAll(ctx, chunk, visit); visitErr == nil && len(chunk) > 0 {
				keys.start, lastProgress = string(chunk[len(chunk)-1].Key)+"\x00", time.Now()
			}
			return visitErr
		})
		if visitErr != nil || !errors.Is(err, ErrUnavailable) || ctx.Err() != nil || time.Since(lastProgress) > callTimeout {
			return err
		}
	}
}

// scanSnapshot visits the keys of one revision, in any order. It is for ranges that are most of
// the shard: a member reads its whole database sequentially. It fails if that member does.
func (c *Catalog) scanSnapshot(ctx context.Context, shard *shard, keys keyRange, visit func(*mvccpb.KeyValue) error) error {
	if err := c.scanSlots.Acquire(ctx, 1); err != nil {
		return err
	}
	defer c.scanSlots.Release(1)
	return streamSnapshot(ctx, shard, keys, visit)
}

// streamSnapshot is scanSnapshot without the limit on concurrent scans.
func streamSnapshot(ctx context.Context, shard *shard, keys keyRange, visit func(*mvccpb.KeyValue) error) error {
	ctx, cancel := context.WithTimeout(ctx, snapshotScanTimeout)
	defer cancel()
	ctx = metadata.AppendToOutgoingContext(ctx, UnorderedHeader, "true")
	return shard.streamRange(ctx, keys, func(chunk []*mvccpb.KeyValue) error { return visitAll(ctx, chunk, visit) })
}

func visitAll(ctx context.Context, chunk []*mvccpb.KeyValue, visit func(*mvccpb.KeyValue) error) error {
	for _, entry := range chunk {
		if err := SkipDecodeError(ctx, visit(entry)); err != nil {
			return err
		}
	}
	return nil
}

// streamRange reads from one member until the range ends or consume returns an error.
func (s *shard) streamRange(ctx context.Context, keys keyRange, consume func([]*mvccpb.KeyValue) error) error {
	// The hedged read selects a member that is in contact with the leader.
	if _, err := s.Get(ctx, fenceKey); err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	stallTimer := time.AfterFunc(scanStallTimeout, cancel)
	defer stallTimer.Stop()
	member := pb.NewKVClient(s.members.connections[s.members.preferred.Load()])
	var consumeErr error
	hasChunk := false
	consumeChunk := func(chunk []*mvccpb.KeyValue) bool {
		stallTimer.Stop()
		hasChunk, consumeErr = true, consume(chunk)
		stallTimer.Reset(scanStallTimeout)
		return consumeErr == nil
	}
	err := receiveRange(ctx, member, keys.newRequest(), consumeChunk)
	// A member refuses the reads that wait for its leader when that changes. stallTimer bounds the repetitions.
	for !hasChunk && errors.Is(rpctypes.Error(err), rpctypes.ErrLeaderChanged) {
		err = receiveRange(ctx, member, keys.newRequest(), consumeChunk)
	}
	switch {
	case err == nil:
		return consumeErr
	case isTransient(err):
		return s.members.newUnavailableError(err)
	default:
		return fmt.Errorf("scan catalog shard %d: %w", s.index, err)
	}
}

// receiveRange passes each chunk of the range to consume, until that returns false. The stream
// stays open until ctx ends.
func receiveRange(ctx context.Context, member pb.KVClient, request *pb.RangeRequest, consume func([]*mvccpb.KeyValue) bool) error {
	stream, err := member.RangeStream(ctx, request)
	for err == nil {
		var response *pb.RangeStreamResponse
		if response, err = stream.Recv(); errors.Is(err, io.EOF) || (err == nil && !consume(response.GetRangeResponse().GetKvs())) {
			return nil
		}
	}
	return err
}

// entriesByVideo groups entries by the video ID in their keys.
type entriesByVideo map[string][]*mvccpb.KeyValue

func (e entriesByVideo) add(entry *mvccpb.KeyValue) {
	id := parseVideoID(entry.Key)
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
	return c.scanSnapshot(ctx, shard, recordRange, extras.decodePlacements(visit))
}

// recordRange contains the current and the replaced records, and some other keys.
var recordRange = keyRange{replacedPrefix, getPrefixRange(currentPrefix).end}

func (s *shard) readExtras(ctx context.Context) (entriesByVideo, error) {
	extras := entriesByVideo{}
	return extras, s.scan(ctx, extrasPrefix, func(entry *mvccpb.KeyValue) error {
		extras.add(entry)
		return nil
	})
}

// decodePlacements returns a visitor of recordRange that adds the extra copies in e to each record.
func (e entriesByVideo) decodePlacements(visit func(*video.Placement) error) func(*mvccpb.KeyValue) error {
	return func(entry *mvccpb.KeyValue) error {
		if !IsRecordKey(entry.Key) {
			return nil
		}
		stored, err := decodeVersion(entry, e[parseVideoID(entry.Key)])
		if err != nil {
			return err
		}
		return visit(&stored.Placement)
	}
}
