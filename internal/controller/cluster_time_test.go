package controller

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/format/video"
)

func TestPremieresAndMaintenanceFollowTheClusterTime(t *testing.T) {
	t.Parallel()
	c := startFakeCluster(t, 12, 1)
	c.catalog.SetClock(func() time.Time { return time.Now().Add(-30 * 24 * time.Hour) })
	record, term := c.upload("pilot", 1), c.electLeader()
	require.WithinDuration(t, c.catalog.Now(), term.fleet.GetView().GetClusterTime(), time.Hour)

	require.NoError(t, c.catalog.PutPremiere(t.Context(), video.Premiere{VideoID: record.ID, StartsAt: c.catalog.Now().Add(10 * time.Minute), ExpectedViewers: 1}))
	c.runUntilCleanup(term.planning.premieres.run)
	c.waitUntil(func(t *assert.CollectT) {
		resolved := *term.planning.premieres.resolved.Load()
		require.Len(t, resolved, 1)
		assert.WithinDuration(t, time.Now(), resolved[0].StartsAt, time.Hour)
	})
}
