package recovery_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/model/cluster"
)

// No controller sends a roster between the removals and the loss of the catalog.
func TestRebuildDoesNotAwaitRemovedNodes(t *testing.T) {
	f := startFixture(t, 17)
	f.uploadVideo("pilot")
	removed := f.ListNames(cluster.RoleStorage)[:5]
	f.drainNodes(removed...)
	for _, name := range append(f.ListNames(cluster.RoleController), removed...) {
		f.Kill(name)
	}
	for _, name := range removed {
		require.NoError(t, f.client.RemoveNode(t.Context(), name))
	}
	f.startProcesses(slices.DeleteFunc(f.ReplaceCatalog(t, ""), func(name string) bool { return slices.Contains(removed, name) })...)
	f.waitUntilRecovered(0)
}
