package descriptors

import (
	"container/list"
	"context"
	"crypto/tls"
	"errors"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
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

// Pool counts connections against one limit.
type Pool struct {
	mutex    sync.Mutex
	maxCount int
	// connections has each open connection, with its element of idle or nil.
	connections map[net.Conn]*list.Element
	idle        list.List                     // of idleConnection, the oldest first
	shutdown    atomic.Pointer[shutdownState] // nil except during SetShuttingDown
}

type idleConnection struct {
	net.Conn
	since time.Time
}

// NewPool returns a pool whose limit follows the process's free descriptors until ctx ends. All public ports share it.
func NewPool(ctx context.Context) *Pool { return newPool(ctx, GetUsage) }

func newPool(ctx context.Context, getUsage func() Usage) *Pool {
	pool := NewFixedPool(0)
	go wait.Repeat(ctx, SampleInterval, func() {
		pool.updateMaxCount(getUsage)
		pool.closeExcessConnections(0) // Without a free descriptor, Accept would return no connection to do that.
	})
	return pool
}

// NewFixedPool returns a pool for maxCount connections.
func NewFixedPool(maxCount int) *Pool {
	return &Pool{maxCount: maxCount, connections: map[net.Conn]*list.Element{}}
}

// Listener keeps the connections of one server within its pools.
type Listener struct {
	net.Listener
	ctx   context.Context
	pools []*Pool
}

// LimitConnections returns a listener whose server must call RecordState. Until ctx ends, a full pool closes
// the connection which has been idle for longest, or else leaves new ones in the kernel's queue.
func LimitConnections(ctx context.Context, listener net.Listener, pools ...*Pool) *Listener {
	return &Listener{Listener: listener, ctx: ctx, pools: pools}
}

// RecordState serves as http.Server.ConnState.
func (l *Listener) RecordState(connection net.Conn, state http.ConnState) {
	for _, pool := range l.pools {
		pool.ContinueShutdown(connection)
		pool.recordState(connection, state)
	}
}

// Accept implements net.Listener. The server reports each connection as new before it calls Accept again.
func (l *Listener) Accept() (net.Conn, error) {
	connection, err := l.Listener.Accept()
	for isTemporary(err) && wait.Sleep(l.ctx, retryInterval) {
		connection, err = l.Listener.Accept()
	}
	for _, pool := range l.pools {
		for err == nil && !pool.closeExcessConnections(1) && wait.Sleep(l.ctx, retryInterval) {
		}
	}
	return connection, err
}

// isTemporary reports a lack of descriptors or memory, or the failure of one connection.
func isTemporary(err error) bool {
	code, _ := errors.AsType[syscall.Errno](err)
	return code.Temporary() || code == syscall.ENOBUFS || code == syscall.ENOMEM
}

func (p *Pool) updateMaxCount(getUsage func() Usage) {
	p.mutex.Lock()
	connectionCount := len(p.connections)
	p.mutex.Unlock()
	usage := getUsage() // Connections that are accepted meanwhile lower maxCount until the next sample.
	p.mutex.Lock()
	defer p.mutex.Unlock()
	otherCount := max(0, usage.OpenCount-connectionCount)
	p.maxCount = max(int(maxOpenShare*float64(usage.Limit))-otherCount, int(minConnectionShare*float64(usage.Limit)))
}

func (p *Pool) recordState(connection net.Conn, state http.ConnState) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	element, isOpen := p.connections[connection]
	if element != nil {
		p.idle.Remove(element)
	}
	switch {
	case state == http.StateNew || isOpen && state == http.StateIdle:
		p.connections[connection] = p.idle.PushBack(idleConnection{connection, time.Now()})
	case isOpen && state == http.StateActive:
		p.connections[connection] = nil
	default:
		delete(p.connections, connection)
	}
}

// closeExcessConnections reports whether newCount more connections fit.
func (p *Pool) closeExcessConnections(newCount int) bool {
	for {
		excess, hasRoom := p.takeExcessConnection(newCount)
		if excess == nil {
			return hasRoom
		} else if encrypted, isTLS := excess.(*tls.Conn); isTLS {
			excess = encrypted.NetConn() // Writing the alert could block.
		}
		excess.Close() // The descriptor must be free before the next connection takes one.
	}
}

func (p *Pool) takeExcessConnection(newCount int) (excess net.Conn, hasRoom bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	oldest, hasRoom := p.idle.Front(), len(p.connections)+newCount <= p.maxCount
	if !hasRoom && oldest != nil && time.Since(oldest.Value.(idleConnection).since) >= minIdleDuration {
		excess = p.idle.Remove(oldest).(idleConnection).Conn
		delete(p.connections, excess)
	}
	return excess, hasRoom
}
