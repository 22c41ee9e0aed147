package storage

import (
	"time"

	"github.com/sovira/vodstore/internal/storage/diskqueue"
)

// maxAgeAdvance limits how far an old job's operations get ahead of a new one's.
const maxAgeAdvance = time.Minute

// jobPriority orders the disk operations of one copy or verification, here and on its sources.
// The jobs of a class are served oldest first, so that they finish one after another instead of all
// at the end: see journal/repair-rate.md.
type jobPriority struct {
	class     diskqueue.Class
	startedAt time.Time
	// isPreferred ranks a background job before all others, and isRestoration before those that are neither.
	isPreferred, isRestoration bool
}

func (p jobPriority) computeDeadline(now time.Time) time.Time {
	switch p.class {
	case diskqueue.Expedited, diskqueue.Background:
		advance := min(now.Sub(p.startedAt), maxAgeAdvance)
		if p.isPreferred {
			advance += 2 * maxAgeAdvance
		} else if p.isRestoration {
			advance += maxAgeAdvance
		}
		return now.Add(-advance)
	}
	return time.Time{}
}

func (p jobPriority) newOperation(file diskqueue.File, byteCount int) diskqueue.Operation {
	return diskqueue.Operation{Class: p.class, File: file, Bytes: byteCount, Deadline: p.computeDeadline(time.Now())}
}
