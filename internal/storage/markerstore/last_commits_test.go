package markerstore

import (
	"context"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/metadata/kv"
	"github.com/sovira/vodstore/internal/rpc/control"
)

func TestLastCommitsSurviveARestart(t *testing.T) {
	config := newStoreWithTwoDisks(t).config
	config.ClusterID, config.ShardCount, config.GetIncarnation = "cluster", 2, func() uint64 { return 5 }
	config.ScheduleSync = func(_ context.Context, _ int, sync func()) error {
		sync()
		return nil
	}
	const videoID = "pilot"
	require.Equal(t, 1, kv.GetShardIndex(videoID, config.ShardCount))
	writeAfterRestart := func(incarnation uint64, revision int64) {
		_, err := New(config).WriteMarkers(t.Context(), &control.WriteMarkersRequest{Markers: []video.Marker{{VideoID: videoID}}, Incarnation: &incarnation, Revision: &revision})
		require.NoError(t, err)
	}
	writeAfterRestart(5, 40)
	writeAfterRestart(5, 30) // It was delayed.
	writeAfterRestart(6, 50) // It is from a backup that was restored elsewhere.
	_, err := New(config).RecordCommit(t.Context(), &control.Commit{Incarnation: 5, Revision: 7})
	require.NoError(t, err)
	readCommits := func() []control.Commit {
		commits, _ := New(config).GetLastCommits()
		return commits
	}
	_, ages := New(config).GetLastCommits()
	require.Greater(t, ages[1], ages[0], "the delayed write has not changed the age")
	require.Positive(t, ages[0])
	plan := control.Commit{Incarnation: 5, Revision: 7}
	require.Equal(t, []control.Commit{plan, {Incarnation: 5, Revision: 40}}, readCommits())

	observer := New(config)
	plan.Revision++
	observer.ObserveCommit(plan)
	observer.SaveObservedCommit(t.Context())
	require.Equal(t, plan, readCommits()[0])
	require.NoError(t, os.Remove(filepath.Join(config.Directories[1], commitsFileName)))

	path := filepath.Join(config.Directories[0], commitsFileName)
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	content[commitSlotBytes+commitFieldBytes-2] ^= 1
	require.NoError(t, os.WriteFile(path, content, 0o600))
	require.Equal(t, []control.Commit{plan, {}}, readCommits(), "a damaged revision must not close the catalog")
	config.ClusterID = "other"
	require.Equal(t, make([]control.Commit, 2), readCommits())
}
