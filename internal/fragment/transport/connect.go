package transport

import (
	"context"
	"maps"
	"slices"
	"time"
)

const (
	// initialDialWindow bounds the concurrent dials of ConnectPeers, so that each is short even if
	// the process lacks CPU time.
	initialDialWindow = 32
	// When no dial has ended for dialProgressTimeout, the unfinished ones are taken to be to
	// paused or unreachable nodes.
	dialProgressTimeout = 500 * time.Millisecond
)

// ConnectPeers dials, without pacing, every peer that has not been connected yet. It returns when
// each dial has succeeded, failed or stopped making progress, or when ctx ends.
func (c *Client) ConnectPeers(ctx context.Context) {
	c.connecting.Store(true)
	defer c.connecting.Store(false)
	peers := c.appendPeers(nil)
	ended := make(chan struct{}, len(peers))
	for window, dialCount := initialDialWindow, 0; ; {
		for ; len(peers) > 0 && dialCount < window; peers = peers[1:] {
			if peers[0].startFirstDial(ended) {
				dialCount++
			}
		}
		if dialCount == 0 {
			return
		}
		select {
		case <-ended:
			dialCount--
		case <-time.After(dialProgressTimeout):
			if len(peers) == 0 {
				return
			}
			window *= 2
		case <-ctx.Done():
			return
		}
	}
}

// appendPeers appends the peers in random order, so that gateways that start together do not dial
// the same node at once.
func (c *Client) appendPeers(output []*Peer) []*Peer {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return slices.AppendSeq(output, maps.Keys(c.peers))
}

// startFirstDial returns false if a dial has already ended. Otherwise ended receives when one does.
func (p *Peer) startFirstDial(ended chan<- struct{}) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.connection != nil || p.state.Disconnected {
		return false
	}
	if p.dialEnded = ended; !p.running {
		p.startDial(time.Now())
	}
	return true
}

// reportDialEnd requires the mutex.
func (p *Peer) reportDialEnd() {
	notify(p.dialEnded) // It does nothing for nil.
	p.dialEnded = nil
}
