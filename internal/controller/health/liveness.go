package health

import (
	"time"

	"github.com/sovira/vodstore/internal/platform/pause"
)

const (
	// PollInterval and PollTimeout apply to the polls of every role.
	PollInterval = time.Second
	PollTimeout  = 2500 * time.Millisecond
	// MaxTickGap is the resolution at which the controller measures its own pauses.
	MaxTickGap = 20 * time.Millisecond
	// A node is down after downFailureCount consecutive failed polls.
	downFailureCount = 2
	// The polls may have failed because of the controller itself: while a new leader opens its
	// connections, or if it was paused for more than maxIgnoredPause since the node's last answer.
	// The node must then also have been silent for silenceLimit of running time.
	maxIgnoredPause = PollTimeout / 5
	silenceLimit    = downFailureCount * PollTimeout
)

// Level is the health of a node or a disk. The greater of two is the healthier.
type Level uint8

// The levels.
const (
	Lost    Level = iota // down for longer than the repair delay, or not registered
	Down                 // down, and may return
	Unknown              // has not answered in this term yet
	Up
)

// Liveness derives a node's level from the outcomes of its polls.
type Liveness struct {
	Level        Level
	LastAnswerAt pause.Instant // at first, when polling began
	LastError    error
	FailureCount int
}

// NewLiveness returns the liveness of a node that has not been polled.
func NewLiveness(now pause.Instant) Liveness { return Liveness{Level: Unknown, LastAnswerAt: now} }

// RecordPoll applies the outcome of one poll.
func (l *Liveness) RecordPoll(now pause.Instant, err error) {
	if err == nil {
		*l = Liveness{Level: Up, LastAnswerAt: now}
		return
	}
	l.LastError = err
	l.FailureCount++
	isConclusive := l.Level == Up && now.GetPausedTimeSince(l.LastAnswerAt) <= maxIgnoredPause
	if l.FailureCount >= downFailureCount && (isConclusive || now.GetRunningTimeSince(l.LastAnswerAt) >= silenceLimit) {
		l.Level = Down
	}
}
