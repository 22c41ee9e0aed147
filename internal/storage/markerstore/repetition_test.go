package markerstore

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/rpc/control"
)

func repeatMarkers(t *testing.T, store *Store, count int) {
	request := &control.WriteMarkersRequest{IsRepeated: true}
	for index := range count {
		request.Markers = append(request.Markers, video.Marker{VideoID: fmt.Sprint("video-", index), Record: make([]byte, 1000)})
	}
	_, err := store.WriteMarkers(t.Context(), request)
	require.NoError(t, err)
}

func TestRebuildReadsARepeatedMarkerOnceWithItsLatestTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := newStoreWithTwoDisks(t)
		for range 5 {
			time.Sleep(time.Minute)
			repeatMarkers(t, store, 10)
		}
		list, err := store.ListMarkers(t.Context(), &control.ListMarkersRequest{PartitionCount: 1, AcceptsPacked: true})
		require.NoError(t, err)
		markers, err := video.UnpackMarkers(list.PackedAbsent)
		require.NoError(t, err)
		require.Equal(t, 10, len(markers))
		for _, marker := range markers {
			require.Equal(t, time.Now().Unix(), marker.WrittenAt)
		}
	})
}

func TestLogIsCompactedOnceItHasDoubled(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := newStoreWithTwoDisks(t)
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		go store.Run(ctx)
		store.SetClusterTime(time.Now())
		var sizes []int64
		for range 8 {
			repeatMarkers(t, store, 1000)
			time.Sleep(time.Minute)
			info, err := os.Stat(filepath.Join(store.config.Directories[0], "markers.log"))
			require.NoError(t, err)
			sizes = append(sizes, info.Size())
			require.LessOrEqual(t, info.Size(), 3*sizes[0], "sizes: %d", sizes)
		}
	})
}
