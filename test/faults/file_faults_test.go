package faults_test

import (
	"errors"
	"io/fs"
	"os"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/sovira/vodstore/internal/model/cluster"
)

// exchangeInodes replaces each file of a running node with an identical copy, as rsync does. That impairs no node.
func exchangeInodes(n *injection) (err error) {
	for _, process := range n.claim(cluster.RoleStorage, 1) {
		temporaryPath := process.DataDirectory + ".exchanged"
		for key, path := range listCopyFiles(process) {
			if strings.HasSuffix(key, ".tmp") {
				continue
			}
			if failure := exchangeInode(path, temporaryPath); !errors.Is(failure, fs.ErrNotExist) {
				err = errors.Join(err, failure)
			}
		}
	}
	return err
}

// exchangeInode returns fs.ErrNotExist if the node has deleted path, which a rename would undo.
func exchangeInode(path, temporaryPath string) error {
	data, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	if err := os.WriteFile(temporaryPath, data, 0o600); err != nil {
		return err
	}
	return errors.Join(unix.Renameat2(unix.AT_FDCWD, temporaryPath, unix.AT_FDCWD, path, unix.RENAME_EXCHANGE), os.Remove(temporaryPath))
}

// emptyFlash removes the files on the flash of a running node, whatever other fault it has.
func emptyFlash(n *injection) (err error) {
	n.mountMutex.RLock()
	defer n.mountMutex.RUnlock()
	name := chooseOne(n.random, n.cluster.ListNames(cluster.RoleStorage))
	for _, path := range listFlashFiles(n.cluster.GetProcess(name)) {
		n.Targets, err = []string{name}, errors.Join(err, os.RemoveAll(path))
	}
	return err
}
