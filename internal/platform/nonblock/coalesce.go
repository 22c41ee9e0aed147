package nonblock

import (
	"crypto/tls"
	"net"

	"github.com/sovira/vodstore/internal/platform/buffer"
)

// Unwrap returns the *Conn that connection is, embeds, or is a TLS layer on, or nil.
func Unwrap(connection net.Conn) *Conn {
	if secure, found := connection.(*tls.Conn); found {
		connection = secure.NetConn()
	}
	if wrapper, found := connection.(interface{ getConn() *Conn }); found {
		return wrapper.getConn()
	}
	return nil
}

// getConn is promoted to the types that embed a *Conn.
func (c *Conn) getConn() *Conn { return c }

// Sink consumes all of pieces, whose elements it may modify, or fails.
type Sink func(pieces [][]byte) error

// Coalesce calls write, during which Write collects up to capacity bytes and passes them to sink
// together with the next data. That saves a system call and a packet for each TLS record or HTTP
// header. A nil sink is the connection itself. Calls must not overlap. A nil Conn only calls write.
func (c *Conn) Coalesce(capacity int, sink Sink, write func() error) error {
	if c == nil {
		return write()
	}
	memory := buffer.Get(capacity)
	defer memory.Release()
	c.collectMutex.Lock()
	c.collected, c.sink = memory.Bytes()[:0], sink
	c.collectMutex.Unlock()

	err := write()

	c.collectMutex.Lock()
	defer c.collectMutex.Unlock()
	if err == nil && len(c.collected) > 0 {
		_, err = c.writeAfterCollected(nil)
	}
	c.collected, c.sink = nil, nil
	return err
}

// Write implements net.Conn.
func (c *Conn) Write(data []byte) (int, error) {
	c.collectMutex.Lock()
	defer c.collectMutex.Unlock()
	if c.cork.memory != nil || c.cork.count.Load() > 0 {
		return c.writeCorked(data)
	}
	if len(data) <= cap(c.collected)-len(c.collected) {
		c.collected = append(c.collected, data...)
		return len(data), nil
	}
	return c.writeAfterCollected(data)
}

func (c *Conn) writeAfterCollected(data []byte) (count int, err error) {
	c.pair = [2][]byte{c.collected, data}
	if c.sink != nil {
		err = c.sink(c.pair[:])
	} else {
		_, err = c.WriteVector(c.pair[:], true)
	}
	if count = len(data); err != nil {
		count -= len(c.pair[1])
	}
	c.pair, c.collected = [2][]byte{}, c.collected[:0]
	return count, err
}
