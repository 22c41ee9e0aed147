package controller

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/model/cluster"
)

// A blank node takes the registration of a retired one with its name, possibly before a poll has failed.
func TestFragmentsOfANodeThatLeavesTheRegistryAreCountedAsMissing(t *testing.T) {
	t.Parallel()
	c := startFakeCluster(t, 12, 1)
	c.upload("pilot", 1)
	term, _ := c.startLeader()
	c.waitUntil(func(t *assert.CollectT) { assert.False(t, term.getStatus().Durability.Stale) })
	require.NoError(t, c.catalog.RemoveNode(t.Context(), c.getNode(1).Name, func(cluster.Node) error { return nil }))
	c.waitUntil(func(t *assert.CollectT) { assert.Equal(t, 11, term.getStatus().Storage.NodeCount) })
	durability := term.getStatus().Durability
	require.True(t, durability.Stale || durability.DegradedVideos == 1, "%+v", durability)
	c.waitUntilDegraded(term, map[int]int{1: 1})
}

func TestOnlySpareNodeReceivesTheMissingFragmentInsteadOfADrainingOne(t *testing.T) {
	t.Parallel()
	c := startFakeCluster(t, 13, 1)
	record := c.upload("pilot", 1)
	c.drain(1)
	c.setDown(true, 12)
	require.NoError(t, c.catalog.RemoveNode(t.Context(), c.getNode(12).Name, func(cluster.Node) error { return nil }))
	c.startLeader()
	c.waitUntil(func(t *assert.CollectT) { assert.NotEqual(t, record.Homes, c.getPlacement(record).Homes) })
	require.EqualValues(t, 13, c.getPlacement(record).Homes[11].Node)
}
