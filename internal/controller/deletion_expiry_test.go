package controller

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/metadata/catalog"
	"github.com/sovira/vodstore/internal/metadata/catalog/catalogtest"
)

// deleteExpiredVideo uploads, deletes and collects a video before catalog.DeletionRetention. Nodes 1 to lastNode keep their files.
func (c *fakeCluster) deleteExpiredVideo(lastNode video.NodeID) *video.Record {
	ctx := c.t.Context()
	c.catalog.SetClock(func() time.Time { return time.Now().Add(-catalog.DeletionRetention - time.Hour) })
	defer c.catalog.SetClock(time.Now)
	record := catalogtest.NewRecord("deleted", 1)
	record.CreatedAt = c.catalog.Now()
	c.writeFiles(record)
	require.NoError(c.t, catalogtest.Commit(ctx, c.catalog, record))
	require.NoError(c.t, c.catalog.DeleteVideo(ctx, record.ID))
	leadership := c.electLeader().catalog
	require.NoError(c.t, c.catalog.ScanRetirements(ctx, 0, func(retirement catalog.StoredRetirement) error {
		return leadership.CompleteRetirements(ctx, 0, []catalog.StoredRetirement{retirement}, map[video.Version]bool{record.Version: true})
	}))
	for _, home := range record.Homes[lastNode:] {
		clear(c.getNode(home.Node).isCorrupt)
	}
	return record
}

// expireDeletion runs one pass of the expiry, and reports what remains of the delete of deleteExpiredVideo.
func (c *fakeCluster) expireDeletion(t require.TestingT, term *leader) (hasTombstone, wasDeleted bool) {
	ctx := c.t.Context()
	_, err := term.collector.ExpireEntries(ctx, 0, time.Now(), true)
	require.NoError(t, err)
	require.NoError(t, c.catalog.ScanTombstones(ctx, 0, func(video.Version, time.Time) error {
		hasTombstone = true
		return nil
	}))
	wasDeleted, err = c.catalog.WasDeleted(ctx, "deleted")
	require.NoError(t, err)
	return hasTombstone, wasDeleted
}

func TestDeleteExpiresOnlyAfterTheAuditOfAbsentNodes(t *testing.T) {
	t.Parallel()
	c := startFakeCluster(t, 12, 1)
	record := c.deleteExpiredVideo(4)
	c.setDown(true, 1, 2, 3, 4)
	term, _ := c.startLeader()
	c.waitUntil(func(t *assert.CollectT) {
		require.False(t, term.auditor.GetReport().HasUncountedNodes(term.fleet.GetView()))
	})
	hasTombstone, wasDeleted := c.expireDeletion(t, term)
	require.True(t, hasTombstone)
	require.True(t, wasDeleted)

	c.setDown(false, 1, 2, 3, 4)
	c.waitUntil(func(t *assert.CollectT) {
		hasTombstone, wasDeleted := c.expireDeletion(t, term)
		require.False(t, hasTombstone || wasDeleted)
	})
	c.update(func() {
		for _, home := range record.Homes {
			assert.False(t, c.isIntact(record.Version, home), "node %d", home.Node)
		}
	})
}

func TestAuditsOfAnEarlierLeaderCountForTheExpiryOfADelete(t *testing.T) {
	t.Parallel()
	c := startFakeCluster(t, 12, 1)
	c.deleteExpiredVideo(0)
	c.setDown(true, 1)
	term, stop := c.startLeader()
	c.waitUntil(func(t *assert.CollectT) { require.Len(t, term.auditor.GetReport().AuditTimes, 11) })
	hasTombstone, _ := c.expireDeletion(t, term)
	require.True(t, hasTombstone)
	stop()

	c.setDown(true, 2)
	c.setDown(false, 1)
	term, _ = c.startLeader()
	c.waitUntil(func(t *assert.CollectT) {
		hasTombstone, wasDeleted := c.expireDeletion(t, term)
		require.False(t, hasTombstone || wasDeleted)
	})
}
