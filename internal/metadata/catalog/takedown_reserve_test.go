package catalog_test

import (
	"context"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"

	"github.com/sovira/vodstore/internal/metadata/catalog"
	"github.com/sovira/vodstore/internal/metadata/catalog/catalogtest"
	"github.com/sovira/vodstore/internal/metadata/kv"
)

func TestShardInItsTakedownReserveRefusesOnlyNewUploads(t *testing.T) {
	var isFull atomic.Bool
	refuseCall := func(ctx context.Context, method string, request, reply any, connection *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption) error {
		headers, _ := metadata.FromOutgoingContext(ctx)
		if err := kv.RefuseNewUpload(metadata.NewIncomingContext(ctx, headers), request); err != nil && isFull.Load() {
			return err
		}
		return invoke(ctx, method, request, reply, connection, options...)
	}
	endpoints, err := kv.ListEndpoints(catalogtest.StartCredentials(t, 1))
	require.NoError(t, err)
	endpoints.DialOptions = append(endpoints.DialOptions, grpc.WithChainUnaryInterceptor(refuseCall))
	store, err := catalog.Connect(endpoints)
	require.NoError(t, err)
	defer store.Close()
	begun := catalogtest.NewRecord("pilot", 1)
	require.NoError(t, store.BeginUpload(t.Context(), begun.Reference(), begun.Homes[:]))

	isFull.Store(true)
	require.ErrorContains(t, catalogtest.Commit(t.Context(), store, catalogtest.NewRecord("later", 1)), "shard 0 is full")
	_, err = store.CommitUploadWithOptions(t.Context(), begun, catalog.CommitOptions{})
	require.NoError(t, err)
	require.NoError(t, store.DeleteVideo(t.Context(), "pilot"))
}
