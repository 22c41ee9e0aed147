package repair

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/rpc/control"
)

func TestRiskPagesListEveryKeyOnceInOrder(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	keys := make([]control.RiskKey, 200)
	for index := range keys {
		keys[index] = control.RiskKey{AvailableCount: random.IntN(13), Reference: video.Reference{ID: fmt.Sprint("video-", random.IntN(9)), Version: video.Version{1, byte(index)}}}
	}
	for _, limit := range []int{1, 7, 100, 300} {
		var listed []control.RiskKey
		for cursor := ""; ; cursor = listed[len(listed)-1].String() {
			after, err := control.ParseRiskKey(cursor)
			require.NoError(t, err)
			page := riskPage{after: after, limit: limit}
			for _, key := range keys {
				page.add(key)
			}
			if len(page.keys) == 0 {
				break
			}
			listed = append(listed, page.sortKeys()...)
		}
		require.Equal(t, slices.SortedFunc(slices.Values(keys), control.RiskKey.Compare), listed, "limit=%d", limit)
	}
}

func BenchmarkRiskPageOfAFullTable(b *testing.B) {
	counts := newVersionCounts()
	for index := range maxQueuedTasks {
		counts.set(video.Reference{ID: fmt.Sprint("video-", index), Version: video.NewVersion()}, 1+index%video.ParityFragments)
	}
	for b.Loop() {
		page := riskPage{limit: 100}
		counts.visitAll(func(reference video.Reference, missingCount int) {
			page.add(control.RiskKey{AvailableCount: video.TotalFragments - missingCount, Reference: reference})
		})
		require.Len(b, page.sortKeys(), page.limit)
	}
}
