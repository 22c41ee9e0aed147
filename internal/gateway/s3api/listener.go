package s3api

import (
	"crypto/tls"
	"net"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/sovira/vodstore/internal/gateway/staging"
)

const (
	// idleTimeout limits each read and write of a connection.
	idleTimeout = time.Minute
	// firstRequestTimeout is how long a connection without a request delays the writes of later ones.
	firstRequestTimeout = time.Second
	// maxRegistrationDelay limits that delay for a request that the gateway is slow to read or parse.
	maxRegistrationDelay     = 10 * time.Second
	registrationPollInterval = 100 * time.Millisecond
)

// listener adds the timeouts that versitygw does not configure, and the order of connections. ffmpeg opens one for
// each write without waiting for the last response, so only that order tells which version of a playlist is the last.
type listener struct {
	net.Listener
	// reportUnreadWrites takes the pipelinePath of a connection that is closed with unread requests.
	reportUnreadWrites func(lastPath string)
	// pipelines has each *connection with a pipelinePath as a key.
	pipelines sync.Map

	mutex          sync.Mutex
	lastRegistered <-chan struct{}
	acceptedCount  uint64
	delayedWrites  []*delayedWrite
}

func (l *listener) getLastRegistered() <-chan struct{} {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.lastRegistered
}

func (l *listener) Accept() (net.Conn, error) {
	accepted, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	previous, hasRequest, isRegistered := l.lastRegistered, make(chan struct{}), make(chan struct{})
	l.lastRegistered = isRegistered
	l.acceptedCount++
	added := &connection{Conn: accepted, listener: l, index: l.acceptedCount, previous: previous, register: sync.OnceFunc(func() { close(hasRequest) })}
	added.origin.AcceptedAt = time.Now()
	go func() {
		defer close(isRegistered)
		added.waitForRequest(hasRequest)
		waitUnlessNil(previous)
	}()
	return added, nil
}

// waitForRequest counts polls instead of the elapsed time, so that a pause of the process expires no connection whose request has arrived.
func (c *connection) waitForRequest(hasRequest <-chan struct{}) {
	for delay, readDuration := time.Duration(0), time.Duration(0); delay < maxRegistrationDelay && readDuration < firstRequestTimeout; delay += registrationPollInterval {
		select {
		case <-hasRequest:
			return
		case <-time.After(registrationPollInterval):
		}
		c.mutex.Lock()
		if !c.readingSince.IsZero() {
			readDuration += registrationPollInterval
		}
		c.mutex.Unlock()
	}
}

func waitUnlessNil(isDone <-chan struct{}) {
	if isDone != nil {
		<-isDone
	}
}

type connection struct {
	net.Conn
	listener *listener
	index    uint64
	// previous is closed once all earlier connections have called register for their first request.
	previous <-chan struct{}
	register func()
	// hasWritten means that ffmpeg has sent a write. Only the handler uses it.
	hasWritten bool
	origin     staging.Connection

	mutex sync.Mutex
	// readDeadline, unless zero, replaces idleTimeout.
	readDeadline time.Time
	// pipelinePath is the bucket/key of the last request, if ffmpeg has sent that on a persistent connection.
	pipelinePath string
	// readingSince is zero outside Read. readDuration is the sum of the earlier calls.
	readingSince time.Time
	readDuration time.Duration
	// omitsResponses means that ffmpeg has sent a request without waiting for the last response.
	omitsResponses bool
	// owesResponse means that nothing has been sent since beginRequest.
	owesResponse bool
	// hasInputEnded means that a read has failed, so the client has closed the connection or is idle.
	hasInputEnded bool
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
	c.readingSince = time.Now()
	c.mutex.Unlock()
	count, err := c.Conn.Read(destination)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.readDuration += time.Since(c.readingSince)
	c.readingSince, c.hasInputEnded = time.Time{}, err != nil
	return count, err
}

func (c *connection) setPipelinePath(path string) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.pipelinePath = path; path != "" {
		c.listener.pipelines.Store(c, nil)
	}
}

// beginRequest reports whether ffmpeg has sent its request before the last response. fasthttp holds that back while it has buffered input.
func (c *connection) beginRequest() (isPipelined bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	isPipelined, c.owesResponse = c.owesResponse, true
	return isPipelined
}

// hasEvent reports whether the socket has one of the poll events, or has failed.
func (c *connection) hasEvent(events int16) (hasEvent bool) {
	socket, err := c.Conn.(syscall.Conn).SyscallConn()
	if err == nil {
		err = socket.Control(func(descriptor uintptr) {
			count, _ := unix.Poll([]unix.PollFd{{Fd: int32(descriptor), Events: events}}, 0) // After an error, count is -1.
			hasEvent = count > 0
		})
	}
	return hasEvent || err != nil
}

// Write sends nothing to an ffmpeg that pipelines. It would close with unread responses, so its kernel would drop the unsent requests.
func (c *connection) Write(data []byte) (int, error) {
	c.mutex.Lock()
	c.omitsResponses = c.omitsResponses || c.pipelinePath != "" && c.hasEvent(unix.POLLIN)
	omitsResponses := c.omitsResponses
	c.owesResponse = omitsResponses
	c.mutex.Unlock()
	if omitsResponses {
		return len(data), nil
	}
	_ = c.SetWriteDeadline(time.Now().Add(idleTimeout))
	return c.Conn.Write(data)
}

// getUnreadPath returns pipelinePath if requests may follow that nobody has read, as at a shutdown, and otherwise "".
func (c *connection) getUnreadPath() string {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.pipelinePath == "" || !c.owesResponse || c.hasInputEnded || !c.hasEvent(unix.POLLIN) {
		return ""
	}
	return c.pipelinePath
}

func (c *connection) Close() error {
	if path := c.getUnreadPath(); path != "" {
		c.listener.reportUnreadWrites(path)
	}
	c.register()
	c.setPipelinePath("")
	c.listener.pipelines.Delete(c)
	return c.Conn.Close()
}
