package replicas

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestThresholdsNeedOnlyPartOfTheCatalog(t *testing.T) {
	c := newSyntheticCatalog(8000, 4, 24)
	for _, server := range c.view.Registered {
		server.Status.FlashBytes = 1e10
	}
	exact := c.rankVideos(t, c.lastPass.Load().ranking)
	requireSimilar := func(t *testing.T, estimated *ranking) {
		require.InEpsilonSlice(t, []float64{exact.threshold, exact.cacheThreshold, float64(exact.budgetBytes)},
			[]float64{estimated.threshold, estimated.cacheThreshold, float64(estimated.budgetBytes)}, 0.1)
	}
	t.Run("one shard", func(t *testing.T) {
		c.readCount.Store(0)
		c.minSampleSize = 2000
		requireSimilar(t, c.rankVideos(t, exact))
		require.EqualValues(t, 2000, c.readCount.Load())
	})
	t.Run("the runs of the most viewed videos", func(t *testing.T) {
		c.minSampleSize, c.knownRunCount = c.videoCount, c.videoCount/10
		requireSimilar(t, c.rankVideos(t, exact))
	})
}
