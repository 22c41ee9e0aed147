package transport

import (
	"slices"
	"time"

	"github.com/sovira/vodstore/internal/fragment/selection"
)

// maxInlineBatches bounds the sending that one call of Respond does itself.
const maxInlineBatches = 2

func (r *Request) precedes(other *Request) bool {
	if r.Background != other.Background {
		return other.Background
	}
	return r.Deadline.Before(other.Deadline)
}

// claimSending reports whether the caller must call sendInline. It requires the mutex.
func (c *serverConnection) claimSending() bool {
	if c.sending || (c.corked && c.queuedBytes < maxChunkBytes) || (len(c.responses) == 0 && !c.heartbeatDue) {
		return false
	}
	c.sending = true
	return true
}

// sendInline sends on the caller's goroutine, because waking another costs more than a small
// write. A new goroutine takes over whatever would make the caller wait.
func (c *serverConnection) sendInline() {
	for range maxInlineBatches {
		if !c.prepareBatch() {
			return
		}
		if c.sendBatch(false); !c.batch.isSent() {
			break
		}
		if c.finishSending() {
			return
		}
	}
	go func() {
		for c.sendBatch(true); !c.finishSending() && c.prepareBatch(); {
			c.sendBatch(true)
		}
	}()
}

// prepareBatch returns false if the connection is closed, which leaves sending claimed for good.
func (c *serverConnection) prepareBatch() bool {
	if !c.collectFrames(c.getFeedback()) {
		return false
	}
	if now := time.Now(); now.Sub(c.writeDeadlineSetAt) > time.Second {
		c.writeDeadlineSetAt = now
		_ = c.socket.SetWriteDeadline(now.Add(writeTimeout)) // The write reports a closed socket.
	}
	c.abortOnError(c.batch.seal(c.socket, c.stream))
	return true
}

func (c *serverConnection) sendBatch(wait bool) { c.abortOnError(c.batch.send(c.socket, wait)) }

// abortOnError closes the socket, which ends the receiver and with it the connection.
func (c *serverConnection) abortOnError(err error) {
	if err != nil {
		c.logger.Debug("send responses", "client", c.socket.RemoteAddr(), "error", err)
		c.batch.reset()
		_ = c.socket.Close()
	}
}

// finishSending releases the sent batch, and gives up the claim unless there is more to send.
func (c *serverConnection) finishSending() (finished bool) {
	c.batch.reset()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.sending = len(c.responses) > 0 || c.heartbeatDue
	return !c.sending
}

// collectFrames takes the next chunks of the most urgent responses. It returns false if the
// connection is closed.
func (c *serverConnection) collectFrames(feedback selection.Feedback) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.closed {
		return false
	}
	headers := c.batch.allocate((min(len(c.responses), maxBatchFrames) + 1) * responseHeaderSize)
	appendHeader := func(header responseHeader) {
		header.feedback = feedback
		headers = header.appendTo(headers[len(headers):])
		c.batch.pieces = append(c.batch.pieces, headers)
	}
	if c.heartbeatDue {
		c.heartbeatDue = false
		appendHeader(responseHeader{})
	}
	finished, batchBytes := 0, 0
	for finished < min(len(c.responses), maxBatchFrames) && batchBytes < maxChunkBytes && c.batch.file.File == nil {
		request := c.responses[finished]
		totalBytes := request.payload.getSize()
		chunkBytes := totalBytes - request.sentBytes
		if !request.cancelled {
			chunkBytes = min(chunkBytes, maxChunkBytes)
			appendHeader(responseHeader{id: request.id, status: request.status, totalBytes: totalBytes, chunkBytes: chunkBytes})
			request.payload.appendTo(&c.batch, request.sentBytes, chunkBytes)
			batchBytes += chunkBytes
		}
		c.queuedBytes -= chunkBytes
		if request.sentBytes += chunkBytes; request.sentBytes == totalBytes {
			c.recycleRequest(request)
			finished++
		}
	}
	c.responses = slices.Delete(c.responses, 0, finished)
	return true
}
