package faults_test

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/testutil/testcluster"
	"github.com/sovira/vodstore/internal/tools/localcluster"
)

// TestOldData opens the directories of the previous release after a crash, and restores that release's backup.
func TestOldData(t *testing.T) {
	if *oldExecutable == "" {
		t.Skip("-old-executable is not set")
	}
	executable, backupPath := testcluster.BuildExecutable(t), filepath.Join(t.TempDir(), "catalog.backup")
	loadMediaFiles(t, t.TempDir())
	started := testcluster.Start(t, localcluster.Config{Executable: *oldExecutable, StorageNodes: 14, Gateways: 1, ShardCount: shardCount})
	clients := newWorkload(t, started.Gateways, started.Token, nil)
	gateway, random := started.Gateways[0], newRandom("old-data", 0)
	var streams []*stream
	for index := range int64(4) {
		id := clients.getArchiveID(index)
		streams = append(streams, clients.openStream(t.Context(), gateway, id))
		clients.uploadRandom(random, id)
		clients.deleteVideo(gateway, clients.getArchiveID(4+index))
	}
	started.RequireCatalogCommand(t, "backup", backupPath)

	readAll := func(names []string) {
		started.RestartAndWait(t, names...)
		for _, record := range clients.listVideos(gateway, clients.prefix).Records {
			clients.download(gateway, record.ID, 0, 0)
		}
		for _, earlier := range streams {
			clients.readSegment(gateway, earlier, operation{})
			clients.openStream(t.Context(), gateway, earlier.id)
		}
		require.Empty(t, checkHistory(clients.history.list(), nil, false))
	}
	var names []string
	for _, process := range started.Processes {
		started.Kill(process.Name)
		process.Arguments[0], names = executable, append(names, process.Name)
	}
	readAll(names)
	readAll(started.ReplaceCatalog(t, backupPath))
}
