package takedown

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/metadata/catalog/catalogtest"
)

func TestMonitorClosesExactlyTheRemovedVersions(t *testing.T) {
	for name, revisionOffset := range map[string]int64{"from the log": 0, "after a gap in the log": 1 << 40} {
		t.Run(name, func(t *testing.T) {
			store, ctx := catalogtest.Start(t, 1), t.Context()
			var open, closed []video.Reference
			for index := range 110 {
				record := catalogtest.NewRecord(fmt.Sprint("clip-", index), 1)
				require.NoError(t, catalogtest.Commit(ctx, store, record))
				open = append(open, record.Reference())
			}
			monitor := NewMonitor(store, slices.Values(open[1:]), func(reference video.Reference) { closed = append(closed, reference) })
			cancelled, cancel := context.WithCancel(ctx)
			cancel()
			monitor.polledAt.Store(0, time.Now().Add(-maxPollAge))
			monitor.pollShard(cancelled, 0, 0)
			require.False(t, monitor.IsCurrent("clip-0"))
			revision := monitor.pollShard(ctx, 0, 0)
			require.True(t, monitor.IsCurrent("clip-0"))
			require.False(t, monitor.IsRemoved(ctx, open[0]))

			deleted := open[:100] // more than the log has keys
			for _, reference := range deleted {
				require.NoError(t, store.DeleteVideo(ctx, reference.ID))
			}
			revision = monitor.pollShard(ctx, 0, revision+revisionOffset)
			monitor.pollShard(ctx, 0, revision)
			require.ElementsMatch(t, deleted, closed)
			require.True(t, monitor.IsRemoved(ctx, open[0]))
			require.False(t, monitor.IsRemoved(ctx, open[100]))
		})
	}
}
