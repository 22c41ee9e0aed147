package controller

import (
	"context"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/model/cluster"
)

// The leader has never seen these nodes registered, so only the records name them.
func TestVideoIsNotCountedAsUnreadableAfterItsRetiredNodesReturn(t *testing.T) {
	t.Parallel()
	const retiredCount = video.ParityFragments + 1
	c := startFakeCluster(t, 12, 1)
	c.upload("pilot", 1)
	for _, node := range c.nodes[:retiredCount] {
		require.NoError(t, c.catalog.RemoveNode(t.Context(), node.Name, func(cluster.Node) error { return nil }))
	}
	term := c.electLeader()
	c.runUntilCleanup(func(ctx context.Context) { _ = term.run(ctx, func() {}) })
	c.waitUntil(func(t *assert.CollectT) {
		durability := term.getStatus().Durability
		require.False(t, durability.Stale)
		require.Equal(t, 1, durability.UnreadableVideos)
		require.GreaterOrEqual(t, c.countScannedRecords(), 2, "records read by the audit and by the recount that it requests")
	})

	for _, node := range c.nodes[:retiredCount] {
		registered, _, err := c.catalog.RegisterNode(t.Context(), node.Node)
		require.NoError(t, err)
		require.Equal(t, cluster.ModeRetired, registered.Mode)
	}
	c.waitUntil(func(t *assert.CollectT) {
		status := term.getStatus()
		require.Equal(t, 12, status.Storage.UpCount)
		require.False(t, status.Durability.Stale)
	})
	require.Zero(t, term.getStatus().Durability.UnreadableVideos)
}
