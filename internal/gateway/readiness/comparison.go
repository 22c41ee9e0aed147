package readiness

import (
	"context"
	"slices"
	"time"

	"github.com/sovira/vodstore/internal/model/cluster"
)

const (
	comparedPeerCount = 5
	// peerTimeout allows for a handshake on a slow network. Once one peer has answered, the others get laterPeerTimeout.
	peerTimeout, laterPeerTimeout = 10 * time.Second, 500 * time.Millisecond
	// isolationTimeout allows for the loss of a connection's first packet, which is repeated after a second.
	isolationTimeout = 2 * time.Second
)

func (m *Monitor) drawPeers() []*cluster.Node {
	return drawNodes(m.ListNodes(), comparedPeerCount, func(node *cluster.Node) bool { return node.Role == cluster.RoleGateway && node.Name != m.Name })
}

// compareWithPeers returns a fault if most of the peers that answer are better, so that an overload removes under half of the gateways.
func (m *Monitor) compareWithPeers(ctx context.Context, own Condition, storage []*cluster.Node) Fault {
	peers := m.drawPeers()
	if len(peers) == 0 {
		return ""
	}
	ctx, cancel := context.WithTimeout(ctx, peerTimeout)
	defer cancel()
	answers, isolation := make(chan *Condition, len(peers)), make(chan bool, 1)
	for _, peer := range peers {
		go func() {
			condition, _ := m.ProbePeer(ctx, peer.Address, &ProbeRequest{NodeIDs: listIDs(storage), IsStarved: m.isStarved.Load()}) // It is nil after an error.
			answers <- condition
		}()
	}
	go func() { isolation <- !own.HasStorage && m.isIsolated(ctx, slices.Concat(peers, storage)) }()
	var laterPeers <-chan time.Time
	answeredCount, betterCount := 0, 0
	for pendingCount := len(peers); pendingCount > 0; {
		select {
		case condition := <-answers:
			if pendingCount--; condition == nil {
				continue
			} else if answeredCount++; answeredCount == 1 {
				laterPeers = time.After(laterPeerTimeout)
			}
			if condition.isBetterThan(own) {
				betterCount++
			}
		case <-laterPeers:
			pendingCount = 0
		case isIsolated := <-isolation:
			if isolation = nil; isIsolated && answeredCount == 0 {
				return FaultIsolated
			}
		}
	}
	switch {
	case answeredCount == 0 && ctx.Err() != nil && m.isStarved.Load():
		return FaultCPU
	case answeredCount == 0 && isolation != nil && <-isolation:
		return FaultIsolated
	case 2*betterCount <= answeredCount:
		return ""
	case !own.HasStorage:
		return FaultStorage
	case own.IsSpoolHung:
		return FaultSpool
	case own.LacksSigningKey:
		return FaultSigningKey
	}
	return FaultMetadata
}

// isIsolated reports whether the host of none of nodes answers. A pause of this process proves nothing.
func (m *Monitor) isIsolated(ctx context.Context, nodes []*cluster.Node) bool {
	deadline := time.Now().Add(isolationTimeout)
	ctx, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	results := make(chan bool, len(nodes))
	for _, node := range nodes {
		go func() { results <- m.IsHostReachable(ctx, node.Address) }()
	}
	for range nodes {
		if <-results {
			return false
		}
	}
	return time.Since(deadline) < maxOwnDelay
}
