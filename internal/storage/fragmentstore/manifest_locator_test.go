package fragmentstore_test

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/sovira/vodstore/internal/storage/fragmentstore"
)

func TestManifestOfAnOpenFileNeedsNoHeaderRead(t *testing.T) {
	root, written := t.TempDir(), newWholeCopy()
	if err := unix.Setxattr(root, "user.test", nil, 0); err != nil {
		t.Skipf("the file system of %s has no extended attributes: %v", root, err)
	}
	store := openStore(t, fragmentstore.OSFileSystem{}, root)
	require.NoError(t, written.writeTo(store))
	path := listFiles(t, fragmentstore.OSFileSystem{}, root, "")[0]
	readAfterRestart := func() (headerBytes int, err error) {
		require.NoError(t, store.Close())
		store = openStore(t, fragmentstore.OSFileSystem{}, root)
		require.NoError(t, store.KeepFilesOpen(t.Context(), 0))
		manifest, usage, err := store.ReadRange(fragmentstore.Range{Key: written.Key, Manifest: true})
		if err == nil {
			require.Equal(t, written.manifest, manifest.Bytes())
		}
		return usage.HeaderBytes, err
	}
	for _, wrong := range []string{"", "\x05\x00\x00\x00checksum", "\xff\xff\xff\xffchecksum"} {
		headerBytes, err := readAfterRestart()
		require.NoError(t, err)
		require.Zero(t, headerBytes)

		require.NoError(t, unix.Setxattr(path, "user.vodstore", []byte(wrong), 0))
		headerBytes, err = readAfterRestart()
		require.NoError(t, err)
		require.Positive(t, headerBytes)
		require.NoError(t, written.verifyIn(store)) // The scrub restores the attribute.
	}
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	content[len(content)-1] ^= 1
	require.NoError(t, os.WriteFile(path, content, 0o600))
	_, err = readAfterRestart()
	require.ErrorIs(t, err, fragmentstore.ErrDamaged)
	require.Len(t, store.ListDamaged(2), 1)
}
