package fragmentstore

import (
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/gofrs/flock"
	"golang.org/x/sys/unix"

	"github.com/sovira/vodstore/internal/platform/nonblock"
)

// FileSystem is what the store needs of the operating system. File content is durable after
// File.Sync; a creation, rename or removal is durable after SyncDirectory on its directory.
type FileSystem interface {
	// Create opens an empty file for writing.
	Create(path string) (File, error)
	// Open opens a file for reading.
	Open(path string) (File, error)
	// OpenForWriting opens an existing file, and keeps its content.
	OpenForWriting(path string) (File, error)
	Rename(oldPath, newPath string) error
	Remove(path string) error
	// MakeDirectory creates one directory, or returns fs.ErrExist.
	MakeDirectory(path string) error
	SyncDirectory(path string) error
	// ListDirectory calls visit with the name of each entry.
	ListDirectory(path string, visit func(name string)) error
	GetSpace(path string) (totalBytes, freeBytes int64, err error)
	// IsMountPoint reports whether path is on another file system than its parent.
	IsMountPoint(path string) (bool, error)
	// GetBindRoot returns the BindRoot of cluster.DataDirectory for a canonical path.
	GetBindRoot(mountPoint string) (string, error)
	// LockDirectory excludes other users of the directory until the result is closed.
	LockDirectory(path string) (io.Closer, error)
}

// File is an open file. Its methods may be called concurrently.
type File interface {
	io.ReaderAt
	io.WriterAt
	io.Closer
	Sync() error
	Size() (int64, error)
	// ReadVectorAt fills destinations with consecutive bytes, in one request to the disk.
	ReadVectorAt(destinations [][]byte, offset int64) error
	// ReadDirect is ReadVectorAt without the page cache. It returns nil after any failure. Otherwise
	// the caller must call fill once, which copies the bytes to destinations and needs neither the disk nor the file.
	ReadDirect(destinations [][]byte, offset int64) (fill func())
	// IsCurrent reports whether the path that was opened still names this file, with this size.
	IsCurrent(size int64) bool
	// ReadCached fills destination and returns true if that needs no disk access.
	ReadCached(destination []byte, offset int64) bool
	// GetDescriptor returns -1 if the operating system does not have the file.
	GetDescriptor() int
	// StartWriteback advises the system to start writing a range to the disk.
	StartWriteback(offset, length int64)
	// Evict advises the system to free the cached pages of a range that it has written to the disk.
	Evict(offset, length int64)
}

// OSFileSystem is the real FileSystem.
type OSFileSystem struct{}

// readFlags avoid the write of the access time, which costs a seek for each cold file.
const readFlags = unix.O_RDONLY | unix.O_NOATIME

// listingBatchSize names take about one block of a directory, so a listing can pause after few seeks.
const listingBatchSize = 32

type osFile struct {
	*os.File
	descriptor int
}

// openFile avoids os.OpenFile, which spends five more system calls on offering the file to the poller.
func openFile(path string, flags int) (File, error) {
	for {
		descriptor, err := unix.Open(path, flags|unix.O_CLOEXEC, 0o600)
		switch {
		case err == nil:
			return &osFile{File: os.NewFile(uintptr(descriptor), path), descriptor: descriptor}, nil
		case errors.Is(err, unix.EPERM) && flags&unix.O_NOATIME != 0:
			flags &^= unix.O_NOATIME // Only the owner may use it, and a restored file must not count as damaged.
		case !errors.Is(err, unix.EINTR):
			return nil, &os.PathError{Op: "open", Path: path, Err: err}
		}
	}
}

func (f *osFile) GetDescriptor() int { return f.descriptor }

func (f *osFile) Size() (int64, error) { return f.Seek(0, io.SeekEnd) }

