package diskqueue

import (
	"slices"
	"time"

	"github.com/sovira/vodstore/internal/model"
	"github.com/sovira/vodstore/internal/platform/ring"
)

// maxSlowOperations take 1 MiB, and cover 5 minutes in which all reads of a hard disk are slow.
const maxSlowOperations = 1 << 15

// slowOperation has times relative to Queue.epoch.
type slowOperation struct {
	fileID                          uint64
	submittedAt, startedAt, endedAt time.Duration
}

// recordSlowOperation takes an operation that has ended, or with startedAt equal to endedAt one that was
// cancelled. It requires the mutex.
func (q *Queue) recordSlowOperation(operation *Operation, startedAt, endedAt time.Duration) {
	if operation.Class != Foreground || endedAt-operation.submittedAt < model.MinRecordedDelay {
		return
	} else if q.slowOperations == nil {
		q.slowOperations = ring.New[slowOperation](maxSlowOperations)
	}
	q.slowOperations.Add(slowOperation{operation.File.ID, operation.submittedAt, startedAt, endedAt})
}

// SlowOperations is a snapshot of the slow foreground operations, ended or not, by File.ID.
type SlowOperations struct {
	takenAt time.Duration
	byFile  map[uint64][]slowOperation
}

// GetSlowOperations holds up the queue only to copy its records.
func (q *Queue) GetSlowOperations() SlowOperations {
	q.mutex.Lock()
	now := q.getTime()
	var operations []slowOperation
	if q.slowOperations != nil {
		operations = slices.Clone(q.slowOperations.Values())
	}
	for _, device := range q.devices {
		for _, running := range device.running {
			operations = append(operations, slowOperation{running.File.ID, running.submittedAt, running.startedAt, now})
		}
		for _, waiting := range device.waiting[Foreground] {
			operations = append(operations, slowOperation{waiting.File.ID, waiting.submittedAt, now, now})
		}
	}
	q.mutex.Unlock()
	snapshot := SlowOperations{now, map[uint64][]slowOperation{}}
	for _, operation := range operations {
		snapshot.byFile[operation.fileID] = append(snapshot.byFile[operation.fileID], operation)
	}
	return snapshot
}

// FindLongest returns the times of the operation on file that overlaps most with the period that began age ago.
func (s SlowOperations) FindLongest(file File, age, duration time.Duration) (queueTime, serviceTime time.Duration) {
	start, longestOverlap := s.takenAt-age, time.Duration(0)
	for _, operation := range s.byFile[file.ID] {
		if overlap := min(operation.endedAt, start+duration) - max(operation.submittedAt, start); overlap > longestOverlap {
			longestOverlap, queueTime, serviceTime = overlap, operation.startedAt-operation.submittedAt, operation.endedAt-operation.startedAt
		}
	}
	return queueTime, serviceTime
}
