package transport

import (
	"context"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/sovira/vodstore/internal/fragment/selection"
)

const (
	// idleInterval is the silence after which a connection gets a heartbeat or, if lazy, is closed.
	idleInterval   = 20 * time.Second
	minRedialDelay = 50 * time.Millisecond
	maxRedialDelay = 500 * time.Millisecond
	maxUnsentBytes = maxRequests * requestFrameSize
)

// Peer is one storage node. No method blocks, whatever the state of the node or the network.
type Peer struct {
	client  *Client
	address string
	context context.Context
	cancel  context.CancelFunc
	// prefersWindows repeats state.PrefersWindows, because every read checks it on 12 peers.
	prefersWindows atomic.Bool
	failedAt       atomic.Pointer[time.Time]

	mutex       sync.Mutex
	state       selection.Server
	calls       map[uint32]*Call
	lastID      uint32
	connection  *clientConnection // nil until the handshake has finished
	running     bool              // a goroutine is dialing or receiving
	receiving   *Call             // the call whose Data that goroutine is writing
	unsent      []byte            // request frames
	unsentCount int
	scheduled   bool // in client.unsentPeers
	lastError   error
	// disconnectedAt is the end of the last established connection.
	disconnectedAt time.Time

	dialEnded   chan<- struct{} // set while ConnectPeers waits for the dial
	redialAt    time.Time
	redialDelay time.Duration
}

// Address returns the address given to AddPeer.
func (p *Peer) Address() string { return p.address }

// Close fails the peer's calls and ends its connection.
func (p *Peer) Close() {
	p.cancel()
	p.client.mutex.Lock()
	defer p.client.mutex.Unlock()
	delete(p.client.peers, p)
}

// GetState returns what has been observed of the node.
func (p *Peer) GetState() selection.Server {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.state
}

// PrefersWindows reports whether the node has asked for windows in its last response.
func (p *Peer) PrefersWindows() bool { return p.prefersWindows.Load() }

// HasFailedSince reports whether a dial or a connection has failed after since.
func (p *Peer) HasFailedSince(since time.Time) bool {
	failedAt := p.failedAt.Load()
	return failedAt != nil && failedAt.After(since)
}

// HasDisconnectedSince reports whether the peer has no connection, but had one at some time after since.
func (p *Peer) HasDisconnectedSince(since time.Time) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.connection == nil && p.disconnectedAt.After(since)
}

// GetLastError returns the cause of the last failed dial or connection.
func (p *Peer) GetLastError() error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.lastError
}

// Send starts a call. Without a connection it dials at once, even if the last dial failed.
func (p *Peer) Send(call *Call, now time.Time) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if len(p.calls) >= maxRequests || len(p.unsent) >= maxUnsentBytes {
		call.complete(StatusBusy)
		return
	}
	for p.lastID++; p.lastID == heartbeatID || p.calls[p.lastID] != nil; {
		p.lastID++
	}
	call.id, call.receivedBytes, call.sentAt = p.lastID, 0, now
	if call.query == nil {
		p.state.RecordRequest(p.state.Outstanding+p.state.OutstandingBackground == 0, now)
	}
	p.calls[call.id] = call
	p.countOutstanding(call, 1)
	switch {
	case p.connection != nil:
		p.enqueueCall(call, now)
	case !p.running:
		p.startDial(now)
	}
}

// Cancel ends a call; one that has already completed stays in its Group. If receiving is true,
// the transport may still write to call.Data: it holds a reference to call.Buffer meanwhile, and
// the caller must not use that part of the buffer again. With keepsWindow the node still reads the following blocks.
func (p *Peer) Cancel(call *Call, keepsWindow bool) (receiving bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.calls[call.id] != call {
		return false
	}
	p.removeCall(call)
	call.Status = StatusCancelled
	p.enqueueFrame(&requestFrame{kind: typeCancel, id: call.id, keepsWindow: keepsWindow}, call.sentAt)
	if receiving = p.receiving == call; receiving {
		p.receiving = nil
	}
	return receiving
}

