package faults_test

import (
	"context"
	"errors"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/sovira/vodstore/internal/model/cluster"
	"github.com/sovira/vodstore/internal/testutil/testcluster"
	"github.com/sovira/vodstore/internal/tools/localcluster"
)

const (
	// With mountOptions, ext4 flushes no file on a rename, and commits its journal only for an fsync.
	mountOptions = "loop,noauto_da_alloc,commit=600,noinit_itable,discard"
	// These are EXT4_IOC_SHUTDOWN and EXT4_GOING_FLAGS_NOLOGFLUSH.
	ext4Shutdown, ext4NoLogFlush = 0x8004587D, 2
	// referenceScanTimeout keeps a metadata outage from delaying a power loss.
	referenceScanTimeout = 2 * time.Second
)

// getMountPoint is the parent of the data directory, which other faults rename.
func getMountPoint(process *localcluster.Process) string { return filepath.Dir(process.DataDirectory) }

func mountImage(mountPoint string) error {
	return runCommand("mount", "-o", mountOptions, mountPoint+".img", mountPoint)
}

// createFileSystem needs a private mount namespace, with which the mount and its loop device end even if the test is killed.
func createFileSystem(t *testing.T, mountPoint string) error {
	err := errors.Join(os.MkdirAll(mountPoint, 0o700),
		runCommand("mkfs.ext4", "-q", "-N", "200000", "-J", "size=32", "-O", "sparse_super2,^resize_inode", "-E", "lazy_journal_init=1", mountPoint+".img", "32G"))
	if err == nil {
		err = mountImage(mountPoint)
	}
	if err == nil {
		t.Cleanup(func() { assert.NoError(t, unix.Unmount(mountPoint, unix.MNT_DETACH)) })
	}
	return err
}

// forEachFileSystem calls apply concurrently for those of processes that store files.
func forEachFileSystem(processes []*localcluster.Process, apply func(*localcluster.Process) error) error {
	var group errgroup.Group
	for _, process := range processes {
		if process.Role != cluster.RoleController {
			group.Go(func() error { return apply(process) })
		}
	}
	return group.Wait()
}

// moveToLoopDevices restarts each node on a file system of its own. It returns false if it cannot mount one.
func moveToLoopDevices(t *testing.T, started *testcluster.Cluster) bool {
	formatMountPoint := func(process *localcluster.Process) string {
		return filepath.Join(started.Directory, "disks", process.Name)
	}
	err := errors.New("the test has no private mount namespace")
	if os.Getenv(namespaceVariable) != "" {
		err = forEachFileSystem(started.Processes, func(process *localcluster.Process) error { return createFileSystem(t, formatMountPoint(process)) })
	}
	if err != nil {
		t.Logf("NO POWER LOSS in this run, which needs root, mkfs.ext4 and loop devices: %v", err)
		return false
	}
	t.Cleanup(started.Stop) // The nodes stop before their file systems are unmounted.
	require.NoError(t, forEachFileSystem(started.Processes, func(process *localcluster.Process) error {
		started.Kill(process.Name)
		oldDirectory := process.DataDirectory
		process.DataDirectory = filepath.Join(formatMountPoint(process), "data")
		process.Arguments[slices.Index(process.Arguments, oldDirectory)] = process.DataDirectory
		return errors.Join(copyDirectory(oldDirectory, process.DataDirectory), os.RemoveAll(oldDirectory), syncFileSystem(process), started.Restart(process.Name))
	}))
	require.NoError(t, started.WaitUntilReady(t.Context()))
	return true
}

func callOnMountPoint(process *localcluster.Process, call func(descriptor int) error) error {
	directory, err := os.Open(getMountPoint(process))
	if err != nil {
		return err
	}
	defer directory.Close()
	return call(int(directory.Fd()))
}

func syncFileSystem(process *localcluster.Process) error {
	return callOnMountPoint(process, unix.Syncfs)
}

// syncAfterFault makes the changes of apply to a node's files durable, so that no later power loss damages them.
func syncAfterFault(apply func(*injection) error) func(*injection) error {
	return func(n *injection) error {
		if err := apply(n); err != nil || !n.hasLoopDevices {
			return err
		}
		return forEachFileSystem(n.claimed, syncFileSystem)
	}
}

// cutPower kills processes at once. On loop devices it also discards their unsynced writes, and fails if that changes a recorded copy.
func (n *injection) cutPower(processes []*localcluster.Process) error {
	ctx, cancel := context.WithTimeout(n.t.Context(), referenceScanTimeout)
	defer cancel()
	references, _ := listReferences(ctx, n.catalog) // What a failed scan has read is still evidence.
	for _, process := range processes {
		_ = n.cluster.Signal(process.Name, syscall.SIGKILL) // claim reports a process that has exited.
	}
	for _, process := range processes {
		n.cluster.Kill(process.Name)
	}
	if !n.hasLoopDevices {
		return nil
	}
	n.mountMutex.Lock()
	defer n.mountMutex.Unlock()
	return forEachFileSystem(processes, func(process *localcluster.Process) error {
		sizesBefore := listCopySizes(process)
		if err := discardUnsyncedWrites(process); err != nil {
			return err
		}
		sizesAfter := listCopySizes(process)
		for key, size := range sizesBefore {
			if references[process.Name][key] >= referenceExtra && sizesAfter[key] != size && !n.mayBeRemoved(storedFile{process.Name, key}) {
				n.t.Errorf("%s: unsynced copy: a power loss left %d of the %d bytes of %s on %s", formatTime(getTime()), sizesAfter[key], size, key, process.Name)
			}
		}
		return nil
	})
}

func listCopySizes(process *localcluster.Process) map[string]int64 {
	sizes := map[string]int64{}
	for key, path := range listCopyFiles(process) {
		if info, err := os.Stat(path); err == nil {
			sizes[key] = info.Size()
		}
	}
	return sizes
}

func discardUnsyncedWrites(process *localcluster.Process) error {
	if err := callOnMountPoint(process, func(descriptor int) error { return unix.IoctlSetPointerInt(descriptor, ext4Shutdown, ext4NoLogFlush) }); err != nil {
		return fmt.Errorf("shut down %s: %w", getMountPoint(process), err)
	}
	// The mount is busy while a child of this process has inherited a descriptor and not called exec yet.
	if err := waitUntil(recoveryTimeout, func(context.Context) error { return unix.Unmount(getMountPoint(process), 0) }); err != nil {
		return fmt.Errorf("unmount %s: %w", getMountPoint(process), err)
	}
	return mountImage(getMountPoint(process))
}

func cutPowerOfOne(n *injection) error {
	if !n.hasLoopDevices {
		return nil
	}
	processes := n.claim(n.role, 1)
	return errors.Join(n.cutPower(processes), n.kill(processes))
}

func cutPowerOfAll(n *injection) error {
	if !n.hasLoopDevices {
		return nil
	}
	n.claimAll()
	return errors.Join(n.cutPower(n.claimed), n.restart(n.claimed, func() error { return nil }))
}

// claimAll claims every process that no other fault is using.
func (n *injection) claimAll() {
	for _, role := range []cluster.Role{cluster.RoleMetadata, cluster.RoleStorage, cluster.RoleGateway, cluster.RoleController} {
		n.claim(role, math.MaxInt)
	}
}
