package simulator

import (
	"container/list"
	"math"
	"time"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/controller/planner"
	"github.com/sovira/vodstore/internal/format/erasure"
	"github.com/sovira/vodstore/internal/fragment/selection"
	"github.com/sovira/vodstore/internal/model"
	"github.com/sovira/vodstore/internal/model/cluster"
	"github.com/sovira/vodstore/internal/platform/buffer"
	"github.com/sovira/vodstore/internal/storage/diskqueue"
	"github.com/sovira/vodstore/internal/storage/fragmentstore"
	"github.com/sovira/vodstore/internal/storage/readahead"
)

// A gateway replaces its reads on a stopped server after suspicionDelay, and the controller plans
// without the server after pollTimeout.
const suspicionDelay, pollTimeout = 700 * time.Millisecond, 3 * time.Second

type server struct {
	queue       *diskqueue.Queue
	injection   cluster.Injection
	storedBytes int64
	stoppedAt   time.Time // zero while it runs
	windows     *readahead.Reader
	pending     list.List // of *access
}

// access is a request to a server, which withholds the result while it is stopped.
type access struct {
	readahead.Request
	onEnd     func(succeeded bool)
	operation *diskqueue.Operation // nil in a window
	server    *server
	element   *list.Element // nil once it has ended
}

func (s *simulation) newServer(injection api.Injection) *server {
	created := &server{queue: diskqueue.NewSimulated(&s.clock, s.random), injection: injection}
	created.queue.SetInjection(created.injection)
	created.windows = s.newWindows(created.queue)
	// These stand for the uploads, from which a server first fits its model.
	for index := range 256 {
		blockCount := 1 + index%blocksPerTransfer
		created.submit(&access{onEnd: func(bool) {}, Request: readahead.Request{
			Class: diskqueue.Upload, File: diskqueue.File{ID: s.random.Uint64()},
			Range: fragmentstore.Range{Length: blockCount * erasure.BlockSize(s.scenario.ComputeMeanSegmentBytes())},
		}})
	}
	return created
}

func (s *simulation) newWindows(queue *diskqueue.Queue) *readahead.Reader {
	var memoryBytes int64
	if s.scenario.HasPhysicalDisks() {
		_, memoryBytes = s.scenario.ComputeMemoryCaps()
	}
	return readahead.New(readahead.Config{
		CapacityBytes: memoryBytes, Queue: queue, Now: s.Now,
		ReadBlocks: func(blocks fragmentstore.Range, _ [][]byte) (diskqueue.Access, func(), error) {
			return diskqueue.Access{Bytes: blocks.Length}, nil, nil
		},
	})
}

func (s *server) isSilentFor(duration time.Duration, now time.Time) bool {
	return !s.stoppedAt.IsZero() && now.Sub(s.stoppedAt) >= duration
}

func (s *server) estimate(now time.Time) selection.Estimate {
	observed := selection.Server{ReceivedAt: now, Disconnected: s.isSilentFor(suspicionDelay, now), Feedback: s.queue.GetFeedback()}
	return observed.Estimate(now)
}

func (s *server) measureStatus() planner.ServerStatus {
	s.queue.Measure()
	s.windows.Maintain()
	statistics, windows := s.queue.GetStatistics(), s.windows.GetStatistics()
	return planner.ServerStatus{
		Service: statistics.Model.ComputeService(), Model: statistics.Model, DiskCount: len(statistics.Disks),
		Utilization: statistics.Utilization, BacklogSeconds: model.AverageBacklogs(statistics.Disks),
		BackgroundRate: statistics.BackgroundRate, StoredBytes: s.storedBytes, FreeBytes: math.MaxInt64,
		MemoryBytes: windows.HeldBytes + windows.FreeBytes, UnusedRatio: windows.UnusedRatio,
	}
}

func (s *server) submit(submitted *access) {
	submitted.server, submitted.element = s, s.pending.PushBack(submitted)
	switch {
	case !s.stoppedAt.IsZero():
	case submitted.ReaderID != 0:
		submitted.Request.Complete = func(block *buffer.Buffer, _ error) {
			block.Release()
			submitted.Complete()
		}
		s.windows.Submit(&submitted.Request)
	default:
		submitted.operation = &diskqueue.Operation{
			Task: submitted, Class: submitted.Class, File: submitted.File, Bytes: submitted.Length, Deadline: submitted.Deadline,
		}
		_ = s.queue.Submit(submitted.operation) // An operation that a full queue rejects times out.
	}
}

func (s *server) failPending() {
	for range s.pending.Len() {
		if front := s.pending.Front(); front != nil {
			failed := front.Value.(*access)
			failed.cancel(false)
			failed.onEnd(false)
		}
	}
}

func (a *access) cancel(keepsWindow bool) {
	if a.element == nil {
		return
	}
	if a.operation != nil {
		a.server.queue.Cancel(a.operation)
	} else {
		a.server.windows.Cancel(&a.Request, keepsWindow)
	}
	a.server.pending.Remove(a.element)
	a.element = nil
}

func (a *access) Execute() {}

func (a *access) Complete() {
	if a.element != nil && a.server.stoppedAt.IsZero() {
		a.cancel(true)
		a.onEnd(true)
	}
}
