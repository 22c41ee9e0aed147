package transport

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"time"
)

// backlogHeader carries the backlog of a refusal with status 429, in milliseconds.
const backlogHeader = "Vodstore-Backlog"

// BacklogError means that a node refuses a copy because it would wait too long for the disk.
type BacklogError struct {
	// Backlog is the node's estimate of that wait, or 0 if it has reported none.
	Backlog time.Duration
	message string
}

// NewBacklogError returns the error with which a node refuses a copy, at its start or later.
func NewBacklogError(backlog time.Duration, detail string) *BacklogError {
	return &BacklogError{Backlog: backlog, message: fmt.Sprintf("write backlog: %d ms %s", backlog.Milliseconds(), detail)}
}

func (e *BacklogError) Error() string { return e.message }

// writeRefusal answers a request whose copy is not accepted.
func writeRefusal(response http.ResponseWriter, status int, err error) {
	if refusal, found := errors.AsType[*BacklogError](err); found {
		status = http.StatusTooManyRequests
		response.Header().Set(backlogHeader, strconv.FormatInt(refusal.Backlog.Milliseconds(), 10))
	}
	response.Header().Set("Connection", "close")
	http.Error(response, err.Error(), status)
}

func readRefusal(response *http.Response) error {
	message := readWriteFailure(response.Body)
	if response.StatusCode != http.StatusTooManyRequests {
		return fmt.Errorf("%w: %s", ErrWriteRefused, message)
	}
	milliseconds, _ := strconv.ParseUint(response.Header.Get(backlogHeader), 10, 32) // The header is optional.
	return &BacklogError{Backlog: time.Duration(milliseconds) * time.Millisecond, message: message}
}

// encodeFailure returns the last status of an accepted copy that has failed.
func encodeFailure(err error) []byte {
	encoded := []byte{writeStatusFailed}
	if refusal, found := errors.AsType[*BacklogError](err); found {
		encoded = binary.LittleEndian.AppendUint32([]byte{writeStatusBacklog}, uint32(refusal.Backlog.Milliseconds()))
	}
	return fmt.Appendln(encoded, err)
}

// readFailure decodes what follows the status byte of a failure.
func readFailure(status byte, body io.Reader) error {
	if status != writeStatusBacklog {
		return errors.New(readWriteFailure(body))
	}
	var milliseconds uint32
	if err := binary.Read(body, binary.LittleEndian, &milliseconds); err != nil {
		return fmt.Errorf("read backlog: %w", err)
	}
	return &BacklogError{Backlog: time.Duration(milliseconds) * time.Millisecond, message: readWriteFailure(body)}
}
