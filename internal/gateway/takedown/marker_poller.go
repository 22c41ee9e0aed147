package takedown

import (
	"context"
	"math"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/fragment/markers"
	"github.com/sovira/vodstore/internal/model/cluster"
	"github.com/sovira/vodstore/internal/rpc/control"
)

const (
	markerPollTimeout = 2 * time.Second
	// maxMarkerWriteTime bounds the time between the first and the last marker of an acknowledged write.
	maxMarkerWriteTime = 10 * time.Second
)

// markedRemovals holds the removals that storage nodes have reported. It is safe for concurrent use, with one writer.
type markedRemovals struct {
	references     sync.Map // as keys
	deletionOrders sync.Map // the highest of each video ID
	// polledAt is the start of the last poll that had a quorum, for each partition of the video IDs.
	polledAt [markers.PartitionCount]atomic.Pointer[time.Time]
}

func (r *markedRemovals) getPollTime(partition int) time.Time {
	if polledAt := r.polledAt[partition].Load(); polledAt != nil {
		return *polledAt
	}
	return time.Time{}
}

func (r *markedRemovals) addRemoval(removal control.Removal) {
	r.references.Store(removal.Reference, nil)
	if removal.DeletionOrder > 0 && !r.isDeleted(removal.Reference.ID, removal.DeletionOrder) {
		r.deletionOrders.Store(removal.Reference.ID, removal.DeletionOrder)
	}
}

func (r *markedRemovals) isDeleted(videoID string, commitOrder uint64) bool {
	deletionOrder, found := r.deletionOrders.Load(videoID)
	return found && commitOrder <= deletionOrder.(uint64)
}

func (r *markedRemovals) containsVersion(reference video.Reference, commitOrder uint64) bool {
	_, found := r.references.Load(reference)
	return found || r.isDeleted(reference.ID, commitOrder)
}

// markerPoller reads removals from the storage nodes. An acknowledged removal has its marker on more than
// markers.MaxUnreadNodes nodes of its partition's read range, so a quorum is all nodes of that range but that many.
type markerPoller struct {
	client   *http.Client
	removals *markedRemovals
	nodes    map[video.NodeID]*polledNode
}

type polledNode struct {
	cluster.Node
	registeredAt time.Time // when the registry last listed the node
	readAt       time.Time // the start of the last poll that it answered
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
		if catalogPolledAt.Sub(node.registeredAt) > pollInterval+markerPollTimeout {
			delete(p.nodes, id)
		}
	}
}

// clearRemovals leaves the decision to the catalog, whose rebuild may have undone an unacknowledged removal.
func (p *markerPoller) clearRemovals() {
	for partition := range markers.PartitionCount {
		p.removals.polledAt[partition].Store(nil)
	}
	p.removals.references.Clear()
	p.removals.deletionOrders.Clear()
	for _, node := range p.nodes {
		node.readAt = time.Time{}
	}
}

// partitionQuorum is the state of one partition in one poll.
type partitionQuorum struct {
	readRange     markers.Range
	requiredSince time.Time // A node is read only if it remembers the removals since then.
	unreadCount   int
}

func (p *markerPoller) createQuorums(catalogPolledAt time.Time) []partitionQuorum {
	var nodes []cluster.Node
	var positions []uint64
	for id, node := range p.nodes {
		if node.Mode != cluster.ModeDrained {
			nodes, positions = append(nodes, node.Node), append(positions, markers.GetPosition(id))
		}
	}
	ring, quorums := markers.NewRing(nodes), make([]partitionQuorum, markers.PartitionCount)
	for partition := range quorums {
		quorum := &quorums[partition]
		quorum.readRange, quorum.requiredSince = ring.GetReadRange(partition), selectLatest(catalogPolledAt, p.removals.getPollTime(partition).Add(-maxMarkerWriteTime))
		for _, position := range positions {
			if quorum.readRange.Contains(position) {
				quorum.unreadCount++
			}
		}
	}
	return quorums
}

// pollNodes records the removals that were committed after catalogPolledAt.
func (p *markerPoller) pollNodes(ctx context.Context, catalogPolledAt time.Time) {
	ctx, cancel := context.WithTimeout(ctx, markerPollTimeout)
	defer cancel()
	startedAt, quorums := time.Now(), p.createQuorums(catalogPolledAt)
	var (
		mutex        sync.Mutex
		calls        sync.WaitGroup
		lastNodeID   video.NodeID
		newNodeCount int
	)
	for id := range p.nodes {
		lastNodeID = max(lastNodeID, id)
	}
	for _, node := range p.nodes {
		calls.Go(func() {
			request := &control.ListRemovalsRequest{MaxAge: startedAt.Sub(selectLatest(catalogPolledAt, node.readAt)) + markerPollTimeout, LastNodeID: lastNodeID}
			list, err := control.ListRemovals.CallNode(ctx, p.client, node.ID, node.Address, request)
			if connect.CodeOf(err) == connect.CodeUnimplemented {
				list = &control.RemovalList{CompleteAge: math.MaxInt64} // Streams must survive an outage of metadata during an upgrade too.
			} else if err != nil {
				return
			}
			answeredAt, position := time.Now(), markers.GetPosition(node.ID)
			mutex.Lock()
			defer mutex.Unlock()
			for _, removal := range list.Removals {
				p.removals.addRemoval(removal)
			}
			node.readAt, newNodeCount = startedAt, max(newNodeCount, list.NewNodeCount)
			for partition := range quorums {
				quorum := &quorums[partition]
				if !quorum.readRange.Contains(position) || node.Mode == cluster.ModeDrained || list.CompleteAge < answeredAt.Sub(quorum.requiredSince) {
					continue
				}
				if quorum.unreadCount--; quorum.unreadCount+newNodeCount <= markers.MaxUnreadNodes {
					p.removals.polledAt[partition].Store(&startedAt)
				}
			}
		})
	}
	calls.Wait()
}

func selectLatest(a, b time.Time) time.Time {
	if a.After(b) {
		return a
	}
	return b
}
