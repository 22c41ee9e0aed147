package recovery_test

import (
	"crypto/sha256"
	"flag"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"testing/fstest"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/client"
	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/model/cluster"
	"github.com/sovira/vodstore/internal/rpc/credentials"
	"github.com/sovira/vodstore/internal/tools/localcluster"
)

var trashedCount = flag.Int("trashed-videos", 60, "number of videos that TestTrashSurvivesTheLossOfTheCatalogAndFourNodes deletes")

func startTrashFixture(t *testing.T, storageNodeCount int, gatewayFlags ...string) *fixture {
	return startConfiguredFixture(t, localcluster.Config{
		StorageNodes: storageNodeCount, ShardCount: 2, Gateways: 2,
		ExtraFlags: map[cluster.Role][]string{cluster.RoleGateway: gatewayFlags, cluster.RoleController: {"--move-grace=0s", "--repair-delay=2s"}},
	})
}

// addToken returns a client with a new scoped token, once every gateway knows that.
func (f *fixture) addToken(name string, scopes ...string) (connection *client.Client) {
	identity, err := credentials.Load(f.CredentialsDirectory)
	require.NoError(f.t, err)
	token, err := identity.AddScopedToken(name, scopes)
	require.NoError(f.t, err)
	for _, gateway := range f.Gateways {
		connection, err = client.New(client.Config{Gateways: []string{gateway}, Token: token})
		require.NoError(f.t, err)
		f.waitUntil(func(t *assert.CollectT) {
			_, err := connection.GetVideo(f.t.Context(), "absent")
			require.True(t, client.HasStatus(err, http.StatusNotFound), err)
		})
	}
	return connection
}

func (f *fixture) runCommand(arguments ...string) (string, error) {
	output, err := exec.CommandContext(f.t.Context(), f.Config.Executable, append(arguments, "--gateway", f.Gateways[0], "--token", f.Token)...).CombinedOutput()
	return string(output), err
}

func (f *fixture) requireCommand(arguments ...string) string {
	output, err := f.runCommand(arguments...)
	require.NoError(f.t, err, output)
	return output
}

