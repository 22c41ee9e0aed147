// Package faultfs is an in-memory fragmentstore.FileSystem for tests. It injects errors, and it
// tracks what has been synced, so that it can produce the state after a power loss.
package faultfs

import (
	"errors"
	"io"
	"io/fs"
	"maps"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"github.com/sovira/vodstore/internal/storage/fragmentstore"
)

// ErrSkip, returned by a Hook, makes the call report success without any effect.
var ErrSkip = errors.New("skip the call")

// Hook runs before each call, with no lock held. call is the name of the method. An error fails
// the call.
type Hook func(call, path string) error

// CrashMode says which unsynced changes survive a crash.
type CrashMode int

// The crash modes.
const (
	LoseEverything CrashMode = iota // a power loss before any writeback
	LoseContent                     // a power loss after directories, but not files, were written back
	LoseNothing                     // a killed process: unsynced changes remain, and remain unsynced
)

type inode struct {
	content, syncedContent []byte
	entries, syncedEntries map[string]*inode // nil for a regular file
}

func newDirectory() *inode {
	return &inode{entries: map[string]*inode{}, syncedEntries: map[string]*inode{}}
}

// FileSystem is safe for concurrent use. Its paths are absolute.
type FileSystem struct {
	mutex         sync.Mutex
	root          *inode
	hook          Hook
	freeBytes     int64
	openFileCount int
}

// TotalBytes is the size that a FileSystem reports.
const TotalBytes = 1 << 30

// New returns a file system with an empty root directory.
func New() *FileSystem { return &FileSystem{root: newDirectory(), freeBytes: TotalBytes} }

// SetHook replaces the hook; nil removes it.
func (f *FileSystem) SetHook(hook Hook) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.hook = hook
}

// SetFreeBytes sets the result of GetSpace.
func (f *FileSystem) SetFreeBytes(freeBytes int64) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.freeBytes = freeBytes
}

// CountOpenFiles returns the number of files that have not been closed.
func (f *FileSystem) CountOpenFiles() int {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.openFileCount
}

// Crash returns an independent file system with the state after a crash at this moment.
func (f *FileSystem) Crash(mode CrashMode) *FileSystem {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return &FileSystem{root: cloneInode(f.root, mode, map[*inode]*inode{}), freeBytes: f.freeBytes}
}

func cloneInode(original *inode, mode CrashMode, clones map[*inode]*inode) *inode {
	if clones[original] != nil {
		return clones[original]
	}
	cloneEntries := func(entries map[string]*inode) map[string]*inode {
		entries = maps.Clone(entries)
		for name, child := range entries {
			entries[name] = cloneInode(child, mode, clones)
		}
		return entries
	}
	state := *original
	switch mode {
	case LoseEverything:
		state.content, state.entries = state.syncedContent, state.syncedEntries
	case LoseContent:
		state.content, state.syncedEntries = state.syncedContent, state.entries
	case LoseNothing:
	}
	clones[original] = &inode{
		content: slices.Clone(state.content), syncedContent: state.syncedContent,
		entries: cloneEntries(state.entries), syncedEntries: cloneEntries(state.syncedEntries),
	}
	return clones[original]
}

// perform runs the hook, and then action with the mutex held.
func (f *FileSystem) perform(call, path string, action func() error) (err error) {
	f.mutex.Lock()
	hook := f.hook
	f.mutex.Unlock()
	if hook != nil {
		err = hook(call, path)
	}
	if err == nil {
		f.mutex.Lock()
		defer f.mutex.Unlock()
		err = action()
	}
	if err == nil || errors.Is(err, ErrSkip) {
		return nil
	}
	return &fs.PathError{Op: call, Path: path, Err: err}
}

// performOn is perform for a call that needs the inode at target.
func (f *FileSystem) performOn(call, path, target string, action func(*inode) error) error {
	return f.perform(call, path, func() error {
		current := f.root
		for name := range strings.FieldsFuncSeq(target, func(character rune) bool { return character == '/' }) {
			if current = current.entries[name]; current == nil {
				return fs.ErrNotExist
			}
		}
		return action(current)
	})
}

func (f *FileSystem) Create(path string) (opened fragmentstore.File, err error) {
	err = f.performOn("Create", path, filepath.Dir(path), func(parent *inode) error {
		parent.entries[filepath.Base(path)] = &inode{}
		f.openFileCount++
		opened = &file{f, parent.entries[filepath.Base(path)], path}
		return nil
	})
	return opened, err
}

func (f *FileSystem) Open(path string) (opened fragmentstore.File, err error) {
	err = f.performOn("Open", path, path, func(found *inode) error {
		f.openFileCount++
		opened = &file{f, found, path}
		return nil
	})
	return opened, err
}

func (f *FileSystem) OpenForWriting(path string) (fragmentstore.File, error) { return f.Open(path) }

// Rename supports only paths in one directory.
func (f *FileSystem) Rename(oldPath, newPath string) error {
	return f.performOn("Rename", newPath, filepath.Dir(oldPath), func(parent *inode) error {
		moved := parent.entries[filepath.Base(oldPath)]
		if moved == nil || filepath.Dir(oldPath) != filepath.Dir(newPath) {
			return fs.ErrNotExist
		}
		delete(parent.entries, filepath.Base(oldPath))
		parent.entries[filepath.Base(newPath)] = moved
		return nil
	})
}

func (f *FileSystem) Remove(path string) error {
	return f.performOn("Remove", path, filepath.Dir(path), func(parent *inode) error {
		if parent.entries[filepath.Base(path)] == nil {
			return fs.ErrNotExist
		}
		delete(parent.entries, filepath.Base(path))
		return nil
	})
}

func (f *FileSystem) MakeDirectory(path string) error {
	return f.performOn("MakeDirectory", path, filepath.Dir(path), func(parent *inode) error {
		if parent.entries[filepath.Base(path)] != nil {
			return fs.ErrExist
		}
		parent.entries[filepath.Base(path)] = newDirectory()
		return nil
	})
}

func (f *FileSystem) SyncDirectory(path string) error {
	return f.performOn("SyncDirectory", path, path, func(directory *inode) error {
		directory.syncedEntries = maps.Clone(directory.entries)
		return nil
	})
}

func (f *FileSystem) ListDirectory(path string, visit func(name string)) error {
	var names []string
	err := f.performOn("ListDirectory", path, path, func(directory *inode) error {
		names = slices.Sorted(maps.Keys(directory.entries))
		return nil
	})
	for _, name := range names {
		visit(name)
	}
	return err
}

func (f *FileSystem) GetSpace(path string) (totalBytes, freeBytes int64, err error) {
	err = f.performOn("GetSpace", path, path, func(*inode) error {
		freeBytes = f.freeBytes
		return nil
	})
	return TotalBytes, freeBytes, err
}

func (f *FileSystem) IsMountPoint(path string) (bool, error) {
	return false, f.performOn("IsMountPoint", path, path, func(*inode) error { return nil })
}

// GetBindRoot finds no bind mounts.
func (f *FileSystem) GetBindRoot(string) (string, error) { return "", nil }

// LockDirectory excludes nothing.
func (f *FileSystem) LockDirectory(path string) (io.Closer, error) {
	return io.NopCloser(nil), f.performOn("LockDirectory", path, path, func(*inode) error { return nil })
}

// EditFile changes a file's content in place, as a failing disk or another program would.
func (f *FileSystem) EditFile(path string, edit func(content []byte) []byte) error {
	return f.performOn("EditFile", path, path, func(edited *inode) error {
		edited.content = edit(edited.content)
		return nil
	})
}
