package forwarding

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/sync/singleflight"

	"github.com/sovira/vodstore/internal/fragment/transport"
	"github.com/sovira/vodstore/internal/model/cluster"
	"github.com/sovira/vodstore/internal/rpc/control"
)

// heartbeatProcedure succeeds on a gateway that accepts forwarded requests.
const heartbeatProcedure control.Procedure[control.Empty, control.Empty] = "/vodstore.v1.Gateway/ForwardingHeartbeat"

// A paused owner delays a request by silenceThreshold plus heartbeatTimeout, which is half of the
// limit for a seek. Running gateways that answer each other, or have no requests, exchange no heartbeats.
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
	id         gatewayID
	address    string
	heartbeat  singleflight.Group
	handshakes *semaphore.Weighted
	queries    *transport.Peer // carries ReadOrders

	mutex                 sync.Mutex // guards the following fields, and is never held during a call
	isDown, hasRetryTimer bool
	answeredAt, slowAt    time.Time
	load                  loadReport
	loadReportedAt        time.Time
	// answeredSentAt is the latest time at which an answered request was sent. The peer was running after it.
	answeredSentAt time.Time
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
			peers[id] = &peer{forwarder: f, id: id, address: node.Address, handshakes: semaphore.NewWeighted(maxHandshakesPerPeer), queries: f.addQueryPeer(node.Address)}
		}
	}
	f.peers.Store(&peers)
	for id, replaced := range previous {
		if replaced != peers[id] && replaced.queries != nil {
			replaced.queries.Close()
		}
	}
}

func (p *peer) isUp() bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return !p.isDown
}

// retryHeartbeat looks for the return of a registered peer without waiting for a request, which may have no other gateway to turn to.
func (p *peer) retryHeartbeat() {
	p.mutex.Lock()
	p.hasRetryTimer = false
	isDown := p.isDown
	p.mutex.Unlock()
	if isDown && (*p.forwarder.peers.Load())[p.id] == p {
		p.checkLiveness()
	}
}

func (p *peer) recordAnswer() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.isDown, p.answeredAt = false, time.Now()
}

// recordAnsweredRequest is recordAnswer for a request that was sent at sentAt.
func (p *peer) recordAnsweredRequest(sentAt time.Time) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.isDown, p.answeredAt = false, time.Now(); sentAt.After(p.answeredSentAt) {
		p.answeredSentAt = sentAt
	}
}

func (p *peer) hasAnsweredRequestSince(since time.Time) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return !p.answeredSentAt.Before(since)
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
	if p.isDown = p.answeredAt.Before(since); p.isDown && !p.hasRetryTimer {
		p.hasRetryTimer = true
		time.AfterFunc(retryInterval, p.retryHeartbeat)
	}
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
