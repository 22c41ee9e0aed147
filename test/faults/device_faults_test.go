package faults_test

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/rpc/control"
	"github.com/sovira/vodstore/internal/testutil/testcluster"
	"github.com/sovira/vodstore/internal/tools/localcluster"
)

// waitForDiskState asks the node itself, since other faults may leave the cluster without a controller.
func (n *injection) waitForDiskState(process *localcluster.Process, expected api.DiskState) error {
	return waitUntil(recoveryTimeout, func(ctx context.Context) error {
		status, err := control.PollStorage.Call(ctx, n.nodeClient, process.Address, &control.StoragePoll{})
		if err == nil && status.Disks[0].State != expected {
			err = fmt.Errorf("the disk of %s is %s, expected %s", process.Name, status.Disks[0].State, expected)
		}
		return err
	})
}

// holdDiskState lets a fault last after the node has noticed it.
func (n *injection) holdDiskState(process *localcluster.Process, expected api.DiskState) error {
	defer n.hold()
	return n.waitForDiskState(process, expected)
}

// hangDisk blocks the calls on the disk of a running node.
func hangDisk(n *injection) error {
	if len(n.claim(n.role, 1)) == 0 {
		return nil
	}
	process := n.claimed[0]
	resume, err := testcluster.HangDisk(process.DataDirectory)
	if err != nil {
		return err
	}
	return errors.Join(n.holdDiskState(process, api.DiskHung), resume(), n.waitForDiskState(process, api.DiskHealthy))
}

// failDisk removes the disk of a running node, and then puts it back or replaces it with an empty one.
func failDisk(n *injection) error {
	if len(n.claim(n.role, 1)) == 0 {
		return nil
	}
	process := n.claimed[0]
	removed := &localcluster.Process{DataDirectory: process.DataDirectory + ".removed"}
	n.failedDisks.Store(process.Name, nil)
	err := os.Rename(process.DataDirectory, removed.DataDirectory)
	if err := errors.Join(err, n.holdDiskState(process, api.DiskFailed)); err != nil {
		return err
	}
	lostKeys := slices.Collect(maps.Keys(listCopyFiles(removed)))
	for _, key := range lostKeys {
		n.damagedFiles.Store(storedFile{process.Name, key}, nil)
	}
	if n.random.IntN(2) == 0 {
		n.Kind += " replaced"
		err = errors.Join(os.RemoveAll(removed.DataDirectory), os.Mkdir(process.DataDirectory, 0o700))
	} else {
		lostKeys, err = nil, os.Rename(removed.DataDirectory, process.DataDirectory)
	}
	n.failedDisks.Delete(process.Name)
	return errors.Join(err, n.waitForDiskState(process, api.DiskHealthy), n.waitUntilRepaired(process, lostKeys))
}

// mayBeRemoved reports whether a fault may have removed file.
func (i *injector) mayBeRemoved(file storedFile) bool {
	_, isFailed := i.failedDisks.Load(file.node)
	_, isDamaged := i.damagedFiles.Load(file)
	return isFailed || isDamaged
}

// fillDisk runs a node with a reserve that exceeds the size of its disk.
func fillDisk(n *injection) error {
	if len(n.claim(n.role, 1)) == 0 {
		return nil
	}
	process := n.claimed[0]
	arguments := process.Arguments
	restartWithFlags := func(flags ...string) error {
		return n.restart(n.claimed, func() error {
			process.Arguments = slices.Concat(arguments, flags)
			return nil
		})
	}
	return errors.Join(restartWithFlags("--reserve-bytes", "1PB"), n.holdDiskState(process, api.DiskFull), restartWithFlags())
}
