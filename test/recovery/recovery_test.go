package recovery_test

import (
	"fmt"
	"net/http"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/client"
	"github.com/sovira/vodstore/internal/format/media/demo"
	"github.com/sovira/vodstore/internal/format/video"
)

// sendKeyedDelete sends the same first attempt in every call, and returns the status code.
func (f *fixture) sendKeyedDelete(id string) int {
	request, err := http.NewRequestWithContext(f.t.Context(), http.MethodDelete, f.Gateways[0]+"/v1/videos/"+id, nil)
	require.NoError(f.t, err)
	request.Header.Set("Authorization", "Bearer "+f.Token)
	request.Header.Set(api.IdempotencyKeyHeader, "key")
	response, err := http.DefaultClient.Do(request)
	require.NoError(f.t, err)
	defer response.Body.Close()
	return response.StatusCode
}

func TestAcknowledgedWritesSurviveTheLossOfTheCatalog(t *testing.T) {
	f := startFixture(t, 13)
	gateway := f.GetProcess("gateway-0") // The files of deleted videos must disappear.
	gateway.Arguments = append(gateway.Arguments, "--trash-retention=0s")
	f.RestartAndWait(t, gateway.Name)
	f.uploadVideo("unchanged")
	replaced, rolledBack := f.uploadVideo("replaced"), f.uploadVideo("rolled-back")
	removed := []*api.Video{f.uploadVideo("rolled-back"), f.uploadVideo("deleted"), f.uploadVideo("reused"), nil}
	backupPath := f.writeBackup()

	f.uploadVideo("replaced")
	_, err := f.client.RollBack(t.Context(), rolledBack.ID, rolledBack.Version, client.Precondition{})
	require.NoError(t, err)
	f.expected[rolledBack.ID] = rolledBack
	_, err = f.client.PurgeVersion(t.Context(), rolledBack.ID, removed[0].Version)
	require.NoError(t, err)
	f.deleteVideo("deleted")
	f.deleteVideo("reused")
	reused := f.uploadVideo("reused")
	f.uploadVideo("reused")
	removed[3] = f.uploadVideo("temporary")
	require.Equal(t, http.StatusNoContent, f.sendKeyedDelete("temporary"))
	f.uploadVideo("temporary")

	for index, path := range []string{backupPath, ""} {
		f.uploadVideo(fmt.Sprint("created-", index))
		f.restoreBackup(path)
		// The first answers of a ready gateway are already right.
		require.Equal(t, http.StatusOK, f.getStatusCode(reused.PlaybackPath))
		for _, record := range removed[1:] {
			require.Equal(t, http.StatusNotFound, f.getStatusCode(record.PlaybackPath), record.ID)
		}
		require.Equal(t, http.StatusConflict, f.sendKeyedDelete("temporary"), "a duplicate that a proxy has held")
		f.waitUntilRecovered(0)
		require.Len(t, f.listCopies(replaced), video.TotalFragments)
		for _, record := range removed {
			f.waitUntil(func(t *assert.CollectT) { require.Empty(t, f.listCopies(record), record.ID) })
		}
	}
	_, err = f.client.RollBack(t.Context(), replaced.ID, replaced.Version, client.Precondition{})
	require.NoError(t, err)
}

func TestGatewayAnswersForNoVideoBeforeTheRebuild(t *testing.T) {
	f := startFixture(t, 12)
	deleted := f.uploadVideo("deleted")
	backupPath := f.writeBackup()
	f.deleteVideo(deleted.ID)
	f.ReplaceCatalog(t, backupPath)
	require.NoError(t, f.Restart("gateway-0"))
	f.waitUntil(func(t *assert.CollectT) { require.Equal(t, http.StatusOK, f.getStatusCode("/healthz")) })
	for _, path := range []string{deleted.PlaybackPath, "/v1/videos/deleted", "/play-authorization", "/readyz"} {
		require.Equal(t, http.StatusServiceUnavailable, f.getStatusCode(path), path)
	}
}

