package descriptors

import (
	"container/list"
	"context"
	"crypto/tls"
	"maps"
	"net"
	"net/http"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/sovira/vodstore/internal/platform/wait"
)

const (
	// Connections are accepted until maxOpenShare of the limit is in use, and in any case until they take minConnectionShare.
	maxOpenShare, minConnectionShare = 0.9, 0.1
	// minIdleDuration protects a connection whose request has not been read yet.
	minIdleDuration = time.Second
	retryInterval   = 10 * time.Millisecond
)

// Listener counts the connections of one http.Server.
type Listener struct {
	net.Listener
	ctx context.Context

	mutex    sync.Mutex
	maxCount int
	// connections has each open connection, with its element of idle or nil.
	connections map[net.Conn]*list.Element
	idle        list.List // of idleConnection, the oldest first
}

type idleConnection struct {
	net.Conn
	since time.Time
}

// LimitConnections sets server.ConnState, and returns the listener that server must serve until ctx ends. Near the limit
// on open files, that closes the connection which has been idle for longest, or else leaves new ones in the kernel's queue.
func LimitConnections(ctx context.Context, server *http.Server, listener net.Listener) *Listener {
	return limitConnections(ctx, server, listener, GetUsage)
}

func limitConnections(ctx context.Context, server *http.Server, listener net.Listener, getUsage func() Usage) *Listener {
	l := &Listener{Listener: listener, ctx: ctx, connections: map[net.Conn]*list.Element{}}
	server.ConnState = l.recordState
	go wait.Repeat(ctx, SampleInterval, func() { l.updateMaxCount(getUsage) })
	return l
}

func (l *Listener) updateMaxCount(getUsage func() Usage) {
	l.mutex.Lock()
	connectionCount := len(l.connections)
	l.mutex.Unlock()
	usage := getUsage() // Connections that are accepted meanwhile lower maxCount until the next sample.
	l.mutex.Lock()
	defer l.mutex.Unlock()
	otherCount := max(0, usage.OpenCount-connectionCount)
	l.maxCount = max(int(maxOpenShare*float64(usage.Limit))-otherCount, int(minConnectionShare*float64(usage.Limit)))
}

func (l *Listener) recordState(connection net.Conn, state http.ConnState) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	element, isOpen := l.connections[connection]
	if element != nil {
		l.idle.Remove(element)
	}
	switch {
	case state == http.StateNew || isOpen && state == http.StateIdle:
		l.connections[connection] = l.idle.PushBack(idleConnection{connection, time.Now()})
	case isOpen && state == http.StateActive:
		l.connections[connection] = nil
	default:
		delete(l.connections, connection)
	}
}

// Accept implements net.Listener. The server reports each connection as new before it calls Accept again.
func (l *Listener) Accept() (net.Conn, error) {
	connection, err := l.Listener.Accept()
	for err == nil && !l.closeExcessConnections() && wait.Sleep(l.ctx, retryInterval) {
	}
	return connection, err
}

// closeExcessConnections reports whether another connection fits.
func (l *Listener) closeExcessConnections() bool {
	for {
		excess, hasRoom := l.takeExcessConnection()
		if excess == nil {
			return hasRoom
		} else if encrypted, isTLS := excess.(*tls.Conn); isTLS {
			excess = encrypted.NetConn() // Writing the alert could block.
		}
		excess.Close() // The descriptor must be free before the next connection takes one.
	}
}

func (l *Listener) takeExcessConnection() (excess net.Conn, hasRoom bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	oldest, hasRoom := l.idle.Front(), len(l.connections) < l.maxCount
	if !hasRoom && oldest != nil && time.Since(oldest.Value.(idleConnection).since) >= minIdleDuration {
		excess = l.idle.Remove(oldest).(idleConnection).Conn
		delete(l.connections, excess)
	}
	return excess, hasRoom
}

// ShutDownConnections ends all connections. On a starved process, other goroutines wait behind all
// handlers, and so does this one once it is preempted, so both are tried.
func (l *Listener) ShutDownConnections() {
	l.mutex.Lock()
	connections := slices.Collect(maps.Keys(l.connections))
	l.mutex.Unlock()
	for _, connection := range connections {
		go shutDownConnection(connection)
	}
	for _, connection := range connections {
		shutDownConnection(connection)
	}
}

// shutDownConnection, unlike Close, waits for no other goroutine.
func shutDownConnection(connection net.Conn) {
	if encrypted, isTLS := connection.(*tls.Conn); isTLS {
		connection = encrypted.NetConn()
	}
	if socket, err := connection.(syscall.Conn).SyscallConn(); err == nil {
		// The connection may have ended already. A raw call keeps the processor.
		_ = socket.Control(func(descriptor uintptr) {
			_, _, _ = syscall.RawSyscall(syscall.SYS_SHUTDOWN, descriptor, syscall.SHUT_RDWR, 0)
		})
	}
}
