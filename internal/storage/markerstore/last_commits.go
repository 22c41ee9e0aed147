package markerstore

import (
	"context"
	"encoding/binary"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"sync"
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
	commitSlotBytes, commitFieldBytes = 32, 16
	// commitsReadTimeout limits the wait for a hung disk.
	commitsReadTimeout = time.Second
)

// lastCommits has the latest commit of each shard since the node's start. Each sync of a log adds them to that disk's file.
type lastCommits struct {
	mutex  sync.Mutex
	shards []control.Commit
}

func (l *lastCommits) add(shardIndex int, commit control.Commit) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.shards[shardIndex] = selectLaterCommit(l.shards[shardIndex], commit)
}

func (l *lastCommits) list() []control.Commit {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return slices.Clone(l.shards)
}

func mergeCommits(target, other []control.Commit) {
	for index := range target {
		target[index] = selectLaterCommit(target[index], other[index])
	}
}

// addCommit records the commit of request, whose markers are of one video.
func (s *Store) addCommit(request *control.WriteMarkersRequest, incarnation uint64) {
	// Another incarnation than the node's may be that of a backup which was restored elsewhere.
	if request.Revision != nil && request.Incarnation != nil && *request.Incarnation == incarnation && len(request.Markers) > 0 && s.config.ShardCount > 0 {
		s.commits.add(kv.GetShardIndex(request.Markers[0].VideoID, s.config.ShardCount), control.Commit{Incarnation: incarnation, Revision: *request.Revision})
	}
}

// RecordCommit implements control.RecordCommit.
func (s *Store) RecordCommit(ctx context.Context, commit *control.Commit) (*control.Empty, error) {
	if commit.Incarnation != s.config.GetIncarnation() {
		return nil, control.ErrStaleFence
	}
	s.commits.add(0, *commit)
	states := s.config.GetDiskStates()
	if !slices.ContainsFunc(states, acceptsMarkers) {
		return nil, errNoWritableDisk
	}
	for diskIndex, state := range states {
		var saveErr error
		if !acceptsMarkers(state) {
			continue
		} else if err := s.config.ScheduleSync(ctx, diskIndex, func() { saveErr = s.saveCommits(diskIndex) }); err != nil || saveErr != nil {
			return nil, errors.Join(err, saveErr)
		}
	}
	return &control.Empty{}, nil
}

// GetLastCommits needs no open disks. It omits one that is hung.
func (s *Store) GetLastCommits() []control.Commit {
	results, commits := make(chan []control.Commit, len(s.logs)), s.commits.list()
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
func (s *Store) readCommits(diskIndex int) (commits []control.Commit, fileExists bool) {
	content, err := os.ReadFile(filepath.Join(s.config.Directories[diskIndex], commitsFileName))
	commits = make([]control.Commit, s.config.ShardCount)
	for index := range min(len(commits), len(content)/commitSlotBytes) {
		if slot := content[index*commitSlotBytes:]; binary.LittleEndian.Uint64(slot[commitFieldBytes:]) == s.hashCommit(slot[:commitFieldBytes]) {
			commits[index] = control.Commit{Incarnation: binary.LittleEndian.Uint64(slot), Revision: int64(binary.LittleEndian.Uint64(slot[8:]))}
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
	if mergeCommits(commits, stored); slices.Equal(commits, stored) {
		return nil
	}
	content := make([]byte, len(commits)*commitSlotBytes)
	for index, commit := range commits {
		slot := content[index*commitSlotBytes:]
		binary.LittleEndian.PutUint64(slot, commit.Incarnation)
		binary.LittleEndian.PutUint64(slot[8:], uint64(commit.Revision))
		binary.LittleEndian.PutUint64(slot[commitFieldBytes:], s.hashCommit(slot[:commitFieldBytes]))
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
