package transport

import (
	"fmt"
	"strings"
	"time"
)

// backlogPrefix starts the message of a BacklogError, which is also its encoding (docs/formats.md).
const backlogPrefix = "write backlog: "

// BacklogError means that a node refuses a copy because it would wait too long for the disk.
type BacklogError struct {
	// Backlog is the node's estimate of that wait, or 0 if it has reported none.
	Backlog time.Duration
	message string
}

// NewBacklogError returns the error with which a node refuses a copy, at its start or later.
func NewBacklogError(backlog time.Duration, detail string) *BacklogError {
	return &BacklogError{Backlog: backlog, message: fmt.Sprintf("%s%d ms %s", backlogPrefix, backlog.Milliseconds(), detail)}
}

func (e *BacklogError) Error() string { return e.message }

// parseBacklogError returns nil if message reports another failure.
func parseBacklogError(message string) error {
	detail, found := strings.CutPrefix(message, backlogPrefix)
	if !found {
		return nil
	}
	var milliseconds uint32
	_, _ = fmt.Sscanf(detail, "%d ms", &milliseconds) // The number is optional.
	return &BacklogError{Backlog: time.Duration(milliseconds) * time.Millisecond, message: message}
}
