package kv

import (
	"context"
	"strconv"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
)

// shardCountHeader carries the client's shard count in each call, for CheckShardCountHeader. A client with
// another count would look for videos in the wrong shards.
const shardCountHeader = "vodstore-shard-count"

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
		return status.Errorf(codes.Unavailable, "shard_count is %s in the identity.json of this process, but the catalog has %d shards: correct that file and restart the process", values[0], shardCount)
	}
	return nil
}
