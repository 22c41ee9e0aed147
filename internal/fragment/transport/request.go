// Package transport carries fragment data between processes: a framed, multiplexed protocol for
// reads, and HTTP for the writes of copies. internal/fragment/FORMAT.md specifies the read protocol.
package transport

import (
	"fmt"
	"time"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/fragment/selection"
	"github.com/sovira/vodstore/internal/platform/buffer"
	"github.com/sovira/vodstore/internal/platform/nonblock"
)

// MaxPayloadBytes limits a block or a manifest.
const MaxPayloadBytes = 64 << 20

// Status is the outcome of a read. Every Status but StatusOK is an error.
type Status uint8

// The statuses. A server sends those before StatusDisconnected.
const (
	StatusOK           Status = iota
	StatusMissing             // the node has no such copy, or the copy does not cover the range
	StatusCorrupt             // the copy exists and cannot be read
	StatusBusy                // the queue is full, or the node is not ready
	StatusCancelled           // the request was removed from the queue
	StatusDisconnected        // the connection or the dial failed
	StatusTimeout             // the node answers no heartbeat
	StatusCongested           // the client has not taken earlier responses; sent as StatusBusy with a flag
)

var statusNames = [...]string{"ok", "missing", "corrupt", "busy", "cancelled", "disconnected", "timeout", "congested"}

func (s Status) String() string {
	if int(s) < len(statusNames) {
		return statusNames[s]
	}
	return fmt.Sprintf("status %d", uint8(s))
}

// Read describes one read of a copy.
type Read struct {
	Key video.CopyKey
	// Manifest selects the copy's manifest. Otherwise the read is of one block, header included:
	// Length bytes at the logical Offset.
	Manifest bool
	Offset   int64
	Length   int
	// Report asks for a selection.BlockReport in place of the data.
	Report bool
	// VideoIDLength and FirstOffset repeat the copy's header, which the node then need not read.
	VideoIDLength uint8
	FirstOffset   int64
	selection.Window
	// Deadline orders the disk queue and may be in the past; it is no reason to drop a read.
	// Zero means FIFO: the arrival time is the deadline.
	Deadline   time.Time
	Background bool
	// Expedited gives a background read a large share of a busy disk.
	Expedited bool
	// Download gives a background read a share of its own, so that it does not wait for repairs.
	Download bool
}

// Handler is the storage side of the read protocol. Its methods must not block.
type Handler interface {
	// Submit starts a read. The handler calls Respond, RespondFile or Fail exactly once, from any
	// goroutine, and does not use the request afterwards.
	Submit(*Request)
	// Cancel calls Fail(StatusCancelled) if the request is still queued, and otherwise does
	// nothing. It runs on the goroutine that called Submit, possibly during or after Respond,
	// and never after the Request has been reused.
	Cancel(*Request)
	// GetFeedback is called once for each batch of responses, with no lock of the transport held.
	GetFeedback() selection.Feedback
}

// Request is a read that a server has received. Requests are reused.
type Request struct {
	Read
	// State belongs to the handler and survives reuse, so a queue entry is allocated only once.
	State any
	// KeepsWindow is set during Handler.Cancel if the reader will still request the following blocks.
	KeepsWindow bool

	connection *serverConnection
	id         uint32
	status     Status
	payload    payload
	sentBytes  int
	cancelled  bool
	// bypassesHandler is set for a query or a rejected read, which Handler.Submit never gets.
	bypassesHandler bool
}

// Respond sends the block or manifest, and takes over one reference to payload. It does not
// block. It may call GetFeedback, as may Fail.
func (r *Request) Respond(memory *buffer.Buffer) {
	r.connection.enqueueResponse(r, StatusOK, payload{memory: memory})
}

// PrefersFile reports whether RespondFile may be used, and is cheaper than Respond.
func (r *Request) PrefersFile() bool {
	return r.connection.socket.plaintext && r.Length >= minFileBytes
}

// RespondFile is Respond for a block in the page cache. It takes over one reference to the file.
// The connection fails if the file turns out to be unreadable.
func (r *Request) RespondFile(file nonblock.FileRange) {
	r.connection.enqueueResponse(r, StatusOK, payload{file: file})
}

// Fail sends an error status. It does not block.
func (r *Request) Fail(status Status) { r.connection.enqueueResponse(r, status, payload{}) }
