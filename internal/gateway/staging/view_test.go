package staging

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/metadata/catalog"
)

// The snapshot is one of v0.8.0, which has no OrderLimit. Without a rollback, the deletion has overlapped its commit.
func TestRollbackToAVersionOfV080UndoesADeletion(t *testing.T) {
	const key = "film/poster.jpg"
	committed := &snapshot{Version: video.Version{1}, Position: 1, Objects: []*Object{{Key: key}}}
	deletion := &Object{Key: key, IsDeleted: true, Position: 2, VideoOrder: 5, VideoVersion: video.Version{2}}
	for rollbackOrder, isPresent := range map[uint64]bool{0: false, 6: true} {
		current := &video.Placement{Record: video.Record{Version: committed.Version, Lifecycle: video.Lifecycle{RollbackOrder: rollbackOrder}}}
		v := newView(&state{Snapshots: []*snapshot{committed}, Staged: map[string]*Object{key: deletion}}, catalog.VideoLookup{Current: current})
		require.Equal(t, isPresent, v.findObject(key) != nil, "rollbackOrder=%d", rollbackOrder)
	}
}

func TestOnlyAServedPlaylistBesideTheMPDOfV080IsAnEntry(t *testing.T) {
	stored, d := newState(1), directory{"media", "a/", "a"}
	objects := []*Object{{Key: "a/0.ts"}, {Key: "a/index.m3u8"}, {Key: "a/manifest.mpd"}, {Key: "a/stray.m3u8"}}
	stored.Snapshots = []*snapshot{{Version: video.Version{1}, Objects: objects, EntryKeys: []string{"a/manifest.mpd"}}}
	v := newView(stored, catalog.VideoLookup{Current: &video.Placement{Record: video.Record{Version: video.Version{1}}}})
	require.NotNil(t, v.planDeletion(d, []string{"a/stray.m3u8"}, false, time.Time{}).guessedVersion)
	require.Nil(t, v.planDeletion(d, []string{"a/manifest.mpd"}, false, time.Time{}).guessedVersion)
	v.servedPlaylists = map[video.Version][]string{{1}: {"a/index.m3u8", "a/manifest.mpd"}}
	for key, expected := range map[string]bool{"a/index.m3u8": true, "a/manifest.mpd": true, "a/stray.m3u8": false} {
		planned := v.planDeletion(d, []string{key}, false, time.Time{})
		require.Equal(t, expected, planned.deletesVideo, key)
		require.Nil(t, planned.guessedVersion, key)
	}
}
