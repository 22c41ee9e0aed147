package faultfs

import (
	"io"
	"slices"
)

type file struct {
	fileSystem *FileSystem
	inode      *inode
	path       string
}

func (f *file) ReadAt(destination []byte, offset int64) (count int, err error) {
	err = f.fileSystem.perform("ReadAt", f.path, func() error {
		count = copy(destination, f.inode.content[min(int(offset), len(f.inode.content)):])
		return nil
	})
	if err == nil && count < len(destination) {
		err = io.EOF
	}
	return count, err
}

func (f *file) IsCurrent(int64) bool { return false }

func (f *file) GetDescriptor() int { return -1 }

// ReadCached reports a miss, so every read can be failed or delayed by the hook.
func (f *file) ReadCached([]byte, int64) bool { return false }

func (f *file) WriteAt(data []byte, offset int64) (count int, err error) {
	err = f.fileSystem.perform("WriteAt", f.path, func() error {
		f.inode.content = append(f.inode.content, make([]byte, max(0, int(offset)+len(data)-len(f.inode.content)))...)
		count = copy(f.inode.content[offset:], data)
		return nil
	})
	return count, err
}

func (f *file) StartWriteback(int64, int64) {}

func (f *file) Evict(int64, int64) {}

func (f *file) Sync() error {
	return f.fileSystem.perform("Sync", f.path, func() error {
		f.inode.syncedContent = slices.Clone(f.inode.content)
		return nil
	})
}

func (f *file) Size() (size int64, err error) {
	err = f.fileSystem.perform("Size", f.path, func() error {
		size = int64(len(f.inode.content))
		return nil
	})
	return size, err
}

func (f *file) Close() error {
	f.fileSystem.mutex.Lock()
	defer f.fileSystem.mutex.Unlock()
	f.fileSystem.openFileCount--
	return nil
}

func (f *file) ReadVectorAt(destinations [][]byte, offset int64) error {
	for _, destination := range destinations {
		if _, err := f.ReadAt(destination, offset); err != nil {
			return err
		}
		offset += int64(len(destination))
	}
	return nil
}

func (*file) ReadDirect([][]byte, int64) (fill func()) { return nil }
