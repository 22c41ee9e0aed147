package fragmentstore_test

import (
	"context"
	"errors"
	"os"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/platform/encryption"
	"github.com/sovira/vodstore/internal/storage/fragmentstore"
	"github.com/sovira/vodstore/internal/storage/fragmentstore/faultfs"
)

// fillAndDrainFirstDisk writes a whole and a partial copy to disk 0, and then lets only disk 1 accept copies.
func fillAndDrainFirstDisk(t *testing.T, store *fragmentstore.Store, others ...*testCopy) []*testCopy {
	copies := append([]*testCopy{newWholeCopy(), newCopy(video.ObjectRange{First: 5, Count: 2}, 30, 31)}, others...)
	store.SetDraining(1, true)
	for _, stored := range copies {
		require.NoError(t, stored.writeTo(store))
	}
	store.SetDraining(1, false)
	store.SetDraining(0, true)
	return copies
}

func drainFirstDisk(t *testing.T, store *fragmentstore.Store, otherDataErr error) fragmentstore.DiskStatus {
	store.DrainDisk(t.Context(), 0, getDirectScheduler, func() error { return otherDataErr })
	return store.GetStatus().Disks[0]
}

func TestDiskIsDrainedOnlyOnceNothingIsLeftOnIt(t *testing.T) {
	config := newConfig(fragmentstore.OSFileSystem{}, t.TempDir(), t.TempDir())
	config.RetireReplicas = func(_ context.Context, keys []video.CopyKey, _ bool) ([]video.CopyKey, error) { return keys, nil }
	store, err := fragmentstore.Open(config)
	require.NoError(t, err)
	defer store.Close()
	store.SetDraining(1, true)
	writeCopies(t, store, video.ReplicaFragment, 2, 1000)
	late, writer, err := startCopy(store, 3, 1000)
	require.NoError(t, err)
	damaged, modifiedAt := newWholeCopy(), time.Unix(1e9, 0)
	copies := fillAndDrainFirstDisk(t, store, damaged)[:2]
	findPath := func(diskIndex int, stored *testCopy) string {
		return listFiles(t, fragmentstore.OSFileSystem{}, config.Directories[diskIndex], stored.Key.String())[0]
	}
	content, err := os.ReadFile(findPath(0, damaged))
	require.NoError(t, err)
	content[120] ^= 1
	require.NoError(t, errors.Join(os.WriteFile(findPath(0, damaged), content, 0o600), os.Chtimes(findPath(0, copies[0]), modifiedAt, modifiedAt)))

	require.ErrorContains(t, drainFirstDisk(t, store, nil).Error, "damaged copy")
	require.Len(t, store.ListDamaged(2), 1)
	require.NoError(t, damaged.deleteFrom(store))
	require.Equal(t, api.DiskDraining, drainFirstDisk(t, store, nil).State, "a write is in progress")
	require.NoError(t, writer.Commit(nil))
	writer.Close()
	require.ErrorContains(t, drainFirstDisk(t, store, errors.New("no markers")).Error, "no markers")
	require.Equal(t, api.DiskDrained, drainFirstDisk(t, store, nil).State)

	require.Empty(t, listFiles(t, fragmentstore.OSFileSystem{}, config.Directories[0], ""))
	requireIntact(t, store, append(copies, late)...)
	info, err := os.Stat(findPath(1, copies[0]))
	require.NoError(t, err)
	require.True(t, info.ModTime().Equal(modifiedAt))
	store.SetDraining(0, false)
	require.Equal(t, api.DiskHealthy, store.GetStatus().Disks[0].State)
}

