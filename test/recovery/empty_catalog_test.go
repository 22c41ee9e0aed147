package recovery_test

import (
	"cmp"
	"net/http"
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/metadata/catalog"
	"github.com/sovira/vodstore/internal/metadata/catalog/catalogtest"
	"github.com/sovira/vodstore/internal/model/cluster"
	"github.com/sovira/vodstore/internal/rpc/credentials"
	"github.com/sovira/vodstore/internal/tools/localcluster"
)

func (f *fixture) openCatalog() *catalog.Catalog {
	identity, err := credentials.Load(f.CredentialsDirectory)
	require.NoError(f.t, err)
	return catalogtest.Open(f.t, identity)
}

func (f *fixture) eraseDirectory(name string) {
	f.Kill(name)
	require.NoError(f.t, os.RemoveAll(f.GetProcess(name).DataDirectory))
}

// startFixtureWithSkippedID leaves node ID 1 unassigned, as a registration does that is retried.
func startFixtureWithSkippedID(t *testing.T, storageNodeCount int) *fixture {
	return startConfiguredFixture(t, localcluster.Config{
		StorageNodes: storageNodeCount, ShardCount: 2, ExtraFlags: map[cluster.Role][]string{cluster.RoleController: {"--move-grace=0s"}},
		PrepareProcess: func(process *localcluster.Process) error {
			if process.Name != "storage-0" {
				return nil
			}
			identity, err := credentials.Load(process.Arguments[slices.Index(process.Arguments, "--credentials")+1])
			if err == nil {
				catalogtest.PutRawValue(t, identity, "", "c/node-counter")
			}
			return err
		},
	})
}

// listStorageNodes returns the registrations in the order of their IDs.
func (f *fixture) listStorageNodes(store *catalog.Catalog) []cluster.Node {
	nodes, err := store.ListNodes(f.t.Context())
	require.NoError(f.t, err)
	nodes = slices.DeleteFunc(nodes, func(node cluster.Node) bool { return node.Role != cluster.RoleStorage })
	return slices.SortedFunc(slices.Values(nodes), func(a, b cluster.Node) int { return cmp.Compare(a.ID, b.ID) })
}

func (f *fixture) waitForLog(name, expected string) {
	f.t.Helper()
	f.waitUntil(func(collector *assert.CollectT) {
		output, err := os.ReadFile(f.GetLogPath(name))
		require.NoError(collector, err)
		require.Contains(collector, string(output), expected, name)
	})
}

// Nodes without data start first. They wait, unless the operator creates a catalog by mistake. They then get the
// IDs of intact nodes, and one that the lost catalog had skipped.
func TestEmptyNodesStartBeforeTheRebuildBesideARunningGateway(t *testing.T) {
	t.Parallel()
	t.Run("closed", func(t *testing.T) { startEmptyNodesBeforeTheRebuild(t, false) })
	t.Run("created", func(t *testing.T) { startEmptyNodesBeforeTheRebuild(t, true) })
}

func startEmptyNodesBeforeTheRebuild(t *testing.T, isCreated bool) {
	f := startFixtureWithSkippedID(t, video.TotalFragments+video.ParityFragments+1)
	store := f.openCatalog()
	var emptyNames []string
	stoppedNames, isIntactID := f.ListNames(cluster.RoleController), map[video.NodeID]bool{}
	for index, node := range f.listStorageNodes(store) {
		if index < video.TotalFragments {
			stoppedNames, isIntactID[node.ID] = append(stoppedNames, node.Name), true
		} else {
			emptyNames = append(emptyNames, node.Name)
		}
	}
	require.False(t, isIntactID[1])
	f.drainNodes(emptyNames...)
	f.uploadVideo("pilot")
	for _, name := range stoppedNames {
		f.Kill(name)
	}
	for _, name := range append(f.ListNames(cluster.RoleMetadata), emptyNames...) {
		f.eraseDirectory(name)
	}
	for _, name := range f.ListNames(cluster.RoleMetadata) {
		f.RequireCatalogCommand(t, "init", "--name", name, "--data-dir", f.GetProcess(name).DataDirectory)
		require.NoError(t, f.Restart(name))
	}
	for _, name := range emptyNames {
		require.NoError(t, f.Restart(name))
		f.waitForLog(name, "the catalog is empty and closed")
	}
	require.Equal(t, http.StatusServiceUnavailable, f.getStatusCode("/v1/videos/pilot"))
	require.Empty(t, f.listStorageNodes(store))
	var conflicting []cluster.Node
	if isCreated {
		f.RequireCatalogCommand(t, "create")
		f.waitUntil(func(collector *assert.CollectT) { require.Len(collector, f.listStorageNodes(store), len(emptyNames)) })
		conflicting = slices.DeleteFunc(f.listStorageNodes(store), func(node cluster.Node) bool { return !isIntactID[node.ID] })
		require.NotEmpty(t, conflicting)
	}

	for _, name := range stoppedNames {
		require.NoError(t, f.Restart(name))
	}
	for _, node := range conflicting {
		f.waitForLog(node.Name, "restart it on empty data directories")
		f.eraseDirectory(node.Name)
		require.NoError(t, f.Restart(node.Name))
	}
	f.waitUntil(func(collector *assert.CollectT) {
		output, err := f.RunCatalogCommand(t, "declare-lost", append([]string{"--accept-data-loss"}, emptyNames...)...)
		require.NoError(collector, err, output)
	})
	f.RestartAndWait(t)
	f.waitUntilRecovered(0)
}

// The first node starts on a bare mount point, and the other 12 without their data directories.
func TestBlankNodesDoNotOpenAReplacedCatalog(t *testing.T) {
	f := startFixture(t, 1+video.TotalFragments)
	f.uploadVideo("pilot")
	storageNames, stoppedNames := f.ListNames(cluster.RoleStorage), f.EraseCatalog(t)
	for _, name := range storageNames {
		f.eraseDirectory(name)
		require.NoError(t, os.Truncate(f.GetLogPath(name), 0))
	}
	mountPoint := f.GetProcess(storageNames[0]).DataDirectory
	require.NoError(t, os.Mkdir(mountPoint, 0o700))
	for _, name := range stoppedNames {
		require.NoError(t, f.Restart(name))
	}
	for _, name := range storageNames {
		f.waitForLog(name, "the catalog is empty and closed")
	}
	f.waitUntil(func(collector *assert.CollectT) { require.NotZero(collector, f.getStatusCode("/healthz")) })
	assert.Equal(t, http.StatusServiceUnavailable, f.getStatusCode("/v1/videos/pilot"))
	entries, err := os.ReadDir(mountPoint)
	require.NoError(t, err)
	require.Empty(t, entries)
}
