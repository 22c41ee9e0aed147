package operations_test

import (
	"archive/tar"
	"bytes"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/client"
	"github.com/sovira/vodstore/internal/format/media"
	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/tools/localcluster"
)

func TestHides(t *testing.T) {
	t.Parallel()
	f := startFixture(t, localcluster.Config{StorageNodes: 18, Gateways: 2})
	t.Run("ConcurrentPublish", f.testPublishKeepsConcurrentHide)
	t.Run("SkippedUpload", f.testSkippedUploadKeepsHide)
	t.Run("TrackEdit", f.testTrackEditKeepsRevision)
	t.Run("Rollback", f.testRollbackKeepsWithdrawal)
	t.Run("ReferencedKey", f.testReferencedKeyHasNoLink)
	t.Run("SavedList", f.testHideFromSavedList)
	t.Run("ManyFiles", f.testPublishBesideManyFiles)
	t.Run("CopiedPatterns", f.testSkippedUploadKeepsCopiedPatterns)
	t.Run("SkipAfterRollback", f.testSkippedUploadKeepsHideAfterRollback)
	t.Run("KeyAfterRollback", f.testRollbackKeepsWithdrawalOfKey)
	t.Run("ChangedSource", f.testImportOfChangedSourceKeepsHide)
	t.Run("UnmatchedPath", f.testHideOfUnmatchedPathFails)
	t.Run("LaterUpload", f.testHideOutlastsUploadsAndDeletes)
	t.Run("UploadWarning", f.testUploadWarnsOnlyOfUnpublishedFiles)
	t.Run("RestoredFile", f.testImportKeepsHideOfRestoredFile)
	t.Run("LongListing", f.testLongListingCanBeSaved)
	t.Run("UnreadableVersion", f.testHideInUnreadableVersion) // It restarts storage nodes.
}

// buildEncryptedPackage returns a package that references content.key, and has the unreferenced files of paths.
// Listing them needs its fragments, because the manifest has no copy of assets.json.
func buildEncryptedPackage(paths ...string) map[string][]byte {
	files := map[string][]byte{"index.m3u8": []byte(formatMediaPlaylist(`#EXT-X-KEY:METHOD=AES-128,URI="content.key"
#EXT-X-DATERANGE:ID="a",CLASS="com.apple.hls.interstitial",X-ASSET-LIST="assets.json"`, "0.ts")), "assets.json": []byte(`{"ASSETS": []}`)}
	for _, name := range append(paths, "0.ts", "content.key") {
		files[name] = []byte("content")
	}
	return files
}

func (f *fixture) putEncryptedPackage(t *testing.T, idAndQuery string, paths ...string) api.Video {
	var archive bytes.Buffer
	writer := tar.NewWriter(&archive)
	for name, content := range buildEncryptedPackage(paths...) {
		require.NoError(t, writer.WriteHeader(&tar.Header{Name: name, Size: int64(len(content))}))
		_, err := writer.Write(content)
		require.NoError(t, err)
	}
	require.NoError(t, writer.Close())
	return decodeCreated(t, f.callAPI(t, http.MethodPut, "/v1/videos/"+idAndQuery, archive.String()))
}

func (f *fixture) listPublicPaths(t *testing.T, id string) (paths []string) {
	files, err := f.client.GetPublicFiles(t.Context(), id)
	require.NoError(t, err)
	for _, file := range files.Unreferenced {
		if file.Public {
			paths = append(paths, file.Path)
		}
	}
	return paths
}

func (f *fixture) testPublishKeepsConcurrentHide(t *testing.T) {
	f.putEncryptedPackage(t, "raced?public=a.jpg", "a.jpg", "b.jpg")
	gateway, err := url.Parse(f.cluster.Gateways[0])
	require.NoError(t, err)
	proxy := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.Method == http.MethodPut {
			_, err := f.client.HideFiles(t.Context(), "raced", []string{"a.jpg"})
			assert.NoError(t, err)
		}
		httputil.NewSingleHostReverseProxy(gateway).ServeHTTP(writer, request)
	}))
	defer proxy.Close()
	f.requireSuccess(t, "files", "publish", "raced", "--pattern=b.jpg", "--gateway="+proxy.URL, "--token="+f.cluster.Token)
	require.Equal(t, []string{"b.jpg"}, f.listPublicPaths(t, "raced"))
	require.Equal(t, http.StatusPreconditionFailed, f.callAPI(t, http.MethodPut, "/v1/videos/raced/public-files", `{"patterns": ["*"], "if_revision": "0"}`).status)
}

