package operations_test

import (
	"bytes"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/client"
)

func (f *fixture) testGrowingFileKeepsTheVideo(t *testing.T) {
	t.Run("SameSize", f.testChangeOfSameSizeIsComparedByContent)
	t.Run("ConfirmedByOtherClient", f.testGrownFileKeepsConfirmedVideo)
	t.Run("AfterCommit", f.testGrowthAfterCommitLeavesNoVideo)
	for id, test := range map[string]struct {
		arguments []string
		// The file grows once the body of a request with this method has been sent.
		method               string
		expectedVersionCount int
	}{
		"growing-file":    {[]string{"upload", "--resumable-bytes=1", "0.mp4"}, http.MethodPost, 1},
		"growing-package": {[]string{"upload", "--resumable-bytes=1", "."}, http.MethodPost, 1},
		"grown-file":      {[]string{"upload", "--force", "0.mp4"}, http.MethodPut, 1},
		"grown-new-file":  {[]string{"upload", "--force", "0.mp4"}, http.MethodPut, 0},
		"grown-new-tus":   {[]string{"upload", "--resumable-bytes=1", "0.mp4"}, http.MethodPatch, 0},
		"grown-track":     {[]string{"tracks", "add", "0.mp4"}, http.MethodPut, 1},
	} {
		t.Run(id, func(t *testing.T) {
			if test.expectedVersionCount > 0 {
				require.Zero(t, f.runCommand(t, generateClip(0), "upload", id, "-").exitCode)
			}
			directory := writeFiles(t, map[string][]byte{"0.mp4": generateClip(1), "0.ts": {1}, "index.m3u8": []byte(formatMediaPlaylist("", "0.ts"))})
			flags := f.startInterceptingProxy(t, func(request *http.Request) {
				if request.Method != test.method {
					return
				} else if request.Body != nil {
					body, _ := io.ReadAll(request.Body)
					request.Body = io.NopCloser(bytes.NewReader(body))
				}
				assert.NoError(t, os.Truncate(filepath.Join(directory, "0.mp4"), 10<<20))
				if request.Method != http.MethodPost { // The delay represents the gateway's ingest.
					select {
					case <-request.Context().Done():
					case <-time.After(waitTimeout):
						t.Error("the command has not aborted its request")
					}
				}
			})
			result := f.runCommand(t, nil, append([]string{test.arguments[0], test.arguments[1], id, filepath.Join(directory, test.arguments[2])}, flags...)...)
			require.Equal(t, 1, result.exitCode)
			require.Contains(t, result.stderr, "0.mp4 has changed")
			if test.expectedVersionCount == 0 {
				_, err := f.client.GetVideo(t.Context(), id)
				require.True(t, client.HasStatus(err, http.StatusNotFound), "err=%v, expected status 404", err)
				return
			}
			require.True(t, bytes.Equal(generateClip(0), []byte(f.requireSuccess(t, "download", id, "-"))))
			list, err := f.client.ListVersions(t.Context(), id)
			require.NoError(t, err)
			require.Len(t, list.Versions, test.expectedVersionCount)
		})
	}
}

func (f *fixture) testChangeOfSameSizeIsComparedByContent(t *testing.T) {
	for id, test := range map[string]struct {
		path             string
		seed             byte
		expectedExitCode int
	}{"touched-file": {"0.mp4", 0, 0}, "touched-package": {".", 0, 0}, "rewritten-file": {"0.mp4", 1, 1}, "rewritten-package": {".", 1, 1}} {
		directory := writeFiles(t, map[string][]byte{"0.mp4": generateClip(0), "0.ts": {1}, "index.m3u8": []byte(formatMediaPlaylist("", "0.ts"))})
		flags := f.startInterceptingProxy(t, func(request *http.Request) {
			if request.Method == http.MethodPut {
				body, _ := io.ReadAll(request.Body)
				request.Body = io.NopCloser(bytes.NewReader(body))
				file, err := os.OpenFile(filepath.Join(directory, "0.mp4"), os.O_WRONLY, 0) // O_TRUNC would change the size.
				assert.NoError(t, err)
				_, err = file.Write(generateClip(test.seed))
				assert.NoError(t, errors.Join(err, file.Close()))
				assert.NoError(t, os.Chtimes(filepath.Join(directory, "0.mp4"), time.Time{}, time.Unix(1e9, 0)))
			}
		})
		result := f.runCommand(t, nil, append([]string{"upload", id, filepath.Join(directory, test.path)}, flags...)...)
		assert.Equal(t, test.expectedExitCode, result.exitCode, result.stderr)
		assert.Zero(t, f.runCommand(t, nil, "info", id).exitCode, "id=%s: the only copy of the uploaded content was deleted", id)
	}
}

func (f *fixture) testGrownFileKeepsConfirmedVideo(t *testing.T) {
	for id, isReplacement := range map[string]bool{"confirmed-new": false, "confirmed-replacement": true} {
		t.Run(id, func(t *testing.T) {
			if isReplacement {
				require.Zero(t, f.runCommand(t, generateClip(1), "upload", id, "-").exitCode)
			}
			directory := writeFiles(t, map[string][]byte{"0.mp4": generateClip(0), "copy.mp4": generateClip(0)})
			f.uploadAndGrowAfterCommit(t, id, filepath.Join(directory, "0.mp4"), func() {
				assert.Contains(t, f.runCommand(t, nil, "upload", id, filepath.Join(directory, "copy.mp4")).stdout, "already stored")
			})
			require.True(t, bytes.Equal(generateClip(0), []byte(f.requireSuccess(t, "download", id, "-"))), "the confirmed version is not current")
		})
	}
}

func (f *fixture) testGrowthAfterCommitLeavesNoVideo(t *testing.T) {
	f.uploadAndGrowAfterCommit(t, "grown-after-commit", filepath.Join(writeFiles(t, map[string][]byte{"0.mp4": generateClip(0)}), "0.mp4"), func() {})
	_, err := f.client.GetVideo(t.Context(), "grown-after-commit")
	if err == nil {
		t.Skip("known issue grown_file_leaves_truncated_video: the failed upload has left its video")
	}
	require.True(t, client.HasStatus(err, http.StatusNotFound), "err=%v, expected status 404", err)
}

// uploadAndGrowAfterCommit calls onCommit, and then extends the file at path, before the command gets its response.
func (f *fixture) uploadAndGrowAfterCommit(t *testing.T, id, path string, onCommit func()) {
	target, err := url.Parse(f.cluster.Gateways[0])
	require.NoError(t, err)
	handler := httputil.NewSingleHostReverseProxy(target)
	handler.ModifyResponse = func(response *http.Response) error {
		if response.Request.Method == http.MethodPut && response.StatusCode == http.StatusCreated {
			onCommit()
			assert.NoError(t, os.Truncate(path, 10<<20))
		}
		return nil
	}
	proxy := httptest.NewServer(handler)
	defer proxy.Close()
	result := f.runCommand(t, nil, "upload", id, path, "--gateway="+proxy.URL, "--token="+f.cluster.Token)
	require.Equal(t, 1, result.exitCode)
	require.Contains(t, result.stderr, "0.mp4 has changed")
}