func (f *osFile) IsCurrent(size int64) bool {
	var opened, named unix.Stat_t
	return unix.Fstat(f.descriptor, &opened) == nil && unix.Stat(f.Name(), &named) == nil &&
		named.Dev == opened.Dev && named.Ino == opened.Ino && named.Size == size
}

func (f *osFile) ReadVectorAt(destinations [][]byte, offset int64) error {
	count, _ := unix.Preadv(f.descriptor, destinations, offset) // ReadAt continues a short read, and reports errors.
	for _, destination := range destinations {
		filled := max(0, min(count, len(destination)))
		if _, err := f.ReadAt(destination[filled:], offset+int64(filled)); err != nil {
			return err
		}
		count, offset = count-filled, offset+int64(len(destination))
	}
	return nil
}

func (f *osFile) ReadCached(destination []byte, offset int64) bool {
	return nonblock.ReadCached(f.descriptor, destination, offset)
}

func (f *osFile) StartWriteback(offset, length int64) {
	_ = unix.SyncFileRange(f.descriptor, offset, length, unix.SYNC_FILE_RANGE_WRITE) // Sync reports write errors.
}

func (f *osFile) Evict(offset, length int64) {
	_ = unix.Fadvise(f.descriptor, offset, length, unix.FADV_DONTNEED) // It fails only for a pipe.
}

func (OSFileSystem) Create(path string) (File, error) {
	return openFile(path, unix.O_WRONLY|unix.O_CREAT|unix.O_TRUNC)
}

func (OSFileSystem) OpenForWriting(path string) (File, error) { return openFile(path, unix.O_WRONLY) }

// Open turns read-ahead off, as ReadCached requires. Each read names a whole block.
func (OSFileSystem) Open(path string) (File, error) {
	file, err := openFile(path, readFlags)
	if err == nil {
		_ = unix.Fadvise(file.(*osFile).descriptor, 0, 0, unix.FADV_RANDOM) // It fails only for a pipe.
	}
	return file, err
}

func (OSFileSystem) Rename(oldPath, newPath string) error { return os.Rename(oldPath, newPath) }
func (OSFileSystem) Remove(path string) error             { return os.Remove(path) }
func (OSFileSystem) MakeDirectory(path string) error      { return os.Mkdir(path, 0o700) }

func (OSFileSystem) SyncDirectory(path string) error {
	directory, err := openFile(path, unix.O_RDONLY|unix.O_DIRECTORY)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}

func (OSFileSystem) ListDirectory(path string, visit func(name string)) error {
	directory, err := os.Open(path)
	if err != nil {
		return err
	}
	defer directory.Close()
	for {
		names, err := directory.Readdirnames(listingBatchSize)
		for _, name := range names {
			visit(name)
		}
		if errors.Is(err, io.EOF) {
			return nil
		}
		if err != nil {
			return err
		}
	}
}

func (OSFileSystem) GetSpace(path string) (totalBytes, freeBytes int64, err error) {
	var status unix.Statfs_t
	if err := unix.Statfs(path, &status); err != nil {
		return 0, 0, &os.PathError{Op: "statfs", Path: path, Err: err}
	}
	blockSize := uint64(status.Bsize)
	return int64(status.Blocks * blockSize), int64(status.Bavail * blockSize), nil
}

func (OSFileSystem) IsMountPoint(path string) (bool, error) {
	var own, parent unix.Stat_t
	if err := errors.Join(unix.Stat(path, &own), unix.Stat(path+"/..", &parent)); err != nil {
		return false, &os.PathError{Op: "stat", Path: path, Err: err}
	}
	return own.Dev != parent.Dev, nil
}

// LockDirectory locks the directory itself, which also works on a read-only disk.
func (OSFileSystem) LockDirectory(path string) (io.Closer, error) {
	lock := flock.New(path, flock.SetFlag(os.O_RDONLY))
	locked, err := lock.TryLock()
	if err == nil && !locked {
		err = fmt.Errorf("%w: %s", ErrLocked, path)
	}
	return lock, err
}
