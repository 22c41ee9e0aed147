package fragmentstore_test

import (
	"bytes"
	"context"
	"errors"
	"math"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/sovira/vodstore/internal/format/erasure"
	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/storage/arena"
	"github.com/sovira/vodstore/internal/storage/fragmentstore"
)

const hardDiskBytes = 400 << 20

// hardDisk is a file system in an image file, whose offsets are the disk's addresses.
type hardDisk struct {
	*testing.T
	image, mountPoint, root string
}

func (d *hardDisk) runCommand(name string, arguments ...string) {
	output, err := exec.Command(name, arguments...).CombinedOutput()
	require.NoError(d, err, "%s", output)
}

func mountHardDisk(t *testing.T, image string) *hardDisk {
	disk := &hardDisk{T: t, image: image, mountPoint: t.TempDir()}
	if output, err := exec.Command("mount", "-o", "loop,nouuid", image, disk.mountPoint).CombinedOutput(); err != nil {
		if exec.Command("mount", "-o", "loop,commit=600", image, disk.mountPoint).Run() != nil {
			t.Skipf("the test needs root and loop devices: %s", output)
		}
	}
	t.Cleanup(func() { require.NoError(t, unix.Unmount(disk.mountPoint, unix.MNT_DETACH)) })
	disk.root = filepath.Join(disk.mountPoint, "vodstore")
	disk.setRotational("1")
	return disk
}

func (d *hardDisk) setRotational(flag string) {
	path, err := arena.FindRotationalFlag(d.mountPoint)
	require.NoError(d, err)
	if err := os.WriteFile(path, []byte(flag), 0o600); err != nil {
		d.Skipf("the test needs a writable sysfs: %v", err)
	}
}

func forEachFileSystem(t *testing.T, test func(t *testing.T, disk *hardDisk)) {
	for _, command := range [][]string{{"mkfs.ext4", "-q", "-m0", "-b4096"}, {"mkfs.xfs", "-q"}} {
		t.Run(command[0], func(t *testing.T) {
			t.Parallel()
			image := filepath.Join(t.TempDir(), "image")
			require.NoError(t, errors.Join(os.WriteFile(image, nil, 0o600), os.Truncate(image, hardDiskBytes)))
			if err := exec.Command(command[0], append(command[1:], image)...).Run(); err != nil {
				t.Skipf("the test needs %s: %v", command[0], err)
			}
			test(t, mountHardDisk(t, image))
		})
	}
}

func (d *hardDisk) openStore() *fragmentstore.Store {
	config := newConfig(fragmentstore.OSFileSystem{}, d.root)
	config.RetireReplicas = func(_ context.Context, keys []video.CopyKey, _ bool) ([]video.CopyKey, error) { return keys, nil }
	store, err := fragmentstore.Open(config)
	require.NoError(d, err)
	d.Cleanup(func() { _ = store.Close() })
	return store
}

// cutPower returns a disk with what the device has received so far.
func (d *hardDisk) cutPower() *hardDisk {
	image := filepath.Join(d.TempDir(), "image")
	d.runCommand("cp", "--sparse=always", d.image, image)
	return mountHardDisk(d.T, image)
}

// findAddresses returns where each copy is as a fraction of the disk. It searches the image, and so trusts no code under test.
func (d *hardDisk) findAddresses(copies ...*testCopy) (fractions []float64) {
	file, err := os.Open(d.image)
	require.NoError(d, err)
	defer file.Close()
	content, err := unix.Mmap(int(file.Fd()), 0, hardDiskBytes, unix.PROT_READ, unix.MAP_SHARED)
	require.NoError(d, err)
	defer func() { require.NoError(d, unix.Munmap(content)) }()
	for _, stored := range copies {
		address := bytes.Index(content, stored.blocks[0][:64])
		require.Positive(d, address)
		fractions = append(fractions, float64(address)/hardDiskBytes)
	}
	return fractions
}

