package catalog

import (
	"context"
	"errors"
	"fmt"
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
	// shardCountKey holds the count for an external etcd, which ignores the header. A shard without
	// it may be the empty replacement of a lost one: see confirmShard.
	shardCountKey = "c/shard-count"
	// verifyShardCount reads up to maxSampledRecords of each shard, and refuses no count for a total below minSampledRecords.
	minSampledRecords, maxSampledRecords = 16, 64
)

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
	var storedCount int
	if err := decodeValue(entry, &storedCount); err != nil || storedCount == len(c.shards) {
		return err
	}
	// A client with too few shards cannot notice that. A record in a further shard refutes its count.
	if storedCount < len(c.shards) {
		if usedCount, _, err := c.verifyShardCount(ctx); err == nil && usedCount > storedCount {
			ctx, cancel := context.WithTimeout(ctx, firstWriteTimeout)
			defer cancel()
			// After a failure, the next read repeats the check.
			_, _ = shard.Txn(ctx).If(hasRevision(shardCountKey, entry.ModRevision)).Then(clientv3.OpPut(shardCountKey, encodeValue(len(c.shards)))).Commit()
			return nil
		}
	}
	return fmt.Errorf("%w: %s", ErrUnavailable, describeShardCountMismatch(strconv.Itoa(len(c.shards)), storedCount))
}

// verifyShardCount returns an error if the shards are of different incarnations, or if over a quarter of
// their records belong to other shards. usedCount is the number of shards up to the last with a record of its own.
// isDoubtful means that the records contradict the count, but are too few for an error.
func (c *Catalog) verifyShardCount(ctx context.Context) (usedCount int, isDoubtful bool, err error) {
	incarnations, sampledCount, misplacedCount := map[uint64]bool{}, 0, 0
	errSampleFull := errors.New("sample is full")
	for _, shard := range c.shards {
		var fence cluster.Fence
		if _, err := shard.readValue(ctx, fenceKey, &fence); err != nil {
			return 0, false, err
		}
		incarnations[fence.Incarnation] = true
		endCount := sampledCount + maxSampledRecords
		err := shard.scan(ctx, currentPrefix, func(entry *mvccpb.KeyValue) error {
			if c.GetShardIndex(parseVideoID(entry.Key)) == shard.index {
				usedCount = shard.index + 1
			} else {
				misplacedCount++
			}
			if sampledCount++; sampledCount == endCount {
				return errSampleFull
			}
			return nil
		})
		if err != nil && !errors.Is(err, errSampleFull) {
			return 0, false, err
		}
	}
	if len(incarnations) > 1 || sampledCount >= minSampledRecords && misplacedCount > sampledCount/4 {
		return 0, false, fmt.Errorf("%w: shard_count is %d in the identity.json of this process, but its shards have %d incarnations and %d of %d sampled records are in another shard, "+
			"expected 1 and 0: correct that file and %s, or run vodstore catalog rebuild if a shard was lost", ErrUnavailable, len(c.shards), len(incarnations), misplacedCount, sampledCount, ExternalEtcdFile)
	}
	return usedCount, sampledCount < minSampledRecords && misplacedCount > 0, nil
}

func describeShardCountMismatch(clientCount string, shardCount int) string {
	return fmt.Sprintf("shard_count is %s in the identity.json of this process, but the catalog has %d shards: correct that file and restart the process", clientCount, shardCount)
}
