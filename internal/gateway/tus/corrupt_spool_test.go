package tus_test

import (
	"net/http"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestDamagedChunkIsRequestedAgain(t *testing.T) {
	f := startFixture(t)
	path := f.create("clip", 5).header.Get("Location")
	require.Equal(t, http.StatusNoContent, f.patch(path, 0, "hel").status)
	require.NoError(t, os.WriteFile(filepath.Join(f.directory, filepath.Base(path)), []byte("hal"), 0o600))
	require.Equal(t, http.StatusServiceUnavailable, f.patch(path, 3, "lo").status)
	require.Zero(t, f.getOffset(path))
	require.Equal(t, http.StatusNoContent, f.patch(path, 0, "hello").status)
	f.requireIngested(path, "hello")
}

func TestUploadOfTheLastReleaseIsResumed(t *testing.T) {
	f := startFixture(t)
	path := f.create("clip", 5).header.Get("Location")
	require.Equal(t, http.StatusNoContent, f.patch(path, 0, "hel").status)
	require.NoError(t, os.WriteFile(filepath.Join(f.directory, filepath.Base(path)+".checkpoint"), []byte(`{"format_version":1,"durable_bytes":3}`), 0o600))
	require.Equal(t, http.StatusNoContent, f.patch(path, 3, "l").status)
	require.Equal(t, http.StatusNoContent, f.patch(path, 4, "o").status)
	f.requireIngested(path, "hello")
}
