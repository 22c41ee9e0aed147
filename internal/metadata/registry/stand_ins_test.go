package registry_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/metadata/catalog/catalogtest"
	"github.com/sovira/vodstore/internal/model/cluster"
)

func TestUndecodableRegistrationIsANodeThatIsDown(t *testing.T) {
	credentials, ctx := catalogtest.StartCredentials(t, 1), t.Context()
	store := catalogtest.Open(t, credentials)
	nodes := []cluster.Node{
		{Name: "controller", Role: cluster.RoleController, Address: "a:1"}, {Name: "gone", Role: cluster.RoleGateway, Address: "b:1"},
		{Name: "storage-1", Role: cluster.RoleStorage, Address: "c:1"}, {Name: "storage-2", Role: cluster.RoleStorage, Address: "d:1"},
	}
	for index := range nodes {
		var err error
		nodes[index], _, err = store.RegisterNode(ctx, nodes[index])
		require.NoError(t, err)
	}
	catalogtest.PutRawValue(t, credentials, "invalid", "n/controller", "n/gone", "n/storage-2")

	listed, err := store.ListNodes(ctx)
	require.NoError(t, err)
	require.Len(t, listed, len(nodes))
	require.Equal(t, cluster.Node{Name: "storage-2", Role: cluster.RoleStorage, ID: nodes[3].ID, Mode: cluster.ModeActive, FormatLevel: cluster.FormatLevel - 1}, listed[3])

	require.NoError(t, store.RemoveNode(ctx, "gone", func(cluster.Node) error { return nil }))
	for _, node := range []cluster.Node{nodes[0], nodes[3]} {
		registered, _, err := store.RegisterNode(ctx, node)
		require.NoError(t, err)
		node.Revision = registered.Revision
		require.Equal(t, node, registered)
	}
	listed, err = store.ListNodes(ctx)
	require.NoError(t, err)
	require.Equal(t, []string{"a:1", "c:1", "d:1"}, []string{listed[0].Address, listed[1].Address, listed[2].Address})
}
