package markers

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/metadata/catalog"
	"github.com/sovira/vodstore/internal/metadata/registry"
	"github.com/sovira/vodstore/internal/model/cluster"
)

// A gateway without metadata cannot wait for all but MaxUnreadNodes nodes of a large cluster. Each partition of the video
// IDs therefore has a range of nodes, of which an acknowledged removal misses fewer than a gateway reads (docs/access.md, "Takedowns").
const (
	// PartitionCount is the number of equal parts of the ring.
	PartitionCount  = 1 << 10
	partitionLength = 1 << 64 / PartitionCount
	rangeNodeCount  = 52
	// With maxMissedNodes, any MaxUnreadNodes+1 nodes suffice for a removal in a cluster of up to 32.
	maxMissedNodes = 27
	// MinReadNodes allows for 8 nodes that have left the writer's range without their own knowledge.
	MinReadNodes = maxMissedNodes + 1 + 8
)

// GetPartition returns the partition of videoID.
func GetPartition(videoID string) int { return int(xxh3.HashString(videoID) / partitionLength) }

// RemovalRing has the storage nodes that have not been removed. A gateway that is cut off may miss
// any drain or undrain, so neither changes a range.
type RemovalRing struct{ points Ring }

// NewRemovalRing returns the RemovalRing of the registered nodes.
func NewRemovalRing(nodes []cluster.Node) RemovalRing {
	return RemovalRing{buildRing(nodes, IsRemoved)}
}

// IsRemoved reports whether node is registered only because it has returned after its retirement, or because v0.7.0 has restored a backup.
func IsRemoved(node *cluster.Node) bool {
	return node.IsRetired || node.Mode == cluster.ModeDrained && node.IsUnlisted
}

// ListRange returns the nodes of partition. Those above limit displace no others, because a gateway may not learn of them.
func (r RemovalRing) ListRange(partition int, limit registry.RosterLimit) []video.NodeID {
	return r.listRange(partition, limit.Includes)
}

func (r RemovalRing) listRange(partition int, displacesOthers func(video.NodeID) bool) (nodes []video.NodeID) {
	first := r.points.findIndex(uint64(partition) * partitionLength)
	for includedCount := 0; includedCount < rangeNodeCount && len(nodes) < len(r.points); {
		node := r.points[(first+len(nodes))%len(r.points)].node
		if nodes = append(nodes, node); displacesOthers(node) {
			includedCount++
		}
	}
	return nodes
}

// HasQuorumInEveryRange reports whether any MinReadNodes nodes of any range include a holder.
func (r RemovalRing) HasQuorumInEveryRange(limit registry.RosterLimit, isHolder func(video.NodeID) bool) bool {
	for partition := range PartitionCount {
		if len(slices.DeleteFunc(r.ListRange(partition, limit), isHolder)) > maxMissedNodes {
			return false
		}
	}
	return true
}

// spreadTakedown returns nil once every gateway without metadata would learn of write, or stop serving. Such a gateway counts no node in isIgnored.
func (w *Writer) spreadTakedown(ctx context.Context, write *quorumWrite, isIgnored map[video.NodeID]bool) error {
	leased, err := w.listLeasedNodes(ctx, write.nodeTable)
	if err != nil {
		return fmt.Errorf("%w (video %q): %w", catalog.ErrTooFewInRange, write.VideoID, err)
	}
	nodes := slices.DeleteFunc(write.listRange(leased), func(id video.NodeID) bool { return isIgnored[id] })
	if missedCount := write.writeToRange(ctx, nodes); missedCount > maxMissedNodes {
		return fmt.Errorf("%w (%d nodes in the range of video %q lack it, expected at most %d; drained nodes count until they are removed, and those that were down then for %s more)",
			catalog.ErrTooFewInRange, missedCount, write.VideoID, maxMissedNodes, RetirementDelay)
	}
	return checkLostQuorum(leased, write.VideoID)
}

