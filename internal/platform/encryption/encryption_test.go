package encryption

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestEveryPathToADiskMustPassThroughDMCrypt(t *testing.T) {
	root := t.TempDir()
	addDevice := func(name, uuid string, members ...string) {
		require.NoError(t, os.MkdirAll(filepath.Join(root, name, "slaves"), 0o700))
		if uuid != "" {
			require.NoError(t, os.Mkdir(filepath.Join(root, name, "dm"), 0o700))
			require.NoError(t, os.WriteFile(filepath.Join(root, name, "dm", "uuid"), []byte(uuid+"\n"), 0o600))
		}
		for _, member := range members {
			require.NoError(t, os.Symlink(filepath.Join(root, member), filepath.Join(root, name, "slaves", filepath.Base(member))))
		}
	}
	addDevice("sda", "")
	addDevice("sda/sda1", "")
	require.NoError(t, os.WriteFile(filepath.Join(root, "sda/sda1/partition"), nil, 0o600))
	addDevice("luks", "CRYPT-LUKS2-0123-disk1", "sda/sda1")
	addDevice("verity", "CRYPT-VERITY-0123-root", "sda")
	addDevice("volume", "LVM-0123", "luks")
	addDevice("mixed", "LVM-4567", "luks", "sda/sda1")
	addDevice("md0", "", "luks", "volume")
	addDevice("md0/md0p1", "")
	require.NoError(t, os.WriteFile(filepath.Join(root, "md0/md0p1/partition"), nil, 0o600))
	for _, name := range []string{"luks", "volume", "md0", "md0/md0p1"} {
		require.NoError(t, checkDevice(filepath.Join(root, name)), name)
	}
	for _, name := range []string{"sda", "sda/sda1", "verity", "mixed"} {
		require.ErrorContains(t, checkDevice(filepath.Join(root, name)), "the device sda unencrypted", name)
	}
}

func TestFileSystemWithoutADeviceIsRefused(t *testing.T) {
	require.ErrorIs(t, CheckDirectory("/proc/absent/directory"), ErrUnencrypted)
}
