package nonblock

import (
	"os"
	"unsafe"

	"golang.org/x/sys/unix"
)

// ReadCached fills destination from a file, and reports whether all of it was in the page cache.
// The file must be advised POSIX_FADV_RANDOM, because starting read-ahead can wait for the disk.
// ReadCached always fails on a file system without RWF_NOWAIT.
func ReadCached(descriptor int, destination []byte, offset int64) bool {
	if len(destination) == 0 {
		return true
	}
	// RWF_NOWAIT alone is not enough: on a miss it submits a read, which can wait for the disk too.
	span, status := unix.CachestatRange{Off: uint64(offset), Len: uint64(len(destination))}, unix.Cachestat_t{}
	_, _, errno := unix.RawSyscall6(unix.SYS_CACHESTAT, uintptr(descriptor), uintptr(unsafe.Pointer(&span)), uintptr(unsafe.Pointer(&status)), 0, 0, 0)
	if errno != 0 || len(destination) > maxCallBytes { // Linux has cachestat since 6.5.
		count, err := unix.Preadv2(descriptor, [][]byte{destination}, offset, unix.RWF_NOWAIT)
		return err == nil && count == len(destination)
	}
	if pageSize := uint64(os.Getpagesize()); status.Cache <= (span.Off+span.Len-1)/pageSize-span.Off/pageSize {
		return false
	}
	vector := unix.Iovec{Base: &destination[0]}
	vector.SetLen(len(destination))
	count, _, errno := unix.RawSyscall6(unix.SYS_PREADV2, uintptr(descriptor), uintptr(unsafe.Pointer(&vector)), 1,
		uintptr(offset), uintptr(offset>>32), unix.RWF_NOWAIT)
	return errno == 0 && int(count) == len(destination)
}