func TestRestoreKeepsTheRepairedCopiesOfCorruptHomes(t *testing.T) {
	f := startFixture(t, 17)
	record := f.uploadVideo("pilot")
	backupPath := f.writeBackup()
	for _, holders := range [][][]string{record.Fragments[:4], record.Fragments[4:5]} {
		var names []string
		for _, holder := range holders {
			names = append(names, holder[0])
			f.Kill(holder[0])
			path := f.listFiles(holder[0], "copies/"+record.Version+"*")[0]
			content, err := os.ReadFile(path)
			require.NoError(t, err)
			content[len(content)/2] ^= 0xff
			require.NoError(t, os.WriteFile(path, content, 0o600))
		}
		f.drainNodes(names...)
	}
	for _, process := range f.Processes {
		if strings.HasPrefix(process.Name, "storage") {
			process.Arguments = append(process.Arguments, "--scrub-rate=0") // A large node is not scrubbed before its audit.
		}
	}
	f.restoreBackup(backupPath)
	// No read or verification may reveal the corruption before the redundant copies are deleted.
	f.waitUntil(func(t *assert.CollectT) { require.Len(t, f.listCopies(record), video.TotalFragments) })
	f.waitUntilRecovered(0)
}

func TestNodesThatWereReplacedAfterTheBackupStart(t *testing.T) {
	f := startFixture(t, 18)
	names := listHomes(f.uploadVideo("pilot"))
	backupPath := f.writeBackup()
	f.drainNodes(names[:6]...)
	for _, name := range names[:6] {
		f.Kill(name)
		f.waitUntil(func(collector *assert.CollectT) { require.NoError(collector, f.client.RemoveNode(t.Context(), name)) })
		require.NoError(t, os.RemoveAll(f.GetProcess(name).DataDirectory))
	}
	f.RestartAndWait(t, names[:6]...)
	f.drainNodes(names[6:]...)
	f.uploadVideo("finale")
	// Every fragment of the pilot has moved, so without a backup its record depends on the moves' markers.
	for _, name := range names[6:] {
		require.NoError(t, os.Remove(f.listFiles(name, "markers.log")[0]))
	}
	for _, path := range []string{"", backupPath} {
		f.restoreBackup(path)
		f.waitUntilRecovered(0)
	}
}

func TestVersionsWithoutMarkersAreLeftToTheOperator(t *testing.T) {
	f := startFixture(t, 12)
	f.uploadVideo("replaced")
	backupPath := f.writeBackup()
	original := f.expected["replaced"]
	adopted := []*api.Video{f.uploadVideo("replaced"), f.uploadContent("remuxed", demo.Generate(), client.UploadOptions{})}
	purged := f.uploadVideo("purged")
	stopped := f.ReplaceCatalog(t, backupPath)
	for _, path := range append(f.listFiles("storage-*", "markers.log"), f.listCopies(adopted[0])[0]) {
		require.NoError(t, os.Remove(path))
	}
	f.RestartAndWait(t, stopped...)
	f.expected = map[string]*api.Video{original.ID: original}
	f.waitUntilRecovered(3 * video.TotalFragments) // with the repaired fragment

	listing := f.RequireCatalogCommand(t, "ambiguous", "--json")
	require.Equal(t, 3, strings.Count(listing, "\n"), listing)
	require.Contains(t, listing, `"fragment_count":12,"id":"replaced","version":"`+adopted[0].Version)
	for expected, arguments := range map[string][]string{"either --all or": nil, "neither the video ID nor": {original.Version}} {
		output, err := f.RunCatalogCommand(t, "purge", arguments...)
		require.Error(t, err)
		require.Contains(t, output, expected)
	}
	require.Equal(t, "Purged 1 versions.\n", f.RequireCatalogCommand(t, "purge", purged.ID))
	require.Contains(t, f.RequireCatalogCommand(t, "adopt", "--all"), "Adopted 2 versions.")
	for _, record := range adopted { // The files do not have the period with which a first version was uploaded.
		availability, err := f.client.GetAvailability(t.Context(), record.ID)
		require.NoError(t, err)
		require.Equal(t, record.ID != original.ID, availability.State == api.StateWithdrawn, record.ID)
	}
	f.expected = map[string]*api.Video{adopted[0].ID: adopted[0], adopted[1].ID: adopted[1]}
	f.waitUntilRecovered(0)
	f.waitUntil(func(t *assert.CollectT) { require.Empty(t, f.listCopies(purged)) })

	f.RestartAndWait(t, f.ReplaceCatalog(t, "")...)
	f.waitUntilRecovered(0) // The adopted versions have markers now, and the first rebuild has written those of the original.
	require.Len(t, f.listCopies(original), video.TotalFragments)
	list, err := f.client.ListVersions(t.Context(), original.ID)
	require.NoError(t, err)
	require.Len(t, list.Versions, 2)
	require.Equal(t, original.Version, list.Versions[1].Version)
}
