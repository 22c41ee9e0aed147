package catalog_test

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/metadata/catalog"
	"github.com/sovira/vodstore/internal/model/cluster"
	"github.com/sovira/vodstore/internal/testutil/memoryetcd"
)

func TestRemovedNodeReturnsAsDrainingUnlessItsDirectoriesAreEmpty(t *testing.T) {
	client, restored, ctx := memoryetcd.Start(t, 1).Connect(), memoryetcd.Start(t, 7).Connect(), t.Context()
	for _, name := range []string{"rebooted", "replaced"} {
		_, err := registerStorage(ctx, client, name, 0)
		require.NoError(t, err)
		require.NoError(t, client.RemoveNode(ctx, name, func(cluster.Node) error { return nil }))
	}
	var backup bytes.Buffer
	_, err := client.WriteBackup(ctx, "cluster", &backup)
	require.NoError(t, err)
	_, err = restored.RestoreBackup(ctx, "cluster", &backup)
	require.NoError(t, err)

	for _, store := range []*catalog.Catalog{client, restored} {
		rebooted, err := registerStorage(ctx, store, "rebooted", 1)
		require.NoError(t, err)
		require.Equal(t, cluster.ModeDraining, rebooted.Mode)
	}
	replaced, err := registerStorage(ctx, client, "replaced", 0)
	require.NoError(t, err)
	require.Equal(t, cluster.ModeActive, replaced.Mode)
}