// startCopy writes all blocks of a new copy of about byteCount bytes.
func startCopy(store *fragmentstore.Store, fragment uint8, byteCount int) (*testCopy, *fragmentstore.Writer, error) {
	created := newCopy(video.ObjectRange{Count: 3}, byteCount/3, byteCount/3+1, byteCount/3+2)
	created.Key.Fragment = fragment
	var expectedBytes int64
	for index, block := range created.blocks {
		erasure.SealBlock(created.Key.Version, fragment, index, block)
		expectedBytes += int64(len(block))
	}
	writer, err := store.Create(context.Background(), created.Identity, expectedBytes, "")
	if err == nil {
		if err = created.writeBlocks(writer); err != nil {
			writer.Close()
		}
	}
	return created, writer, err
}

// writeCopies stops early without an error when the disk is full.
func writeCopies(t *testing.T, store *fragmentstore.Store, fragment uint8, count, byteCount int) (copies []*testCopy) {
	for range count {
		created, writer, err := startCopy(store, fragment, byteCount)
		if err == nil {
			err = writer.Commit(nil)
			writer.Close()
		}
		if errors.Is(err, fragmentstore.ErrNoSpace) {
			break
		}
		require.NoError(t, err)
		copies = append(copies, created)
	}
	return copies
}

func requireIntact(t *testing.T, store *fragmentstore.Store, copies ...*testCopy) {
	t.Helper()
	for _, stored := range copies {
		require.NoError(t, errors.Join(stored.compareWith(store), stored.verifyIn(store)))
	}
}

func TestReplicasLieOutsideFragmentsThatWereWrittenEarlier(t *testing.T) {
	forEachFileSystem(t, func(t *testing.T, disk *hardDisk) {
		store := disk.openStore()
		fragments, replicas := writeCopies(t, store, 0, 8, 1<<20), writeCopies(t, store, video.ReplicaFragment, 8, 1<<20)
		addresses := disk.findAddresses(replicas...)
		require.Less(t, slices.Max(addresses), 0.1)
		require.Greater(t, slices.Min(disk.findAddresses(fragments...)), 0.4)
		requireIntact(t, store, replicas...)
		_, address, _ := store.LocateAddress(replicas[7].Key)
		require.InDelta(t, addresses[7], float64(address)/math.MaxUint16, 0.02)
	})
}

func TestFragmentsGetAllSpaceOfTheArenaAndItsOutermostReplicasLast(t *testing.T) {
	forEachFileSystem(t, func(t *testing.T, disk *hardDisk) {
		const copyBytes = 2 << 20
		disk.setRotational("0")
		store := disk.openStore()
		expectedBytes := store.GetStatus().FreeBytes
		require.NoError(t, store.Close())
		disk.setRotational("1")
		store = disk.openStore()
		require.InEpsilon(t, expectedBytes, store.GetStatus().FreeBytes, 0.01)

		replicas := writeCopies(t, store, video.ReplicaFragment, 60, copyBytes)
		count := int(expectedBytes/copyBytes) - 20
		fragments := writeCopies(t, store, 0, count, copyBytes)
		require.Len(t, fragments, count)
		requireIntact(t, store, replicas[:5]...)
		require.ErrorIs(t, replicas[59].compareWith(store), fragmentstore.ErrNotFound)

		fragments = append(fragments, writeCopies(t, store, 0, 30, copyBytes)...)
		require.InDelta(t, expectedBytes/copyBytes, len(fragments), 2)
		requireIntact(t, store, fragments...)
	})
}

func TestArenaSurvivesPowerLoss(t *testing.T) {
	forEachFileSystem(t, func(t *testing.T, disk *hardDisk) {
		store := disk.openStore()
		kept := writeCopies(t, store, video.ReplicaFragment, 4, 100_000)
		deleted := kept[1]
		require.NoError(t, deleted.deleteFrom(store))
		kept = append(slices.Delete(kept, 1, 2), writeCopies(t, store, video.ReplicaFragment, 2, 70_000)...)
		expectedBytes := store.GetStatus().FreeBytes
		interrupted, writer, err := startCopy(store, video.ReplicaFragment, 5<<20)
		require.NoError(t, err)
		defer writer.Close()

		store = disk.cutPower().openStore()
		require.InDelta(t, expectedBytes, store.GetStatus().FreeBytes, 1<<20)
		require.ErrorIs(t, deleted.compareWith(store), fragmentstore.ErrNotFound)
		require.ErrorIs(t, interrupted.compareWith(store), fragmentstore.ErrNotFound)
		kept = append(kept, writeCopies(t, store, video.ReplicaFragment, 10, 20_000)...)
		requireIntact(t, store, kept...)
		keys, _, err := store.ListCopies(t.Context())
		require.NoError(t, err)
		require.Len(t, keys, len(kept))
	})
}

