package markerstore

import (
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestLogOfAnEarlierReleaseGetsItsReserveWithoutAnAppend(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := newStoreWithTwoDisks(t)
		path := filepath.Join(store.config.Directories[0], "markers.log")
		require.NoError(t, os.WriteFile(path, nil, 0o600))
		go store.Run(t.Context())
		synctest.Wait()
		var status unix.Stat_t
		require.NoError(t, unix.Stat(path, &status))
		require.Zero(t, status.Size)
		require.GreaterOrEqual(t, status.Blocks*512, int64(512<<10))
		require.NoFileExists(t, filepath.Join(store.config.Directories[1], "markers.log"), "the directory may be a bare mount point")
	})
}