func (f *fixture) testSkippedUploadKeepsHide(t *testing.T) {
	directory := writeFiles(t, buildEncryptedPackage("a.jpg", "b.jpg"))
	f.requireSuccess(t, "upload", "skipped", directory, "--public=a.jpg")
	f.requireSuccess(t, "upload", "skipped", directory, "--public=b.jpg")
	require.Equal(t, []string{"a.jpg", "b.jpg"}, f.listPublicPaths(t, "skipped"))
	f.requireSuccess(t, "files", "hide", "skipped", "--pattern=a.jpg")
	f.requireSuccess(t, "upload", "skipped", directory, "--public=a.jpg")
	require.Equal(t, []string{"b.jpg"}, f.listPublicPaths(t, "skipped"))

	f.requireSuccess(t, "upload", "never-public", directory)
	f.requireSuccess(t, "files", "hide", "never-public", "--pattern=a.jpg")
	f.requireSuccess(t, "upload", "never-public", directory, "--public=*")
	require.Equal(t, []string{"b.jpg"}, f.listPublicPaths(t, "never-public"))
}

func (f *fixture) testTrackEditKeepsRevision(t *testing.T) {
	f.requireSuccess(t, "upload", "--parts", "edited", "--public=a.jpg", writeFiles(t, map[string][]byte{"a.mp4": media.GenerateDemo(), "a.jpg": {1}}))
	f.requireSuccess(t, "files", "hide", "edited", "--pattern=a.jpg")
	require.Equal(t, http.StatusOK, f.callAPI(t, http.MethodPut, "/v1/videos/edited/tracks/en.vtt", "WEBVTT\n\n00:00.000 --> 00:01.000\nHello\n").status)
	require.Equal(t, http.StatusPreconditionFailed, f.callAPI(t, http.MethodPut, "/v1/videos/edited/public-files", `{"patterns": ["*"], "if_revision": "0"}`).status)
}

func (f *fixture) testRollbackKeepsWithdrawal(t *testing.T) {
	f.putEncryptedPackage(t, "restored?public=*", "a.jpg", "b.jpg", "old.jpg")
	f.putEncryptedPackage(t, "restored", "a.jpg", "b.jpg")
	require.NoError(t, f.client.SetPublicFiles(t.Context(), "restored", []string{"a.jpg"}, client.Precondition{}))
	f.requireSuccess(t, "rollback", "restored")
	require.Equal(t, []string{"a.jpg", "old.jpg"}, f.listPublicPaths(t, "restored"))
}

