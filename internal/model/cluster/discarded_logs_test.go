package cluster

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/format/video"
)

func TestOnlyEarlierMarkersOfUnreadPartitionsAreDiscarded(t *testing.T) {
	var logs DiscardedLogs
	for _, partition := range []int{0, 1, 1, 3} {
		logs = logs.Merge(DiscardedLogs{{FirstNode: 7, LastNode: 7, Incarnation: 10, FirstPartition: partition, LastPartition: partition, PartitionCount: 5}})
	}
	require.Len(t, logs, 2)
	require.Empty(t, logs.SelectNode(8))
	for index := range 50 {
		marker := &video.Marker{VideoID: fmt.Sprint("video-", index)}
		partition := video.PackedMarker(marker.AppendPacked(nil)).HashVideoID() % 5
		require.False(t, logs.Contains(marker), "a marker of v0.6.0 may be of any incarnation")
		marker.Incarnation = new(uint64(10))
		require.False(t, logs.Contains(marker))
		marker.Incarnation = new(uint64)
		require.Equal(t, partition != 2 && partition != 4, logs.SelectNode(7).Contains(marker))
	}
}
