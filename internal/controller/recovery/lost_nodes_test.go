package recovery

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/format/video"
)

// recoverWithLostNodes rebuilds an empty catalog after nodes 1 to last are declared lost. They return afterwards.
func (f *fixture) recoverWithLostNodes(last video.NodeID) {
	f.setDownNodes(1, last)
	f.replaceCatalog(nil)
	require.NoError(f, f.catalog.DeclareNodesLost(f.Context(), f.runRebuilder().AwaitedNodes))
	require.Nil(f, f.runRebuilder())
	f.setDownNodes(0, 0)
	f.registerNodes()
}

func TestVersionOfReturnedLostNodesStaysRetained(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		f.publishMarkers()
		f.uploadVideo("pilot", 1, 0)
		f.recoverWithLostNodes(12)
		later := f.uploadVideo("pilot", 1, 0)
		require.NoError(f, f.catalog.BeginIncarnation(f.Context()))
		require.Nil(f, f.runRebuilder())
		require.Len(f, f.listVersions(), 2)
		for _, lastUnread := range []video.NodeID{4, 0} {
			f.recoverWithoutNodes(1, lastUnread)
			f.requireCurrent(later)
			require.Len(f, f.listVersions(), 2)
		}
		f.deleteVideo("pilot")
		f.recoverWithoutNodes(0, 0)
		require.Empty(f, f.listVersions())
	})
}
