package operations_test

import (
	"bytes"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/tools/localcluster"
)

func TestKnownIssues(t *testing.T) {
	t.Parallel()
	f := startFixture(t, localcluster.Config{StorageNodes: 12, Gateways: 1})
	t.Run("ImportWithoutReceipt", f.testImportWithoutReceiptKeepsOtherPlaylistsVideo)
	t.Run("GrownFile", f.testGrownFileCreatesNoVideo)
}

func (f *fixture) testImportWithoutReceiptKeepsOtherPlaylistsVideo(t *testing.T) {
	bucket := f.startBucket(t, "", nil)
	bucket.putEpisode("show", "ep1")
	bucket.runImport(0, "1 uploaded")
	bucket.removeEpisode("show", "ep1")
	bucket.putEpisode("show", "ep2")
	result := f.runCommand(t, nil, "import", "s3://media/library", "--endpoint="+bucket.endpoint, "--work-dir="+t.TempDir(), "--replace")
	if strings.Contains(result.stderr, "1 replaced") {
		t.Skip("known issue import_without_receipt_replaces_video: ep2.m3u8 has replaced the video of ep1.m3u8")
	}
	require.Contains(t, f.requireSuccess(t, "download", "show", "-"), "ep1.ts")
}

func (f *fixture) testGrownFileCreatesNoVideo(t *testing.T) {
	path := filepath.Join(writeFiles(t, map[string][]byte{"0.mp4": generateClip(0)}), "0.mp4")
	flags := f.startInterceptingProxy(t, func(request *http.Request) {
		if request.Method == http.MethodPut {
			body, _ := io.ReadAll(request.Body)
			request.Body = io.NopCloser(bytes.NewReader(body))
			assert.NoError(t, os.Truncate(path, 10<<20))
		}
	})
	result := f.runCommand(t, nil, append([]string{"upload", "grown", path}, flags...)...)
	require.Equal(t, 1, result.exitCode)
	require.Contains(t, result.stderr, "0.mp4 has changed")
	if f.runCommand(t, nil, "download", "grown", "-").exitCode == 0 {
		t.Skip("known issue grown_file_leaves_truncated_video: the failed upload has stored the start of the file")
	}
}
