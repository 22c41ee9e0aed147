package markerstore

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/sovira/vodstore/internal/rpc/control"
)

// videosPerGeneration bounds recentWrites to about 8 MB.
const videosPerGeneration = 1 << 15

// recentWrites has the last write of each video since completeSince, by the hash of its ID. It is only in
// memory, because a node can start only while the catalog answers. Its times are monotonic.
type recentWrites struct {
	mutex                       sync.Mutex
	current, previous           map[uint64]lastWrite
	completeSince, currentSince time.Time
	wasDrained                  bool
	undrainedAt                 time.Time // zero unless the node was drained, and no longer is
}

type lastWrite struct {
	commit control.Commit
	// unnumberedAt is the time before which a read may lack a write although its revision is higher, or zero.
	unnumberedAt time.Time
}

func (r *recentWrites) getWrite(hash uint64) lastWrite {
	if write, found := r.current[hash]; found {
		return write
	}
	return r.previous[hash]
}

// addRequest records the markers of request, which are of incarnation.
func (r *recentWrites) addRequest(request *control.WriteMarkersRequest, incarnation uint64) {
	if request.IsRepeated {
		return
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for index := range request.Markers {
		hash := xxh3.HashString(request.Markers[index].VideoID)
		write := r.getWrite(hash)
		if request.Revision == nil {
			write.unnumberedAt = time.Now()
		} else if commit := (control.Commit{Incarnation: incarnation, Revision: *request.Revision}); commit.Compare(write.commit) > 0 {
			write.commit = commit
			// A restart on old disks may have lost commits without markers, and then uses their revisions again.
			if restartedAt := time.Now().Add(-control.MinCatalogRestartTime); commit.Revision != 0 && restartedAt.After(write.unnumberedAt) {
				write.unnumberedAt = restartedAt
			}
		}
		if len(r.current) >= videosPerGeneration {
			r.previous, r.current, r.completeSince, r.currentSince = r.current, map[uint64]lastWrite{}, r.currentSince, time.Now()
		}
		r.current[hash] = write
	}
}

func selectLaterCommit(commits ...control.Commit) control.Commit {
	return slices.MaxFunc(commits, control.Commit.Compare)
}

// SetDrained must be called whenever the node learns its mode. Writers omit a drained node from its ranges.
func (s *Store) SetDrained(isDrained bool) {
	s.writes.mutex.Lock()
	defer s.writes.mutex.Unlock()
	if isDrained {
		s.writes.wasDrained, s.writes.undrainedAt = true, time.Time{}
	} else if s.writes.wasDrained && s.writes.undrainedAt.IsZero() {
		s.writes.undrainedAt = time.Now()
	}
}

// GetLastWrite implements control.GetLastWrite.
func (s *Store) GetLastWrite(_ context.Context, request *control.LastWriteRequest) (*control.LastWrite, error) {
	answer := &control.LastWrite{Commit: control.Commit{Incarnation: s.config.GetIncarnation()}, NewNodeCount: s.removals.countNewNodes(request.LastNodeID)}
	s.writes.mutex.Lock()
	defer s.writes.mutex.Unlock()
	write := s.writes.getWrite(xxh3.HashString(request.VideoID))
	answer.Commit, answer.WasDrained = selectLaterCommit(answer.Commit, write.commit), s.writes.wasDrained
	answer.CompleteAge = min(time.Since(s.writes.completeSince), time.Since(write.unnumberedAt))
	if !s.writes.undrainedAt.IsZero() {
		answer.UndrainAge = time.Since(s.writes.undrainedAt)
	}
	return answer, nil
}
