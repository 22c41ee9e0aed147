package markerquorum

import (
	"context"
	"slices"
	"time"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/fragment/markers"
	"github.com/sovira/vodstore/internal/model/cluster"
	"github.com/sovira/vodstore/internal/rpc/control"
)

const (
	// nodePollInterval leaves an answer 2.5 s within the 4.5 s of an authorization.
	nodePollInterval = 2 * time.Second
	// markerCallTimeout equals that of a handshake with a node of v0.7.0, whose connection a canceled call closes.
	markerCallTimeout = 5 * time.Second
	// maxUnlistedAge is the time for which a complete catalog must lack a node before the poller drops it.
	maxUnlistedAge = 3 * time.Second
	// maxMarkerWriteTime bounds the time between the first and the last marker of an acknowledged write.
	maxMarkerWriteTime = 10 * time.Second
)

// markerPoller reads removals from the storage nodes. Two quorums include a holder of each acknowledged removal, for markers.RegistryLease:
// all but markers.MaxUnreadNodes nodes of the cluster, and markers.MinReadNodes nodes of its partition's range.
// It has at most one call to each node, and one goroutine uses it.
type markerPoller struct {
	client   Nodes
	removals *Removals
	nodes    map[video.NodeID]*polledNode
	minOrder uint64 // of the removals that the last poll of the catalog may have missed

	answers chan nodeAnswer
}

func newMarkerPoller(client Nodes, removals *Removals) *markerPoller {
	return &markerPoller{client: client, removals: removals, nodes: map[video.NodeID]*polledNode{}, answers: make(chan nodeAnswer)}
}

type polledNode struct {
	cluster.Node
	registeredAt time.Time // when the registry last listed the node
	partitions   []int     // in whose range it is
	isNeeded     bool
	hasOpenCall  bool
	calledAt     time.Time
	// The following fields are from its last answer. readAt is the start of that call.
	readAt, completeSince time.Time
	isDrained             bool
	newNodeCount          int
}

type nodeAnswer struct {
	node       *polledNode
	list       *control.RemovalList // nil after an error
	answeredAt time.Time
}

// updateNodes keeps an unregistered node until a complete catalog has confirmed its removal.
func (p *markerPoller) updateNodes(registered []cluster.Node, catalogPolledAt time.Time) {
	for _, node := range registered {
		if node.Role == cluster.RoleStorage {
			if p.nodes[node.ID] == nil {
				p.nodes[node.ID] = &polledNode{}
			}
			p.nodes[node.ID].Node, p.nodes[node.ID].registeredAt = node, time.Now()
		}
	}
	for id, node := range p.nodes {
		if catalogPolledAt.Sub(node.registeredAt) > maxUnlistedAge {
			delete(p.nodes, id)
		}
	}
}

// clearRemovals leaves the decision to the catalog, whose rebuild may have undone an unacknowledged removal.
func (p *markerPoller) clearRemovals() {
	for quorum := range p.removals.polledAt {
		p.removals.polledAt[quorum].Store(nil)
	}
	p.removals.references.Clear()
	p.removals.deletionOrders.Clear()
	p.removals.restrictionOrders.Clear()
	for _, node := range p.nodes {
		node.readAt, node.calledAt, node.isNeeded = time.Time{}, time.Time{}, false
	}
}

// selectNodes computes the ranges, and marks the nodes whose answers the partitions of isNeeded depend on.
func (p *markerPoller) selectNodes(isNeeded map[int]bool) {
	var members []cluster.Node
	for _, node := range p.nodes {
		if node.partitions, node.isNeeded = node.partitions[:0], false; !markers.IsRemoved(&node.Node) {
			members = append(members, node.Node)
		}
	}
	if len(isNeeded) == 0 {
		return
	}
	ring, needsCluster := markers.NewRemovalRing(members), false
	var rangeNodes []*cluster.Node
	for partition := range markers.PartitionCount {
		rangeNodes = rangeNodes[:0]
		for _, id := range ring.ListRange(partition, 0) {
			node := p.nodes[id]
			node.partitions, node.isNeeded, rangeNodes = append(node.partitions, partition), node.isNeeded || isNeeded[partition], append(rangeNodes, &node.Node)
		}
		needsCluster = needsCluster || isNeeded[partition] && !canRangeReplaceCluster(rangeNodes)
	}
	for _, node := range p.nodes {
		node.isNeeded = node.isNeeded || needsCluster
	}
}

