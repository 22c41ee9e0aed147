package cli

import (
	"encoding/json"
	"io"
	"net/http"
	"net/http/httptest"
	"net/url"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/cli/discovery"
	"github.com/sovira/vodstore/internal/cli/s3source"
)

// replaceImportedTitle imports a changed title over a video with the given poster at revision 7.
// The mock gateway refuses the upload with an error that quotes its condition.
func replaceImportedTitle(t *testing.T, poster api.UnreferencedFile, isReimport bool) (importResult, error) {
	t.Setenv("AWS_ACCESS_KEY_ID", "key")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "secret")
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		http.ServeContent(writer, request, "", time.Unix(1, 0), strings.NewReader("x"))
	}))
	defer server.Close()
	endpoint, err := url.Parse(server.URL)
	require.NoError(t, err)
	run := &importer{
		ImportCommand: &ImportCommand{Replace: true, Reimport: isReimport, Mapping: "titles.csv", Public: []string{"*.jpg"}, S3: s3source.Config{Endpoint: endpoint, Region: "us-east-1"}},
		workspace:     &importWorkspace{stagingDirectory: t.TempDir()}, display: &progress{stderr: io.Discard}, claims: newIDClaims(),
	}
	run.claims.releaseDeferred()
	run.bucket, err = s3source.Open("s3://media", run.S3)
	require.NoError(t, err)
	run.client = connectWithoutRetries(t, func(writer http.ResponseWriter, request *http.Request) {
		if request.Method != http.MethodPut {
			assert.NoError(t, json.NewEncoder(writer).Encode(api.PublicFiles{Revision: "7", Unreferenced: []api.UnreferencedFile{poster}}))
			return
		}
		_, _ = io.Copy(io.Discard, request.Body)
		api.NewProblem(http.StatusUnprocessableEntity, "upload with revision %q", request.Header.Get(api.IfPublicRevisionHeader)).Write(writer)
	})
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
