package s3api

import (
	"crypto/tls"
	"net"
	"sync"
	"time"
)

const (
	// idleTimeout limits each read and write of a connection.
	idleTimeout = time.Minute
	// firstRequestTimeout is how long a connection without a request delays the writes of later ones.
	firstRequestTimeout = time.Second
)

// listener adds the timeouts that versitygw does not configure, and the order of connections. ffmpeg opens one for
// each write without waiting for the last response, so only that order tells which version of a playlist is the last.
type listener struct {
	net.Listener
	lastRegistered <-chan struct{}
}

func (l *listener) Accept() (net.Conn, error) {
	accepted, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	previous, hasRequest, isRegistered := l.lastRegistered, make(chan struct{}), make(chan struct{})
	l.lastRegistered = isRegistered
	go func() {
		defer close(isRegistered)
		select {
		case <-hasRequest:
		case <-time.After(firstRequestTimeout):
		}
		waitUnlessNil(previous)
	}()
	return &connection{Conn: accepted, previous: previous, register: sync.OnceFunc(func() { close(hasRequest) })}, nil
}

func waitUnlessNil(isDone <-chan struct{}) {
	if isDone != nil {
		<-isDone
	}
}

type connection struct {
	net.Conn
	// previous is closed once all earlier connections have called register for their first request.
	previous <-chan struct{}
	register func()

	mutex sync.Mutex
	// readDeadline, unless zero, replaces idleTimeout.
	readDeadline time.Time
}

func findConnection(wrapped net.Conn) *connection {
	if encrypted, isTLS := wrapped.(*tls.Conn); isTLS {
		wrapped = encrypted.NetConn()
	}
	return wrapped.(*connection)
}

func (c *connection) SetReadDeadline(deadline time.Time) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.readDeadline = deadline
	return c.Conn.SetReadDeadline(deadline)
}

func (c *connection) Read(destination []byte) (int, error) {
	c.mutex.Lock()
	if c.readDeadline.IsZero() {
		_ = c.Conn.SetReadDeadline(time.Now().Add(idleTimeout)) // It fails only if Read does.
	}
	c.mutex.Unlock()
	return c.Conn.Read(destination)
}

func (c *connection) Write(data []byte) (int, error) {
	_ = c.SetWriteDeadline(time.Now().Add(idleTimeout))
	return c.Conn.Write(data)
}

func (c *connection) Close() error {
	c.register()
	return c.Conn.Close()
}
