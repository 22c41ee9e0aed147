package controller

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/metadata/catalog/catalogtest"
	"github.com/sovira/vodstore/internal/model/cluster"
)

func TestDeletionResumesWhileANodeIsDownForMaintenance(t *testing.T) {
	t.Parallel()
	c := startFakeCluster(t, 13, 1)
	c.settings.RepairDelay = time.Second
	_, err := c.catalog.UpdateNode(t.Context(), "storage-13", func(node *cluster.Node) error {
		node.MaintenanceEnd = time.Now().Add(time.Hour).Unix()
		return nil
	})
	require.NoError(t, err)
	c.setDown(true, 13)
	require.NoError(t, c.catalog.BeginIncarnation(t.Context()))
	catalogtest.CompleteRebuild(t, c.catalog)
	c.startLeader()
	c.waitUntil(func(collector *assert.CollectT) {
		isSuspended, err := c.catalog.IsDeletionSuspended(t.Context(), 0)
		require.NoError(collector, err)
		require.False(collector, isSuspended)
	})
}
