package fragmentstore

import (
	"os"
	"path/filepath"
	"testing"
	"testing/fstest"

	"github.com/stretchr/testify/require"
)

func TestReadMount(t *testing.T) {
	system := fstest.MapFS{
		"proc/self/mountinfo": {Data: []byte(`22 1 8:1 / / rw - ext4 /dev/sda1 rw
23 22 8:17 / /mnt/mounted rw - xfs /dev/sdb1 rw
24 22 8:1 /mnt/bare /volume rw - ext4 /dev/sda1 rw
25 22 8:1 /mnt/bare /covered rw - ext4 /dev/sda1 rw
26 25 8:33 / /covered rw - xfs /dev/sdc1 rw
`)},
		"etc/fstab": {Data: []byte(`#/dev/sdd1 /mnt/comment xfs nofail

/dev/sdb1 /mnt/mounted xfs nofail
LABEL=two	/mnt/disk\0402/ xfs nofail
`)},
		"etc/systemd/system/mnt-unit.mount": {Data: []byte("[Mount]\nWhat=/dev/sde1\nWhere = /mnt/unit\n")},
	}
	for path, expected := range map[string]Mount{
		"/mnt": {}, "/mnt/comment": {}, "/mnt/mounted": {}, "/covered": {}, "/volume": {BindRoot: "/mnt/bare"},
		"/mnt/disk 2": {MissingSource: "/etc/fstab"}, "/mnt/unit": {MissingSource: "/etc/systemd/system/mnt-unit.mount"},
	} {
		actual, err := readMount(system, path)
		require.NoError(t, err)
		require.Equal(t, expected, actual, path)
	}
	actual, err := readMount(fstest.MapFS{}, "/mnt")
	require.NoError(t, err)
	require.Zero(t, actual)
}

func TestBareMountPointThatIsBoundToItselfIsMissing(t *testing.T) {
	mount, err := readMount(fstest.MapFS{
		"proc/self/mountinfo": {Data: []byte("24 22 8:1 /mnt/disk /mnt/disk rw - ext4 /dev/sda1 rw\n")},
		"etc/fstab":           {Data: []byte("/dev/sdb1 /mnt/disk xfs nofail\n")},
	}, "/mnt/disk")
	require.NoError(t, err)
	require.Equal(t, "/etc/fstab", mount.MissingSource)
}

func TestAbsentMountPointIsDescribed(t *testing.T) {
	directory, err := filepath.EvalSymlinks(t.TempDir())
	require.NoError(t, err)
	require.NoError(t, os.Symlink(".", directory+"/link"))
	_, err = OSFileSystem{}.DescribeMount(directory + "/link/disk/data")
	require.NoError(t, err)
	resolved, err := resolveSymlinks(directory + "/link/disk/data")
	require.NoError(t, err)
	require.Equal(t, directory+"/disk/data", resolved)
}
