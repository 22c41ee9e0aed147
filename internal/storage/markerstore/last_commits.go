package markerstore

import (
	"context"
	"encoding/binary"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/sovira/vodstore/internal/metadata/kv"
	"github.com/sovira/vodstore/internal/platform/fsync"
	"github.com/sovira/vodstore/internal/rpc/control"
)

const (
	commitsFileName = "commits"
	// A slot lies within one sector, so an interrupted overwrite leaves each slot valid.
	commitSlotBytes, commitFieldBytes, commitTimeOffset = 32, 16, 24
	// commitsReadTimeout limits the wait for a hung disk.
	commitsReadTimeout = time.Second
)

// storedCommit has the time of its arrival on this node's clock, or the zero time if an earlier release has stored it.
type storedCommit struct {
	control.Commit
	arrivedAt time.Time
}

// lastCommits has the latest commit of each shard since the node's start. Each sync of a log adds them to that disk's file.
type lastCommits struct {
	mutex        sync.Mutex
	shards       []control.Commit
	arrivalTimes map[int]time.Time // by shard
	// isUnsaved means that the files may lack a commit of ObserveCommit.
	isUnsaved atomic.Bool
}

func (l *lastCommits) add(shardIndex int, commit control.Commit) (isNew bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if shardIndex >= len(l.shards) || commit.Compare(l.shards[shardIndex]) <= 0 {
		return false
	} else if l.arrivalTimes == nil {
		l.arrivalTimes = map[int]time.Time{}
	}
	l.shards[shardIndex], l.arrivalTimes[shardIndex] = commit, time.Now()
	return true
}

func (l *lastCommits) list() (commits []storedCommit) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for shardIndex, commit := range l.shards {
		commits = append(commits, storedCommit{commit, l.arrivalTimes[shardIndex]})
	}
	return commits
}

// mergeCommits reports whether target has a commit that other lacks.
func mergeCommits(target, other []storedCommit) (isAhead bool) {
	for index := range target {
		order := target[index].Compare(other[index].Commit)
		if order < 0 {
			target[index] = other[index]
		}
		isAhead = isAhead || order > 0
	}
	return isAhead
}

// addCommit records the commit of request, whose markers are of one video.
func (s *Store) addCommit(request *control.WriteMarkersRequest, incarnation uint64) {
	// Another incarnation than the node's may be that of a backup which was restored elsewhere.
	if request.Revision != nil && request.Incarnation != nil && *request.Incarnation == incarnation && len(request.Markers) > 0 && s.config.ShardCount > 0 {
		s.commits.add(kv.GetShardIndex(request.Markers[0].VideoID, s.config.ShardCount), control.Commit{Incarnation: incarnation, Revision: *request.Revision})
	}
}

// ObserveCommit adds a commit of shard 0 that has no marker. SaveObservedCommit makes it durable.
func (s *Store) ObserveCommit(commit control.Commit) {
	if s.commits.add(0, commit) {
		s.commits.isUnsaved.Store(true)
	}
}

// SaveObservedCommit does nothing without a new commit. After a failure, the next commit or marker saves it.
func (s *Store) SaveObservedCommit(ctx context.Context) {
	if !s.commits.isUnsaved.Swap(false) {
		return
	} else if err := s.saveAllCommits(ctx); err != nil && ctx.Err() == nil {
		s.config.Logger.Warn("last commits not saved", "error", err)
	}
}

// RecordCommit implements control.RecordCommit.
func (s *Store) RecordCommit(ctx context.Context, commit *control.Commit) (*control.Empty, error) {
	if commit.Incarnation != s.config.GetIncarnation() {
		return nil, control.ErrStaleFence
	}
	s.commits.add(0, *commit)
	return &control.Empty{}, s.saveAllCommits(ctx)
}

