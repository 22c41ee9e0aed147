package fragmentstore_test

import (
	"os"
	"strings"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/format/erasure"
	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/storage/fragmentstore"
	"github.com/sovira/vodstore/internal/storage/fragmentstore/faultfs"
)

func TestCopiesSurviveReopening(t *testing.T) {
	directories := []string{t.TempDir() + "/new/disk", t.TempDir()}
	store := openStore(t, fragmentstore.OSFileSystem{}, directories...)
	partial := newCopy(video.ObjectRange{First: 3, Count: 2}, 10, 20)
	copies := []*testCopy{newWholeCopy(), newCopy(video.ObjectRange{}, 3<<20, 1<<20), newCopy(video.ObjectRange{}), partial}
	for _, written := range copies {
		require.NoError(t, written.writeTo(store))
	}
	storedBytes := store.GetStatus().StoredBytes
	require.NoError(t, store.Close())

	store = openStore(t, fragmentstore.OSFileSystem{}, directories...)
	require.Equal(t, storedBytes, store.GetStatus().StoredBytes)
	for _, written := range copies {
		require.NoError(t, written.compareWith(store))
		require.NoError(t, written.verifyIn(store))
	}
	for _, offset := range []int64{0, partial.FirstOffset - 1, partial.FirstOffset + 33} {
		_, _, err := store.ReadRange(fragmentstore.Range{Key: partial.Key, Offset: offset, Length: 22})
		require.ErrorIs(t, err, fragmentstore.ErrNotFound, "offset=%d", offset)
		require.Nil(t, store.ReadCachedBlock(fragmentstore.Range{Key: partial.Key, Offset: offset, Length: 22}))
		_, found := store.LocateCachedBlock(fragmentstore.Range{Key: partial.Key, Offset: offset, Length: 22})
		require.False(t, found)
	}
	_, _, err := store.ReadRange(fragmentstore.Range{Key: partial.Key, Manifest: true})
	require.ErrorIs(t, err, fragmentstore.ErrNotFound)
	require.Empty(t, store.ListDamaged(10))
}

func TestLocatedBlockStaysReadableUntilItIsReleased(t *testing.T) {
	store, partial := openStore(t, fragmentstore.OSFileSystem{}, t.TempDir()), newCopy(video.ObjectRange{First: 3, Count: 2}, 10, 20)
	require.NoError(t, partial.writeTo(store))
	expected, _, err := store.ReadRange(fragmentstore.Range{Key: partial.Key, Offset: partial.FirstOffset + 22, Length: 32})
	require.NoError(t, err)
	block, found := store.LocateCachedBlock(fragmentstore.Range{Key: partial.Key, Offset: partial.FirstOffset + 22, Length: 32})
	if !found {
		t.Skip("the kernel has no cachestat, or the file system no RWF_NOWAIT")
	}
	defer block.File.Release()
	require.NoError(t, store.Close())
	actual := make([]byte, block.Length)
	_, err = syscall.Pread(block.File.GetDescriptor(), actual, block.Offset)
	require.NoError(t, err)
	require.Equal(t, expected.Bytes(), actual)
}

func TestForeignAndLockedDirectoriesAreRefused(t *testing.T) {
	config := newConfig(fragmentstore.OSFileSystem{}, t.TempDir())
	store := openStore(t, config.FileSystem, config.Directories...)
	store.SetNodeID(4)
	_, err := fragmentstore.Open(config)
	require.ErrorIs(t, err, fragmentstore.ErrLocked)
	require.NoError(t, store.Close())

	for _, owner := range []fragmentstore.Owner{{ClusterID: "cluster-b", NodeName: "storage-0"}, {ClusterID: "cluster-a", NodeName: "storage-1"}} {
		foreign := config
		foreign.Owner, foreign.Directories = owner, []string{t.TempDir(), config.Directories[0]}
		_, err = fragmentstore.Open(foreign)
		require.ErrorIs(t, err, fragmentstore.ErrForeignDirectory)
		require.ErrorContains(t, err, `"node_name":"storage-0"`)
	}
	require.EqualValues(t, 4, openStore(t, config.FileSystem, t.TempDir(), config.Directories[0]).GetNodeID())
}