func TestRemovedArenaLosesOnlyItsReplicas(t *testing.T) {
	forEachFileSystem(t, func(t *testing.T, disk *hardDisk) {
		store := disk.openStore()
		fragments := writeCopies(t, store, 0, 2, 1000)
		writeCopies(t, store, video.ReplicaFragment, 2, 1000)
		require.NoError(t, errors.Join(store.Close(), os.RemoveAll(filepath.Join(disk.root, "arena"))))
		store = disk.openStore()
		require.Equal(t, len(fragments), store.GetStatus().CopyCount)
		requireIntact(t, store, fragments...)
	})
}

func TestArenaIsLoadedAgainAfterAnOutage(t *testing.T) {
	forEachFileSystem(t, func(t *testing.T, disk *hardDisk) {
		store, absentRoot := disk.openStore(), disk.root+".absent"
		replicas := writeCopies(t, store, video.ReplicaFragment, 3, 1<<20)
		expectedBytes := store.GetStatus().FreeBytes
		_, interrupted, err := startCopy(store, video.ReplicaFragment, 1<<20)
		require.NoError(t, err)
		defer interrupted.Close()

		require.NoError(t, os.Rename(disk.root, absentRoot))
		store.ProbeDisk(0)
		require.Error(t, store.GetStatus().Disks[0].Error)
		require.NoError(t, errors.Join(replicas[0].deleteFrom(store), os.Rename(absentRoot, disk.root)))
		store.ProbeDisk(0)

		replicas = append(replicas[1:], writeCopies(t, store, video.ReplicaFragment, 3, 1<<20)...)
		require.Error(t, interrupted.Commit(nil), "another replica has its extent")
		requireIntact(t, store, replicas...)
		require.Equal(t, len(replicas), store.GetStatus().CopyCount)
		require.InDelta(t, expectedBytes, store.GetStatus().FreeBytes, 1<<19)
	})
}

func TestUnreadableArenaFailsNoDiskAndIsLoadedLater(t *testing.T) {
	forEachFileSystem(t, func(t *testing.T, disk *hardDisk) {
		store, path := disk.openStore(), filepath.Join(disk.root, "arena")
		fragments, replicas := writeCopies(t, store, 0, 1, 1000), writeCopies(t, store, video.ReplicaFragment, 1, 1000)
		expectedBytes := store.GetStatus().FreeBytes
		require.NoError(t, errors.Join(store.Close(), os.Rename(path, path+".absent"), os.WriteFile(path, nil, 0o600)))
		store = disk.openStore()
		require.NoError(t, store.GetStatus().Disks[0].Error)
		requireIntact(t, store, fragments...)

		require.NoError(t, errors.Join(os.Remove(path), os.Rename(path+".absent", path), os.Symlink("7", filepath.Join(path, "7"))))
		for range 150 {
			store.ProbeDisk(0)
		}
		_, _, err := store.ListCopies(t.Context())
		require.NoError(t, err)
		requireIntact(t, store, replicas...)
		require.InDelta(t, expectedBytes, store.GetStatus().FreeBytes, 1<<19)
		require.NoFileExists(t, filepath.Join(path, "7"), "an unreadable slab")
	})
}

func TestRemovedEntryFreesItsExtent(t *testing.T) {
	forEachFileSystem(t, func(t *testing.T, disk *hardDisk) {
		store := disk.openStore()
		expectedBytes := store.GetStatus().FreeBytes
		writeCopies(t, store, video.ReplicaFragment, 1, 5<<20)
		require.NoError(t, os.Remove(listFiles(t, fragmentstore.OSFileSystem{}, disk.root, "")[0]))
		keys, _, err := store.ListCopies(t.Context())
		require.NoError(t, err)
		require.Empty(t, keys)
		require.InDelta(t, expectedBytes, store.GetStatus().FreeBytes, 1<<20)
	})
}

