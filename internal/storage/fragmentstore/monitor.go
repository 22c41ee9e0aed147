package fragmentstore

import (
	"io"
	"path/filepath"
	"strings"
	"sync"
	"time"
)

// pendingCall is a file system call in progress.
type pendingCall struct {
	path   string // empty in an unused slot
	offset int64  // of the last byte that a read requests
	// age grows with the watchdog's ticks, so a pause of the process does not count.
	age, timeout time.Duration
	isAbandoned  bool
}

// callTracker holds the calls in progress on one disk.
type callTracker struct {
	mutex     sync.Mutex
	slots     []pendingCall
	freeSlots []int
}

func (t *callTracker) begin(path string, offset int64, timeout time.Duration) (slot int) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if last := len(t.freeSlots) - 1; last >= 0 {
		slot, t.freeSlots = t.freeSlots[last], t.freeSlots[:last]
	} else {
		slot, t.slots = len(t.slots), append(t.slots, pendingCall{})
	}
	t.slots[slot] = pendingCall{path: path, offset: offset, timeout: timeout}
	return slot
}

func (t *callTracker) end(slot int) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.slots[slot], t.freeSlots = pendingCall{}, append(t.freeSlots, slot)
}

// forEachCall visits the calls that have not been abandoned.
func (t *callTracker) forEachCall(visit func(*pendingCall)) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for index := range t.slots {
		if call := &t.slots[index]; call.path != "" && !call.isAbandoned {
			visit(call)
		}
	}
}

// monitoredFileSystem registers every call that can block with the callTracker of its disk.
type monitoredFileSystem struct {
	FileSystem
	store *Store
}

// findDisk returns the disk whose data directory is the longest prefix of path, or nil.
func (m monitoredFileSystem) findDisk(path string) (found *disk) {
	for _, disk := range m.store.disks {
		rest, isPrefix := strings.CutPrefix(path, disk.root)
		if isPrefix && (rest == "" || rest[0] == filepath.Separator) && (found == nil || len(disk.root) > len(found.root)) {
			found = disk
		}
	}
	return found
}

func (m monitoredFileSystem) beginCall(path string, timeout time.Duration) (end func()) {
	disk := m.findDisk(path)
	if disk == nil {
		return func() {}
	}
	slot := disk.calls.begin(path, 0, timeout)
	return func() { disk.calls.end(slot) }
}

func (m monitoredFileSystem) openFile(path string, timeout time.Duration, open func(string) (File, error)) (File, error) {
	defer m.beginCall(path, timeout)()
	file, err := open(path)
	if disk := m.findDisk(path); err == nil && disk != nil {
		file = &monitoredFile{file, disk, path}
	}
	return file, err
}

func (m monitoredFileSystem) Create(path string) (File, error) {
	return m.openFile(path, hungWriteTimeout, m.FileSystem.Create)
}

func (m monitoredFileSystem) Open(path string) (File, error) {
	return m.openFile(path, hungReadTimeout, m.FileSystem.Open)
}

func (m monitoredFileSystem) OpenForWriting(path string) (File, error) {
	return m.openFile(path, hungWriteTimeout, m.FileSystem.OpenForWriting)
}

func (m monitoredFileSystem) Rename(oldPath, newPath string) error {
	defer m.beginCall(newPath, hungWriteTimeout)()
	return m.FileSystem.Rename(oldPath, newPath)
}

func (m monitoredFileSystem) Remove(path string) error {
	defer m.beginCall(path, hungWriteTimeout)()
	return m.FileSystem.Remove(path)
}

func (m monitoredFileSystem) MakeDirectory(path string) error {
	defer m.beginCall(path, hungWriteTimeout)()
	return m.FileSystem.MakeDirectory(path)
}

func (m monitoredFileSystem) SyncDirectory(path string) error {
	defer m.beginCall(path, hungWriteTimeout)()
	return m.FileSystem.SyncDirectory(path)
}

// ListDirectory counts each entry as progress, because a large directory takes minutes on a busy disk.
func (m monitoredFileSystem) ListDirectory(path string, visit func(name string)) error {
	end := m.beginCall(path, hungReadTimeout)
	defer func() { end() }()
	return m.FileSystem.ListDirectory(path, func(name string) {
		end()
		visit(name)
		end = m.beginCall(path, hungReadTimeout)
	})
}

func (m monitoredFileSystem) GetSpace(path string) (totalBytes, freeBytes int64, err error) {
	defer m.beginCall(path, hungReadTimeout)()
	return m.FileSystem.GetSpace(path)
}

func (m monitoredFileSystem) IsMountPoint(path string) (bool, error) {
	defer m.beginCall(path, hungReadTimeout)()
	return m.FileSystem.IsMountPoint(path)
}

func (m monitoredFileSystem) GetBindRoot(path string) (string, error) {
	defer m.beginCall(path, hungReadTimeout)()
	return m.FileSystem.GetBindRoot(path)
}

func (m monitoredFileSystem) LockDirectory(path string) (io.Closer, error) {
	defer m.beginCall(path, hungReadTimeout)()
	return m.FileSystem.LockDirectory(path)
}

type monitoredFile struct {
	File
	disk *disk
	path string
}

func (f *monitoredFile) ReadAt(destination []byte, offset int64) (int, error) {
	defer f.disk.calls.end(f.disk.calls.begin(f.path, offset+int64(max(0, len(destination)-1)), hungReadTimeout))
	return f.File.ReadAt(destination, offset)
}

func (f *monitoredFile) ReadVectorAt(destinations [][]byte, offset int64) error {
	defer f.disk.calls.end(f.disk.calls.begin(f.path, offset+countBytes(destinations)-1, hungReadTimeout))
	return f.File.ReadVectorAt(destinations, offset)
}

func (f *monitoredFile) ReadDirect(destinations [][]byte, offset int64) (fill func()) {
	defer f.disk.calls.end(f.disk.calls.begin(f.path, offset+countBytes(destinations)-1, hungReadTimeout))
	return f.File.ReadDirect(destinations, offset)
}

func (f *monitoredFile) WriteAt(data []byte, offset int64) (int, error) {
	defer f.disk.calls.end(f.disk.calls.begin(f.path, 0, hungWriteTimeout))
	return f.File.WriteAt(data, offset)
}

func (f *monitoredFile) Sync() error {
	defer f.disk.calls.end(f.disk.calls.begin(f.path, 0, hungWriteTimeout))
	return f.File.Sync()
}

func (f *monitoredFile) IsCurrent(size int64) bool {
	defer f.disk.calls.end(f.disk.calls.begin(f.path, 0, hungReadTimeout))
	return f.File.IsCurrent(size)
}

func (f *monitoredFile) StartWriteback(offset, length int64) {
	defer f.disk.calls.end(f.disk.calls.begin(f.path, 0, hungWriteTimeout))
	f.File.StartWriteback(offset, length)
}