func TestDamagedIdentityFileIsRewritten(t *testing.T) {
	fileSystem, stored := faultfs.New(), newWholeCopy()
	require.NoError(t, stored.writeTo(openStore(t, fileSystem)))
	replaceText := func(original, replacement string) {
		require.NoError(t, fileSystem.EditFile(dataDirectory+"/storage.json", func(content []byte) []byte {
			require.Contains(t, string(content), original)
			return []byte(strings.Replace(string(content), original, replacement, 1))
		}))
	}
	for _, original := range []string{"{", "cluster-a", "cluster-a"} {
		replaceText(original, "x")
		require.NoError(t, stored.compareWith(openStore(t, fileSystem)))
	}
	replaceText(`"format_version":1`, `"format_version":2`)
	_, err := fragmentstore.Open(newConfig(fileSystem))
	require.ErrorIs(t, err, fragmentstore.ErrForeignDirectory)
}

func TestRepeatedWriteIsIdempotent(t *testing.T) {
	fileSystem := faultfs.New()
	store, written := openStore(t, fileSystem, "/a", "/b"), newWholeCopy()
	var writers sync.WaitGroup
	for range 16 {
		writers.Go(func() { assert.NoError(t, written.writeTo(store)) })
	}
	writers.Wait()
	require.Len(t, append(listFiles(t, fileSystem, "/a", ""), listFiles(t, fileSystem, "/b", "")...), 1)

	conflicting := *written
	conflicting.blocks = written.blocks[:1]
	require.ErrorIs(t, conflicting.writeTo(store), fragmentstore.ErrConflict)
	require.NoError(t, written.compareWith(store))
}

func TestInvalidCopyIsNotCommitted(t *testing.T) {
	store, written := openStore(t, faultfs.New()), newWholeCopy()
	writer, err := store.Create(t.Context(), written.Identity, 0, "")
	require.NoError(t, err)
	defer writer.Close()
	require.ErrorIs(t, writer.VerifyBlock(writer.ReserveBlock(len(written.blocks[2])), written.blocks[2]), erasure.ErrCorrupt)
	require.ErrorContains(t, writer.Commit(nil), "incomplete")
	require.ErrorContains(t, newCopy(video.ObjectRange{First: 1, Count: 2}, 10).writeTo(store), "incomplete")
	require.Zero(t, store.GetStatus().CopyCount)
}

func TestDeleteAtEveryStepOfAWrite(t *testing.T) {
	for deleteStep, started := 1, true; started; deleteStep++ {
		synctest.Test(t, func(t *testing.T) {
			fileSystem := faultfs.New()
			store, written := openStore(t, fileSystem), newWholeCopy()
			resume, step := make(chan struct{}), 0
			fileSystem.SetHook(func(string, string) error {
				if step++; step == deleteStep {
					<-resume
				}
				return nil
			})
			writeResult, afterDelete := make(chan error, 1), make(chan *faultfs.FileSystem)
			go func() { writeResult <- written.writeTo(store) }()
			synctest.Wait()
			started = len(writeResult) == 0
			fileSystem.SetHook(nil)
			go func() {
				assert.NoError(t, written.deleteFrom(store))
				afterDelete <- fileSystem.Crash(faultfs.LoseEverything)
			}()
			synctest.Wait()
			close(resume)
			require.Zero(t, openStore(t, <-afterDelete).GetStatus().CopyCount, "step %d", deleteStep)
			if err := <-writeResult; started {
				require.ErrorIs(t, err, fragmentstore.ErrDeleted, "step %d", deleteStep)
			} else {
				require.Greater(t, deleteStep, 8)
			}
			require.ErrorIs(t, written.writeTo(store), fragmentstore.ErrDeleted)
			require.ErrorIs(t, written.compareWith(store), fragmentstore.ErrNotFound)
			require.Empty(t, listFiles(t, fileSystem, dataDirectory, ""))
		})
	}
}

func TestOpenFilesAreBoundedAndNeverOutliveADelete(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fileSystem := faultfs.New()
		store := openStore(t, fileSystem)
		var copies []*testCopy
		for range 20 {
			written := newWholeCopy()
			require.NoError(t, written.writeTo(store))
			require.NoError(t, written.compareWith(store))
			copies = append(copies, written)
		}
		synctest.Wait()
		require.Equal(t, 4, fileSystem.CountOpenFiles())
		for _, written := range copies {
			require.NoError(t, written.deleteFrom(store))
			require.NoError(t, written.deleteFrom(store))
			require.ErrorIs(t, written.compareWith(store), fragmentstore.ErrNotFound)
		}
		synctest.Wait()
		require.Zero(t, fileSystem.CountOpenFiles())
		require.Zero(t, store.GetStatus().StoredBytes)
	})
}

