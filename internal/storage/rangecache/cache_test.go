package rangecache

import (
	"errors"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/sovira/vodstore/internal/format/video"
)

type testCopy struct {
	key  video.CopyKey
	data []byte
}

func newCopy(id byte, fragment uint8, length int) testCopy {
	created := testCopy{video.CopyKey{Version: video.Version{id}, Fragment: fragment}, make([]byte, length)}
	_, _ = rand.NewChaCha8([32]byte{id}).Read(created.data)
	return created
}

func (c testCopy) playFrom(memory *Memory, viewerCount int) (cachedBytes int) {
	for range viewerCount {
		memory.Record(c.key, 0, len(c.data))
		memory.Offer(c.key, 0, c.data)
	}
	return memory.CountCached(c.key, 0, len(c.data))
}

func TestMemoryReturnsOnlyOfferedBytesWithinItsLimit(t *testing.T) {
	random, memory, hitCount := rand.New(rand.NewPCG(1, 1)), NewMemory(1<<20), 0
	copies := []testCopy{newCopy(1, 0, 100_000), newCopy(2, 7, 100_000)}
	for range 10_000 {
		requested, offset, length := copies[random.IntN(2)], random.IntN(90_000), 1+random.IntN(10_000)
		limit := 100_000 + random.Int64N(20_000)
		memory.SetLimit(limit)
		memory.Record(requested.key, int64(offset), length)
		isCached := memory.CountCached(requested.key, int64(offset), length) == length
		data := memory.Read(requested.key, int64(offset), length)
		if require.Equal(t, isCached, data != nil); isCached {
			hitCount++
			require.Equal(t, requested.data[offset:offset+length], data.Bytes())
		}
		memory.Offer(requested.key, int64(offset), requested.data[offset:offset+length])
		require.LessOrEqual(t, memory.GetUsedBytes(), limit)
	}
	require.Greater(t, hitCount, 1000)
	memory.RemoveCopies(func(video.CopyKey) bool { return true })
	require.Zero(t, memory.GetUsedBytes())
	require.Zero(t, copies[0].playFrom(NewMemory(0), 100))
}

func TestPopularRangesSurviveAScanAndFollowTheDemand(t *testing.T) {
	const length = 100_000
	memory := NewMemory(10 * length)
	popular := newCopy(0, 0, length)
	require.Equal(t, length, popular.playFrom(memory, 50))
	for id := range byte(100) {
		newCopy(1+id, 0, length).playFrom(memory, 1)
	}
	require.Equal(t, length, popular.playFrom(memory, 0))
	for id := range byte(20) {
		newCopy(1+id, 0, length).playFrom(memory, 100)
	}
	require.Less(t, popular.playFrom(memory, 0), length/10)
}

func TestOnlyTheHottestParityFragmentsAreCached(t *testing.T) {
	memory := NewMemory(1 << 20)
	for fragment := range uint8(video.TotalFragments) {
		require.Equal(t, fragment < video.DataFragments, newCopy(1, fragment, 1000).playFrom(memory, 5) > 0)
	}
	require.Equal(t, 1000, newCopy(1, 11, 1000).playFrom(memory, parityDiscount))
}

func TestWritesOfAnyDayStayWithinTheCapacity(t *testing.T) {
	const capacity = 1 << 20
	cache, budget, hourlyBytes := newPolicy(capacity, 256, 1, memoryPiecesPerGranule, func(flashFile) {}), &writeBudget{}, make([]int64, 100)
	var totalBytes int64
	for hour := range hourlyBytes {
		for request := range 5000 {
			requested := newExtent(video.CopyKey{Version: video.Version{byte(hour)}}, int64(request%100)<<12, 1<<12)
			cache.Record(requested.key, requested.start, 1<<12)
			for _, written := range budget.selectWrites(cache, requested, time.Unix(int64(hour)*3600, 0)) {
				cache.insertPiece(flashFile{extent: written})
				hourlyBytes[hour] += written.getLength()
			}
		}
		var dailyBytes int64
		for _, written := range hourlyBytes[max(0, hour-24) : hour+1] {
			dailyBytes += written
		}
		require.LessOrEqual(t, dailyBytes, int64(capacity))
		totalBytes += hourlyBytes[hour]
	}
	require.Greater(t, totalBytes, int64(3*capacity))
}

func selectNoCopy(video.CopyKey) bool { return false }

func openFlash(t *testing.T, directory string) *Flash {
	flash, err := OpenFlash(directory, flashGranuleCount<<17, selectNoCopy)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, flash.Close()) })
	return flash
}

// storeOn requests the copy until it is cached, and returns the paths of its files.
func (c testCopy) storeOn(t *testing.T, flash *Flash) (paths []string) {
	for range 20 {
		flash.Record(c.key, 0, len(c.data))
		if write, _ := flash.Offer(c.key, 0, c.data); write != nil {
			require.NoError(t, write())
		}
	}
	paths, err := filepath.Glob(filepath.Join(flash.directory, c.key.String()+"*"))
	require.NoError(t, err)
	return paths
}