func (s *Store) saveAllCommits(ctx context.Context) error {
	states := s.config.GetDiskStates()
	if !slices.ContainsFunc(states, acceptsMarkers) {
		return errNoWritableDisk
	}
	for diskIndex, state := range states {
		var saveErr error
		if !acceptsMarkers(state) {
			continue
		} else if err := s.config.ScheduleSync(ctx, diskIndex, func() { saveErr = s.saveCommits(diskIndex) }); err != nil || saveErr != nil {
			return errors.Join(err, saveErr)
		}
	}
	return nil
}

// GetLastCommits returns the fields of a control.LastCommits. It needs no open disks, and omits one that is hung.
func (s *Store) GetLastCommits() (commits []control.Commit, ages []time.Duration) {
	for _, stored := range s.readAllCommits() {
		var age time.Duration
		if !stored.arrivedAt.IsZero() {
			age = max(0, time.Since(stored.arrivedAt))
		}
		commits, ages = append(commits, stored.Commit), append(ages, age)
	}
	return commits, ages
}

func (s *Store) readAllCommits() []storedCommit {
	results, commits := make(chan []storedCommit, len(s.logs)), s.commits.list()
	for diskIndex := range s.logs {
		go func() {
			stored, _ := s.readCommits(diskIndex)
			results <- stored
		}()
	}
	timeout := time.After(commitsReadTimeout)
	for range s.logs {
		select {
		case stored := <-results:
			mergeCommits(commits, stored)
		case <-timeout:
			return commits
		}
	}
	return commits
}

func (s *Store) hashCommit(fields []byte) uint64 {
	return xxh3.HashSeed(fields, xxh3.HashString(s.config.ClusterID))
}

// readCommits returns the zero value for a slot that is absent, damaged or of another cluster.
func (s *Store) readCommits(diskIndex int) (commits []storedCommit, fileExists bool) {
	content, err := os.ReadFile(filepath.Join(s.config.Directories[diskIndex], commitsFileName))
	commits = make([]storedCommit, s.config.ShardCount)
	for index := range min(len(commits), len(content)/commitSlotBytes) {
		if slot := content[index*commitSlotBytes:]; binary.LittleEndian.Uint64(slot[commitFieldBytes:]) == s.hashCommit(slot[:commitFieldBytes]) {
			commits[index].Commit = control.Commit{Incarnation: binary.LittleEndian.Uint64(slot), Revision: int64(binary.LittleEndian.Uint64(slot[8:]))}
			if nanoseconds := int64(binary.LittleEndian.Uint64(slot[commitTimeOffset:])); nanoseconds > 0 {
				commits[index].arrivedAt = time.Unix(0, nanoseconds)
			}
		}
	}
	return commits, err == nil
}

// saveCommits overwrites the file in place, which also succeeds on a full disk.
func (s *Store) saveCommits(diskIndex int) error {
	s.commitFileLocks[diskIndex].Lock()
	defer s.commitFileLocks[diskIndex].Unlock()
	stored, fileExists := s.readCommits(diskIndex)
	commits := s.commits.list()
	if !mergeCommits(commits, stored) {
		return nil
	}
	content := make([]byte, len(commits)*commitSlotBytes)
	for index, commit := range commits {
		slot := content[index*commitSlotBytes:]
		binary.LittleEndian.PutUint64(slot, commit.Incarnation)
		binary.LittleEndian.PutUint64(slot[8:], uint64(commit.Revision))
		binary.LittleEndian.PutUint64(slot[commitFieldBytes:], s.hashCommit(slot[:commitFieldBytes]))
		if !commit.arrivedAt.IsZero() {
			binary.LittleEndian.PutUint64(slot[commitTimeOffset:], uint64(commit.arrivedAt.UnixNano()))
		}
	}
	directory := s.config.Directories[diskIndex]
	file, err := os.OpenFile(filepath.Join(directory, commitsFileName), os.O_WRONLY|os.O_CREATE|syscall.O_DSYNC, 0o600)
	if err != nil {
		return err
	}
	_, err = file.Write(content)
	if err = errors.Join(err, file.Close()); err != nil || fileExists {
		return err
	}
	return fsync.SyncPaths(directory)
}
