package spool

import (
	"errors"
	"fmt"
	"os"
	"syscall"

	"golang.org/x/sys/unix"
)

// Directory is the path of a spool directory.
type Directory string

// CreateFile returns an unlinked file, which a crash cannot leave behind.
func (d Directory) CreateFile() (*File, error) {
	file, err := os.CreateTemp(string(d), "spool-")
	if err != nil {
		return nil, err
	}
	if err := os.Remove(file.Name()); err != nil {
		file.Close()
		return nil, err
	}
	return &File{file: file}, nil
}

// GetAvailableBytes returns the free space of the directory's file system.
func (d Directory) GetAvailableBytes() (int64, error) {
	var status unix.Statfs_t
	if err := unix.Statfs(string(d), &status); err != nil {
		return 0, &os.PathError{Op: "statfs", Path: string(d), Err: err}
	}
	return int64(status.Bavail) * status.Bsize, nil
}

// CheckSpace returns an error unless size more bytes fit now. It reserves nothing, so a client
// cannot block others with bytes that it only declares.
func (d Directory) CheckSpace(size int64) error {
	availableBytes, err := d.GetAvailableBytes()
	if err == nil && size > availableBytes {
		return fmt.Errorf("it needs %d bytes, and --spool-dir has %d: %w", size, availableBytes, syscall.ENOSPC)
	}
	return err
}

// IsFull reports whether err means that a file cannot grow.
func IsFull(err error) bool {
	return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) || errors.Is(err, syscall.EFBIG)
}
