package catalogtest

import (
	"context"
	"errors"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/sovira/vodstore/internal/metadata/catalog"
	"github.com/sovira/vodstore/internal/metadata/kv"
	"github.com/sovira/vodstore/internal/rpc/credentials"
)

// OpenWithoutWriteTimeout is Open for a client that never repeats a slow write. A test that expects
// consecutive node IDs needs it, because a repeated registration allocates another ID.
func OpenWithoutWriteTimeout(t testing.TB, cluster *credentials.Credentials) *catalog.Catalog {
	t.Helper()
	endpoints, err := kv.ListEndpoints(cluster)
	require.NoError(t, err)
	endpoints.DialOptions = append(endpoints.DialOptions, grpc.WithChainUnaryInterceptor(invokeWithoutDeadline))
	client, err := catalog.Connect(endpoints)
	require.NoError(t, err)
	t.Cleanup(client.Close)
	return client
}

// invokeWithoutDeadline ends a call in progress when ctx is canceled, but not at the deadline of ctx.
func invokeWithoutDeadline(ctx context.Context, method string, request, reply any, connection *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption) error {
	if ctx.Err() != nil {
		return invoke(ctx, method, request, reply, connection, options...)
	}
	callContext, cancel := context.WithCancel(context.WithoutCancel(ctx))
	defer cancel()
	defer context.AfterFunc(ctx, func() {
		if errors.Is(ctx.Err(), context.Canceled) {
			cancel()
		}
	})()
	return invoke(callContext, method, request, reply, connection, options...)
}
