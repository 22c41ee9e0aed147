package markerlog

import (
	"os"

	"golang.org/x/sys/unix"
)

const reserveBytes = 1 << 20

// ReserveSpace gives an existing log the reserve that Append maintains, and that a log of v0.6.0 lacks.
func (l *Log) ReserveSpace() {
	if file, err := os.OpenFile(l.path, os.O_WRONLY, 0); err == nil {
		defer file.Close()
		allocateReserve(file)
	}
}

// reserveSpace keeps at least half of reserveBytes allocated beyond the end of file. Files are deleted only
// after their removal markers are stored, so a disk that another program has filled could otherwise never be emptied.
func reserveSpace(file *os.File) {
	var status unix.Stat_t
	if unix.Fstat(int(file.Fd()), &status) == nil && status.Blocks*512 < status.Size+reserveBytes/2 {
		allocateReserve(file)
	}
}

// allocateReserve disregards st_blocks. After a large write, that includes blocks which XFS releases when the file is closed.
func allocateReserve(file *os.File) {
	var status unix.Stat_t
	if unix.Fstat(int(file.Fd()), &status) == nil {
		_ = unix.Fallocate(int(file.Fd()), unix.FALLOC_FL_KEEP_SIZE, status.Size, reserveBytes) // Appends work without it.
	}
}
