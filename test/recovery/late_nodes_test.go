package recovery_test

import (
	"archive/tar"
	"bytes"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"testing/fstest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/client"
	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/storage/markerlog"
)

const thumbnailCount = 300

func listHomes(record *api.Video) (names []string) {
	for _, holders := range record.Fragments {
		names = append(names, holders[0])
	}
	return names
}

// uploadPackage uploads a package whose thumbnails are all public.
func (f *fixture) uploadPackage(id string) *api.Video {
	files := fstest.MapFS{
		"master.m3u8": {Data: []byte("#EXTM3U\n#EXT-X-STREAM-INF:BANDWIDTH=1\nindex.m3u8\n")},
		"index.m3u8":  {Data: []byte("#EXTM3U\n#EXT-X-TARGETDURATION:4\n#EXTINF:4,\n0.ts\n#EXT-X-ENDLIST\n")},
		"0.ts":        {Data: []byte("segment")},
	}
	for index := range thumbnailCount {
		files[fmt.Sprintf("thumbnails/%04d.jpg", index)] = &fstest.MapFile{Data: []byte("image")}
	}
	var archive bytes.Buffer
	writer := tar.NewWriter(&archive)
	require.NoError(f.t, writer.AddFS(files))
	require.NoError(f.t, writer.Close())
	record := f.uploadContent(id, archive.Bytes(), client.UploadOptions{})
	require.NoError(f.t, f.client.SetPublicFiles(f.t.Context(), id, []string{"thumbnails"}, client.Precondition{}))
	return record
}

func (f *fixture) hideThumbnail(id string) {
	hidden, err := f.client.HideFiles(f.t.Context(), id, []string{"thumbnails/0000.jpg"})
	require.NoError(f.t, err)
	require.Len(f.t, hidden, 1)
}

func (f *fixture) requireOneHiddenThumbnail(id string) {
	files, err := f.client.GetPublicFiles(f.t.Context(), id)
	require.NoError(f.t, err)
	require.Len(f.t, files.Unreferenced, thumbnailCount)
	for _, file := range files.Unreferenced {
		require.Equal(f.t, file.Path != "thumbnails/0000.jpg", file.Public, file.Path)
	}
}

func (f *fixture) restartAllExcept(stopped, excluded []string) {
	for _, name := range stopped {
		if !slices.Contains(excluded, name) {
			require.NoError(f.t, f.Restart(name))
		}
	}
}

func (f *fixture) waitUntilAwaited(names []string) {
	f.waitUntil(func(t *assert.CollectT) {
		status, err := f.client.GetStatus(f.t.Context())
		require.NoError(t, err)
		require.NotNil(t, status.Rebuild)
		require.ElementsMatch(t, names, status.Rebuild.AwaitedNodes)
		require.Equal(t, api.HealthCritical, status.Health.Level)
	})
}

func (f *fixture) waitUntilGatewayIsReady() {
	f.waitUntil(func(t *assert.CollectT) { require.Equal(t, http.StatusOK, f.getStatusCode("/readyz")) })
}

func TestRebuildWaitsForLateNodesUntilTheyAreDeclaredLost(t *testing.T) {
	const repairDelay = time.Second
	f, ctx := startFixture(t, 26, "--repair-delay="+repairDelay.String(), "--no-rebalance"), t.Context()
	first, second, deleted := f.uploadVideo("pilot"), f.uploadVideo("pilot"), f.uploadVideo("deleted")
	backupPath, late := f.writeBackup(), listHomes(first)
	_, err := f.client.RollBack(ctx, first.ID, first.Version, client.Precondition{})
	require.NoError(t, err)
	_, err = f.client.PurgeVersion(ctx, second.ID, second.Version)
	require.NoError(t, err)
	f.expected[first.ID] = first

	f.restartAllExcept(f.ReplaceCatalog(t, backupPath), late)
	f.waitUntilAwaited(late)
	f.deleteVideo(deleted.ID)
	require.Never(t, func() bool { return f.getStatusCode(first.PlaybackPath) != http.StatusServiceUnavailable }, 8*repairDelay, repairDelay/10)
	f.RestartAndWait(t, late...)
	require.Equal(t, http.StatusNotFound, f.getStatusCode(deleted.PlaybackPath))
	f.waitUntilRecovered(0)

	// Four homes and four other nodes never return, and there is no backup.
	others := slices.DeleteFunc(f.ListNames("storage"), func(name string) bool { return slices.Contains(late, name) })
	lost := slices.Concat(late[:video.ParityFragments], others[:video.ParityFragments])
	stopped := f.ReplaceCatalog(t, "")
	f.RequireCatalogCommand(t, "rebuild")
	f.restartAllExcept(stopped, lost)
	f.waitUntilAwaited(lost)
	require.Equal(t, http.StatusServiceUnavailable, f.getStatusCode("/v1/videos/pilot"))
	output, err := f.RunCatalogCommand(t, "declare-lost", lost...)
	require.Error(t, err)
	require.Contains(t, output, "--accept-data-loss")
	require.Contains(t, f.RequireCatalogCommand(t, "declare-lost", append(lost, "--accept-data-loss")...), strings.Join(lost, ", "))
	f.waitUntilRecovered(0)
}

func TestTakedownsSurviveTheRemovalOfTheirHomes(t *testing.T) {
	f, ctx := startFixture(t, 24, "--repair-delay=5s", "--no-rebalance"), t.Context()
	homes, deleted := listHomes(f.uploadPackage("package")), f.uploadVideo("deleted")
	backupPath := f.writeBackup()
	f.hideThumbnail("package")
	f.deleteVideo(deleted.ID)
	f.drainNodes(homes...)
	for _, name := range homes {
		f.Kill(name)
		require.NoError(t, f.client.RemoveNode(ctx, name))
	}
	// A rebuild would wait for the operator while any roster lists the removed nodes.
	f.waitUntil(func(t *assert.CollectT) {
		for _, name := range f.ListNames("storage") {
			if !slices.Contains(homes, name) {
				require.Len(t, markerlog.New(f.GetProcess(name).DataDirectory).ReadRoster().Names, len(homes))
			}
		}
	})
	f.restartAllExcept(f.ReplaceCatalog(t, backupPath), homes)
	f.waitUntilGatewayIsReady()
	require.Equal(t, http.StatusNotFound, f.getStatusCode(deleted.PlaybackPath))
	f.requireOneHiddenThumbnail("package")
	f.waitUntilRecovered(0)
}
