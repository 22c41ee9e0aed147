package cli

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/api"
)

func TestPartialFileThatWasRenamedIsNotLocked(t *testing.T) {
	partial, err := os.Create(filepath.Join(t.TempDir(), "film.part"))
	require.NoError(t, err)
	defer partial.Close()
	require.NoError(t, os.Rename(partial.Name(), partial.Name()+".finished"))
	_, err = lockPartialFile(partial)
	require.ErrorContains(t, err, "another download")
	require.NoFileExists(t, partial.Name())

	require.NoError(t, os.WriteFile(partial.Name(), nil, 0o600))
	_, err = lockPartialFile(partial)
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
