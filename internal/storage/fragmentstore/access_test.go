package fragmentstore_test

import (
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/storage/fragmentstore"
	"github.com/sovira/vodstore/internal/storage/fragmentstore/faultfs"
)

func TestColdReadNeedsNoHeader(t *testing.T) {
	store, partial := openStore(t, faultfs.New()), newCopy(video.ObjectRange{First: 3, Count: 3}, 10, 20, 30)
	require.NoError(t, partial.writeTo(store))
	blocks := fragmentstore.Range{
		Key: partial.Key, Offset: partial.FirstOffset + 22, Length: 74, VideoIDLength: uint8(len(partial.VideoID)), FirstOffset: partial.FirstOffset,
	}
	data, usage, err := store.ReadRange(blocks)
	require.NoError(t, err)
	require.Equal(t, slices.Concat(partial.blocks[1:]...), data.Bytes())
	require.Zero(t, usage.HeaderBytes)

	tooLong := blocks
	tooLong.Length++
	_, _, err = store.ReadRange(tooLong)
	require.ErrorIs(t, err, fragmentstore.ErrNotFound)
	require.Empty(t, store.ListDamaged(1))

	blocks.VideoIDLength = 0
	withHeader, usage, err := store.ReadRange(blocks)
	require.NoError(t, err)
	require.Equal(t, data.Bytes(), withHeader.Bytes())
	require.Positive(t, usage.HeaderBytes)
}

func TestVerifyFindsEveryChangedByteAtEveryReadSize(t *testing.T) {
	fileSystem, written := faultfs.New(), newWholeCopy()
	store := openStore(t, fileSystem)
	require.NoError(t, written.writeTo(store))
	var path string
	require.NoError(t, fileSystem.ListDirectory(dataDirectory+"/copies", func(name string) { path = dataDirectory + "/copies/" + name }))
	flipBit := func(offset int64) {
		require.NoError(t, fileSystem.EditFile(path, func(content []byte) []byte {
			content[offset] ^= 1
			return content
		}))
	}
	for _, readBytes := range []directScheduler{0, 12, 51, 52, 60, 64, 70, 101, 110, 127, 1000} {
		for offset := range store.GetStatus().StoredBytes {
			flipBit(offset)
			_, err := store.Verify(written.Key, readBytes)
			require.ErrorIs(t, err, fragmentstore.ErrDamaged, "read_bytes=%d offset=%d", readBytes, offset)
			flipBit(offset)
		}
		_, err := store.Verify(written.Key, readBytes)
		require.NoError(t, err, "read_bytes=%d", readBytes)
	}
}

func TestCommitFreesThePreallocatedExcess(t *testing.T) {
	directory, written := t.TempDir(), newCopy(video.ObjectRange{}, 8<<20, 1<<20)
	require.NoError(t, written.writeTo(openStore(t, fragmentstore.OSFileSystem{}, directory)))
	paths, err := filepath.Glob(filepath.Join(directory, "copies", written.Key.String()+"*"))
	require.NoError(t, err)
	var status syscall.Stat_t
	require.NoError(t, syscall.Stat(paths[0], &status))
	require.Less(t, status.Blocks*512, status.Size+1<<20)
}

func TestDirectReadReturnsUnalignedRanges(t *testing.T) {
	path, content := filepath.Join(t.TempDir(), "copy"), newCopy(video.ObjectRange{}, 18<<20).blocks[0]
	require.NoError(t, os.WriteFile(path, content, 0o600))
	file, err := fragmentstore.OSFileSystem{}.Open(path)
	require.NoError(t, err)
	defer file.Close()
	if file.ReadDirect([][]byte{make([]byte, 4096)}, 0) == nil {
		t.Skip("the file system has no O_DIRECT")
	}
	for _, offset := range []int{0, 91, len(content) - 5000} {
		destinations := [][]byte{make([]byte, 1000), nil, make([]byte, len(content)-offset-1000)}
		fill := file.ReadDirect(destinations, int64(offset))
		require.NotNil(t, fill)
		require.NotNil(t, file.ReadDirect(destinations[:1], 1), "a later read must not overwrite the bytes")
		fill()
		require.True(t, slices.Equal(content[offset:], slices.Concat(destinations...)), "offset=%d", offset)
		require.Nil(t, file.ReadDirect(destinations, int64(offset+1)), "beyond the end")
	}
}
