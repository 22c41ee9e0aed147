package rangecache

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/gofrs/flock"
	"github.com/google/renameio/v2"
	"github.com/zeebo/xxh3"
	"golang.org/x/sys/unix"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/platform/buffer"
)

const (
	// With 650 GB, a piece then counts as at least 1 MB, which is a minute of audio.
	flashGranuleCount, flashPiecesPerGranule = 8192, 64
	// minFileBytes is the space that a file system allocates to any file.
	minFileBytes = 4096
	// formatDirectoryName contains the format version.
	formatDirectoryName = "vodstore-flash-v1"
	stateFileName       = "state"
)

// ErrNotCached means that part of a range is not in the cache.
var ErrNotCached = errors.New("range is not cached")

// Flash is a cache in one directory. Nothing is synced: a file that fails its checksums is evicted.
// It is safe for concurrent use.
type Flash struct {
	*policy[fileNumber]
	directory string
	lock      *flock.Flock
	// evicted holds the files that await their removal. It is guarded by the policy's mutex.
	evicted []flashFile

	budgetMutex sync.Mutex
	budget      writeBudget
}

// OpenFlash locks and indexes a directory. A capacityBytes of 0, or above the space available to it, selects 90% of
// that space. It removes the files of the copies that isEvicted selects, also if it then fails to write.
func OpenFlash(root string, capacityBytes int64, isEvicted func(video.CopyKey) bool) (*Flash, error) {
	f := &Flash{directory: filepath.Join(root, formatDirectoryName)}
	if err := os.MkdirAll(f.directory, 0o700); err != nil {
		return nil, err
	}
	f.lock = flock.New(f.directory, flock.SetFlag(os.O_RDONLY))
	if isLocked, err := f.lock.TryLock(); !isLocked {
		return nil, cmp.Or(err, fmt.Errorf("flash directory %s is in use", root))
	}
	if err := f.loadFiles(capacityBytes, isEvicted); err != nil {
		return nil, errors.Join(err, f.Close())
	}
	return f, nil
}

// Close unlocks the directory.
func (f *Flash) Close() error { return f.lock.Close() }

func (f *Flash) loadFiles(capacityBytes int64, isEvicted func(video.CopyKey) bool) error {
	var space unix.Statfs_t
	entries, err := os.ReadDir(f.directory)
	if err = errors.Join(err, unix.Statfs(f.directory, &space)); err != nil {
		return err
	}
	var files []flashFile
	var foundBytes int64
	for _, entry := range entries {
		if file, valid := parseFileName(entry.Name()); valid {
			files, foundBytes = append(files, file), foundBytes+file.getLength()
		}
	}
	availableBytes := int64(space.Bavail*uint64(space.Bsize)) + foundBytes
	if capacityBytes == 0 || capacityBytes > availableBytes {
		capacityBytes = availableBytes / 10 * 9
	}
	f.policy = newPolicy(capacityBytes, flashGranuleCount, minFileBytes, flashPiecesPerGranule, func(file flashFile) { f.evicted = append(f.evicted, file) })
	f.loadState()
	for _, file := range files {
		f.insertPiece(file)
	}
	var droppedBytes int64
	for _, file := range f.evicted {
		droppedBytes += file.getLength()
	}
	// Earlier writes never keep the cache from filling its free space, or from replacing what a smaller capacity has dropped.
	keptBytes := foundBytes - droppedBytes
	f.budget.limitSpentBytes(keptBytes - droppedBytes)
	f.RemoveCopies(isEvicted)
	return errors.Join(f.RemoveEvictedFiles(), f.SaveState())
}

// IsEmptied reports whether the directory has been emptied or replaced since OpenFlash, which writes the state file.
func (f *Flash) IsEmptied() bool {
	_, err := os.Stat(filepath.Join(f.directory, stateFileName))
	return errors.Is(err, os.ErrNotExist)
}

func (f *Flash) getPath(file flashFile) string {
	return filepath.Join(f.directory, formatFileName(file))
}

