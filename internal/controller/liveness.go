package controller

import "time"

const (
	pollInterval = time.Second
	pollTimeout  = 2500 * time.Millisecond
	// A node is down after downFailureCount consecutive failed polls.
	downFailureCount = 2
	// The polls may have failed because of the controller itself: while a new leader opens its
	// connections, or if it was paused for more than maxIgnoredPause since the node's last answer.
	// The node must then also have been silent for silenceLimit of running time.
	maxIgnoredPause = pollTimeout / 5
	silenceLimit    = downFailureCount * pollTimeout
)

// health is what the controller knows of a node.
type health uint8

const (
	healthLost    health = iota // down for longer than the repair delay, or not registered
	healthDown                  // down, and may return
	healthUnknown               // has not answered in this term yet
	healthUp
)

// liveness derives a node's health from the outcomes of its polls.
type liveness struct {
	health       health
	lastAnswerAt instant // at first, when polling began
	lastError    error
	failureCount int
}

func newLiveness(now instant) liveness { return liveness{health: healthUnknown, lastAnswerAt: now} }

func (l *liveness) recordPoll(now instant, err error) {
	if err == nil {
		*l = liveness{health: healthUp, lastAnswerAt: now}
		return
	}
	l.lastError = err
	l.failureCount++
	isConclusive := l.health == healthUp && now.pausedTotal-l.lastAnswerAt.pausedTotal <= maxIgnoredPause
	if l.failureCount >= downFailureCount && (isConclusive || now.getRunningTimeSince(l.lastAnswerAt) >= silenceLimit) {
		l.health = healthDown
	}
}
