package response

import (
	"context"
	"syscall"

	"github.com/sovira/vodstore/internal/platform/nonblock"
)

// Connection identifies the connection of a request. It is comparable, and the zero value is an unknown one.
type Connection struct{ connection *nonblock.Conn }

// GetConnection returns the connection that AddConnection has added to ctx.
func GetConnection(ctx context.Context) Connection {
	connection, _ := ctx.Value(connectionKey{}).(*nonblock.Conn)
	return Connection{connection}
}

// GetSocket returns false for an unknown connection.
func (c Connection) GetSocket() (socket syscall.Conn, isKnown bool) {
	return c.connection, c.connection != nil
}

// IsClosed reports whether the server has closed the connection, as it does once the client has.
func (c Connection) IsClosed() bool {
	if c.connection == nil {
		return false
	}
	raw, err := c.connection.SyscallConn()
	return err != nil || raw.Control(func(uintptr) {}) != nil
}
