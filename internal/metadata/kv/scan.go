package kv

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strconv"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc/metadata"

	"github.com/sovira/vodstore/internal/metadata/schema"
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

// Range is the keys in [start, end).
type Range struct {
	Start, End string
}

func (r Range) NewRequest() *pb.RangeRequest {
	return &pb.RangeRequest{Key: []byte(r.Start), RangeEnd: []byte(r.End)}
}

func GetPrefixRange(prefix string) Range {
	return Range{prefix, clientv3.GetPrefixRangeEnd(prefix)}
}

// Scan visits the keys with the prefix in order, in bounded memory. It sees every key that exists
// throughout the scan, but is not a snapshot: after a member fails it resumes at a later revision.
func (s *Shard) Scan(ctx context.Context, prefix string, visit func(*mvccpb.KeyValue) error) error {
	return s.ScanRange(ctx, GetPrefixRange(prefix), visit)
}

func (s *Shard) ScanRange(ctx context.Context, keys Range, visit func(*mvccpb.KeyValue) error) error {
	for lastProgress := time.Now(); ; {
		var visitErr error
		err := s.streamRange(ctx, keys, func(chunk []*mvccpb.KeyValue) error {
			if visitErr = VisitAll(ctx, chunk, visit); visitErr == nil && len(chunk) > 0 {
				keys.Start, lastProgress = string(chunk[len(chunk)-1].Key)+"\x00", time.Now()
			}
			return visitErr
		})
		if visitErr != nil || !errors.Is(err, ErrUnavailable) || ctx.Err() != nil || time.Since(lastProgress) > CallTimeout {
			return err
		}
	}
}

// ScanSnapshot visits the keys of one revision, in any order. It is for ranges that are most of
// the shard: a member reads its whole database sequentially. It fails if that member does.
func (s *Store) ScanSnapshot(ctx context.Context, shard *Shard, keys Range, visit func(*mvccpb.KeyValue) error) error {
	if err := s.scanSlots.Acquire(ctx, 1); err != nil {
		return err
	}
	defer s.scanSlots.Release(1)
	return StreamSnapshot(ctx, shard, keys, visit)
}

// StreamSnapshot is ScanSnapshot without the limit on concurrent scans.
func StreamSnapshot(ctx context.Context, shard *Shard, keys Range, visit func(*mvccpb.KeyValue) error) error {
	ctx, cancel := context.WithTimeout(ctx, snapshotScanTimeout)
	defer cancel()
	ctx = metadata.AppendToOutgoingContext(ctx, UnorderedHeader, "true")
	return shard.streamRange(ctx, keys, func(chunk []*mvccpb.KeyValue) error { return VisitAll(ctx, chunk, visit) })
}

func VisitAll(ctx context.Context, chunk []*mvccpb.KeyValue, visit func(*mvccpb.KeyValue) error) error {
	for _, entry := range chunk {
		if err := schema.SkipDecodeError(ctx, visit(entry)); err != nil {
			return err
		}
	}
	return nil
}

// streamRange reads from one member until the range ends or consume returns an error.
func (s *Shard) streamRange(ctx context.Context, keys Range, consume func([]*mvccpb.KeyValue) error) error {
	// The hedged read selects a member that is in contact with the leader.
	if _, err := s.Get(ctx, schema.FenceKey); err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	stallTimer := time.AfterFunc(scanStallTimeout, cancel)
	defer stallTimer.Stop()
	member := s.members.getClient(s.members.preferred.Load())
	var consumeErr error
	hasChunk := false
	consumeChunk := func(chunk []*mvccpb.KeyValue) bool {
		stallTimer.Stop()
		hasChunk, consumeErr = true, consume(chunk)
		stallTimer.Reset(scanStallTimeout)
		return consumeErr == nil
	}
	err := receiveRange(ctx, member, keys.NewRequest(), consumeChunk)
	// A member refuses the reads that wait for its leader when that changes. stallTimer bounds the repetitions.
	for !hasChunk && errors.Is(rpctypes.Error(err), rpctypes.ErrLeaderChanged) {
		err = receiveRange(ctx, member, keys.NewRequest(), consumeChunk)
	}
	switch {
	case err == nil:
		return consumeErr
	case isTransient(err):
		return s.members.newUnavailableError(err)
	default:
		return fmt.Errorf("scan catalog shard %d: %w", s.Index, err)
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

// ScanValues is shard.scan for values that EncodeValue wrote.
func ScanValues[Value any](ctx context.Context, shard *Shard, prefix string, visit func(*mvccpb.KeyValue, Value) error) error {
	return shard.Scan(ctx, prefix, func(entry *mvccpb.KeyValue) error {
		var value Value
		if err := schema.DecodeValue(entry, &value); err != nil {
			return err
		}
		return visit(entry, value)
	})
}

// ReceivePage is hedged like a lookup.
func (s *Shard) ReceivePage(ctx context.Context, request *pb.RangeRequest, limit int) ([]*mvccpb.KeyValue, error) {
	pageContext := metadata.AppendToOutgoingContext(ctx, PageSizeHeader, strconv.Itoa(limit))
	return readHedged(pageContext, s.members, func(ctx context.Context, member pb.KVClient) (page []*mvccpb.KeyValue, err error) {
		err = receiveRange(ctx, member, request, func(chunk []*mvccpb.KeyValue) bool {
			page = append(page, chunk...)
			return len(page) < limit
		})
		return page[:min(limit, len(page))], err
	})
}
