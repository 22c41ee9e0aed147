package catalog_test

import (
	"context"
	"fmt"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/metadata/catalog"
	"github.com/sovira/vodstore/internal/metadata/catalog/catalogtest"
	"github.com/sovira/vodstore/internal/metadata/registry"
	"github.com/sovira/vodstore/internal/model/cluster"
)

func registerStorage(ctx context.Context, client *catalog.Catalog, name string, id video.NodeID) (cluster.Node, error) {
	node, _, err := client.RegisterNode(ctx, cluster.Node{Name: name, Role: cluster.RoleStorage, ID: id})
	return node, err
}

func TestConcurrentRegistrationsGetDenseIDs(t *testing.T) {
	client := catalogtest.OpenWithoutWriteTimeout(t, catalogtest.StartCredentials(t, 1))
	var group sync.WaitGroup
	actual, expected := make([]video.NodeID, 50), make([]video.NodeID, 50)
	for index := range actual {
		group.Go(func() {
			node, err := registerStorage(t.Context(), client, fmt.Sprint("storage-", index), 0)
			assert.NoError(t, err)
			actual[index], expected[index] = node.ID, video.NodeID(index+1)
		})
	}
	group.Wait()
	require.ElementsMatch(t, expected, actual)
}

func TestRegistrationKeepsSettingsAndRefusesConflicts(t *testing.T) {
	client, ctx := catalogtest.Start(t, 1), t.Context()
	first, err := registerStorage(ctx, client, "storage-0", 0)
	require.NoError(t, err)
	draining, err := client.UpdateNode(ctx, first.Name, func(node *cluster.Node) error { node.Mode = cluster.ModeDraining; return nil })
	require.NoError(t, err)
	require.Greater(t, draining.Revision, first.Revision)
	again, err := registerStorage(ctx, client, first.Name, 0)
	require.NoError(t, err)
	require.Equal(t, draining, again)

	_, err = registerStorage(ctx, client, first.Name, 9)
	require.ErrorIs(t, err, registry.ErrNodeConflict)
	_, err = registerStorage(ctx, client, "storage-1", first.ID)
	require.ErrorIs(t, err, registry.ErrNodeConflict)
	_, _, err = client.RegisterNode(ctx, cluster.Node{Name: first.Name, Role: cluster.RoleGateway})
	require.ErrorIs(t, err, registry.ErrNodeConflict)

	_, err = registerStorage(ctx, client, "storage-unknown", 9)
	require.NoError(t, err)
	_, err = registerStorage(ctx, client, "storage-new", 0)
	require.ErrorIs(t, err, registry.ErrRebuilding)
	catalogtest.CompleteRebuild(t, client)
	next, err := registerStorage(ctx, client, "storage-new", 0)
	require.NoError(t, err)
	require.EqualValues(t, 1010, next.ID)
}

func TestNodeWatcherReportsChanges(t *testing.T) {
	client, ctx := catalogtest.Start(t, 1), t.Context()
	reports := make(chan []cluster.Node, 8)
	go client.NewNodeWatcher(func(all []cluster.Node) { reports <- all }).Run(ctx)
	require.Empty(t, <-reports)
	node, err := registerStorage(ctx, client, "storage-0", 0)
	require.NoError(t, err)
	require.Equal(t, []cluster.Node{node}, <-reports)
	require.NoError(t, client.RemoveNode(ctx, node.Name, func(cluster.Node) error { return nil }))
	require.Empty(t, <-reports)
}

func TestRegistryUpdateIsRepeatedAfterAnotherNodeChanges(t *testing.T) {
	client := catalogtest.Start(t, 1)
	for _, name := range []string{"first", "second"} {
		_, _, err := client.RegisterNode(t.Context(), cluster.Node{Name: name, Role: cluster.RoleStorage, Address: name + ":1"})
		require.NoError(t, err)
	}
	var seenModes []cluster.Mode
	_, err := client.UpdateNodeInRegistry(t.Context(), "first", func(first *cluster.Node, registered []cluster.Node) error {
		first.Mode, seenModes = cluster.ModeDraining, append(seenModes, registered[1].Mode)
		_, err := client.UpdateNode(t.Context(), "second", func(second *cluster.Node) error {
			second.Mode = cluster.ModeDraining
			return nil
		})
		return err
	})
	require.NoError(t, err)
	require.Equal(t, []cluster.Mode{cluster.ModeActive, cluster.ModeDraining}, seenModes)
}
