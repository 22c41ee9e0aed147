package catalog_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/metadata/catalog"
	"github.com/sovira/vodstore/internal/metadata/catalog/catalogtest"
	"github.com/sovira/vodstore/internal/model/cluster"
)

func TestDeleteThatTheTrashCannotTakeIsRefused(t *testing.T) {
	store, ctx := catalogtest.Start(t, 1), t.Context()
	store.SetTrashRetention(time.Hour)
	commitNewVersion(t, store, "pilot")
	_, _, err := store.RegisterNode(ctx, cluster.Node{Name: "gateway", Role: cluster.RoleGateway})
	require.NoError(t, err)
	_, err = store.UpdateNode(ctx, "gateway", func(node *cluster.Node) error {
		node.FormatLevel = 4
		return nil
	})
	require.NoError(t, err)
	require.ErrorIs(t, store.DeleteVideo(ctx, "pilot"), catalog.ErrUpgradeIncomplete)
	_, err = store.GetVideo(ctx, "pilot")
	require.NoError(t, err)
}
