package fragmentstore_test

import (
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/storage/fragmentstore"
	"github.com/sovira/vodstore/internal/storage/fragmentstore/faultfs"
)

func TestReadThatFailsSlowlyDamagesItsCopy(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fileSystem, stored := faultfs.New(), newWholeCopy()
		store := openStore(t, fileSystem)
		require.NoError(t, stored.writeTo(store))
		damagedPath := listFiles(t, fileSystem, dataDirectory, "")[0]
		fileSystem.SetHook(func(call, path string) error {
			if call != "ReadAt" || path != damagedPath {
				return nil
			}
			time.Sleep(15 * time.Second)
			return syscall.EIO
		})
		require.ErrorIs(t, stored.verifyIn(store), fragmentstore.ErrDiskHung)
		store.ProbeDisk(0)
		time.Sleep(time.Minute)
		store.ProbeDisk(0)
		requireDiskStates(t, store, api.DiskHealthy)
		require.Len(t, store.ListDamaged(2), 1)
		require.ErrorIs(t, stored.verifyIn(store), fragmentstore.ErrDamaged)
		requireDiskStates(t, store, api.DiskHealthy)
	})
}

// cachingFileSystem serves buffered reads from its FileSystem, and direct reads from disk.
type cachingFileSystem struct {
	*faultfs.FileSystem
	disk *faultfs.FileSystem
}

type cachedFile struct {
	fragmentstore.File
	onDisk fragmentstore.File
}

func (f cachingFileSystem) Open(path string) (fragmentstore.File, error) {
	cached, err := f.FileSystem.Open(path)
	if err != nil {
		return nil, err
	}
	onDisk, err := f.disk.Open(path)
	return cachedFile{cached, onDisk}, err
}

func (f cachedFile) ReadDirect(destinations [][]byte, offset int64) (fill func()) {
	if f.onDisk.ReadVectorAt(destinations, offset) != nil {
		return nil
	}
	return func() {}
}

func TestVerificationReadsEveryByteFromTheDisk(t *testing.T) {
	cache, stored := faultfs.New(), newWholeCopy()
	require.NoError(t, stored.writeTo(openStore(t, cache)))
	disk, path := cache.Crash(faultfs.LoseNothing), listFiles(t, cache, dataDirectory, "")[0]
	store := openStore(t, cachingFileSystem{cache, disk})
	size, _ := store.GetFileSize(stored.Key)
	require.Positive(t, size)
	for offset := range size {
		invertByte := func(content []byte) []byte {
			content[offset] ^= 0xff
			return content
		}
		require.NoError(t, disk.EditFile(path, invertByte))
		require.ErrorIs(t, stored.verifyIn(store), fragmentstore.ErrDamaged, "offset %d", offset)
		require.NoError(t, disk.EditFile(path, invertByte))
		require.NoError(t, stored.verifyIn(store))
	}
}
