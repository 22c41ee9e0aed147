package recovery_test

import (
	"flag"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/client"
	"github.com/sovira/vodstore/internal/model/cluster"
	"github.com/sovira/vodstore/internal/testutil/testcluster"
	"github.com/sovira/vodstore/internal/tools/localcluster"
)

var oldExecutable = flag.String("old-executable", "", "vodstore binary of an earlier release, for TestRestoreOfAnEarlierRelease")

// TestRestoreOfAnEarlierRelease loses the catalog at each step of a rolling upgrade.
func TestRestoreOfAnEarlierRelease(t *testing.T) {
	if *oldExecutable == "" {
		t.Skip("-old-executable is not set")
	}
	f := startConfiguredFixture(t, localcluster.Config{Executable: *oldExecutable, StorageNodes: 16})
	rolledBack, reused := f.uploadVideo("rolled-back"), f.uploadVideo("reused")
	f.uploadVideo(rolledBack.ID)
	backupPath := f.writeBackup()
	_, err := f.client.RollBack(t.Context(), rolledBack.ID, rolledBack.Version, client.Precondition{})
	require.NoError(t, err)
	f.expected[rolledBack.ID] = rolledBack
	f.uploadPackage("package")
	for _, role := range []cluster.Role{cluster.RoleMetadata, cluster.RoleController, cluster.RoleStorage, cluster.RoleGateway} {
		revokedPath := reused.PlaybackPath
		f.deleteVideo(reused.ID)
		reused = f.uploadVideo(reused.ID)
		for _, name := range f.ListNames(role) {
			f.GetProcess(name).Arguments[0] = testcluster.BuildExecutable(t)
		}
		for _, path := range []string{"", backupPath} {
			f.RestartAndWait(t, f.ReplaceCatalog(t, path)...)
			require.Equal(t, http.StatusOK, f.getStatusCode(reused.PlaybackPath), role)
			require.Equal(t, http.StatusNotFound, f.getStatusCode(revokedPath), role)
			f.waitUntilRecovered(0)
		}
	}
	f.hideThumbnail("package")
	f.requireHiddenThumbnails("package", 1)
}