func TestDrainLosesNoCopyToAFaultAtAnyStep(t *testing.T) {
	directories := []string{"/first", "/second"}
	for faultStep, isReached := int32(1), true; isReached; faultStep++ {
		fileSystem := faultfs.New()
		store := openStore(t, fileSystem, directories...)
		copies := fillAndDrainFirstDisk(t, store)
		var step atomic.Int32
		fileSystem.SetHook(func(string, string) error {
			if step.Add(1) == faultStep {
				return syscall.EIO
			}
			return nil
		})
		drainFirstDisk(t, store, nil)
		isReached = step.Load() >= faultStep
		fileSystem.SetHook(nil)
		for _, mode := range []faultfs.CrashMode{faultfs.LoseEverything, faultfs.LoseContent} {
			requireIntact(t, openStore(t, fileSystem.Crash(mode), directories...), copies...)
		}
	}
}

func TestUnencryptedDirectoryIsRefusedBeforeAnyWrite(t *testing.T) {
	config := newConfig(fragmentstore.OSFileSystem{}, t.TempDir())
	if encryption.CheckDirectory(config.Directories[0]) == nil {
		t.Skip("the temporary directory is encrypted")
	}
	config.RequireEncryption = true
	_, err := fragmentstore.Open(config)
	require.ErrorIs(t, err, encryption.ErrUnencrypted)
	entries, err := os.ReadDir(config.Directories[0])
	require.NoError(t, err)
	require.Empty(t, entries)
}

func TestReadOnlyDiskIsDrained(t *testing.T) {
	fileSystem := faultfs.New()
	config := newConfig(fileSystem, "/first", "/second")
	var evicted, kept *testCopy
	config.RetireReplicas = func(context.Context, []video.CopyKey, bool) ([]video.CopyKey, error) {
		return []video.CopyKey{evicted.Key}, nil
	}
	store, err := fragmentstore.Open(config)
	require.NoError(t, err)
	defer store.Close()
	store.SetDraining(1, true)
	replicas := writeCopies(t, store, video.ReplicaFragment, 2, 1000)
	evicted, kept = replicas[0], replicas[1]
	deleted := newWholeCopy()
	copies := fillAndDrainFirstDisk(t, store, deleted)[:2]
	fileSystem.SetHook(func(call, path string) error {
		if strings.HasPrefix(path, "/first") && (call == "Remove" || call == "Create") {
			return syscall.EROFS
		}
		return nil
	})
	require.ErrorIs(t, deleted.deleteFrom(store), syscall.EROFS)

	status := drainFirstDisk(t, store, nil)
	require.Equal(t, api.DiskDrained, status.State, status.Error)
	requireIntact(t, store, append(copies, kept)...)
	require.Len(t, listFiles(t, fileSystem, "/second", ""), 3)
}

func TestDrainLeavesTheArenaAlone(t *testing.T) {
	forEachFileSystem(t, func(t *testing.T, disk *hardDisk) {
		store := disk.openStore()
		writeCopies(t, store, video.ReplicaFragment, 1, 1000)
		store.SetDraining(0, true)
		arenaBytes := store.GetStatus().Disks[0].ArenaBytes
		status := drainFirstDisk(t, store, nil)
		require.Equal(t, api.DiskDrained, status.State, status.Error)
		require.Equal(t, arenaBytes, status.ArenaBytes, "a read-only disk cannot shrink it")
	})
}

func TestDrainDoesNotWaitForAWriteFromBeforeAnOutage(t *testing.T) {
	fileSystem := faultfs.New()
	store := openStore(t, fileSystem, "/first", "/second")
	store.SetDraining(1, true)
	_, stuck, err := startCopy(store, 3, 1000)
	require.NoError(t, err)
	defer stuck.Close()
	fileSystem.SetHook(func(string, string) error { return syscall.EIO })
	store.ProbeDisk(0)
	fileSystem.SetHook(nil)
	store.ProbeDisk(0)
	store.SetDraining(0, true)
	require.Equal(t, api.DiskDrained, drainFirstDisk(t, store, nil).State)
	require.Error(t, stuck.Commit(nil))
	require.Equal(t, api.DiskDrained, store.GetStatus().Disks[0].State)
}
