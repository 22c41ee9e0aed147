package markerstore

import (
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/model/cluster"
)

func TestNodeAwaitsTheMarkersOfARemovedDisk(t *testing.T) {
	store := newStoreWithTwoDisks(t)
	writeRoster := func(awaitsMarkers bool) {
		_, err := store.WriteRoster(t.Context(), &cluster.Roster{Names: map[video.NodeID]string{1: "storage-1"}, LastNodeID: 1, AwaitsMarkers: awaitsMarkers})
		require.NoError(t, err)
	}
	writeRoster(false)
	config := store.config
	config.Directories, config.GetDiskStates = config.Directories[1:], func() []api.DiskState { return []api.DiskState{api.DiskHealthy} }
	store = New(config)
	require.True(t, store.readRoster().AwaitsMarkers)
	writeRoster(true)
	require.True(t, store.readRoster().AwaitsMarkers)
	writeRoster(false)
	require.False(t, store.readRoster().AwaitsMarkers)
}

func TestRosterWithoutDiskCountDoesNotProveACompleteLog(t *testing.T) {
	store, roster := newStoreWithTwoDisks(t), cluster.Roster{Names: map[video.NodeID]string{1: "storage-1"}, LastNodeID: 1}
	for _, log := range store.logs {
		require.NoError(t, log.UpdateRoster(t.Context(), func(cluster.Roster) cluster.Roster { return roster }))
	}
	require.True(t, store.readRoster().AwaitsMarkers)
	_, err := store.WriteRoster(t.Context(), &roster)
	require.NoError(t, err)
	require.False(t, store.readRoster().AwaitsMarkers)
}

func TestOutdatedRosterRemovesNoNameFromMemory(t *testing.T) {
	store := newStoreWithTwoDisks(t)
	writeRoster := func(lastAssignedNodeID video.NodeID, names map[video.NodeID]string) {
		_, err := store.WriteRoster(t.Context(), &cluster.Roster{Names: names, LastNodeID: video.NodeID(len(names)), LastAssignedNodeID: lastAssignedNodeID})
		require.NoError(t, err)
	}
	writeRoster(2, map[video.NodeID]string{1: "a", 2: "b"})
	writeRoster(1, map[video.NodeID]string{1: "a"})
	require.ElementsMatch(t, []string{"a", "b"}, slices.Collect(maps.Values(store.removals.roster.Names)))

	store = New(store.config) // After a restart, the request may precede the first read of the disks.
	writeRoster(1, map[video.NodeID]string{1: "a"})
	stored := store.logs[0].ReadRoster()
	store.removals.initializeRoster(stored)
	require.ElementsMatch(t, []string{"a", "b"}, slices.Collect(maps.Values(store.removals.roster.Names)))

	writeRoster(2, map[video.NodeID]string{1: "a"})
	store.removals.initializeRoster(stored)
	require.Equal(t, []string{"a"}, slices.Collect(maps.Values(store.removals.roster.Names)))
}
