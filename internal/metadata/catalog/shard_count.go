package catalog

import (
	"context"
	"fmt"
	"strconv"

	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
)

// A client with another shard count would look for videos in the wrong shards.
const (
	// shardCountHeader carries the client's count in each call, for CheckShardCountHeader.
	shardCountHeader = "vodstore-shard-count"
	// shardCountKey holds the count for an external etcd, which ignores the header. A shard without
	// it may be the empty replacement of a lost one: see confirmShard.
	shardCountKey = "c/shard-count"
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
func (c *Catalog) checkStoredShardCount(entry *mvccpb.KeyValue) error {
	if entry == nil || !c.isExternal {
		return nil
	}
	var storedCount int
	if err := decodeValue(entry, &storedCount); err != nil || storedCount == len(c.shards) {
		return err
	}
	return fmt.Errorf("%w: %s", ErrUnavailable, describeShardCountMismatch(strconv.Itoa(len(c.shards)), storedCount))
}

func describeShardCountMismatch(clientCount string, shardCount int) string {
	return fmt.Sprintf("shard_count is %s in the identity.json of this process, but the catalog has %d shards: correct that file and restart the process", clientCount, shardCount)
}
