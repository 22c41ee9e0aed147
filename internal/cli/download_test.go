package cli

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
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