// startCalls calls up to maxCount of the needed nodes that are due, and returns their number. Each sends to p.answers, unless ctx ends.
func (p *markerPoller) startCalls(ctx context.Context, catalogPolledAt time.Time, maxCount int) int {
	var due []*polledNode
	var lastNodeID video.NodeID
	for id, node := range p.nodes {
		if lastNodeID = max(lastNodeID, id); node.isNeeded && !node.hasOpenCall && time.Since(node.calledAt) >= nodePollInterval {
			due = append(due, node)
		}
	}
	slices.SortFunc(due, func(a, b *polledNode) int { return a.calledAt.Compare(b.calledAt) })
	due = due[:min(len(due), maxCount)]
	for _, node := range due {
		node.hasOpenCall, node.calledAt = true, time.Now()
		target := node.Node
		request := &control.ListRemovalsRequest{MaxAge: time.Since(selectLatest(catalogPolledAt, node.readAt)) + markerCallTimeout, LastNodeID: lastNodeID, MinOrder: p.minOrder}
		go func() {
			callContext, cancel := context.WithTimeout(ctx, markerCallTimeout)
			defer cancel()
			list, _ := p.client.ListRemovals(callContext, &target, request) // A later call repeats what fails.
			select {
			case p.answers <- nodeAnswer{node, list, time.Now()}:
			case <-ctx.Done():
			}
		}()
	}
	return len(due)
}

// recordAnswer ignores a call from before clearRemovals, whose request relied on the cleared answers.
func (p *markerPoller) recordAnswer(answer nodeAnswer) {
	node, list := answer.node, answer.list
	if node.hasOpenCall = false; list == nil || node.calledAt.IsZero() {
		return
	}
	for _, removal := range list.Removals {
		p.removals.addRemoval(removal)
	}
	node.readAt, node.completeSince = node.calledAt, answer.answeredAt.Add(-list.CompleteAge)
	node.isDrained, node.newNodeCount = list.IsDrained, list.NewNodeCount
}

// updatePollTimes sets the time of each quorum to that of the oldest answer among the newest that suffice.
func (p *markerPoller) updatePollTimes(catalogPolledAt time.Time) {
	if time.Since(catalogPolledAt) > markers.RegistryLease { // Any node may have been removed or declared lost.
		return
	}
	var members []*polledNode
	for _, node := range p.nodes {
		if !markers.IsRemoved(&node.Node) {
			members = append(members, node)
		}
	}
	slices.SortFunc(members, func(a, b *polledNode) int { return b.readAt.Compare(a.readAt) })
	var previousTimes [len(p.removals.polledAt)]time.Time
	var readCounts [len(previousTimes)]int
	for quorum := range previousTimes {
		previousTimes[quorum] = p.removals.GetPollTime(quorum)
	}
	newNodeCount := 0
	countNode := func(node *polledNode, quorum, requiredCount int) {
		// A node counts only if it remembers the removals that the previous evidence may lack.
		previous := previousTimes[quorum]
		if !node.readAt.After(previous) || node.completeSince.After(selectLatest(catalogPolledAt, previous.Add(-maxMarkerWriteTime))) {
			return
		}
		// Each new node may have displaced one of the range.
		if readCounts[quorum]++; readCounts[quorum]-newNodeCount >= requiredCount {
			previousTimes[quorum] = node.readAt
			p.removals.polledAt[quorum].Store(new(node.readAt))
		}
	}
	for _, node := range members {
		newNodeCount = max(newNodeCount, node.newNodeCount)
		countNode(node, clusterQuorum, len(members)-markers.MaxUnreadNodes)
		if !node.isDrained && node.Mode != cluster.ModeDrained {
			for _, partition := range node.partitions {
				countNode(node, partition, markers.MinReadNodes)
			}
		}
	}
}

func selectLatest(a, b time.Time) time.Time {
	if a.After(b) {
		return a
	}
	return b
}
