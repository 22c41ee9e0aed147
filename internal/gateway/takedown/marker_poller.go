package takedown

import (
	"context"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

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

// markerPoller reads removals from the storage nodes. Two quorums include a holder of each acknowledged removal:
// all but markers.MaxUnreadNodes nodes of the cluster, and markers.MinReadNodes nodes of its partition's range, for markers.RegistryLease.
type markerPoller struct {
	client   *http.Client
	removals *markedRemovals
	nodes    map[video.NodeID]*polledNode
	minOrder uint64 // of the removals that the last poll of the catalog may have missed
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
	requiredSince time.Time // A node is read only if it remembers the removals since then.
	unreadCount   int       // in the cluster
	readCount     int       // in the partition's range
}

// createQuorums also returns the partitions in whose range each node is, in ascending order.
func (p *markerPoller) createQuorums(catalogPolledAt time.Time) ([]partitionQuorum, map[video.NodeID][]int) {
	var nodes []cluster.Node
	for _, node := range p.nodes {
		if !markers.IsRemoved(&node.Node) {
			nodes = append(nodes, node.Node)
		}
	}
	ring, quorums, partitionsByNode := markers.NewRemovalRing(nodes), make([]partitionQuorum, markers.PartitionCount), map[video.NodeID][]int{}
	for partition := range quorums {
		quorums[partition] = partitionQuorum{unreadCount: len(nodes), requiredSince: selectLatest(catalogPolledAt, p.removals.getPollTime(partition).Add(-maxMarkerWriteTime))}
		for _, id := range ring.ListRange(partition, 0) {
			partitionsByNode[id] = append(partitionsByNode[id], partition)
		}
	}
	return quorums, partitionsByNode
}

// pollNodes records the removals that were committed after catalogPolledAt.
func (p *markerPoller) pollNodes(ctx context.Context, catalogPolledAt time.Time) {
	ctx, cancel := context.WithTimeout(ctx, markerPollTimeout)
	defer cancel()
	startedAt := time.Now()
	quorums, partitionsByNode := p.createQuorums(catalogPolledAt)
	if startedAt.Sub(catalogPolledAt) > markers.RegistryLease {
		clear(partitionsByNode) // Any of its nodes may have left a range.
	}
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
			request := &control.ListRemovalsRequest{MaxAge: startedAt.Sub(selectLatest(catalogPolledAt, node.readAt)) + markerPollTimeout, LastNodeID: lastNodeID, MinOrder: p.minOrder}
			list, err := control.ListRemovals.CallNode(ctx, p.client, node.ID, node.Address, request)
			if err != nil {
				return
			}
			answeredAt, partitions := time.Now(), partitionsByNode[node.ID]
			mutex.Lock()
			defer mutex.Unlock()
			for _, removal := range list.Removals {
				p.removals.addRemoval(removal)
			}
			node.readAt, newNodeCount = startedAt, max(newNodeCount, list.NewNodeCount)
			for partition := range quorums {
				quorum := &quorums[partition]
				if markers.IsRemoved(&node.Node) || list.CompleteAge < answeredAt.Sub(quorum.requiredSince) {
					continue
				}
				if _, isInRange := slices.BinarySearch(partitions, partition); isInRange && !list.IsDrained && node.Mode != cluster.ModeDrained {
					quorum.readCount++
				}
				// Each new node may have displaced one of the range.
				if quorum.unreadCount--; quorum.unreadCount+newNodeCount <= markers.MaxUnreadNodes || quorum.readCount-newNodeCount >= markers.MinReadNodes {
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
