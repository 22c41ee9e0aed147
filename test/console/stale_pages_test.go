package console_test

import (
	"archive/tar"
	"bytes"
	"crypto/sha256"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"testing/fstest"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/client"
	"github.com/sovira/vodstore/internal/testutil/testbrowser"
)

// In each case another client changes what the page shows.
func TestStalePages(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	t.Run("Delete", f.testDeleteKeepsUnseenVersion)
	t.Run("Purge", f.testPurgeKeepsUnseenVersion)
	t.Run("Save", f.testSaveKeepsHide)
	t.Run("Patterns", f.testListedPathIsLiteral)
	t.Run("Replace", f.testReplaceNamesPublicFiles)
	t.Run("Resume", f.testResumeNeedsSameContent)
}

func buildPackage(t *testing.T, content string) []byte {
	var archive bytes.Buffer
	writer, file := tar.NewWriter(&archive), &fstest.MapFile{Data: []byte(content)}
	require.NoError(t, writer.AddFS(fstest.MapFS{
		"index.m3u8": {Data: []byte("#EXTM3U\n#EXT-X-TARGETDURATION:4\n#EXTINF:4,\n0.ts\n#EXT-X-ENDLIST\n")},
		"0.ts":       file, "poster.jpg": file, "still 1.jpg": file, "still [1].jpg": file,
	}))
	require.NoError(t, writer.Close())
	return archive.Bytes()
}

func (f *fixture) uploadStills(t *testing.T, id string, patterns ...string) *api.Video {
	record, err := f.client.UploadStream(t.Context(), id, bytes.NewReader(buildPackage(t, "G")), client.UploadOptions{PublicPatterns: patterns})
	require.NoError(t, err)
	return record
}

func (f *fixture) openVideoPage(t *testing.T, id, expectedText string) *testbrowser.Browser {
	browser := f.openConsole(t, f.cluster.Gateways[0])
	testbrowser.Evaluate[string](browser, `location.hash = "#/videos/`+id+`"`)
	browser.WaitForText(expectedText)
	return browser
}

func (f *fixture) requirePatterns(t *testing.T, id string, expected ...string) {
	files, err := f.client.GetPublicFiles(t.Context(), id)
	require.NoError(t, err)
	require.ElementsMatch(t, expected, files.Patterns)
}

// forwardWithoutResponse lets the gateway handle request, and discards its response.
func (f *fixture) forwardWithoutResponse(request *http.Request) {
	gateway, _ := url.Parse(f.cluster.Gateways[0])
	httputil.NewSingleHostReverseProxy(gateway).ServeHTTP(httptest.NewRecorder(), request)
}

func (f *fixture) testDeleteKeepsUnseenVersion(t *testing.T) {
	f.uploadStills(t, "deleted")
	browser := f.openVideoPage(t, "deleted", "SHA-256")
	f.uploadStills(t, "deleted")
	browser.Do(chromedp.Click(`//button[.="Delete"]`), chromedp.Click(`//dialog//button[.="Delete"]`))
	browser.WaitUntil(`/Someone else has changed|Deleted deleted/.test(document.body.innerText)`)
	record, err := f.client.GetVideo(t.Context(), "deleted")
	require.NoError(t, err)
	browser.Do(chromedp.Click(`//button[.="Show the current version"]`))
	browser.WaitForText(record.Version)
}

func (f *fixture) testPurgeKeepsUnseenVersion(t *testing.T) {
	f.uploadStills(t, "purged")
	current := f.uploadStills(t, "purged")
	browser := f.openVideoPage(t, "purged", "1 retained")
	unseen := f.uploadStills(t, "purged")
	_, err := f.client.RollBack(t.Context(), "purged", current.Version, client.Precondition{})
	require.NoError(t, err)
	browser.Do(chromedp.Click(`//button[.="Purge all"]`), chromedp.Click(`//dialog//button[.="Purge all"]`))
	browser.WaitForText("Purged the retained versions")
	list, err := f.client.ListVersions(t.Context(), "purged")
	require.NoError(t, err)
	require.Len(t, list.Versions, 2)
	require.ElementsMatch(t, []string{current.Version, unseen.Version}, []string{list.Versions[0].Version, list.Versions[1].Version})
}

func (f *fixture) testSaveKeepsHide(t *testing.T) {
	f.uploadStills(t, "saved", "poster.jpg")
	browser := f.openVideoPage(t, "saved", "Viewers can fetch 1 of 3")
	_, err := f.client.HideFiles(t.Context(), "saved", []string{"poster.jpg"})
	require.NoError(t, err)
	browser.Do(chromedp.Click(`//button[.="Save"]`))
	browser.WaitUntil(`/Someone else has changed|Saved the public/.test(document.body.innerText)`)
	f.requirePatterns(t, "saved")
}

func (f *fixture) testListedPathIsLiteral(t *testing.T) {
	f.uploadStills(t, "literal")
	browser := f.openVideoPage(t, "literal", "Viewers can fetch 0 of 3")
	saveLine := func(line string) {
		testbrowser.Evaluate[string](browser, fmt.Sprintf(`document.querySelector("textarea").value = %q`, line))
		browser.Do(chromedp.Click(`//button[.="Save"]`))
	}
	saveLine("still [1].jpg")
	browser.WaitForText("Viewers can fetch 1 of 3")
	f.requirePatterns(t, "literal", `still \[1].jpg`)
	for _, line := range []string{"Poster.jpg", "[a-c]*.jpg", "["} {
		saveLine(line)
		browser.WaitForText("“" + line + "” matches no")
	}
	saveLine("[^a-o]oste?.*")
	browser.WaitUntil(`/poster.jpg\s+1 B\s+Public/.test(document.body.innerText)`)
}

func (f *fixture) testReplaceNamesPublicFiles(t *testing.T) {
	f.uploadStills(t, "replaced", "poster.jpg")
	browser := f.openConsole(t, f.cluster.Gateways[0])
	addDemoFile(t, browser, "replaced.mp4")
	browser.WaitForText("replaced exists")
	require.Contains(t, testbrowser.Evaluate[string](browser, `document.querySelector("dialog").innerText`), "poster.jpg")
}

func (f *fixture) testResumeNeedsSameContent(t *testing.T) {
	const receivedBytes = 1024
	var hasFailed atomic.Bool
	browser := f.openConsole(t, f.startProxy(t, func(writer http.ResponseWriter, request *http.Request) bool {
		if request.Method != http.MethodPatch || hasFailed.Swap(true) {
			return false
		}
		request.Body, request.ContentLength = io.NopCloser(io.LimitReader(request.Body, receivedBytes)), receivedBytes
		f.forwardWithoutResponse(request)
		writer.WriteHeader(http.StatusForbidden)
		return true
	}))
	addPackage := func(content []byte) {
		path := filepath.Join(t.TempDir(), "resumed.tar")
		require.NoError(t, os.WriteFile(path, content, 0o600))
		require.NoError(t, os.Chtimes(path, time.Time{}, time.Unix(1e9, 0)))
		browser.Do(chromedp.SetUploadFiles(chromedp.CSS("[type=file]"), []string{path}))
	}
	addPackage(buildPackage(t, "G1"))
	browser.WaitForText("does not allow that")
	second := buildPackage(t, "G2")
	addPackage(second)
	browser.WaitForText("Stored as resumed")
	record, err := f.client.GetVideo(t.Context(), "resumed")
	require.NoError(t, err)
	require.Equal(t, fmt.Sprintf("%x", sha256.Sum256(second)), record.SHA256)
}
