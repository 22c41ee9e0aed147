package cli

import (
	"crypto/sha256"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/client"
)

func TestPartialFileThatWasRenamedIsNotLocked(t *testing.T) {
	partial, err := os.Create(filepath.Join(t.TempDir(), "film.part"))
	require.NoError(t, err)
	defer partial.Close()
	require.NoError(t, os.Rename(partial.Name(), partial.Name()+".finished"))
	err = lockPartialFile(partial)
	require.ErrorContains(t, err, "another download")
	require.NoFileExists(t, partial.Name())

	require.NoError(t, os.WriteFile(partial.Name(), nil, 0o600))
	err = lockPartialFile(partial)
	require.ErrorContains(t, err, "another download")
}

func TestDownloadKeepsDanglingSymbolicLink(t *testing.T) {
	path := filepath.Join(t.TempDir(), "film")
	require.NoError(t, os.WriteFile(path+".part", nil, 0o600))
	require.NoError(t, os.Symlink("absent", path))
	command := &DownloadCommand{}
	require.ErrorContains(t, command.renameOutput(path+".part", path), "pass --force")
	require.ErrorContains(t, command.download(t.Context(), nil, &api.Video{}, path), "pass --force", "before the transfer")
	target, err := os.Readlink(path)
	require.NoError(t, err)
	require.Equal(t, "absent", target)
	command.Force = true
	require.NoError(t, command.renameOutput(path+".part", path))
}

// Only Windows refuses to rename or remove an open file.
func TestDownloadLocksAndThenRemovesItsPartialFile(t *testing.T) {
	connection, err := client.New(client.Config{Gateways: []string{"http://127.0.0.1:0"}})
	require.NoError(t, err)
	record := &api.Video{ID: "film", Size: 7, SHA256: fmt.Sprintf("%x", sha256.Sum256([]byte("content")))}
	for _, command := range []DownloadCommand{{}, {Force: true}} {
		for content, expected := range map[string]error{"content": nil, "damaged": client.ErrChecksumMismatch} {
			path := filepath.Join(t.TempDir(), "film")
			partialPath := fmt.Sprintf("%s.%.8s.part", path, record.SHA256)
			require.NoError(t, os.WriteFile(partialPath, []byte(content), 0o600))
			var concurrentErr error
			require.ErrorIs(t, command.downloadFile(t.Context(), connection, record, path, client.DownloadOptions{OnProgress: func(int64) {
				concurrentErr = command.downloadFile(t.Context(), connection, record, path, client.DownloadOptions{})
			}}), expected)
			require.ErrorContains(t, concurrentErr, "another download")
			require.NoFileExists(t, partialPath)
		}
	}
}
