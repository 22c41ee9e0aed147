package markerstore

import (
	"context"
	"fmt"
	"log/slog"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/rpc/control"
)

func TestPagesOfOneSnapshotListEveryMarkerOnce(t *testing.T) {
	directory := t.TempDir()
	store := New(Config{
		Directories: []string{directory}, Now: time.Now, Logger: slog.Default(),
		GetIncarnation: func() uint64 { return 0 },
		ScheduleSync:   func(context.Context, int, func()) error { return nil },
		LocateCopy:     func(video.CopyKey) (int, bool) { return 0, true },
		GetDiskStates:  func() []api.DiskState { return []api.DiskState{api.DiskHealthy} },
	})
	var expected, listed []string
	for index := range 40 {
		marker := video.Marker{VideoID: fmt.Sprint("video-", index), Record: make([]byte, maxPageBytes/32)}
		_, err := store.WriteMarkers(t.Context(), &control.WriteMarkersRequest{Markers: []video.Marker{marker}})
		require.NoError(t, err)
		expected = append(expected, marker.VideoID)
	}
	request := control.ListMarkersRequest{PartitionCount: 1, SnapshotID: 7}
	for _, expectedOffset := range []int{32, 0} {
		page, err := store.ListMarkers(t.Context(), &request)
		require.NoError(t, err)
		require.Equal(t, expectedOffset, page.NextOffset)
		for _, marker := range page.Stored {
			listed = append(listed, marker.VideoID)
		}
		request.Offset = page.NextOffset
		require.NoError(t, os.RemoveAll(directory)) // The log must not be read again.
	}
	require.Equal(t, expected, listed)
}
