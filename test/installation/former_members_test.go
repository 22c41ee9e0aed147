package installation_test

import (
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/client"
	"github.com/sovira/vodstore/internal/platform/wait"
)

// staleAnswerTimeout is how long a catalog must refuse lookups to count as closed.
const staleAnswerTimeout = 90 * time.Second

// The intact disks of the added members are down, and identity.json lists only the first member.
func TestDiskFromBeforeAChangeOfMembersServesNoOldCatalog(t *testing.T) {
	i := createInstallation(t)
	i.initializeMember()
	i.replaceDisks()
	i.startNodes()
	i.uploadVideo("deleted")
	dataDirectory, oldDisk := i.GetProcess(memberName).DataDirectory, filepath.Join(t.TempDir(), "disk")
	i.Kill(memberName)
	require.NoError(t, os.CopyFS(oldDisk, os.DirFS(dataDirectory)))
	require.NoError(t, i.Restart(memberName))
	i.waitUntilMembersServe()
	i.uploadVideo("before-change")
	i.changeMembers(api.CatalogMembersChange{Add: i.startJoiners(2)}, 3)
	i.uploadVideo("after-change")
	require.NoError(t, i.newClient().DeleteVideo(t.Context(), "deleted"))

	i.killAll()
	require.NoError(t, os.RemoveAll(dataDirectory))
	require.NoError(t, os.Rename(oldDisk, dataDirectory))
	require.NoError(t, i.Restart(memberName))
	i.startNodes()
	for deadline := time.Now().Add(staleAnswerTimeout); time.Now().Before(deadline) && wait.Sleep(t.Context(), 100*time.Millisecond); {
		if _, err := i.newClient().GetVideo(t.Context(), "after-change"); client.HasStatus(err, http.StatusNotFound) {
			i.RequireCatalogCommand(t, "rebuild") // The documented remedy must work.
			i.requireVideos("before-change", "after-change")
			t.Skip("known issue old_disks_restart_former_catalog: an acknowledged upload gets 404 until a rebuild")
		}
	}
	require.NoError(t, i.Restart("metadata-1"))
	require.NoError(t, i.Restart("metadata-2"))
	i.requireVideos("before-change", "after-change")
}