func (f *fixture) testReferencedKeyHasNoLink(t *testing.T) {
	getLinkStatus := func() int {
		return f.callAPI(t, http.MethodGet, "/v1/videos/encrypted/link?type=file&file=content.key", "").status
	}
	f.putEncryptedPackage(t, "encrypted", "a.jpg")
	f.requireSuccess(t, "files", "publish", "encrypted", "--pattern=a.jpg")
	require.Equal(t, http.StatusNotFound, getLinkStatus())
	f.putEncryptedPackage(t, "encrypted?public=content.key", "a.jpg")
	f.requireSuccess(t, "files", "publish", "encrypted", "--pattern=a.jpg")
	require.Equal(t, http.StatusOK, getLinkStatus())
	f.requireSuccess(t, "files", "hide", "encrypted", "--pattern=*.key")
	require.Equal(t, http.StatusNotFound, getLinkStatus())

	entityTag := `"` + f.putEncryptedPackage(t, "encrypted?public=content.key&public=*", "a.jpg").Version + `"`
	f.requireSuccess(t, "files", "publish", "encrypted", "--pattern=*")
	require.Equal(t, http.StatusNotFound, getLinkStatus(), "only its exact path ends the hide of a key")
	require.NoError(t, f.client.SetPublicFiles(t.Context(), "encrypted", []string{"content.key", "*"}, client.Precondition{}))
	linkPaths := map[string]string{}
	for _, name := range []string{"content.key", "a.jpg"} {
		link, err := f.client.GetLink(t.Context(), "encrypted", client.LinkOptions{Type: api.LinkFile, File: name})
		require.NoError(t, err)
		linkPaths[name] = link.Path
	}
	sendCacheChecks := func(name string) []int {
		return []int{
			f.callAPI(t, http.MethodHead, linkPaths[name], "", "Vodstore-Open-Response", entityTag).status,
			f.callAPI(t, http.MethodGet, linkPaths[name], "", "If-None-Match", entityTag).status,
		}
	}
	require.Equal(t, []int{http.StatusNoContent, http.StatusNotModified}, sendCacheChecks("content.key"))
	f.requireSuccess(t, "files", "hide", "encrypted", "--pattern=content.key")
	require.Equal(t, []int{http.StatusNoContent, http.StatusNotModified}, sendCacheChecks("a.jpg"))
	require.Equal(t, []int{http.StatusNotFound, http.StatusNotFound}, sendCacheChecks("content.key"), "the wildcard still matches the key")
}

func (f *fixture) testHideFromSavedList(t *testing.T) {
	f.putEncryptedPackage(t, "listed?public=*", `"a"`, "b, c.jpg", "d.jpg")
	list := strings.NewReplacer("7\n", "7\r", "b, c.jpg", `"b, c.jpg"`).Replace(f.requireSuccess(t, "files", "list", "--public", "listed"))
	require.Zero(t, f.runCommand(t, []byte(list), "files", "hide", "--from=-").exitCode)
	require.Empty(t, f.listPublicPaths(t, "listed"))
	require.Contains(t, f.runCommand(t, []byte("listed\tcaf\xe9.jpg\t7\n"), "files", "hide", "--from=-").stderr, "UTF-8")
}

func (f *fixture) testPublishBesideManyFiles(t *testing.T) {
	paths := []string{"poster.jpg"}
	for index := range 3000 {
		paths = append(paths, fmt.Sprintf("stills/%090d/%090d.jpg", 0, index))
	}
	_, err := video.ParsePublicFiles(paths)
	require.Error(t, err, "the paths must exceed the limits of a list")
	f.putEncryptedPackage(t, "many?public=stills", paths...)
	f.requireSuccess(t, "files", "hide", "many", "--pattern="+paths[len(paths)-1])
	f.requireSuccess(t, "files", "publish", "many", "--pattern=poster.jpg")
	require.Equal(t, paths[:len(paths)-1], f.listPublicPaths(t, "many"))
}

func (f *fixture) testHideInUnreadableVersion(t *testing.T) {
	f.putEncryptedPackage(t, "unreadable?public=a.jpg&public=b.jpg&public=c.jpg", "a.jpg", "b.jpg", "c.jpg")
	homes := f.putEncryptedPackage(t, "unreadable?public=*", "a.jpg", "b.jpg", "c.jpg").Fragments[:5]
	for _, names := range homes {
		f.cluster.Kill(names[0])
	}
	require.NoError(t, f.client.SetPublicFiles(t.Context(), "unreadable", []string{"[ab].jpg"}, client.Precondition{}))
	result, err := f.client.HideFilesWithResult(t.Context(), "unreadable", []string{"a.jpg"})
	require.NoError(t, err)
	require.True(t, result.Unlisted)
	for _, names := range homes {
		f.cluster.RestartAndWait(t, names[0])
	}
	require.Equal(t, []string{"b.jpg"}, f.listPublicPaths(t, "unreadable"))
	f.requireSuccess(t, "rollback", "unreadable")
	require.Equal(t, []string{"b.jpg"}, f.listPublicPaths(t, "unreadable"))
	f.putEncryptedPackage(t, "unreadable?public=*", "a.jpg", "b.jpg", "c.jpg")
	require.Equal(t, []string{"b.jpg"}, f.listPublicPaths(t, "unreadable"), "a later upload")
}
