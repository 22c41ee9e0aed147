package storage

import (
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/metadata/catalog/catalogtest"
	"github.com/sovira/vodstore/internal/rpc/control"
	"github.com/sovira/vodstore/internal/storage/fragmentstore"
)

func TestDeletionMarkerIsStoredWhileTheFirstDiskHasFailed(t *testing.T) {
	config := newConfig(catalogtest.StartCredentials(t, 1), "storage-0", t.TempDir())
	config.DataDir = append(config.DataDir, t.TempDir())
	target := launchNode(t, config, fragmentstore.OSFileSystem{}).waitUntilReady(t)
	require.NoError(t, os.Rename(config.DataDir[0], config.DataDir[0]+"-removed"))
	target.store.ProbeDisk(0)

	marker := video.Marker{Key: video.CopyKey{Version: video.NewVersion()}, VideoID: "pilot", IsDeleted: true}
	_, err := call(t.Context(), target, control.WriteMarkers, control.WriteMarkersRequest{Markers: []video.Marker{marker}})
	require.NoError(t, err)
	list, err := call(t.Context(), target, control.ListMarkers, control.ListMarkersRequest{PartitionCount: 1})
	require.NoError(t, err)
	require.Len(t, list.Absent, 1)
	require.Equal(t, marker.Key, list.Absent[0].Key)
}

func TestMarkersOfAnEarlierIncarnationAreRefused(t *testing.T) {
	identity := catalogtest.StartCredentials(t, 1)
	store := catalogtest.Open(t, identity)
	require.NoError(t, store.BeginIncarnation(t.Context()))
	catalogtest.CompleteRebuild(t, store)
	fence, err := store.GetFence(t.Context())
	require.NoError(t, err)
	target := launchNode(t, newConfig(identity, "storage-0", t.TempDir()), fragmentstore.OSFileSystem{}).waitUntilReady(t)
	_, err = call(t.Context(), target, control.WriteMarkers, control.WriteMarkersRequest{Incarnation: new(uint64)})
	require.ErrorContains(t, err, "the markers are of incarnation 0")
	_, err = call(t.Context(), target, control.WriteMarkers, control.WriteMarkersRequest{Incarnation: &fence.Incarnation})
	require.NoError(t, err)
}

func TestMarkersAreAcknowledgedOnlyAfterASyncInTheUploadClass(t *testing.T) {
	config := newConfig(catalogtest.StartCredentials(t, 1), "storage-0", t.TempDir())
	target := launchNode(t, config, fragmentstore.OSFileSystem{}).waitUntilReady(t)
	release, result := occupyDisk(t, target, 1), make(chan error, 1)
	go func() {
		_, err := call(t.Context(), target, control.WriteMarkers, control.WriteMarkersRequest{Markers: []video.Marker{{VideoID: "pilot", IsDeleted: true}}})
		result <- err
	}()
	waitForUploadOperations(t, target, 1)
	require.Empty(t, result)
	release()
	require.NoError(t, <-result)
}

func TestMarkerOfANodeWithALateClockHasTheClustersTime(t *testing.T) {
	target := launchNode(t, newConfig(catalogtest.StartCredentials(t, 1), "storage-0", t.TempDir()), fragmentstore.OSFileSystem{}).waitUntilReady(t)
	clusterTime := time.Now().AddDate(1, 0, 0).Unix()
	_, err := call(t.Context(), target, control.PollStorage, control.StoragePoll{Node: target.getRegistration(), ClusterTime: clusterTime})
	require.NoError(t, err)
	_, err = call(t.Context(), target, control.WriteMarkers, control.WriteMarkersRequest{Markers: []video.Marker{{VideoID: "pilot", IsDeleted: true}}})
	require.NoError(t, err)
	list, err := call(t.Context(), target, control.ListMarkers, control.ListMarkersRequest{PartitionCount: 1})
	require.NoError(t, err)
	require.Len(t, list.Absent, 1)
	require.GreaterOrEqual(t, list.Absent[0].WrittenAt, clusterTime)
}