// checkLostQuorum refuses a takedown while the nodes that were declared lost may be all that a gateway needs. No marker can reach such a gateway.
func checkLostQuorum(leased cluster.RetiredNodes, videoID string) error {
	var names []string
	var retiredAt int64
	for _, node := range leased {
		if node.MayFormQuorum {
			names, retiredAt = append(names, node.Name), max(retiredAt, node.RetiredAt)
		}
	}
	if len(names) < video.TotalFragments-MaxUnreadNodes { // That is the smallest quorum of a cluster with a video.
		return nil
	}
	slices.Sort(names)
	return fmt.Errorf("%w (the takedown of video %q has taken effect, except on a gateway that may be cut off together with the %d lost nodes %.200s; it is confirmed once they return, or from %s)",
		catalog.ErrTooFewInRange, videoID, len(names), strings.Join(names, " "), time.Unix(retiredAt, 0).Add(RetirementDelay).UTC().Format(time.RFC3339))
}

// spreadChange returns nil once a start without metadata would learn of the write. Until then it stays pending.
// Such a start counts no node that knows of its drain.
func (w *quorumWrite) spreadChange(ctx context.Context) error {
	nodes := slices.DeleteFunc(w.listRange(nil), func(id video.NodeID) bool { return w.isKnownDrained[id] })
	if missedCount := w.writeToRange(ctx, nodes); missedCount > maxMissedNodes {
		return fmt.Errorf("%w (%d nodes in the range of video %q lack it, expected at most %d)", catalog.ErrTooFewMarkers, missedCount, w.VideoID, maxMissedNodes)
	}
	return nil
}

// listLeasedNodes returns the retired nodes whose answers a gateway with an outdated registry may still count.
func (w *Writer) listLeasedNodes(ctx context.Context, table *nodeTable) (leased cluster.RetiredNodes, err error) {
	if table.allRetired.Load() == nil {
		ctx, cancel := context.WithTimeout(ctx, writeTimeout)
		defer cancel()
		retired, err := w.ListRetiredNodes(ctx)
		if err != nil {
			return nil, err
		}
		table.allRetired.Store(&retired)
	}
	leased = cluster.RetiredNodes{}
	for id, node := range *table.allRetired.Load() {
		if _, isRegistered := table.addresses[id]; node.MayAnswer && !isRegistered && w.Now().Before(time.Unix(node.RetiredAt, 0).Add(RetirementDelay)) {
			leased[id] = node
		}
	}
	return leased, nil
}

// listRange includes the nodes that only a roster names, because a catalog that is being rebuilt may lack any number.
// The leased nodes displace no others.
func (w *quorumWrite) listRange(leased cluster.RetiredNodes) []video.NodeID {
	ring, unregistered := w.removalRing, map[video.NodeID]cluster.Node{}
	for id := range leased {
		unregistered[id] = cluster.Node{ID: id, Role: cluster.RoleStorage}
	}
	for _, result := range w.stored {
		for _, id := range result.response.RosterNodes {
			if _, isRegistered := w.addresses[id]; !isRegistered {
				unregistered[id] = cluster.Node{ID: id, Role: cluster.RoleStorage}
			}
		}
	}
	if len(unregistered) > 0 {
		ring = NewRemovalRing(slices.AppendSeq(slices.Clone(w.registered), maps.Values(unregistered)))
	}
	limit := w.getRosterLimit()
	return ring.listRange(GetPartition(w.VideoID), func(id video.NodeID) bool { return limit.Includes(id) && !leased.Contains(id) })
}

// writeToRange stores the markers on all but maxMissedNodes of nodes if it can, and returns how many lack them.
func (w *quorumWrite) writeToRange(ctx context.Context, nodes []video.NodeID) (missedCount int) {
	hedge, timeout := time.After(hedgeInterval), time.After(writeTimeout)
	for missed, spareCount := nodes, MaxUnreadNodes; ; {
		missed = slices.DeleteFunc(missed, func(node video.NodeID) bool {
			return slices.ContainsFunc(w.stored, func(result nodeResult) bool { return result.node == node })
		})
		if len(missed) <= maxMissedNodes {
			return len(missed)
		}
		for _, node := range missed {
			if w.pendingCount < len(missed)-maxMissedNodes+spareCount {
				w.callNode(ctx, video.Copy{Node: node, Fragment: video.NoFragment})
			}
		}
		if w.pendingCount == 0 || timeout == nil {
			return len(missed)
		}
		select {
		case result := <-w.results:
			w.recordResult(result)
		case <-hedge:
			spareCount = len(w.addresses)
		case <-timeout:
			timeout = nil
		}
	}
}
