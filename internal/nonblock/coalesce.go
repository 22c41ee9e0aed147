package nonblock

import (
	"crypto/tls"
	"net"

	"github.com/sovira/vodstore/internal/buffer"
)

// Unwrap returns the *Conn that connection is, or is a TLS layer on, or nil.
func Unwrap(connection net.Conn) *Conn {
	if secure, found := connection.(*tls.Conn); found {
		connection = secure.NetConn()
	}
	unwrapped, _ := connection.(*Conn)
	return unwrapped
}

// Coalesce calls write, during which Write collects up to capacity bytes and sends them together
// with the next data. That saves a system call and a packet for each TLS record or HTTP header.
// Calls must not overlap. A nil Conn only calls write.
func (c *Conn) Coalesce(capacity int, write func() error) error {
	if c == nil {
		return write()
	}
	memory := buffer.Get(capacity)
	defer memory.Release()
	c.writeMutex.Lock()
	c.collected = memory.Bytes()[:0]
	c.writeMutex.Unlock()

	err := write()

	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	if err == nil && len(c.collected) > 0 {
		_, err = c.writeAfterCollected(nil)
	}
	c.collected = nil
	return err
}