// Offer copies what is worth caching of consecutive blocks that have been read from a disk. It
// performs no I/O, and returns a function that writes byteCount bytes, or nil.
func (f *Flash) Offer(key video.CopyKey, offset int64, blocks ...[]byte) (write func() error, byteCount int) {
	f.budgetMutex.Lock()
	selected := f.budget.selectWrites(f.policy, coverBlocks(key, offset, blocks), time.Now())
	f.budgetMutex.Unlock()
	if len(selected) == 0 {
		return nil, 0
	}
	contents := make([][]byte, len(selected))
	for index, missing := range selected {
		contents[index] = encodePages(missing, missing.copyFrom(offset, blocks))
		byteCount += len(contents[index])
	}
	return func() error {
		for index, missing := range selected {
			file := flashFile{missing, fileNumber(rand.Uint32())}
			if err := os.WriteFile(f.getPath(file), contents[index], 0o600); err != nil {
				return errors.Join(err, os.RemoveAll(f.getPath(file)))
			}
			f.insertPiece(file)
		}
		return f.RemoveEvictedFiles()
	}, byteCount
}

// GetCapacityBytes returns the configured or selected capacity.
func (f *Flash) GetCapacityBytes() int64 { return f.capacityBytes }

// Read returns a verified range. After any error but ErrNotCached, the copy is no longer cached.
func (f *Flash) Read(key video.CopyKey, offset int64, length int) (*buffer.Buffer, error) {
	requested, files := newExtent(key, offset, length), []flashFile(nil)
	if f.visitPrefix(requested, func(file flashFile) { files = append(files, file) }) < max(length, 1) {
		return nil, ErrNotCached
	}
	data := buffer.Get(length)
	for _, file := range files {
		opened, err := os.Open(f.getPath(file))
		if err == nil {
			err = errors.Join(readPages(opened, file.extent, requested, data.Bytes()), opened.Close())
		}
		if err != nil {
			data.Release()
			f.RemoveCopies(func(cached video.CopyKey) bool { return cached == key })
			return nil, err
		}
	}
	return data, nil
}

// RemoveEvictedFiles frees the space of evicted ranges.
func (f *Flash) RemoveEvictedFiles() (err error) {
	f.mutex.Lock()
	evicted := f.evicted
	f.evicted = nil
	f.mutex.Unlock()
	for _, file := range evicted {
		err = cmp.Or(err, os.RemoveAll(f.getPath(file)))
	}
	return err
}

// stateHeader starts the state file. The counters and a checksum of both follow it.
type stateHeader struct {
	GranuleBytes int64
	Budget       writeBudget
}

// SaveState stores the request counts and the write budget for the next OpenFlash.
func (f *Flash) SaveState() error {
	f.budgetMutex.Lock()
	header := stateHeader{f.granuleBytes, f.budget}
	f.budgetMutex.Unlock()
	f.mutex.Lock()
	counts := slices.Clone(f.counts)
	f.mutex.Unlock()
	var state bytes.Buffer
	if err := errors.Join(binary.Write(&state, binary.LittleEndian, header), binary.Write(&state, binary.LittleEndian, counts)); err != nil {
		return err
	}
	return renameio.WriteFile(filepath.Join(f.directory, stateFileName), binary.LittleEndian.AppendUint64(state.Bytes(), xxh3.Hash(state.Bytes())), 0o600)
}

// loadState ignores a state that is missing or damaged, and the counts of another granule size.
func (f *Flash) loadState() {
	var header stateHeader
	state, _ := os.ReadFile(filepath.Join(f.directory, stateFileName))
	end := len(state) - checksumBytes
	headerBytes, err := binary.Decode(state, binary.LittleEndian, &header)
	if err != nil || end != headerBytes+binary.Size(f.counts) || binary.LittleEndian.Uint64(state[end:]) != xxh3.Hash(state[:end]) {
		return
	}
	if f.budget = header.Budget; header.GranuleBytes == f.granuleBytes {
		_, _ = binary.Decode(state[headerBytes:], binary.LittleEndian, f.counts) // The size has been checked.
	}
}