func TestVerifyDetectsEveryChangedByteAndEveryTruncation(t *testing.T) {
	fileSystem := faultfs.New()
	store, written := openStore(t, fileSystem), newWholeCopy()
	require.NoError(t, written.writeTo(store))
	path := listFiles(t, fileSystem, dataDirectory, "")[0]
	var original []byte
	require.NoError(t, fileSystem.EditFile(path, func(content []byte) []byte { original = content; return content }))
	variants := [][]byte{append(original[:len(original):len(original)], 0)}
	for index := range original {
		flipped := append([]byte(nil), original...)
		flipped[index] ^= 0x10
		variants = append(variants, flipped, original[:index])
	}
	for index, variant := range variants {
		require.NoError(t, fileSystem.EditFile(path, func([]byte) []byte { return variant }))
		require.ErrorIs(t, written.verifyIn(store), fragmentstore.ErrDamaged, "variant %d", index)
		require.Len(t, store.ListDamaged(10), 1)
		_, err := store.CheckPresence(written.Key)
		require.ErrorIs(t, err, fragmentstore.ErrDamaged)
		require.NoError(t, fileSystem.EditFile(path, func([]byte) []byte { return original }))
		require.NoError(t, written.verifyIn(store))
		require.Empty(t, store.ListDamaged(10))
	}
}

// writeAndReadCopies leaves the files of copies open in store, and returns their paths under root.
func writeAndReadCopies(t *testing.T, store *fragmentstore.Store, root string, copies ...*testCopy) map[*testCopy]string {
	t.Helper()
	paths := map[*testCopy]string{}
	for _, written := range copies {
		require.NoError(t, written.writeTo(store))
		require.NoError(t, written.compareWith(store))
		paths[written] = listFiles(t, fragmentstore.OSFileSystem{}, root, written.Key.String())[0]
	}
	return paths
}

func TestChangesByOtherProgramsAreNoticed(t *testing.T) {
	root := t.TempDir()
	store := openStore(t, fragmentstore.OSFileSystem{}, root)
	removed, replaced, truncated := newWholeCopy(), newWholeCopy(), newWholeCopy()
	paths := writeAndReadCopies(t, store, root, removed, replaced, truncated)
	inventoryID := store.GetStatus().InventoryID
	require.NoError(t, os.Rename(paths[removed], paths[replaced]))
	require.NoError(t, os.Truncate(paths[truncated], 150))

	require.ErrorIs(t, truncated.compareWith(store), fragmentstore.ErrDamaged)
	require.ErrorContains(t, replaced.verifyIn(store), "contains copy "+removed.Key.String())
	require.ErrorIs(t, replaced.compareWith(store), fragmentstore.ErrDamaged)
	keys, unreadable, err := store.ListCopies(t.Context())
	require.NoError(t, err)
	require.Equal(t, []video.CopyKey{truncated.Key}, keys)
	require.Equal(t, []video.CopyKey{replaced.Key}, unreadable)
	require.ErrorIs(t, removed.compareWith(store), fragmentstore.ErrNotFound)
	require.NotEqual(t, inventoryID, store.GetStatus().InventoryID)
	require.ElementsMatch(t, []fragmentstore.DamagedCopy{{Key: truncated.Key, VideoID: "pilot"}, {Key: replaced.Key}}, store.ListDamaged(10))

	require.NoError(t, os.Rename(paths[replaced], paths[removed]))
	require.NoError(t, truncated.writeTo(store))
	keys, unreadable, err = store.ListCopies(t.Context())
	require.NoError(t, err)
	require.ElementsMatch(t, []video.CopyKey{removed.Key, truncated.Key}, keys)
	require.Empty(t, unreadable)
	require.NoError(t, removed.compareWith(store))
	require.Empty(t, store.ListDamaged(10))
}

func TestFailedDiskStopsWritesUntilItRecovers(t *testing.T) {
	for _, failure := range []error{syscall.EROFS, syscall.EIO, syscall.ENOSPC} {
		fileSystem := faultfs.New()
		store := openStore(t, fileSystem, "/a", "/b")
		stored := newWholeCopy()
		require.NoError(t, stored.writeTo(store))
		inventoryID := store.GetStatus().InventoryID
		failWrites := func(prefix string) {
			fileSystem.SetHook(func(call, path string) error {
				if call == "Create" && strings.HasPrefix(path, prefix) {
					return failure
				}
				return nil
			})
		}
		failWrites("/a")
		for range 64 {
			require.NoError(t, newWholeCopy().writeTo(store))
		}
		store.ProbeDisk(0)
		status := store.GetStatus()
		require.ErrorIs(t, status.Disks[0].Error, failure)
		require.Equal(t, status.Disks[1].FreeBytes, status.FreeBytes)
		require.Equal(t, failure == error(syscall.ENOSPC), inventoryID == status.InventoryID) //nolint:errorlint // The values are not wrapped.

		failWrites("/")
		require.ErrorIs(t, newWholeCopy().writeTo(store), failure)
		require.Zero(t, store.GetStatus().FreeBytes)
		require.NoError(t, stored.compareWith(store))

		fileSystem.SetHook(nil)
		store.ProbeDisk(0)
		require.NoError(t, newWholeCopy().writeTo(store))
	}
}

