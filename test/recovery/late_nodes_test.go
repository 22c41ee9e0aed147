package recovery_test

import (
	"archive/tar"
	"bytes"
	"fmt"
	"io"
	"net/http"
	"os/exec"
	"path"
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
	"github.com/sovira/vodstore/internal/fragment/markers"
	"github.com/sovira/vodstore/internal/storage/markerlog"
	"github.com/sovira/vodstore/internal/testutil/testcluster"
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

// requireHiddenThumbnails checks that exactly the first count thumbnails are hidden, and returns the patterns.
func (f *fixture) requireHiddenThumbnails(id string, count int) []string {
	files, err := f.client.GetPublicFiles(f.t.Context(), id)
	require.NoError(f.t, err)
	require.Len(f.t, files.Unreferenced, thumbnailCount)
	for index, file := range files.Unreferenced {
		require.Equal(f.t, index >= count, file.Public, file.Path)
	}
	return files.Patterns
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
	_, err = f.client.EraseVideo(ctx, deleted.ID) // The next step may destroy it, which the status would report.
	require.NoError(t, err)

	// Four homes and four other nodes never return, and there is no backup.
	others := slices.DeleteFunc(f.ListNames("storage"), func(name string) bool { return slices.Contains(late, name) })
	lost := slices.Concat(late[:video.ParityFragments], others[:video.ParityFragments])
	f.restartAllExcept(f.ReplaceCatalog(t, ""), lost)
	f.waitUntilAwaited(lost)
	require.Equal(t, http.StatusServiceUnavailable, f.getStatusCode("/v1/videos/pilot"))
	output, err := f.RunCatalogCommand(t, "declare-lost", lost...)
	require.Error(t, err)
	require.Contains(t, output, "--accept-data-loss")
	require.Contains(t, f.RequireCatalogCommand(t, "declare-lost", append(lost, "--accept-data-loss")...), strings.Join(lost, ", "))
	f.waitUntilRecovered(0)
	f.waitUntil(func(t *assert.CollectT) { require.NoError(t, f.client.RemoveNode(ctx, lost[0])) })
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
	f.requireHiddenThumbnails("package", 1)
	f.waitUntilRecovered(0)
}

func TestNodesThatStartOneByOneRevokeNoLinkAndPublishNoFile(t *testing.T) {
	f, ctx := startFixture(t, 12), t.Context()
	var links []string
	for index := range 8 {
		first := f.uploadVideo(fmt.Sprint("video-", index))
		links = append(links, first.PlaybackPath, f.uploadVideo(first.ID).PlaybackPath)
		_, err := f.client.PurgeVersion(ctx, first.ID, first.Version)
		require.NoError(t, err)
	}
	f.uploadPackage("package")
	backupPath, storageNames := f.writeBackup(), f.ListNames("storage")
	f.hideThumbnail("package")
	requireLinkStatus := func(expected int) {
		for _, link := range links {
			require.Equal(t, expected, f.getStatusCode(link), link)
		}
	}

	f.restartAllExcept(f.ReplaceCatalog(t, backupPath), storageNames[1:])
	f.waitUntilAwaited(storageNames[1:])
	requireLinkStatus(http.StatusServiceUnavailable)
	f.restartAllExcept(storageNames[2:], nil)
	f.waitUntilGatewayIsReady()
	requireLinkStatus(http.StatusOK)

	// Files are hidden from before the last node returns until it has been audited.
	hiddenCount := 1
	hideNextThumbnail := func() {
		hidden, err := f.client.HideFiles(ctx, "package", []string{fmt.Sprintf("thumbnails/%04d.jpg", hiddenCount)})
		require.NoError(t, err)
		require.Len(t, hidden, 1)
		hiddenCount++
	}
	hideNextThumbnail()
	require.NoError(t, f.Restart(storageNames[1]))
	for isAudited := false; !isAudited && hiddenCount < thumbnailCount; time.Sleep(20 * time.Millisecond) {
		hideNextThumbnail()
		status, err := f.client.GetStatus(ctx)
		isAudited = err == nil && !status.Garbage.DeletionSuspended
	}
	f.waitUntilRecovered(0)
	f.requireHiddenThumbnails("package", hiddenCount)
	requireLinkStatus(http.StatusOK)
}

func TestFileIsHiddenDuringARebuild(t *testing.T) {
	f, ctx := startFixture(t, 12), t.Context()
	playbackPath := f.uploadPackage("package").PlaybackPath
	response, err := http.Get(f.Gateways[0] + playbackPath)
	require.NoError(t, err)
	defer response.Body.Close()
	playlist, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	thumbnailsPath := path.Join(path.Dir(playbackPath), path.Dir(strings.Fields(string(playlist))[2])) + "/thumbnails/"
	require.Equal(t, http.StatusOK, f.getStatusCode(thumbnailsPath+"0000.jpg"))
	for _, name := range f.ListNames("controller") {
		f.Kill(name)
	}
	f.RequireCatalogCommand(t, "rebuild")
	output, err := exec.CommandContext(ctx, testcluster.BuildExecutable(t), "files", "hide", "package", "--pattern=thumbnails/0000.jpg", "--gateway="+f.Gateways[0], "--token="+f.Token).CombinedOutput()
	require.NoError(t, err, "%s", output)
	require.Contains(t, string(output), "the files are hidden")
	require.Equal(t, http.StatusServiceUnavailable, f.getStatusCode(thumbnailsPath+"0000.jpg"))

	// The catalog is lost before it has applied that, and a restarted gateway hides a file of a video that it cannot know.
	late := f.ListNames("storage")[markers.MaxUnreadNodes+1:]
	f.restartAllExcept(f.ReplaceCatalog(t, ""), late)
	f.waitUntil(func(t *assert.CollectT) {
		status, err := f.client.GetStatus(ctx)
		require.NoError(t, err)
		require.True(t, status.Rebuild != nil && len(status.Rebuild.AwaitedNodes) == len(late))
	})
	result, err := f.client.HideFilesWithResult(ctx, "package", []string{"*/0001.*"})
	require.NoError(t, err)
	require.True(t, result.Unlisted)
	f.RestartAndWait(t, late...)
	require.Equal(t, http.StatusForbidden, f.getStatusCode(thumbnailsPath+"0000.jpg"))
	require.Equal(t, http.StatusOK, f.getStatusCode(thumbnailsPath+"0002.jpg"))
	require.NoError(t, f.client.SetPublicFiles(ctx, "package", f.requireHiddenThumbnails("package", 2), client.Precondition{}))
	f.requireHiddenThumbnails("package", 2)
}
