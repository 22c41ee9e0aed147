package transport

import (
	"net"
	"runtime"
	"slices"
	"time"

	"github.com/sovira/vodstore/internal/buffer"
)

// batchBufferBytes holds a batch with its frame headers and TLS record overhead.
const batchBufferBytes = 2*maxChunkBytes + 32<<10

// batch is the frames of one write. It holds a reference to each payload.
type batch struct {
	headers  [(maxBatchFrames + 1) * responseHeaderSize]byte
	pieces   [][]byte
	payloads []*buffer.Buffer
	vector   net.Buffers
}

func (b *batch) appendFrame(header *responseHeader, payload *buffer.Buffer, chunk []byte) {
	b.pieces = append(b.pieces, header.appendTo(b.headers[len(b.payloads)*responseHeaderSize:][:0]))
	b.payloads = append(b.payloads, payload)
	if len(chunk) > 0 {
		b.pieces = append(b.pieces, chunk)
	}
	if payload != nil {
		payload.Retain()
	}
}

func (b *batch) reset() {
	for _, payload := range b.payloads {
		payload.Release()
	}
	clear(b.pieces)
	clear(b.payloads)
	b.pieces, b.payloads = b.pieces[:0], b.payloads[:0]
}

func (r *Request) getUnsentPayload() []byte {
	if r.payload == nil {
		return nil
	}
	return r.payload.Bytes()[r.sentBytes:]
}

func (r *Request) precedes(other *Request) bool {
	if r.Background != other.Background {
		return other.Background
	}
	return r.Deadline.Before(other.Deadline)
}

func (c *serverConnection) sendResponses() {
	defer c.socket.Close()
	var frames batch
	var extendedAt time.Time
	for range c.wakeup {
		runtime.Gosched() // Lets runnable goroutines add their responses to this batch.
		if !c.collectFrames(&frames, c.getFeedback()) {
			return
		}
		if now := time.Now(); now.Sub(extendedAt) > time.Second {
			extendedAt = now
			_ = c.socket.SetWriteDeadline(now.Add(writeTimeout)) // The write reports a closed socket.
		}
		err := c.writeFrames(&frames)
		frames.reset()
		if err != nil {
			c.logger.Debug("send responses", "client", c.socket.RemoteAddr(), "error", err)
			return
		}
	}
}

// collectFrames takes the next chunks of the most urgent responses. It returns false if the
// connection is closed.
func (c *serverConnection) collectFrames(frames *batch, feedback Feedback) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.heartbeatDue {
		c.heartbeatDue = false
		frames.appendFrame(&responseHeader{feedback: feedback}, nil, nil)
	}
	finished, batchBytes := 0, 0
	for finished < len(c.responses) && batchBytes < maxChunkBytes && len(frames.payloads) < maxBatchFrames {
		request := c.responses[finished]
		unsent := request.getUnsentPayload()
		chunk := unsent
		if !request.cancelled {
			chunk = unsent[:min(len(unsent), maxChunkBytes)]
			frames.appendFrame(&responseHeader{
				id: request.id, status: request.status, totalBytes: request.sentBytes + len(unsent), chunkBytes: len(chunk), feedback: feedback,
			}, request.payload, chunk)
			batchBytes += len(chunk)
		}
		request.sentBytes += len(chunk)
		c.queuedBytes -= len(chunk)
		if len(chunk) == len(unsent) {
			c.recycleRequest(request)
			finished++
		}
	}
	if c.responses = slices.Delete(c.responses, 0, finished); len(c.responses) > 0 {
		notify(c.wakeup)
	}
	return !c.closed
}

func (c *serverConnection) writeFrames(frames *batch) error {
	if len(frames.pieces) == 0 {
		return nil
	}
	if c.socket.plaintext {
		frames.vector = frames.pieces
		_, err := frames.vector.WriteTo(c.socket.TCPConn)
		return err
	}
	cleartext, ciphertext := buffer.Get(batchBufferBytes), buffer.Get(batchBufferBytes)
	defer cleartext.Release()
	defer ciphertext.Release()
	c.socket.setOutput(ciphertext.Bytes()[:0])
	defer c.socket.setOutput(nil)
	// Small pieces are joined, because each Write starts a TLS record.
	joined := cleartext.Bytes()[:0]
	for _, piece := range frames.pieces {
		if len(piece) < directReadBytes {
			joined = append(joined, piece...)
			continue
		}
		for _, data := range [...][]byte{joined, piece} {
			if _, err := c.stream.Write(data); err != nil {
				return err
			}
		}
		joined = joined[:0]
	}
	if _, err := c.stream.Write(joined); err != nil {
		return err
	}
	return c.socket.flush()
}
