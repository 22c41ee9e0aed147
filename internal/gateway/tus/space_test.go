package tus_test

import (
	"net/http"
	"os"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

const mebibyte = 1 << 20

func (f *fixture) getOffset(path string) int {
	response := f.head(path)
	require.Equal(f.t, http.StatusOK, response.status)
	offset, err := strconv.Atoi(response.header.Get("Upload-Offset"))
	require.NoError(f.t, err)
	return offset
}

// appendBytes continues an upload at its offset, and returns the status.
func (f *fixture) appendBytes(path string, count int) int {
	return f.patch(path, f.getOffset(path), strings.Repeat("x", count)).status
}

func TestFailedWriteKeepsTheAcknowledgedBytes(t *testing.T) {
	f := startFixture(t)
	path := f.create("clip", 8*mebibyte).header.Get("Location")
	require.Equal(t, http.StatusNoContent, f.appendBytes(path, 3*mebibyte))

	var limit syscall.Rlimit
	require.NoError(t, syscall.Getrlimit(syscall.RLIMIT_FSIZE, &limit))
	require.NoError(t, syscall.Setrlimit(syscall.RLIMIT_FSIZE, &syscall.Rlimit{Cur: 4 * mebibyte, Max: limit.Max}))
	restoreLimit := func() { require.NoError(t, syscall.Setrlimit(syscall.RLIMIT_FSIZE, &limit)) }
	defer restoreLimit()
	require.Equal(t, http.StatusServiceUnavailable, f.appendBytes(path, mebibyte+1))
	require.GreaterOrEqual(t, f.getOffset(path), 3*mebibyte)

	restoreLimit()
	require.Equal(t, http.StatusNoContent, f.appendBytes(path, 8*mebibyte-f.getOffset(path)))
	require.EqualValues(t, 1, f.ingestCount.Load())
}

func TestRestartWithAFullSpoolKeepsTheAcknowledgedBytes(t *testing.T) {
	f := startFixture(t)
	path := f.create("clip", 8*mebibyte).header.Get("Location")
	require.Equal(t, http.StatusNoContent, f.appendBytes(path, 3*mebibyte))

	restarted := startFixtureWithSpaceCheck(t, f.directory, func(int64) error { return syscall.ENOSPC })
	require.Equal(t, http.StatusServiceUnavailable, restarted.appendBytes(path, 1))
	require.Equal(t, 3*mebibyte, restarted.getOffset(path))
}

func TestUploadsThatFitOnlySeparatelyBothFinish(t *testing.T) {
	const capacity, size, requestBytes = 10 * mebibyte, 7 * mebibyte, 128 << 10
	directory := t.TempDir()
	f := startFixtureWithSpaceCheck(t, directory, func(requiredBytes int64) error {
		entries, err := os.ReadDir(directory)
		for _, entry := range entries {
			if info, err := entry.Info(); err == nil {
				requiredBytes += 512 * info.Sys().(*syscall.Stat_t).Blocks // An ingested upload is sparse.
			}
		}
		if requiredBytes > capacity {
			return syscall.ENOSPC
		}
		return err
	})
	paths := []string{f.create("first", size).header.Get("Location"), f.create("second", size).header.Get("Location")}
	for hasProgressed := true; hasProgressed; {
		hasProgressed = false
		for _, path := range paths {
			if f.getOffset(path) < size && f.appendBytes(path, requestBytes) == http.StatusNoContent {
				hasProgressed = true
			}
		}
		require.LessOrEqual(t, f.getOffset(paths[0])%size+f.getOffset(paths[1])%size, capacity, "bytes of the partial uploads")
	}
	require.EqualValues(t, 2, f.ingestCount.Load())
}