func TestTrashSurvivesTheLossOfTheCatalogAndFourNodes(t *testing.T) {
	f, ctx := startTrashFixture(t, 16), t.Context()
	script := f.addToken("script", "upload", "delete")
	replaced, intended := f.uploadVideo("video-0"), f.uploadVideo("intended")
	for index := range *trashedCount {
		f.uploadVideo(fmt.Sprint("video-", index))
	}
	f.deleteVideo(intended.ID)
	before, err := f.client.ListChanges(ctx, client.ChangeOptions{After: api.CursorNow})
	require.NoError(t, err)

	// The script deletes the library, and then reuses one ID.
	for id := range f.expected {
		require.NoError(t, script.DeleteVideo(ctx, id))
	}
	_, err = script.Upload(ctx, "video-1", strings.NewReader("other"), 5, client.UploadOptions{SegmentBytes: segmentBytes})
	require.NoError(t, err)
	_, err = f.client.UndeleteVideo(ctx, "video-1", "")
	require.True(t, client.HasStatus(err, http.StatusConflict), err)
	require.NoError(t, script.DeleteVideo(ctx, "video-1"))
	_, err = script.EraseVideo(ctx, "video-0")
	require.True(t, client.HasStatus(err, http.StatusForbidden), err)
	_, err = script.PurgeVersions(ctx, "video-0", client.Precondition{})
	require.True(t, client.HasStatus(err, http.StatusForbidden), err)
	require.Regexp(t, `^\S+  delete +video-0  \w{32}  script  127.0.0.1\n$`, f.requireCommand("changes", "video-0", "--operation", "delete"))

	stopped, lost := f.ReplaceCatalog(t, ""), f.ListNames(cluster.RoleStorage)[:video.ParityFragments]
	f.RestartAndWait(t, slices.DeleteFunc(stopped, func(name string) bool { return slices.Contains(lost, name) })...)
	for record, err := range f.client.ListVideos(ctx, client.ListOptions{}) {
		require.NoError(t, err)
		require.Fail(t, "the rebuild has published a deleted video", record.ID)
	}
	require.Equal(t, http.StatusNotFound, f.getStatusCode(f.expected["video-2"].PlaybackPath))
	_, err = f.client.ListChanges(ctx, client.ChangeOptions{After: before.Cursor})
	require.True(t, client.HasStatus(err, http.StatusGone), err)
	f.waitUntil(func(t *assert.CollectT) { // The repair does not wait for the undelete.
		copyCount := 0
		for _, name := range f.ListNames(cluster.RoleStorage)[len(lost):] {
			copyCount += len(f.listFiles(name, "copies/*"))
		}
		require.Equal(t, video.TotalFragments*(*trashedCount+3), copyCount)
	})

	require.Equal(t, *trashedCount, strings.Count(f.requireCommand("undelete", "--deleted-by", "script", "--since", "1h"), "undeleted"))
	for id, expected := range f.expected {
		record, err := f.client.GetVideo(ctx, id)
		require.NoError(t, err)
		hash := sha256.New()
		require.NoError(t, f.client.Download(ctx, record, hash, client.DownloadOptions{}))
		require.Equal(t, []any{expected.Version, expected.CreatedAt, expected.SHA256}, []any{record.Version, record.CreatedAt, fmt.Sprintf("%x", hash.Sum(nil))}, id)
	}
	require.Equal(t, http.StatusOK, f.getStatusCode(replaced.PlaybackPath))
	require.Contains(t, f.requireCommand("rollback", replaced.ID), replaced.Version)
	require.Equal(t, http.StatusNotFound, f.getStatusCode(intended.PlaybackPath))
	f.requireCommand("trash", "erase", intended.ID)
	require.NotContains(t, f.requireCommand("trash"), intended.ID)
}

func TestTrashKeepsHidesAndExpires(t *testing.T) {
	f, ctx := startTrashFixture(t, 12, "--trash-retention=15s"), t.Context()
	directory := t.TempDir()
	require.NoError(t, os.CopyFS(directory, fstest.MapFS{
		"index.m3u8": {Data: []byte("#EXTM3U\n#EXT-X-TARGETDURATION:4\n#EXTINF:4,\n0.ts\n#EXT-X-ENDLIST\n")},
		"0.ts":       {Data: []byte("G")}, "poster.jpg": {Data: []byte("image")}, "still.jpg": {Data: []byte("image")},
	}))
	f.requireCommand("upload", "pilot", directory, "--public", "*.jpg")
	f.requireCommand("files", "hide", "pilot", "--pattern", "still.jpg")
	f.requireCommand("delete", "pilot")
	// Another video of the ID publishes that name.
	f.requireCommand("upload", "pilot", directory)
	f.requireCommand("files", "publish", "pilot", "--pattern", "still.jpg")
	f.requireCommand("delete", "pilot")
	f.requireCommand("undelete", "pilot", "--since", "1h")
	files, err := f.client.GetPublicFiles(ctx, "pilot")
	require.NoError(t, err)
	require.Equal(t, []api.UnreferencedFile{{Path: "poster.jpg", Size: 5, Public: true}, {Path: "still.jpg", Size: 5}}, files.Unreferenced)

	// The replaced version, which is kept for a stream's lifetime, expires with its video.
	f.uploadVideo("pilot")
	f.deleteVideo("pilot")
	f.waitUntil(func(t *assert.CollectT) { require.Empty(t, f.listFiles("storage-*", "copies/*")) })
	output, err := f.runCommand("undelete", "pilot")
	require.Error(t, err)
	require.Contains(t, output, "in the trash: not found")
	require.Equal(t, 3, strings.Count(f.requireCommand("changes", "--operation", "expire"), "pilot"))
}
