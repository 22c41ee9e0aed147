package markerlog

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// Distant blocks stand in for the speculative preallocation of XFS, which st_blocks counts too.
func TestReserveDisregardsOtherAllocatedBlocks(t *testing.T) {
	file, err := os.Create(filepath.Join(t.TempDir(), "log"))
	require.NoError(t, err)
	defer file.Close()
	require.NoError(t, unix.Fallocate(int(file.Fd()), unix.FALLOC_FL_KEEP_SIZE, 2*reserveBytes, reserveBytes))
	(&Log{path: file.Name()}).ReserveSpace()
	var status unix.Stat_t
	require.NoError(t, unix.Fstat(int(file.Fd()), &status))
	require.GreaterOrEqual(t, status.Blocks*512, int64(2*reserveBytes))
}
