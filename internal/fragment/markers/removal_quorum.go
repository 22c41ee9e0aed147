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
	"github.com/sovira/vodstore/internal/metadata/kv"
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
func (w *quorumWrite) spreadTakedown(ctx context.Context, isIgnored map[video.NodeID]bool) error {
	nodes := slices.DeleteFunc(w.listRange(), func(id video.NodeID) bool { return isIgnored[id] })
	if missedCount := w.writeToRange(ctx, nodes); missedCount > maxMissedNodes {
		return fmt.Errorf("%w (%d nodes in the range of video %q lack it, expected at most %d; drained nodes count until they are removed, and those that were down then for %s more)",
			catalog.ErrTooFewInRange, missedCount, w.VideoID, maxMissedNodes, RetirementDelay)
	} else if quorum := w.describeRetiredQuorum(nil); quorum != "" {
		return fmt.Errorf("%w (the takedown of video %q has taken effect, except on %s)", catalog.ErrTooFewInRange, w.VideoID, quorum)
	}
	return nil
}

// spreadChange returns nil once a start without metadata would learn of the write. Until then it stays pending.
// Such a start counts no node that knows of its drain. Only a new version waits for the leased nodes: a takedown must apply at once, and spreadTakedown counts them.
func (w *quorumWrite) spreadChange(ctx context.Context) error {
	nodes := slices.DeleteFunc(w.listRange(), func(id video.NodeID) bool { return w.isKnownDrained[id] || !w.AddsVersion && w.leased.Contains(id) })
	if missedCount := w.writeToRange(ctx, nodes); missedCount > maxMissedNodes {
		return fmt.Errorf("%w (%d nodes in the range of video %q lack it, expected at most %d)", catalog.ErrTooFewMarkers, missedCount, w.VideoID, maxMissedNodes)
	}
	return nil
}

// CheckNewVersion returns an error while a gateway could prove the previous state of the video current with the answers of retired nodes.
// No marker can reach such a gateway. A committed write would make its video, the listing and backups unavailable for that time.
func (w *Writer) CheckNewVersion(batch catalog.MarkerBatch) error {
	write := &quorumWrite{MarkerBatch: batch, nodeTable: w.nodes.Load()}
	var rangeIDs []video.NodeID
	if write.leased = w.listLeasedNodes(write.nodeTable); len(write.leased) > maxMissedNodes && !batch.OmitsWitnesses {
		rangeIDs = write.listRange()
	}
	if quorum := write.describeRetiredQuorum(rangeIDs); quorum != "" {
		return fmt.Errorf("%w: video %q accepts no new version, which would not reach %s", kv.ErrUnavailable, batch.VideoID, quorum)
	}
	return nil
}

// describeRetiredQuorum returns "" unless the leased nodes may be a quorum of the cluster, or are more of rangeIDs than a write may miss.
func (w *quorumWrite) describeRetiredQuorum(rangeIDs []video.NodeID) string {
	var lost, inRange []cluster.RetiredNode
	for id, node := range w.leased {
		if node.MayFormQuorum {
			lost = append(lost, node)
		}
		if slices.Contains(rangeIDs, id) {
			inRange = append(inRange, node)
		}
	}
	quorum := lost
	if len(inRange) > maxMissedNodes {
		quorum = inRange
	} else if len(lost) < video.TotalFragments-MaxUnreadNodes { // That is the smallest quorum of a cluster with a video.
		return ""
	}
	var names []string
	var retiredAt int64
	for _, node := range quorum {
		names, retiredAt = append(names, node.Name), max(retiredAt, node.RetiredAt)
	}
	slices.Sort(names)
	return fmt.Sprintf("a gateway that may be cut off together with the %d retired nodes %.200s: repeat the request once they return, or from %s",
		len(names), strings.Join(names, " "), time.Unix(retiredAt, 0).Add(RetirementDelay).UTC().Format(time.RFC3339))
}

// listLeasedNodes returns the retired nodes whose answers a gateway with an outdated registry may still count.
func (w *Writer) listLeasedNodes(table *nodeTable) cluster.RetiredNodes {
	leased := cluster.RetiredNodes{}
	for id, node := range w.GetRetiredNodes() {
		if _, isRegistered := table.addresses[id]; node.MayAnswer && !isRegistered && w.Now().Before(time.Unix(node.RetiredAt, 0).Add(RetirementDelay)) {
			leased[id] = node
		}
	}
	return leased
}

// listRange includes the nodes that only a roster names, because a catalog that is being rebuilt may lack any number.
// The leased nodes displace no others.
func (w *quorumWrite) listRange() []video.NodeID {
	ring, unregistered := w.removalRing, map[video.NodeID]cluster.Node{}
	for id := range w.leased {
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
	return ring.listRange(GetPartition(w.VideoID), func(id video.NodeID) bool { return limit.Includes(id) && !w.leased.Contains(id) })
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
