package replicas

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/controller/loop"
	"github.com/sovira/vodstore/internal/format/video"
)

// observedScanner calls beforeScan for each shard that is read.
type observedScanner struct {
	*syntheticCatalog
	beforeScan func(shardIndex int)
}

func (s observedScanner) ScanPlacements(ctx context.Context, shardIndex int, visit func(*video.Placement) error) error {
	s.beforeScan(shardIndex)
	return s.syntheticCatalog.ScanPlacements(ctx, shardIndex, visit)
}

func TestNewLeaderActsBeforeItsFirstPassHasEnded(t *testing.T) {
	const videoCount, shardCount, reportedBytes = 400, 4, 12345
	c := newSyntheticCatalog(videoCount, shardCount, 12)
	c.minSampleSize, c.fleet.Load().replicaBytes = 1, reportedBytes
	isChecked := false
	c.scanner = observedScanner{c, func(shardIndex int) {
		if shardIndex == 1 {
			waitingCount, _ := c.queue.countTasks()
			require.Equal(t, videoCount/shardCount, waitingCount)
			require.NotNil(t, c.lastPass.Load().ranking.model)
			require.True(t, c.lastPass.Load().isPartial)
			require.EqualValues(t, reportedBytes, c.accounts.getCommitted().bytes)
			isChecked = true
		}
	}}
	require.NoError(t, c.runPass(t.Context(), c.lastPass.Load().ranking, passConditions{}))
	waitingCount, _ := c.queue.countTasks()
	require.Equal(t, []any{true, false, videoCount}, []any{isChecked, c.lastPass.Load().isPartial, waitingCount})
}

func TestPassesOverALargeCatalogAreAtMostAnHourApart(t *testing.T) {
	c := newSyntheticCatalog(1, 1, 12)
	synctest.Test(t, func(t *testing.T) {
		var pacer loop.Pacer
		pacer.Start(loop.Progress{})
		time.Sleep(20 * time.Minute)
		pacer.Finish(2*40_000_000, 0)
		last := &passResult{finishedAt: time.Now()}
		isDueAfter := func(elapsed time.Duration, conditions passConditions) bool {
			time.Sleep(elapsed - time.Since(last.finishedAt))
			return c.isNextPassDue(last, conditions, true, &pacer)
		}
		changed := passConditions{lostNodeCount: 1}
		require.Equal(t, []bool{false, true, false, true}, []bool{
			isDueAfter(4*time.Minute, changed), isDueAfter(5*time.Minute, changed), isDueAfter(29*time.Minute, passConditions{}), isDueAfter(30*time.Minute, passConditions{}),
		})
	})
}
