package tlsrecord

import (
	"math"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/sovira/vodstore/internal/platform/buffer"
	"github.com/sovira/vodstore/internal/platform/nonblock"
)

const (
	// recordsPerWrite share a system call, and stay in the processor's cache until the kernel copies them.
	recordsPerWrite = 15
	// alertTimeout bounds the wait for a peer that does not read.
	alertTimeout = 5 * time.Second
)

// The content of the records that carry no application data.
const (
	keyUpdateNotRequested = "\x18\x00\x00\x01\x00"
	keyUpdateRequested    = "\x18\x00\x00\x01\x01"
	closeNotify           = "\x01\x00"
)

// Conn is an established TLS connection. Unlike its nonblock.Conn, it has no method that bypasses encryption.
type Conn struct {
	net.Conn
	reader reader
	// isUpdateRequested is set while the peer waits for a KeyUpdate.
	isUpdateRequested atomic.Bool

	writeMutex sync.Mutex
	output     direction
	writeErr   error // permanent, because a record may have been sent in part
}

func newConn(connection *nonblock.Conn, input, output direction, inputBytes int, isClient bool) *Conn {
	c := &Conn{Conn: connection, output: output}
	c.reader.acceptsTickets = isClient
	c.reader.initialize(connection, input, inputBytes, &c.isUpdateRequested)
	return c
}

// NetConn returns the connection that carries the records.
func (c *Conn) NetConn() net.Conn { return c.Conn }

// Read implements net.Conn.
func (c *Conn) Read(destination []byte) (int, error) { return c.reader.read(destination) }

// ComputeSealedSize returns the capacity that AppendRecords needs for contentBytes.
func ComputeSealedSize(contentBytes int) int {
	return contentBytes + (contentBytes/maxContentBytes+2)*recordOverhead + len(keyUpdateRequested)
}

// AppendRecords encrypts pieces, whose elements it modifies, for a caller that sends the records
// itself, in order. It must not be combined with Write or Close.
func (c *Conn) AppendRecords(output []byte, pieces [][]byte) []byte {
	output, _ = c.appendRecords(output, skipEmpty(pieces), math.MaxInt)
	return output
}

func (c *Conn) appendRecords(output []byte, pieces [][]byte, maxCount int) (_ []byte, remaining [][]byte) {
	if c.output.sequence >= maxRecordsPerKey || c.isUpdateRequested.Swap(false) {
		output, _ = c.output.appendRecord(output, typeHandshake, [][]byte{[]byte(keyUpdateNotRequested)})
		c.output.updateKey()
	}
	for ; len(pieces) > 0 && maxCount > 0; maxCount-- {
		output, pieces = c.output.appendRecord(output, typeApplicationData, pieces)
	}
	return output, pieces
}

// Write implements net.Conn.
func (c *Conn) Write(data []byte) (int, error) {
	if err := c.writeVector([][]byte{data}); err != nil {
		return 0, err
	}
	return len(data), nil
}

// writeVector modifies the elements of pieces.
func (c *Conn) writeVector(pieces [][]byte) error {
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	size := 0
	for _, piece := range pieces {
		size += len(piece)
	}
	memory := buffer.Get(ComputeSealedSize(min(size, recordsPerWrite*maxContentBytes)))
	defer memory.Release()
	for pieces = skipEmpty(pieces); len(pieces) > 0 && c.writeErr == nil; {
		var records []byte
		records, pieces = c.appendRecords(memory.Bytes()[:0], pieces, recordsPerWrite)
		_, c.writeErr = c.Conn.Write(records)
	}
	return c.writeErr
}

// CloseWrite tells the peer that no more data follows.
func (c *Conn) CloseWrite() error {
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	return c.sendCloseNotify()
}

func (c *Conn) sendCloseNotify() error {
	if c.writeErr != nil {
		return c.writeErr
	}
	c.writeErr = net.ErrClosed
	record, _ := c.output.appendRecord(nil, typeAlert, [][]byte{[]byte(closeNotify)})
	_ = c.SetWriteDeadline(time.Now().Add(alertTimeout)) // The write reports a closed connection.
	_, err := c.Conn.Write(record)
	return err
}

// Close implements net.Conn. It interrupts a Write, and then sends no alert.
func (c *Conn) Close() error {
	if c.writeMutex.TryLock() {
		_ = c.sendCloseNotify() // The peer may have left.
		c.writeMutex.Unlock()
	}
	return c.Conn.Close()
}
