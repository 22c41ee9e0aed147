package recovery_test

import (
	"encoding/base64"
	"net/http"
	"os"
	"path"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/api"
)

// sendRequest returns the status code and the header of the first gateway's response.
func (f *fixture) sendRequest(method, requestPath, body string, header http.Header) (int, http.Header) {
	request, err := http.NewRequestWithContext(f.t.Context(), method, f.Gateways[0]+requestPath, strings.NewReader(body))
	require.NoError(f.t, err)
	request.Header = header
	request.Header.Set("Authorization", "Bearer "+f.Token)
	response, err := http.DefaultClient.Do(request)
	require.NoError(f.t, err)
	defer response.Body.Close()
	return response.StatusCode, response.Header
}

// commitResumableUpload leaves the spool as a gateway does that dies directly after the commit. resume sends the last byte again.
func (f *fixture) commitResumableUpload(id string) (resume func() (statusCode int)) {
	const size = 1000
	encode := func(value string) string { return base64.StdEncoding.EncodeToString([]byte(value)) }
	_, created := f.sendRequest(http.MethodPost, "/v1/uploads/", "", http.Header{
		"Tus-Resumable": {"1.0.0"}, "Upload-Length": {strconv.Itoa(size)}, "Upload-Metadata": {"id " + encode(id) + ",segment_bytes " + encode("100000")},
	})
	sendChunk := func(offset, byteCount int) int {
		statusCode, _ := f.sendRequest(http.MethodPatch, created.Get("Location"), strings.Repeat("x", byteCount), http.Header{
			"Tus-Resumable": {"1.0.0"}, "Upload-Offset": {strconv.Itoa(offset)}, "Content-Type": {"application/offset+octet-stream"},
		})
		return statusCode
	}
	require.Equal(f.t, http.StatusNoContent, sendChunk(0, size-1))
	listSpoolFiles := func() (paths []string) {
		_ = filepath.WalkDir(f.Directory, func(filePath string, _ os.DirEntry, _ error) error { // The callback returns no error.
			if strings.HasPrefix(filepath.Base(filePath), path.Base(created.Get("Location"))) {
				paths = append(paths, filePath)
			}
			return nil
		})
		return paths
	}
	contentByPath := map[string][]byte{}
	for _, filePath := range listSpoolFiles() {
		content, err := os.ReadFile(filePath)
		require.NoError(f.t, err)
		contentByPath[filePath] = content
	}
	require.NotEmpty(f.t, contentByPath)
	require.Equal(f.t, http.StatusNoContent, sendChunk(size-1, 1))
	for _, filePath := range listSpoolFiles() {
		require.NoError(f.t, os.Remove(filePath))
	}
	for filePath, content := range contentByPath {
		require.NoError(f.t, os.WriteFile(filePath, content, 0o600))
	}
	return func() int { return sendChunk(size-1, 1) }
}

func TestAttemptsFromBeforeTheLossOfTheCatalogHaveNoEffect(t *testing.T) {
	f := startFixture(t, 12)
	sendKeyedHide := func() (int, http.Header) {
		return f.sendRequest(http.MethodPost, "/v1/videos/reused/hidden-files", `{"patterns": ["poster.jpg"]}`, http.Header{api.IdempotencyKeyHeader: {"key"}})
	}
	f.uploadVideo("reused")
	require.Equal(t, http.StatusNoContent, f.sendKeyedDelete("reused"))
	reused, deleted := f.uploadVideo("reused"), f.uploadVideo("deleted")
	resumeReplaced, resumeDeleted := f.commitResumableUpload("replaced"), f.commitResumableUpload("resumed")
	replacement := f.uploadVideo("replaced")
	f.deleteVideo("resumed")

	stopped := f.ReplaceCatalog(t, "")
	var controllers []string
	for _, name := range stopped {
		if strings.HasPrefix(name, "controller") {
			controllers = append(controllers, name)
		} else {
			require.NoError(t, f.Restart(name))
		}
	}
	f.waitUntil(func(collector *assert.CollectT) {
		require.NoError(collector, f.client.DeleteVideo(t.Context(), deleted.ID))
	})
	assert.Equal(t, http.StatusServiceUnavailable, f.sendKeyedDelete("reused"))
	statusCode, header := sendKeyedHide()
	assert.Equal(t, http.StatusServiceUnavailable, statusCode)
	assert.Equal(t, api.OutcomeNotApplied, header.Get(api.IdempotencyOutcomeHeader))
	f.RestartAndWait(t, controllers...)

	f.waitUntil(func(t *assert.CollectT) { require.Equal(t, http.StatusNotFound, f.getStatusCode(deleted.PlaybackPath)) })
	assert.Equal(t, http.StatusOK, f.getStatusCode(reused.PlaybackPath))
	assert.Equal(t, http.StatusNoContent, resumeReplaced())
	assert.Equal(t, http.StatusConflict, resumeDeleted())
	current, err := f.client.GetVideo(t.Context(), "replaced")
	require.NoError(t, err)
	assert.Equal(t, replacement.Version, current.Version)
}
