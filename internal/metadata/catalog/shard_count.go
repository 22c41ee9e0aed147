package catalog

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"github.com/sovira/vodstore/internal/model/cluster"
)

// A client with another shard count would look for videos in the wrong shards.
const (
	// shardCountHeader carries the client's count in each call, for CheckShardCountHeader.
	shardCountHeader = "vodstore-shard-count"
	// shardCountKey holds a shardPosition for an external etcd, which ignores the header. A shard without
	// it may be the empty replacement of a lost one: see confirmShard.
	shardCountKey = "c/shard-count"
	// verifyShardCount reads up to maxSampledRecords of each shard, and tolerates no misplaced one in a total below minSampledRecords.
	minSampledRecords, maxSampledRecords = 16, 64
	// minForeignRecords records of other shards, without one of its own, refute a shard's position even for a rebuild.
	minForeignRecords = 8
)

type shardPosition struct{ Count, Index int }

func (s *shard) putPosition() clientv3.Op {
	return clientv3.OpPut(shardCountKey, encodeValue(shardPosition{Count: len(s.catalog.shards), Index: s.index}))
}

// withShardCountHeader omits streams, because each of them follows a unary call.
func withShardCountHeader(shardCount int) grpc.DialOption {
	value := strconv.Itoa(shardCount)
	return grpc.WithChainUnaryInterceptor(func(ctx context.Context, method string, request, reply any, connection *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption) error {
		return invoke(metadata.AppendToOutgoingContext(ctx, shardCountHeader, value), method, request, reply, connection, options...)
	})
}

// CheckShardCountHeader returns the gRPC status with which a metadata member refuses the call of ctx, or nil.
func CheckShardCountHeader(ctx context.Context, shardCount int) error {
	if values := metadata.ValueFromIncomingContext(ctx, shardCountHeader); len(values) > 0 && values[0] != strconv.Itoa(shardCount) {
		return status.Error(codes.Unavailable, describeShardCountMismatch(values[0], shardCount))
	}
	return nil
}

// checkStoredShardCount accepts a nil entry of shardCountKey. Beside metadata members it ignores the value,
// which a stale client may have written while they ran a release that checks no header.
func (c *Catalog) checkStoredShardCount(ctx context.Context, shard *shard, entry *mvccpb.KeyValue) error {
	if entry == nil || !c.isExternal {
		return nil
	}
	var stored shardPosition
	if err := decodeValue(entry, &stored); err != nil {
		return err
	} else if stored.Index != shard.index {
		return fmt.Errorf("%w: shard %d in the %s of this process is shard %d of the catalog: correct the order and restart the process", ErrUnavailable, shard.index, ExternalEtcdFile, stored.Index)
	} else if stored.Count == len(c.shards) {
		return nil
	}
	// A client with too few shards cannot notice that. A record in a further shard refutes its count.
	if stored.Count < len(c.shards) {
		if usedCount, err := c.verifyShardCount(ctx); err == nil && usedCount > stored.Count {
			ctx, cancel := context.WithTimeout(ctx, firstWriteTimeout)
			defer cancel()
			// After a failure, the next read repeats the check.
			_, _ = shard.Txn(ctx).If(hasRevision(shardCountKey, entry.ModRevision)).Then(shard.putPosition()).Commit()
			return nil
		}
	}
	return fmt.Errorf("%w: %s", ErrUnavailable, describeShardCountMismatch(strconv.Itoa(len(c.shards)), stored.Count))
}

// verifyShardCount returns an error if the shards are of different incarnations, or if over a quarter of
// one shard's records belong to others. usedCount is the number of shards up to the last with a record of its own.
func (c *Catalog) verifyShardCount(ctx context.Context) (usedCount int, err error) {
	incarnations, sampledCount, misplacedCount, hasMisplacedShard := map[uint64]bool{}, 0, 0, false
	errSampleFull := errors.New("sample is full")
	for _, shard := range c.shards {
		var fence cluster.Fence
		if _, err := shard.readValue(ctx, fenceKey, &fence); err != nil {
			return 0, err
		}
		incarnations[fence.Incarnation] = true
		firstSampled, firstMisplaced := sampledCount, misplacedCount
		err := shard.scan(ctx, currentPrefix, func(entry *mvccpb.KeyValue) error {
			if c.GetShardIndex(parseVideoID(entry.Key)) == shard.index {
				usedCount = shard.index + 1
			} else {
				misplacedCount++
			}
			if sampledCount++; sampledCount == firstSampled+maxSampledRecords {
				return errSampleFull
			}
			return nil
		})
		if err != nil && !errors.Is(err, errSampleFull) {
			return 0, err
		}
		hasMisplacedShard = hasMisplacedShard || misplacedCount-firstMisplaced > (sampledCount-firstSampled)/4
	}
	if len(incarnations) > 1 || hasMisplacedShard || sampledCount < minSampledRecords && misplacedCount > 0 {
		return 0, fmt.Errorf("%w: shard_count is %d in the identity.json of this process, but its shards have %d incarnations and %d of %d sampled records are in another shard, "+
			"expected 1 and 0: correct that file and %s, or run vodstore catalog rebuild if both are correct", ErrUnavailable, len(c.shards), len(incarnations), misplacedCount, sampledCount, ExternalEtcdFile)
	}
	return usedCount, nil
}

// checkHasOwnRecord is weaker than verifyShardCount, because a rebuild is the remedy for a failure of that.
func (s *shard) checkHasOwnRecord(ctx context.Context) error {
	records, err := s.Get(ctx, currentPrefix, clientv3.WithPrefix(), clientv3.WithKeysOnly(), clientv3.WithLimit(maxSampledRecords))
	isOwn := func(entry *mvccpb.KeyValue) bool { return s.catalog.GetShardIndex(parseVideoID(entry.Key)) == s.index }
	if err != nil || len(records.Kvs) < minForeignRecords || slices.ContainsFunc(records.Kvs, isOwn) {
		return err
	}
	return fmt.Errorf("%w: all %d sampled records of shard %d belong to other shards: correct the order in the %s of this process, or its shard_count",
		ErrUnavailable, len(records.Kvs), s.index, ExternalEtcdFile)
}

// checkLastShardIsUsed returns an error if the last shard has no record, but minForeignRecords in the others belong to it.
func (c *Catalog) checkLastShardIsUsed(ctx context.Context) error {
	lastIndex, misplacedCount := len(c.shards)-1, 0
	for _, shard := range slices.Backward(c.shards) {
		records, err := shard.Get(ctx, currentPrefix, clientv3.WithPrefix(), clientv3.WithKeysOnly(), clientv3.WithLimit(maxSampledRecords))
		if err != nil || shard.index == lastIndex && len(records.Kvs) > 0 {
			return err
		}
		for _, entry := range records.Kvs {
			if c.GetShardIndex(parseVideoID(entry.Key)) == lastIndex {
				misplacedCount++
			}
		}
	}
	if misplacedCount < minForeignRecords {
		return nil
	}
	return fmt.Errorf("%w: shard_count is %d in the identity.json of this process, but shard %d has no records, and %d sampled records of the others belong to it: correct that file and %s",
		ErrUnavailable, len(c.shards), lastIndex, misplacedCount, ExternalEtcdFile)
}

func describeShardCountMismatch(clientCount string, shardCount int) string {
	return fmt.Sprintf("shard_count is %s in the identity.json of this process, but the catalog has %d shards: correct that file and restart the process", clientCount, shardCount)
}
