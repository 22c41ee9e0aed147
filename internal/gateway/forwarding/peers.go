package forwarding

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/sync/singleflight"

	"github.com/sovira/vodstore/internal/model/cluster"
	"github.com/sovira/vodstore/internal/rpc/control"
)

// heartbeatProcedure succeeds on a gateway that accepts forwarded requests. v0.5.0 does not have it.
const heartbeatProcedure control.Procedure[control.Empty, control.Empty] = "/vodstore.v1.Gateway/ForwardingHeartbeat"

// A paused owner delays a request by silenceThreshold plus heartbeatTimeout, which is half of the
// limit for a seek. Gateways that answer each other, or have no requests, exchange no heartbeats.
const (
	silenceThreshold = 400 * time.Millisecond
	heartbeatTimeout = 600 * time.Millisecond
	// wakeupsPerHeartbeat is twice the waits for the network of a dial, a handshake and a call.
	wakeupsPerHeartbeat = 6
	// retryInterval separates the heartbeats to a gateway that is down.
	retryInterval = time.Second
	// bypassTime is how long a gateway serves a peer's streams itself after a slow transfer.
	bypassTime = 10 * time.Second
)

// peer is another gateway. It is up until a heartbeat fails, and again from its next answer.
type peer struct {
	forwarder  *Forwarder
	address    string
	heartbeat  singleflight.Group
	handshakes *semaphore.Weighted

	mutex                       sync.Mutex // guards the following fields, and is never held during a call
	isDown                      bool
	answeredAt, retryAt, slowAt time.Time
}

// SetNodes replaces the known gateways. Calls must not overlap.
func (f *Forwarder) SetNodes(nodes []cluster.Node) {
	previous, peers := *f.peers.Load(), map[gatewayID]*peer{}
	for _, node := range nodes {
		id := newGatewayID(node.Name)
		if node.Role != cluster.RoleGateway || id == f.id {
			continue
		}
		if peers[id] = previous[id]; peers[id] == nil || peers[id].address != node.Address {
			peers[id] = &peer{forwarder: f, address: node.Address, handshakes: semaphore.NewWeighted(maxHandshakesPerPeer)}
		}
	}
	f.peers.Store(&peers)
}

// pollAvailability reports whether the peer is up. If not, it looks for its return in the background.
func (p *peer) pollAvailability() bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.isDown && time.Now().After(p.retryAt) {
		p.retryAt = time.Now().Add(retryInterval)
		go p.checkLiveness()
	}
	return !p.isDown
}

func (p *peer) recordAnswer() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.isDown, p.answeredAt = false, time.Now()
}

func (p *peer) recordSlowTransfer() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.slowAt = time.Now()
}

func (p *peer) isBypassed() bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return time.Since(p.slowAt) < bypassTime
}

// getLocalDelay returns the part of a silence that this gateway's own lack of CPU time explains. Taking
// it for the peer's would make the gateway serve all streams itself, which needs more of that time.
func (p *peer) getLocalDelay() time.Duration {
	return wakeupsPerHeartbeat * p.forwarder.Sender.GetWakeupDelay()
}

// checkLiveness reports whether the peer has answered anything within silenceThreshold, or does so
// during a heartbeat.
func (p *peer) checkLiveness() bool {
	since := time.Now().Add(-silenceThreshold - p.getLocalDelay())
	p.mutex.Lock()
	isSilent := p.answeredAt.Before(since)
	p.mutex.Unlock()
	if isSilent {
		_, _, _ = p.heartbeat.Do("", p.sendHeartbeat) // Its result is answeredAt.
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.isDown = p.answeredAt.Before(since)
	return !p.isDown
}

func (p *peer) sendHeartbeat() (any, error) {
	ctx, cancel := context.WithTimeout(context.Background(), heartbeatTimeout+p.getLocalDelay())
	defer cancel()
	p.forwarder.heartbeats.Inc()
	_, err := heartbeatProcedure.Call(ctx, p.forwarder.Client, p.address, &control.Empty{})
	if err == nil {
		p.recordAnswer()
	}
	return nil, err
}
