package fragmentstore

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"maps"
	"math"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/model/cluster"
)

const (
	stateFileName      = "state.json"
	stateFormatVersion = 1
	// After a write of the state, the next waits a second for each copiesPerStateDelay damaged copies.
	copiesPerStateDelay = 1000
)

// nodeState is what a node must know at its next start. Each disk has all of it, because the disk that it
// describes may be read-only or unmounted.
type nodeState struct {
	FormatVersion int `json:"format_version"`
	// MountedDirectories has the results of ListDirectories that have a mount point.
	MountedDirectories map[string]cluster.DataDirectory `json:"mounted_directories"`
	DamagedCopies      []string                         `json:"damaged_copies"` // sorted keys
}

// stateFile is the nodeState that a disk is known to have in one session.
type stateFile struct {
	mutex       sync.Mutex
	saved       *nodeState // nil until the file has been read
	nextWriteAt time.Time
}

// readState returns the zero state unless the file is readable.
func (d *disk) readState() (state nodeState, err error) {
	file, err := d.store.config.FileSystem.Open(filepath.Join(d.root, stateFileName))
	if err != nil {
		return state, err
	}
	defer file.Close()
	if err := json.NewDecoder(io.NewSectionReader(file, 0, math.MaxInt64)).Decode(&state); err != nil || state.FormatVersion != stateFormatVersion {
		return nodeState{}, err
	}
	return state, nil
}

func (s *Store) buildState() *nodeState {
	state := &nodeState{FormatVersion: stateFormatVersion, MountedDirectories: s.ListDirectories()}
	maps.DeleteFunc(state.MountedDirectories, func(_ string, directory cluster.DataDirectory) bool { return directory.MountPoint == "" })
	s.mutex.RLock()
	keys := slices.AppendSeq(slices.Collect(maps.Keys(s.damaged)), maps.Keys(s.suspects))
	s.mutex.RUnlock()
	for _, key := range keys {
		state.DamagedCopies = append(state.DamagedCopies, key.String())
	}
	slices.Sort(state.DamagedCopies)
	state.DamagedCopies = slices.Compact(state.DamagedCopies)
	return state
}

// saveState writes the state if it has changed. Each probe calls it, and so repeats what is deferred or fails.
func (d *disk) saveState(session *diskSession) {
	file := &session.stateFile
	file.mutex.Lock()
	defer file.mutex.Unlock()
	if d.failure.Load() != nil || session.ctx.Err() != nil || time.Now().Before(file.nextWriteAt) {
		return
	}
	if file.saved == nil {
		saved, _ := d.readState() // Any content replaces a file that is absent or damaged.
		file.saved = &saved
	}
	state := d.store.buildState()
	file.nextWriteAt = time.Now().Add(time.Duration(len(state.DamagedCopies)/copiesPerStateDelay) * time.Second)
	if maps.Equal(state.MountedDirectories, file.saved.MountedDirectories) && slices.Equal(state.DamagedCopies, file.saved.DamagedCopies) {
		return
	}
	if d.markFailed(session, d.checkOwner()) == nil && d.recordFailure(d.writeState(state)) == nil {
		file.saved = state
	}
}

func (d *disk) writeState(state *nodeState) error {
	fileSystem, path := d.store.config.FileSystem, filepath.Join(d.root, stateFileName)
	content, _ := json.Marshal(state) // Strings and integers cannot fail.
	if err := writeSyncedFile(fileSystem, path+temporarySuffix, content); err != nil {
		return err
	}
	if err := fileSystem.Rename(path+temporarySuffix, path); err != nil {
		return err
	}
	return fileSystem.SyncDirectory(d.root)
}

// addSuspects selects the indexed ones among the damaged copies of state for VerifySuspects. They do not
// count as damaged yet, because a restart may have removed the cause, such as a wrong permission.
func (s *Store) addSuspects(state nodeState) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, text := range state.DamagedCopies {
		key, err := video.ParseCopyKey(text)
		if _, isIndexed := s.index.get(key); err == nil && isIndexed {
			s.suspects[key] = struct{}{}
		}
	}
}

// VerifySuspects verifies the copies of a disk that were damaged before this start. Call it periodically.
func (s *Store) VerifySuspects(ctx context.Context, diskIndex int, getScheduler func(video.CopyKey) Scheduler) {
	s.mutex.RLock()
	keys := slices.Collect(maps.Keys(s.suspects))
	s.mutex.RUnlock()
	for _, key := range keys {
		if index, _ := s.Locate(key); index != diskIndex || ctx.Err() != nil {
			continue
		}
		if _, err := s.Verify(key, getScheduler(key)); err == nil || errors.Is(err, ErrDamaged) || errors.Is(err, ErrNotFound) {
			s.mutex.Lock()
			delete(s.suspects, key)
			s.mutex.Unlock()
		}
	}
}
