package etcdadapter

import (
	"context"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/sovira/vodstore/internal/metadata/kv"
	"github.com/sovira/vodstore/internal/metadata/schema"
	"github.com/sovira/vodstore/internal/model/cluster"
)

// describeStaleRead tells a client that reads without a majority which commits the replica may lack.
func (s *Server) describeStaleRead(ctx context.Context, request any, _ *grpc.UnaryServerInfo, handle grpc.UnaryHandler) (any, error) {
	if !kv.IsStaleRead(ctx) {
		return handle(ctx, request)
	}
	currentAt := s.currentAt.Load()
	if currentAt == nil {
		return nil, status.Error(codes.Unavailable, "the replica has not caught up since its start")
	}
	var fence cluster.Fence
	entry, err := s.ReadLocalKey(schema.FenceKey)
	if entry != nil {
		err = schema.DecodeValue(entry, &fence)
	}
	if err == nil {
		err = grpc.SetHeader(ctx, kv.ReplicaState{Incarnation: fence.Incarnation, Age: time.Since(*currentAt)}.FormatHeader())
	}
	if err != nil {
		return nil, status.Error(codes.Unavailable, err.Error())
	}
	return handle(ctx, request)
}
