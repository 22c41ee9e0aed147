package nonblock

import (
	"io"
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
	present, err := hasAllPages(descriptor, offset, len(destination))
	if err != nil || present && len(destination) > maxCallBytes {
		count, err := unix.Preadv2(descriptor, [][]byte{destination}, offset, unix.RWF_NOWAIT)
		return err == nil && count == len(destination)
	}
	return present && readPresentPages(descriptor, destination, offset)
}

// hasAllPages counts pages that the disk is still filling as present. It fails before Linux 6.5.
func hasAllPages(descriptor int, offset int64, length int) (bool, error) {
	span, status := unix.CachestatRange{Off: uint64(offset), Len: uint64(length)}, unix.Cachestat_t{}
	_, _, errno := unix.RawSyscall6(unix.SYS_CACHESTAT, uintptr(descriptor), uintptr(unsafe.Pointer(&span)), uintptr(unsafe.Pointer(&status)), 0, 0, 0)
	if errno != 0 {
		return false, errno
	}
	pageSize := uint64(os.Getpagesize())
	return status.Cache > (span.Off+span.Len-1)/pageSize-span.Off/pageSize, nil
}

func readPresentPages(descriptor int, destination []byte, offset int64) bool {
	vector := unix.Iovec{Base: &destination[0]}
	vector.SetLen(len(destination))
	count, _, errno := unix.RawSyscall6(unix.SYS_PREADV2, uintptr(descriptor), uintptr(unsafe.Pointer(&vector)), 1,
		uintptr(offset), uintptr(offset>>32), unix.RWF_NOWAIT)
	return errno == 0 && int(count) == len(destination)
}

// IsCached reports whether a nonempty range of a file can be sent without waiting for the disk.
// It has the requirements of ReadCached, and always returns false before Linux 6.5.
func IsCached(descriptor int, offset int64, length int) bool {
	// The last byte is unreadable while another thread's read of the range is in progress.
	var last [1]byte
	present, _ := hasAllPages(descriptor, offset, length)
	return present && readPresentPages(descriptor, last[:], offset+int64(length)-1)
}

// SharedFile is an open file with a reference count.
type SharedFile interface {
	GetDescriptor() int
	Retain()
	Release()
}

// FileRange is a part of a file, which a Conn sends without copying it.
type FileRange struct {
	File   SharedFile
	Offset int64
	Length int
}

// sendTo advances the range by one call of sendfile. If the range has left the page cache, it
// makes a blocking call if mayBlock is set, and otherwise returns EAGAIN.
func (r *FileRange) sendTo(socket uintptr, mayBlock bool) error {
	descriptor, length := r.File.GetDescriptor(), min(r.Length, maxCallBytes)
	count, err := 0, error(unix.EAGAIN)
	if present, _ := hasAllPages(descriptor, r.Offset, length); present {
		sent, _, errno := unix.RawSyscall6(unix.SYS_SENDFILE, socket, uintptr(descriptor), uintptr(unsafe.Pointer(&r.Offset)), uintptr(length), 0, 0)
		if count, err = int(sent), nil; errno != 0 {
			err = errno
		}
	} else if mayBlock {
		count, err = unix.Sendfile(int(socket), descriptor, &r.Offset, length)
	}
	if err != nil {
		return err
	}
	if count == 0 {
		return io.ErrUnexpectedEOF
	}
	r.Length -= count
	return nil
}
