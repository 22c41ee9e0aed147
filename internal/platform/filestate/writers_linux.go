package filestate

import (
	"errors"
	"os"

	"golang.org/x/sys/unix"
)

// mayHaveWriter asks for a read lease, which the kernel refuses while a process has the file open for writing. It is
// false without the permission: for another user's file, or on a file system without leases.
func mayHaveWriter(file *os.File) bool {
	_, err := unix.FcntlInt(file.Fd(), unix.F_SETLEASE, unix.F_RDLCK)
	if err == nil {
		_, _ = unix.FcntlInt(file.Fd(), unix.F_SETLEASE, unix.F_UNLCK) // It fails only without a lease.
	}
	return errors.Is(err, unix.EAGAIN)
}
