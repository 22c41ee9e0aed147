package fsync

import (
	"os"
	"path/filepath"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestEntryOfUnreadableDirectoryIsSynced(t *testing.T) {
	directory := t.TempDir()
	path := filepath.Join(directory, "backup")
	require.NoError(t, os.WriteFile(path, nil, 0o600))
	require.NoError(t, os.Chmod(directory, 0o300))
	t.Cleanup(func() { require.NoError(t, os.Chmod(directory, 0o700)) })

	runtime.LockOSThread() // The thread ends with the test, together with its empty set of capabilities.
	var capabilities [2]unix.CapUserData
	require.NoError(t, unix.Capset(&unix.CapUserHeader{Version: unix.LINUX_CAPABILITY_VERSION_3}, &capabilities[0]))
	require.ErrorIs(t, SyncPaths(directory), os.ErrPermission)
	require.NoError(t, SyncDirectoryEntry(path))
}
