package fragmentstore

import "golang.org/x/sys/unix"

func (f *osFile) ReadCached(destination []byte, offset int64) bool {
	count, err := unix.Preadv2(f.descriptor, [][]byte{destination}, offset, unix.RWF_NOWAIT)
	return err == nil && count == len(destination)
}

func (f *osFile) StartWriteback(offset, length int64) {
	_ = unix.SyncFileRange(f.descriptor, offset, length, unix.SYNC_FILE_RANGE_WRITE) // Sync reports write errors.
}
