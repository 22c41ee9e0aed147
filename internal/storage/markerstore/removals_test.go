package markerstore

import (
	"context"
	"fmt"
	"os"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/model/cluster"
	"github.com/sovira/vodstore/internal/rpc/control"
)

// writeDeletions writes the orders 1 to maxRecentRemovalCount+10.
func writeDeletions(t *testing.T, store *Store, isRepeated bool) {
	request := &control.WriteMarkersRequest{IsRepeated: isRepeated}
	for order := range uint64(maxRecentRemovalCount + 10) {
		request.Markers = append(request.Markers, video.Marker{VideoID: fmt.Sprint(order), IsDeleted: true, CommitOrder: order + 1})
	}
	_, err := store.WriteMarkers(t.Context(), request)
	require.NoError(t, err)
}

func TestRepeatedMarkersDisplaceNoRecentRemoval(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := newStoreWithTwoDisks(t)
		time.Sleep(time.Hour)
		writeDeletions(t, store, true)
		list, err := store.ListRemovals(t.Context(), &control.ListRemovalsRequest{MaxAge: time.Minute})
		require.NoError(t, err)
		require.Equal(t, time.Hour, list.CompleteAge)
	})
}

func TestRestartedNodeListsTheRemovalsOfIntactLogs(t *testing.T) {
	previous := newStoreWithTwoDisks(t)
	_, err := previous.WriteRoster(t.Context(), &cluster.Roster{Names: map[video.NodeID]string{1: "storage-1"}, LastNodeID: 1})
	require.NoError(t, err)
	writeDeletions(t, previous, false)
	listAfterRestart := func(minOrder uint64) (list *control.RemovalList) {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			store := New(previous.config)
			go store.Run(ctx)
			for range 2 {
				list, err = store.ListRemovals(ctx, &control.ListRemovalsRequest{MaxAge: time.Minute, MinOrder: minOrder})
				require.NoError(t, err)
				synctest.Wait()
			}
		})
		return list
	}
	list := listAfterRestart(maxRecentRemovalCount + 9)
	require.Greater(t, list.CompleteAge, time.Hour)
	require.Len(t, list.Removals, 2)
	require.Zero(t, listAfterRestart(10).CompleteAge, "order 10 exceeds the limit")
	require.NoError(t, os.RemoveAll(previous.config.Directories[0]))
	require.Zero(t, listAfterRestart(maxRecentRemovalCount+9).CompleteAge, "the disk is new")
}
