package credentials

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// procfs, like squashfs, answers the fsync of a directory with EINVAL.
func TestCreateAcceptsAParentWithoutFsync(t *testing.T) {
	t.Chdir(t.TempDir())
	_, err := Create("/proc/self/cwd", 1, []Member{{Name: "metadata-1", Address: "127.0.0.1:7000"}})
	require.NoError(t, err)
}
