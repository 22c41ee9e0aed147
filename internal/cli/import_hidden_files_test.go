package cli

import (
	"encoding/json"
	"io"
	"net/http"
	"net/http/httptest"
	"net/url"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/cli/discovery"
	"github.com/sovira/vodstore/internal/cli/s3source"
)

// newMockImporter imports from a bucket whose objects have one byte, through the mock gateway handler.
func newMockImporter(t *testing.T, handler http.HandlerFunc) *importer {
	t.Setenv("AWS_ACCESS_KEY_ID", "key")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "secret")
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		http.ServeContent(writer, request, "", time.Unix(1, 0), strings.NewReader("x"))
	}))
	t.Cleanup(server.Close)
	endpoint, err := url.Parse(server.URL)
	require.NoError(t, err)
	run := &importer{
		ImportCommand: &ImportCommand{Replace: true, Mapping: "titles.csv", Public: []string{"*.jpg"}, S3: s3source.Config{Endpoint: endpoint, Region: "us-east-1"}},
		display:       &progress{stderr: io.Discard}, claims: newIDClaims(),
	}
	run.claims.releaseDeferred()
	run.workspace, err = openImportWorkspace(t.TempDir(), "import", "cluster")
	require.NoError(t, err)
	t.Cleanup(func() { assert.NoError(t, run.workspace.database.Close()) })
	run.bucket, err = s3source.Open("s3://media", run.S3)
	require.NoError(t, err)
	run.client = connectWithoutRetries(t, handler)
	return run
}

// replaceImportedTitle imports a changed title over a video with the given poster at revision 7.
// The mock gateway refuses the upload with an error that quotes its condition.
func replaceImportedTitle(t *testing.T, poster api.UnreferencedFile, isReimport bool) (importResult, error) {
	run := newMockImporter(t, func(writer http.ResponseWriter, request *http.Request) {
		if request.Method != http.MethodPut {
			assert.NoError(t, json.NewEncoder(writer).Encode(api.PublicFiles{Revision: "7", Unreferenced: []api.UnreferencedFile{poster}}))
			return
		}
		_, _ = io.Copy(io.Discard, request.Body)
		api.NewProblem(http.StatusUnprocessableEntity, "upload with revision %q", request.Header.Get(api.IfPublicRevisionHeader)).Write(writer)
	})
	run.Reimport = isReimport
	title := &discovery.Title{ID: "film", Name: "film/", Members: []discovery.Member{{File: discovery.File{Name: "film/" + poster.Path, Size: 1}, Path: poster.Path}}}
	replacement := &titleImport{importer: run, title: title, stored: &api.Video{ID: title.ID, Version: "stored"}}
	if !isReimport {
		replacement.previous = new(run.newReceipt(title))
	}
	return replacement.transferTitle(t.Context())
}

func TestImportReplacesOnlyThePublicFilesThatItHasChecked(t *testing.T) {
	_, err := replaceImportedTitle(t, api.UnreferencedFile{Path: "poster.jpg", Public: true}, false)
	require.ErrorContains(t, err, `upload with revision "7"`)
}

func TestOnlyReimportReplacesATitleWithAHiddenFile(t *testing.T) {
	result, err := replaceImportedTitle(t, api.UnreferencedFile{Path: "poster.jpg"}, false)
	require.NoError(t, err)
	require.Equal(t, statusOmitted, result.Status)
	_, err = replaceImportedTitle(t, api.UnreferencedFile{Path: "poster.jpg"}, true)
	require.ErrorContains(t, err, `upload with revision ""`)
}

func TestImportRetryKeepsATakedownUnderAnotherID(t *testing.T) {
	for _, takedown := range []string{"deleted", "hidden"} {
		var uploadCount atomic.Int32
		run := newMockImporter(t, func(writer http.ResponseWriter, request *http.Request) {
			_, _ = io.Copy(io.Discard, request.Body)
			switch isTakenDown := uploadCount.Load() > 0; {
			case request.Method == http.MethodPut && uploadCount.Add(1) == 1:
				api.NewProblem(http.StatusServiceUnavailable, "too few storage nodes").Write(writer)
			case request.Method == http.MethodPut:
				api.NewProblem(http.StatusUnprocessableEntity, "upload after the takedown").Write(writer)
			case strings.HasSuffix(request.URL.Path, "/public-files"):
				assert.NoError(t, json.NewEncoder(writer).Encode(api.PublicFiles{Revision: "7", Unreferenced: []api.UnreferencedFile{{Path: "a.jpg", Public: !isTakenDown}}}))
			case request.URL.Path != "/v1/videos/film" || isTakenDown && takedown == "deleted":
				writer.WriteHeader(http.StatusNotFound)
			default:
				assert.NoError(t, json.NewEncoder(writer).Encode(api.Video{ID: "film", SHA256: "stored"}))
			}
		})
		title := &discovery.Title{ID: "film", Name: "film/", EntryNames: []string{"film/a.m3u8"}, Members: []discovery.Member{
			{File: discovery.File{Name: "film/a.m3u8", Size: 1}, Path: "a.m3u8"}, {File: discovery.File{Name: "film/a.jpg", Size: 1}, Path: "a.jpg"},
		}}
		receipt := run.newReceipt(title)
		receipt.SHA256 = "stored"
		require.NoError(t, run.workspace.receipts.Put(title.ID, receipt))
		title.ID, title.Name, title.AliasIDs = "film-a", "film/a.m3u8", map[string]string{title.Name: title.ID}
		result, err := run.importTitle(t.Context(), title)
		assert.NoError(t, err, takedown)
		assert.Equal(t, statusOmitted, result.Status, takedown)
		assert.Contains(t, result.Reason, takedown)
		assert.EqualValues(t, 1, uploadCount.Load(), takedown)
	}
}
