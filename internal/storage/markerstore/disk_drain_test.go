package markerstore

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/rpc/control"
)

func TestDrainedDisksMarkersAreCopiedUnchanged(t *testing.T) {
	store, request := newStoreWithTwoDisks(t), &control.WriteMarkersRequest{Incarnation: new(uint64(7))}
	store.config.LocateCopy = func(video.CopyKey) (int, bool) { return 0, false }
	for range copyBatchSize + 1 {
		request.Markers = append(request.Markers, video.Marker{Key: video.CopyKey{Version: video.NewVersion()}, VideoID: "pilot", Record: []byte(video.NewVersion().String())})
	}
	_, err := store.WriteMarkers(t.Context(), request)
	require.NoError(t, err)
	require.Error(t, store.CopyLog(t.Context(), 0), "the disk still accepts markers")
	store.config.GetDiskStates = func() []api.DiskState { return []api.DiskState{api.DiskDraining, api.DiskHealthy} }
	require.NoError(t, store.CopyLog(t.Context(), 0))
	var byDisk [2][]video.Marker
	for diskIndex, log := range store.logs {
		_, err := log.Scan(t.Context(), func(marker *video.Marker) { byDisk[diskIndex] = append(byDisk[diskIndex], *marker) })
		require.NoError(t, err)
	}
	require.Equal(t, byDisk[0], byDisk[1])
	for index, marker := range request.Markers {
		require.Equal(t, marker.Record, byDisk[1][index].Record)
	}
}
