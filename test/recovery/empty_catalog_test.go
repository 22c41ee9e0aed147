package recovery_test

import (
	"net/http"
	"os"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/metadata/catalog"
	"github.com/sovira/vodstore/internal/metadata/catalog/catalogtest"
	"github.com/sovira/vodstore/internal/model/cluster"
	"github.com/sovira/vodstore/internal/rpc/credentials"
	"github.com/sovira/vodstore/internal/testutil/testcluster"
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

// splitStorageNames returns the names of the storage nodes with IDs up to lastID, and those of the others.
func (f *fixture) splitStorageNames(lastID video.NodeID) (lowerNames, higherNames []string) {
	store := f.openCatalog()
	for _, name := range f.ListNames(cluster.RoleStorage) {
		node, err := store.GetNode(f.t.Context(), name)
		if require.NoError(f.t, err); node.ID <= lastID {
			lowerNames = append(lowerNames, name)
		} else {
			higherNames = append(higherNames, name)
		}
	}
	return lowerNames, higherNames
}

// replaceCluster stops the cluster, and starts a new one in another directory and on other ports.
func (f *fixture) replaceCluster() {
	f.Stop()
	config := f.Config
	config.Directory, config.BasePort = "", 0
	f.Cluster = testcluster.Start(f.t, config)
	var err error
	f.client, err = f.NewClient()
	require.NoError(f.t, err)
}

// Nodes without data register first, so the empty catalog looks like that of a new cluster.
func TestEmptyNodesStartBeforeTheRebuildBesideARunningGateway(t *testing.T) {
	const emptyCount = video.ParityFragments + 1
	f := startFixture(t, video.TotalFragments+emptyCount)
	intactNames, emptyNames := f.splitStorageNames(video.TotalFragments)
	// A retried registration skips an ID, but an intact node must own each ID that an empty node will get.
	for range 5 {
		if len(emptyNames) != emptyCount {
			f.replaceCluster()
			intactNames, emptyNames = f.splitStorageNames(video.TotalFragments)
		}
	}
	require.Len(t, emptyNames, emptyCount)
	store, ctx := f.openCatalog(), t.Context()
	f.drainNodes(emptyNames...)
	f.uploadVideo("pilot")
	stoppedNames := append(f.ListNames(cluster.RoleController), intactNames...)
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
		f.waitUntil(func(collector *assert.CollectT) {
			_, err := store.GetNode(ctx, name)
			require.NoError(collector, err)
		})
	}
	require.Equal(t, http.StatusServiceUnavailable, f.getStatusCode("/v1/videos/pilot"))

	for _, name := range stoppedNames {
		require.NoError(t, f.Restart(name))
	}
	for _, name := range emptyNames {
		f.waitUntil(func(collector *assert.CollectT) {
			output, err := os.ReadFile(f.GetLogPath(name))
			require.NoError(collector, err)
			require.Contains(collector, string(output), "restart it on empty data directories")
		})
		f.eraseDirectory(name)
		require.NoError(t, f.Restart(name))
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
	f.waitUntil(func(collector *assert.CollectT) {
		for _, name := range storageNames {
			output, err := os.ReadFile(f.GetLogPath(name))
			require.NoError(collector, err)
			require.Regexp(collector, "catalog init was repeated|storage node is ready", string(output))
		}
		require.Equal(collector, http.StatusOK, f.getStatusCode("/readyz"))
	})
	assert.Equal(t, http.StatusServiceUnavailable, f.getStatusCode("/v1/videos/pilot"))
	entries, err := os.ReadDir(mountPoint)
	require.NoError(t, err)
	require.Empty(t, entries)
}