func TestFlashKeepsRangesCountsAndBudgetAcrossARestart(t *testing.T) {
	directory, film := t.TempDir(), newCopy(1, 0, 300_000)
	first := openFlash(t, directory)
	paths := film.storeOn(t, first)
	_, err := OpenFlash(directory, 0, selectNoCopy)
	require.ErrorContains(t, err, "in use")
	require.NoError(t, first.SaveState())
	require.NoError(t, first.Close())

	second, random := openFlash(t, directory), rand.New(rand.NewPCG(1, 1))
	require.True(t, slices.Equal(first.counts, second.counts))
	require.EqualValues(t, len(film.data), second.budget.getSpentBytes(time.Now()))
	for range 200 {
		offset := random.IntN(len(film.data))
		expected := film.data[offset:min(len(film.data), offset+1+random.IntN(200_000))]
		data, err := second.Read(film.key, int64(offset), len(expected))
		require.NoError(t, err)
		require.Equal(t, expected, data.Bytes())
	}
	_, err = second.Read(film.key, 1, len(film.data))
	require.ErrorIs(t, err, ErrNotCached)

	second.RemoveCopies(func(key video.CopyKey) bool { return key == film.key })
	require.NoError(t, second.RemoveEvictedFiles())
	require.NoFileExists(t, paths[0])
}

func TestResizedOrEmptiedFlashIsFilledAgainAtOnce(t *testing.T) {
	const copyBytes = 4 * minFileBytes
	directory := t.TempDir()
	// fillFlash pins copyCount copies from firstID up in a flash of their size, and returns how many it holds.
	fillFlash := func(firstID, copyCount byte) (cachedCount byte) {
		flash, err := OpenFlash(directory, int64(copyCount)*(copyBytes+minFileBytes/flashPiecesPerGranule), selectNoCopy)
		require.NoError(t, err)
		var copies []video.ByteRange
		for index := range copyCount {
			copies = append(copies, video.ByteRange{Key: video.CopyKey{Version: video.Version{firstID + index}}, End: copyBytes})
		}
		for _, pinned := range flash.PinRanges(copies, flash.GetCapacityBytes()) {
			for offset := int64(0); offset < copyBytes; offset += minFileBytes {
				if write, _ := flash.Offer(pinned.Key, offset, make([]byte, minFileBytes)); write != nil {
					require.NoError(t, write())
				}
			}
			cachedCount += byte(flash.CountCached(pinned.Key, 0, copyBytes) / copyBytes)
		}
		require.NoError(t, errors.Join(flash.SaveState(), flash.Close()))
		return cachedCount
	}
	for _, copyCount := range []byte{40, 6, 40, 30} {
		require.Equal(t, copyCount, fillFlash(0, copyCount))
	}
	paths, err := filepath.Glob(filepath.Join(directory, formatDirectoryName, "*.*"))
	require.NoError(t, err)
	for _, path := range paths {
		require.NoError(t, os.Remove(path))
	}
	require.EqualValues(t, 30, fillFlash(0, 30), "only the state file was left")
	require.Zero(t, fillFlash(100, 30), "a restart does not renew the write budget")
}

func TestFlashEvictsDamagedFiles(t *testing.T) {
	for name, damage := range map[string]func(paths []string) error{
		"removed":   func(paths []string) error { return os.Remove(paths[0]) },
		"truncated": func(paths []string) error { return os.Truncate(paths[0], 1000) },
		"zeroed":    func(paths []string) error { return os.WriteFile(paths[0], make([]byte, 4*pageStride), 0o600) },
		"swapped":   func(paths []string) error { return os.Rename(paths[1], paths[0]) },
	} {
		t.Run(name, func(t *testing.T) {
			flash, film := openFlash(t, t.TempDir()), newCopy(1, 0, 300_000)
			require.NoError(t, damage(film.storeOn(t, flash)))
			_, err := flash.Read(film.key, 0, 100)
			require.Error(t, err)
			require.Zero(t, flash.CountCached(film.key, 0, 100))
		})
	}
}

func FuzzParseFileName(f *testing.F) {
	f.Add(formatFileName(flashFile{extent{video.CopyKey{Fragment: 3}, 5, 9}, 7}))
	f.Fuzz(func(t *testing.T, name string) {
		if file, valid := parseFileName(name); valid {
			require.Equal(t, name, formatFileName(file))
			require.Positive(t, file.getLength())
		}
	})
}

func TestFlashThatCannotSaveItsStateRemovesEvictedCopies(t *testing.T) {
	directory, erased, kept := t.TempDir(), newCopy(1, 0, 30_000), newCopy(2, 0, 30_000)
	first := openFlash(t, directory)
	erasedPaths, keptPaths := erased.storeOn(t, first), kept.storeOn(t, first)
	statePath := filepath.Join(first.directory, stateFileName)
	require.NoError(t, errors.Join(first.Close(), os.Remove(statePath), os.Mkdir(statePath, 0o700)))
	_, err := OpenFlash(directory, first.GetCapacityBytes(), func(key video.CopyKey) bool { return key == erased.key })
	require.Error(t, err)
	require.NoFileExists(t, erasedPaths[0])
	require.FileExists(t, keptPaths[0])
}

func TestFlashIsNoLargerThanItsFileSystemAllows(t *testing.T) {
	var space unix.Statfs_t
	directory := t.TempDir()
	require.NoError(t, unix.Statfs(directory, &space))
	totalBytes := int64(space.Blocks) * space.Bsize
	flash, err := OpenFlash(directory, 2*totalBytes, selectNoCopy)
	require.NoError(t, err)
	defer flash.Close()
	require.Less(t, flash.GetCapacityBytes(), totalBytes)
}
