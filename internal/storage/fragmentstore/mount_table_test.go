package fragmentstore

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestFindBindRoot(t *testing.T) {
	const mountInfo = `22 1 8:1 / / rw - ext4 /dev/sda1 rw
23 22 8:17 / /mnt/mounted rw - xfs /dev/sdb1 rw
24 22 8:1 /mnt/bare /volume\0402 rw - ext4 /dev/sda1 rw
25 22 8:1 /mnt/bare /covered rw - ext4 /dev/sda1 rw
26 25 8:33 / /covered rw - xfs /dev/sdc1 rw
`
	for path, expected := range map[string]string{"/mnt": "", "/mnt/mounted": "", "/covered": "", "/volume 2": "/mnt/bare"} {
		require.Equal(t, expected, findBindRoot(mountInfo, path), path)
	}
}

func TestAbsentPathIsResolved(t *testing.T) {
	directory, err := filepath.EvalSymlinks(t.TempDir())
	require.NoError(t, err)
	require.NoError(t, os.Symlink(".", directory+"/link"))
	resolved, err := resolveSymlinks(directory + "/link/disk/data")
	require.NoError(t, err)
	require.Equal(t, directory+"/disk/data", resolved)
}
