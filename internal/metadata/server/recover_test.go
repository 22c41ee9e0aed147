package server

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/metadata/catalog"
	"github.com/sovira/vodstore/internal/model/cluster"
	"github.com/sovira/vodstore/internal/testutil/memoryetcd"
)

func TestForcedRecoveryRefusesDisksThatOutlastTheMarkersOfDeletes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := memoryetcd.Start(t, 1).Connect()
		_, _, err := store.RegisterNode(t.Context(), cluster.Node{Name: "storage-0", Role: cluster.RoleStorage})
		require.NoError(t, err)
		store.SetClock(func() time.Time { return time.Now().Add(catalog.DeletionRetention + time.Hour) })
		require.ErrorContains(t, beginRecoveredIncarnation(t.Context(), store), "expected an age of at most 90 days")
		store.SetClock(func() time.Time { return time.Now().Add(catalog.DeletionRetention - time.Hour) })
		require.NoError(t, beginRecoveredIncarnation(t.Context(), store))
	})
}

func TestForcedRecoveryDiscardsFormatLevelsFromBeforeAnUpgrade(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := memoryetcd.Start(t, 1).Connect()
		_, _, err := store.RegisterNode(t.Context(), cluster.Node{Name: "storage-0", Role: cluster.RoleStorage})
		require.NoError(t, err)
		_, err = store.UpdateNode(t.Context(), "storage-0", func(node *cluster.Node) error {
			node.FormatLevel = 4
			return nil
		})
		require.NoError(t, err)
		require.NoError(t, beginRecoveredIncarnation(t.Context(), store))
		require.NoError(t, store.CheckUpgradeComplete(t.Context()))
	})
}
