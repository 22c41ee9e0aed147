package tus_test

import (
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestUnreadableCheckpointKeepsTheAcknowledgedBytes(t *testing.T) {
	f := startFixture(t)
	path := f.create("clip", 5).header.Get("Location")
	require.Equal(t, http.StatusNoContent, f.patch(path, 0, "hel").status)
	checkpointPath := filepath.Join(f.directory, filepath.Base(path)+".checkpoint")
	require.NoError(t, os.Rename(checkpointPath, checkpointPath+".saved"))
	require.NoError(t, os.Mkdir(checkpointPath, 0o700))
	require.Equal(t, http.StatusServiceUnavailable, f.head(path).status)
	require.NoError(t, os.Remove(checkpointPath))
	require.NoError(t, os.Rename(checkpointPath+".saved", checkpointPath))
	require.Equal(t, "3", f.head(path).header.Get("Upload-Offset"))
}

func TestChunkBeyondTheUploadLengthChangesNothing(t *testing.T) {
	f := startFixture(t)
	path := f.create("clip", 5).header.Get("Location")
	require.Equal(t, http.StatusNoContent, f.patch(path, 0, "he").status)
	request, err := http.NewRequest(http.MethodPatch, f.server.URL+path, io.MultiReader(strings.NewReader("llo, world")))
	require.NoError(t, err)
	request.Header = http.Header{"Tus-Resumable": {"1.0.0"}, "Upload-Offset": {"2"}, "Content-Type": {"application/offset+octet-stream"}}
	response, err := f.server.Client().Do(request)
	require.NoError(t, err)
	defer response.Body.Close()
	require.Equal(t, http.StatusRequestEntityTooLarge, response.StatusCode)
	require.Zero(t, f.ingestCount.Load())
	require.Equal(t, "2", f.head(path).header.Get("Upload-Offset"))
}

func TestUploadIsNotEvictedDuringItsFirstChunk(t *testing.T) {
	var duringChunk atomic.Pointer[func()]
	f := startFixtureWithSpaceCheck(t, t.TempDir(), func(int64) error {
		if run := duringChunk.Swap(nil); run != nil {
			(*run)()
		}
		return nil
	})
	path := f.create("oldest", 5).header.Get("Location")
	for range 999 {
		f.create("empty", 5)
	}
	duringChunk.Store(new(func() { f.create("newest", 5) }))
	require.Equal(t, http.StatusNoContent, f.patch(path, 0, "he").status)
	require.Equal(t, "2", f.head(path).header.Get("Upload-Offset"))
}

func TestMalformedDigestKeepsTheAcknowledgedBytes(t *testing.T) {
	f := startFixture(t)
	path := f.create("clip", 5).header.Get("Location")
	require.Equal(t, http.StatusNoContent, f.patch(path, 0, "hel").status)
	header := http.Header{"Upload-Offset": {"3"}, "Content-Type": {"application/offset+octet-stream"}, "Repr-Digest": {"sha-256=abab"}}
	require.Equal(t, http.StatusBadRequest, f.send(http.MethodPatch, path, header, "lo").status)
	require.Equal(t, http.StatusNoContent, f.patch(path, 3, "lo").status)
}