// Probe sends a heartbeat unless one is outstanding.
func (p *Peer) Probe(now time.Time) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.sendHeartbeat(now)
}

// The remaining methods, except maintain, require the mutex.

func (p *Peer) sendHeartbeat(now time.Time) {
	if p.connection != nil && p.state.ProbedAt.IsZero() {
		p.state.ProbedAt = now
		p.client.Heartbeats.Add(1)
		p.enqueueFrame(&requestFrame{kind: typeHeartbeat}, now)
	}
}

func (p *Peer) enqueueCall(call *Call, now time.Time) {
	if call.Report && !p.connection.acceptsExtension {
		p.finishCall(call, StatusBusy, now)
		return
	}
	if call.query != nil && !p.connection.acceptsQueries {
		p.finishCall(call, StatusMissing, now)
		return
	}
	frame := requestFrame{kind: typeReadBlock, id: call.id, read: call.Read, isExtended: p.connection.acceptsExtension}
	if call.Manifest {
		frame.kind = typeReadManifest
	} else if call.query != nil {
		frame.kind, frame.query, frame.isExtended = typeQuery, call.query, false
	}
	p.connection.usedAt = now
	p.enqueueFrame(&frame, now)
}

func (p *Peer) enqueueFrame(frame *requestFrame, now time.Time) {
	if p.connection != nil {
		p.unsent = frame.appendTo(p.unsent, now)
		p.unsentCount++
		p.scheduleSend()
	}
}

func (p *Peer) scheduleSend() {
	if !p.scheduled {
		p.scheduled = true
		p.client.scheduleSend(p)
	}
}

func (p *Peer) removeCall(call *Call) {
	delete(p.calls, call.id)
	p.countOutstanding(call, -1)
}

func (p *Peer) countOutstanding(call *Call, change int) {
	switch {
	case call.query != nil:
	case call.Background:
		p.state.OutstandingBackground += change
	default:
		p.state.Outstanding += change
	}
}

func (p *Peer) startDial(now time.Time) {
	p.running = true
	if p.state.ProbedAt.IsZero() {
		p.state.ProbedAt = now
	}
	p.client.Dials.Add(1)
	go p.runConnection()
}

func (p *Peer) recordFailure(err error, now time.Time) {
	for _, call := range p.calls {
		p.removeCall(call)
		call.complete(StatusDisconnected)
	}
	p.reportDialEnd()
	p.lastError, p.state.Disconnected = err, true
	p.failedAt.Store(&now)
	p.redialDelay = min(max(2*p.redialDelay, minRedialDelay), maxRedialDelay)
	p.redialAt = now.Add(p.redialDelay/2 + rand.N(p.redialDelay))
}

// maintain runs periodically and reports whether it started a dial. resumed means that this
// process was itself paused, so the peer's silence proves nothing.
func (p *Peer) maintain(now time.Time, localDelay time.Duration, mayDial, resumed bool) (dialed bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.state.LocalDelay = localDelay
	if resumed && p.connection != nil && !p.state.ProbedAt.IsZero() {
		p.state.ProbedAt = now
	}
	switch {
	case p.state.GetSilence(now) > selection.FailureTimeout && p.connection != nil:
		p.connection.close()
	case p.connection != nil && p.client.lazy && len(p.calls) == 0 && now.Sub(p.connection.usedAt) > idleInterval:
		p.connection.close()
	case p.connection != nil:
		if now.Sub(p.state.ReceivedAt) > idleInterval {
			p.sendHeartbeat(now)
		}
	case p.running || now.Before(p.redialAt):
	case p.client.lazy:
		// The next read that may use this node dials it.
		p.state.Disconnected, p.state.ProbedAt = false, time.Time{}
	case mayDial:
		p.startDial(now)
		return true
	}
	return false
}