func TestReadOnlyDiskServesReadsAfterARestart(t *testing.T) {
	fileSystem, stored := faultfs.New(), newWholeCopy()
	require.NoError(t, stored.writeTo(openStore(t, fileSystem)))
	fileSystem.SetHook(func(call, _ string) error {
		if call == "Create" || call == "Remove" || call == "SyncDirectory" {
			return syscall.EROFS
		}
		return nil
	})
	store := openStore(t, fileSystem)
	store.SetNodeID(3)
	require.NoError(t, stored.compareWith(store))
	require.ErrorIs(t, newWholeCopy().writeTo(store), syscall.EROFS)
	require.ErrorIs(t, stored.deleteFrom(store), syscall.EROFS)
}

func TestReserveIsKeptFree(t *testing.T) {
	fileSystem := faultfs.New()
	fileSystem.SetFreeBytes(faultfs.TotalBytes/50 + 1000)
	store := openStore(t, fileSystem)
	_, err := store.Create(t.Context(), newWholeCopy().Identity, 1001, "")
	require.ErrorIs(t, err, fragmentstore.ErrNoSpace)
	require.ErrorIs(t, newCopy(video.ObjectRange{}, 600, 600).writeTo(store), fragmentstore.ErrNoSpace)
	require.Empty(t, listFiles(t, fileSystem, dataDirectory, ""))
	store.ProbeDisk(0)
	require.NoError(t, newWholeCopy().writeTo(store))
}

func TestRemovalUsesHalfOfTheReserve(t *testing.T) {
	fileSystem := faultfs.New()
	fileSystem.SetFreeBytes(faultfs.TotalBytes/100 + 1000)
	store, ctx, written := openStore(t, fileSystem), fragmentstore.WithReserve(t.Context()), newWholeCopy()
	_, err := store.Create(ctx, written.Identity, 1001, "")
	require.ErrorIs(t, err, fragmentstore.ErrNoSpace)
	writer, err := store.Create(ctx, written.Identity, 0, "")
	require.NoError(t, err)
	defer writer.Close()
	require.NoError(t, written.writeBlocks(writer))
}

func TestHungWriteFailsItsDisk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fileSystem := faultfs.New()
		store, written := openStore(t, fileSystem), newWholeCopy()
		writer, err := store.Create(t.Context(), written.Identity, 0, "")
		require.NoError(t, err)
		defer writer.Close()
		time.Sleep(time.Hour)
		fileSystem.SetHook(func(string, string) error { time.Sleep(time.Minute); return nil })
		result := make(chan error)
		go func() { result <- written.writeBlocks(writer) }()
		time.Sleep(9 * time.Second)
		require.NoError(t, writer.CheckProgress(10*time.Second))
		time.Sleep(2 * time.Second)
		require.ErrorContains(t, writer.CheckProgress(10*time.Second), "has not returned")
		require.Error(t, store.GetStatus().Disks[0].Error)
		require.Error(t, <-result)
	})
}

func TestCloseStaleFilesKeepsOnlyCurrentFilesInUse(t *testing.T) {
	root := t.TempDir()
	store := openStore(t, fragmentstore.OSFileSystem{}, root)
	removed, replaced, kept := newWholeCopy(), newWholeCopy(), newWholeCopy()
	paths := writeAndReadCopies(t, store, root, removed, replaced, kept)
	require.NoError(t, os.Rename(paths[removed], paths[replaced]))
	require.NoError(t, replaced.compareWith(store))
	store.CloseStaleFiles(0)
	require.Error(t, removed.compareWith(store))
	require.ErrorIs(t, replaced.compareWith(store), fragmentstore.ErrDamaged)

	// Only a file that is still open can be read after its removal.
	require.NoError(t, os.Remove(paths[kept]))
	require.NoError(t, kept.compareWith(store))
}