func TestFormatReservesTheArenaForTheOwnerOfTheDirectory(t *testing.T) {
	forEachFileSystem(t, func(t *testing.T, disk *hardDisk) {
		const ownerID = 1234
		require.NoError(t, errors.Join(os.Mkdir(disk.root, 0o700), os.Chown(disk.root, ownerID, ownerID)))
		for _, minBytes := range []int64{hardDiskBytes / 3, 0} {
			require.NoError(t, fragmentstore.Format(disk.root))
			addedBytes, err := fragmentstore.ReserveArena(disk.root)
			require.NoError(t, err)
			require.True(t, minBytes <= addedBytes && addedBytes <= 2*minBytes, "added_bytes=%d", addedBytes)
		}
		foreignPaths, err := exec.Command("find", disk.root, "-not", "-uid", strconv.Itoa(ownerID)).Output()
		require.NoError(t, err)
		require.Empty(t, string(foreignPaths))
	})
}

func TestFileSystemWithOtherContentGetsNoArena(t *testing.T) {
	forEachFileSystem(t, func(t *testing.T, disk *hardDisk) {
		require.NoError(t, os.Mkdir(filepath.Join(disk.mountPoint, "home"), 0o700))
		store := disk.openStore()
		requireIntact(t, store, writeCopies(t, store, video.ReplicaFragment, 1, 1000)...)
		require.NoDirExists(t, filepath.Join(disk.root, "arena"))
	})
}

func TestMuchReadReplicasDisplaceOthersFromTheOuterCylinders(t *testing.T) {
	forEachFileSystem(t, func(t *testing.T, disk *hardDisk) {
		const copyBytes = 1 << 20
		store := disk.openStore()
		replicas := writeCopies(t, store, video.ReplicaFragment, 240, copyBytes) // The last ones are ordinary files.
		stable, popular := replicas[0], []*testCopy{replicas[150], replicas[239]}
		requireIntact(t, store, append(popular, stable)...)
		store.RecordReplicaRead(replicas[100].Key, 5*copyBytes)
		require.Empty(t, store.PlanReplicaMoves(0))

		_, stableAddress, _ := store.LocateAddress(stable.Key)
		for _, stored := range append(popular, stable) {
			store.RecordReplicaRead(stored.Key, 200*copyBytes)
		}
		require.Eventually(t, func() bool {
			moves := store.PlanReplicaMoves(0)
			for _, move := range moves {
				_ = store.MoveReplica(t.Context(), move, getDirectScheduler) // The extent may still be open.
			}
			requireIntact(t, store, popular...)
			return moves == nil
		}, time.Minute, time.Millisecond)
		require.Less(t, slices.Max(disk.findAddresses(popular...)), 0.1)
		_, address, _ := store.LocateAddress(stable.Key)
		require.Equal(t, stableAddress, address)

		disk = disk.cutPower()
		requireIntact(t, disk.openStore(), replicas...)
		require.Len(t, listFiles(t, fragmentstore.OSFileSystem{}, disk.root, ""), len(replicas))
	})
}

func TestInterruptedReservationLeavesADirectoryOfTheOwner(t *testing.T) {
	forEachFileSystem(t, func(t *testing.T, disk *hardDisk) {
		const ownerID = 1234
		require.NoError(t, errors.Join(fragmentstore.Format(disk.root), os.Chown(disk.root, ownerID, ownerID), fragmentstore.Format(disk.root)))
		// The reservation fails at an entry that it cannot remove.
		directory := filepath.Join(disk.root, "arena")
		require.NoError(t, os.MkdirAll(filepath.Join(directory, "1.tmp", "entry"), 0o700))
		_, err := fragmentstore.ReserveArena(disk.root)
		require.Error(t, err)
		for _, path := range []string{directory, filepath.Join(disk.root, "storage.json")} {
			var status unix.Stat_t
			require.NoError(t, unix.Stat(path, &status))
			require.EqualValues(t, ownerID, status.Uid, path)
		}
	})
}
