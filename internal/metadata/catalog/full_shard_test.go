package catalog_test

import (
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/sovira/vodstore/internal/metadata/catalog/catalogtest"
	"github.com/sovira/vodstore/internal/metadata/kv"
	"github.com/sovira/vodstore/internal/model/cluster"
)

func TestFullShardRefusesOnlyChanges(t *testing.T) {
	client, ctx := catalogtest.Start(t, 1), t.Context()
	node, err := registerStorage(ctx, client, "storage-0", 0)
	require.NoError(t, err)
	directories := map[string]cluster.DataDirectory{"/a": {ID: "a"}, "/b": {ID: "b"}}
	require.NoError(t, client.SetDataDirectories(ctx, node.Name, node.ID, directories))
	var refuseNextWrite func(func() bool)
	refuseNextWrite = func(func() bool) { client.InterceptNextWrite(rpctypes.ErrGRPCNoSpace, refuseNextWrite) }
	refuseNextWrite(nil)
	require.NoError(t, client.SetDataDirectories(ctx, node.Name, node.ID, directories))
	require.ErrorIs(t, client.SetDataDirectories(ctx, node.Name, node.ID, nil), kv.ErrUnavailable)
}
