package staging

import (
	"testing"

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
