package transport

import (
	"context"
	"crypto/tls"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/sovira/vodstore/internal/fragment/selection"
	"github.com/sovira/vodstore/internal/platform/nonblock"
	"github.com/sovira/vodstore/internal/platform/pause"
)

const (
	maintenanceInterval = 100 * time.Millisecond
	localDelayDecayTime = time.Second
	// maxDialsPerInterval paces the later dials that no read is waiting for: 250 a second.
	maxDialsPerInterval = 25
	// After a round of writes with minBatchFrames requests for each peer, the next one starts
	// roundInterval later. That saves system calls and wake-ups at both ends (journal/read-cpu.md).
	minBatchFrames = 2
	roundInterval  = 600 * time.Microsecond
)

// ClientConfig configures a Client.
type ClientConfig struct {
	TLS *tls.Config
	// Plaintext drops encryption after the mutually authenticated handshake.
	Plaintext bool
	// Lazy dials a peer only for a read and closes idle connections. Otherwise the Client keeps
	// a connection to every peer.
	Lazy bool
}

// Client is the reading side of the read protocol. One goroutine sends the requests of all peers
// with non-blocking writes, and each connection has one goroutine that receives.
type Client struct {
	// Heartbeats and Dials count those that the Client has started.
	Heartbeats, Dials atomic.Uint64

	tlsConfig  *tls.Config
	lazy       bool
	context    context.Context
	cancel     context.CancelFunc
	goroutines sync.WaitGroup
	wakeup     chan struct{}
	connecting atomic.Bool // ConnectPeers is running

	mutex       sync.Mutex
	peers       map[*Peer]struct{}
	unsentPeers []*Peer
}

// NewClient returns a Client without peers.
func NewClient(config ClientConfig) *Client {
	client := &Client{tlsConfig: config.TLS.Clone(), lazy: config.Lazy, wakeup: make(chan struct{}, 1), peers: map[*Peer]struct{}{}}
	client.tlsConfig.NextProtos = []string{encryptedProtocol}
	if config.Plaintext {
		client.tlsConfig.NextProtos = []string{plaintextProtocol}
		// These keys encrypt no fragment, so the post-quantum key exchange would only cost CPU time.
		client.tlsConfig.CurvePreferences = []tls.CurveID{tls.X25519}
	}
	client.context, client.cancel = context.WithCancel(context.Background())
	client.goroutines.Go(client.sendRequests)
	client.goroutines.Go(client.maintainPeers)
	return client
}

// AddPeer returns a Peer for the storage node at address.
func (c *Client) AddPeer(address string) *Peer {
	peer := &Peer{client: c, address: address, calls: map[uint32]*Call{}}
	peer.context, peer.cancel = context.WithCancel(c.context)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.peers[peer] = struct{}{}
	return peer
}

// Close closes all peers. Their calls fail with StatusDisconnected.
func (c *Client) Close() {
	c.cancel()
	c.goroutines.Wait()
}

func (c *Client) scheduleSend(peer *Peer) {
	c.mutex.Lock()
	c.unsentPeers = append(c.unsentPeers, peer)
	first := len(c.unsentPeers) == 1
	c.mutex.Unlock()
	if first {
		notify(c.wakeup)
	}
}

func (c *Client) sendRequests() {
	var peers []*Peer
	for {
		select {
		case <-c.context.Done():
			return
		case <-c.wakeup:
		}
		runtime.Gosched() // Lets runnable goroutines add their requests to this round.
		c.mutex.Lock()
		peers, c.unsentPeers = c.unsentPeers, peers[:0]
		c.mutex.Unlock()
		startedAt, frameCount := time.Now(), 0
		for _, peer := range peers {
			frameCount += peer.sendFrames()
		}
		if frameCount >= minBatchFrames*len(peers) && frameCount > 0 {
			nonblock.Sleep(roundInterval - time.Since(startedAt))
		}
	}
}

func (c *Client) maintainPeers() {
	interval := maintenanceInterval
	if c.lazy {
		interval = time.Second
	}
	ticker := time.NewTicker(interval)
	defer ticker.Stop()
	var peers []*Peer
	var localDelay time.Duration
	clock := pause.Clock{MaxTickGap: interval + time.Second}
	for clock.Tick(); ; {
		var dueAt time.Time
		select {
		case <-c.context.Done():
			return
		case dueAt = <-ticker.C:
		}
		wakeupDelay := time.Since(dueAt) + nonblock.MeasureWakeupDelay()
		peers = c.appendPeers(peers[:0])
		now, dialCount := time.Now(), 0
		resumed := clock.Tick() > 0
		localDelay -= localDelay * interval / localDelayDecayTime
		localDelay = max(localDelay, min(wakeupDelay, selection.MaxLocalDelay))
		for _, peer := range peers {
			if peer.maintain(now, localDelay, dialCount < maxDialsPerInterval && !c.connecting.Load(), resumed) {
				dialCount++
			}
		}
	}
}
