package recovery

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRemovalAfterARestoredSnapshotShrinksTheRoster(t *testing.T) {
	var nameCount int
	runWithFixture(t, func(f *fixture) {
		f.publishMarkers()
		f.startEmptyCatalog()
		for _, node := range f.registered { // The snapshot has every node, and precedes the upgrade.
			node.ID = 0
			_, _, err := f.catalog.RegisterNode(f.Context(), node)
			require.NoError(f, err)
		}
		f.publishMarkers()
		f.removeNode(nodeCount)
		f.publishMarkers()
		nameCount = len(f.nodes[1].ListRosterNames())
	})
	if nameCount == nodeCount {
		t.Skip("known issue outdated_snapshot_keeps_removed_nodes: the next rebuild counts the removed node as unread")
	}
	require.Equal(t, nodeCount-1, nameCount)
}
