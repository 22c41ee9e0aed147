package testcluster

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"golang.org/x/sys/unix"
)

// HangDisk makes every open of a file in a storage node's data directory block, by replacing the
// files with named pipes. resume restores the files that the node has not deleted, and ends those calls.
func HangDisk(dataDirectory string) (resume func() error, err error) {
	saved, err := os.MkdirTemp(filepath.Dir(dataDirectory), "hung-")
	if err != nil {
		return nil, err
	}
	copyPaths, _ := filepath.Glob(filepath.Join(dataDirectory, "copies", "*")) // The pattern is valid.
	paths := append(slices.DeleteFunc(copyPaths, func(path string) bool { return strings.HasSuffix(path, ".tmp") }), filepath.Join(dataDirectory, "storage.json"))
	pipePath := filepath.Join(saved, "pipe")
	err = unix.Mkfifo(pipePath, 0o600)
	for _, path := range paths {
		err = errors.Join(err, os.Link(pipePath, filepath.Join(saved, filepath.Base(path))))
	}
	exchangeFiles := func() (err error) {
		for _, path := range paths {
			failure := unix.Renameat2(unix.AT_FDCWD, filepath.Join(saved, filepath.Base(path)), unix.AT_FDCWD, path, unix.RENAME_EXCHANGE)
			if !errors.Is(failure, fs.ErrNotExist) {
				err = errors.Join(err, failure)
			}
		}
		return err
	}
	return func() error {
		// While the pipe has a writer, no open of it blocks.
		restoreErr := exchangeFiles()
		writer, err := os.OpenFile(pipePath, os.O_RDWR, 0)
		return errors.Join(restoreErr, err, os.RemoveAll(saved), writer.Close())
	}, errors.Join(err, exchangeFiles())
}
