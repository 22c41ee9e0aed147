package markerstore

import (
	"context"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/model/cluster"
	"github.com/sovira/vodstore/internal/rpc/control"
)

func TestTruncatedLogIsReportedAsDamaged(t *testing.T) {
	store := newStoreWithTwoDisks(t)
	store.config.ScheduleSync = func(_ context.Context, _ int, sync func()) error {
		sync()
		return nil
	}
	_, err := store.WriteRoster(t.Context(), &cluster.Roster{Names: map[video.NodeID]string{1: "storage-1"}, LastNodeID: 1})
	require.NoError(t, err)
	_, err = store.WriteMarkers(t.Context(), &control.WriteMarkersRequest{Markers: []video.Marker{{VideoID: "pilot", IsDeleted: true}}})
	require.NoError(t, err)
	for _, directory := range store.config.Directories {
		require.NoError(t, os.WriteFile(filepath.Join(directory, "markers.log"), nil, 0o600))
	}
	list, err := New(store.config).ListMarkers(t.Context(), &control.ListMarkersRequest{})
	require.NoError(t, err)
	require.True(t, list.IsDamaged)
}
