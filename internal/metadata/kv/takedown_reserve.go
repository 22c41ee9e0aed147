package kv

import (
	"context"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/metadata"
)

// newUploadHeader marks the calls that begin an upload. At its quota, etcd refuses every transaction with a
// put, and so takedowns too. The members therefore refuse new uploads earlier.
const newUploadHeader = "vodstore-new-upload"

type takedownReserveContextKey struct{}

// WithTakedownReserve returns the context of an upload that records a removal, and so is not refused earlier.
func WithTakedownReserve(ctx context.Context) context.Context {
	return context.WithValue(ctx, takedownReserveContextKey{}, true)
}

func WithNewUploadHeader(ctx context.Context) context.Context {
	if ctx.Value(takedownReserveContextKey{}) != nil {
		return ctx
	}
	return metadata.AppendToOutgoingContext(ctx, newUploadHeader, "1")
}

// IsInTakedownReserve reports whether a shard has reached the last quarter of its quota, which is not for uploads.
func IsInTakedownReserve(usedBytes, quotaBytes int64) bool { return usedBytes > quotaBytes/4*3 }

// RefuseNewUpload returns the gRPC status with which a shard in its takedown reserve refuses the call of ctx, or nil.
func RefuseNewUpload(ctx context.Context, request any) error {
	transaction, _ := request.(*pb.TxnRequest)
	hasPut := slices.ContainsFunc(transaction.GetSuccess(), func(operation *pb.RequestOp) bool { return operation.GetRequestPut() != nil })
	if hasPut && len(metadata.ValueFromIncomingContext(ctx, newUploadHeader)) > 0 {
		return rpctypes.ErrGRPCNoSpace
	}
	return nil
}
