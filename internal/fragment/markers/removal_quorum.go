package markers

import (
	"context"
	"fmt"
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
	// maxExcusedNodes may be missed in addition, if they have been drained or removed without their own knowledge.
	maxExcusedNodes = 8
	// MinReadNodes is more than any write misses.
	MinReadNodes = maxMissedNodes + maxExcusedNodes + 1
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
	return r.listRange(partition, func(video.NodeID) bool { return true }, limit.Includes)
}

func (r RemovalRing) listRange(partition int, isMember, displacesOthers func(video.NodeID) bool) (nodes []video.NodeID) {
	first := r.points.findIndex(uint64(partition) * partitionLength)
	for step, includedCount := 0, 0; includedCount < rangeNodeCount && step < len(r.points); step++ {
		node := r.points[(first+step)%len(r.points)].node
		if !isMember(node) {
			continue
		}
		if nodes = append(nodes, node); displacesOthers(node) {
			includedCount++
		}
	}
	return nodes
}

// HasQuorumInEveryRange reports whether any MinReadNodes nodes of any range include a holder.
func (r RemovalRing) HasQuorumInEveryRange(limit registry.RosterLimit, isHolder func(video.NodeID) bool) bool {
	for partition := range PartitionCount {
		if len(slices.DeleteFunc(r.ListRange(partition, limit), isHolder)) >= MinReadNodes {
			return false
		}
	}
	return true
}

// spreadTakedown returns nil once every gateway without metadata would learn of write, or stop serving. Such a gateway counts no node in isIgnored.
func (w *quorumWrite) spreadTakedown(ctx context.Context, isIgnored map[video.NodeID]bool) error {
	if missedCount, limit := w.writeToRanges(ctx, w.listRanges(true, isIgnored)); missedCount > limit {
		return fmt.Errorf("%w (%d nodes in the range of video %q lack it, expected at most %d; drained nodes count until they are removed, and those that were down then for %s more)",
			catalog.ErrTooFewInRange, missedCount, w.VideoID, limit, RetirementDelay)
	} else if quorum := w.describeRetiredQuorum(); quorum != "" {
		return fmt.Errorf("%w (the takedown of video %q has taken effect, except on %s)", catalog.ErrTooFewInRange, w.VideoID, quorum)
	}
	return nil
}

// spreadRemoval is spreadTakedown, but keeps a commit pending while the nodes that lack it are enough for a start without metadata.
func (w *quorumWrite) spreadRemoval(ctx context.Context) error {
	err := w.spreadTakedown(ctx, nil)
	if err == nil || w.Revision == 0 {
		return err
	}
	for _, nodes := range w.listChangeRanges() {
		if missedCount := len(w.selectMissedNodes(nodes)); missedCount >= MinReadNodes {
			return w.newPendingError(missedCount, MinReadNodes-1)
		}
	}
	return err
}

// spreadChange returns nil once a start without metadata would learn of the write. Until then it stays pending.
func (w *quorumWrite) spreadChange(ctx context.Context) error {
	if missedCount, limit := w.writeToRanges(ctx, w.listChangeRanges()); missedCount > limit {
		return w.newPendingError(missedCount, limit)
	}
	return nil
}

func (w *quorumWrite) newPendingError(missedCount, limit int) error {
	return fmt.Errorf("%w (%d nodes in the range of video %q lack it, expected at most %d)", catalog.ErrTooFewMarkers, missedCount, w.VideoID, limit)
}

// listChangeRanges returns the nodes that a start without metadata may count, which excludes those that know of their drain.
// Only a new version waits for the leased nodes: a takedown must apply at once, and spreadTakedown counts them.
func (w *quorumWrite) listChangeRanges() [][]video.NodeID {
	return w.listRanges(w.AddsVersion, w.isKnownDrained)
}

// countDepartedNodes counts those of nodes that were drained or removed without their own knowledge.
func (w *quorumWrite) countDepartedNodes(nodes []video.NodeID) (count int) {
	for _, id := range nodes {
		if w.mayMissDrain[id] || w.leased.Contains(id) {
			count++
		}
	}
	return count
}

// getMissedLimit returns how many of nodes may lack a write. It excuses departed nodes only as far as MaxUnreadNodes others could otherwise not fail.
func (w *quorumWrite) getMissedLimit(nodes []video.NodeID) int {
	return min(max(w.countDepartedNodes(nodes)+MaxUnreadNodes, maxMissedNodes), maxMissedNodes+maxExcusedNodes)
}

// CheckNewVersion returns an error while a gateway could prove the previous state of the video current with the answers of nodes that
// no marker reaches. A committed write would make its video, the listing and backups unavailable for that time.
func (w *Writer) CheckNewVersion(ctx context.Context, batch catalog.MarkerBatch) error {
	batch.Markers = nil // The calls only probe the range.
	write := w.newWrite(batch)
	defer close(write.done)
	if quorum := write.describeRetiredQuorum(); quorum != "" {
		return fmt.Errorf("%w: video %q accepts no new version, which would not reach %s", kv.ErrUnavailable, batch.VideoID, quorum)
	} else if batch.OmitsWitnesses {
		return nil
	} else if count := write.countMostDepartedNodes(); count >= MinReadNodes {
		return fmt.Errorf("%w: video %q accepts no new version, which would not reach a gateway that is cut off together with the %d nodes of its range that were down at their drain: "+
			"undrain them once they return, or repeat the request %s after their removal", kv.ErrUnavailable, batch.VideoID, count, RetirementDelay)
	} else if missedCount, limit := write.writeToRanges(context.WithoutCancel(ctx), write.listChangeRanges()); missedCount > limit {
		return fmt.Errorf("%w: video %q accepts no new version, because %d nodes of its range cannot store markers, expected at most %d: repeat the request once they return or are drained",
			kv.ErrUnavailable, batch.VideoID, missedCount, limit)
	}
	return nil
}

// countMostDepartedNodes returns the highest count of departed nodes in a range, or 0 if none can have MinReadNodes.
func (w *quorumWrite) countMostDepartedNodes() (count int) {
	if len(w.leased)+len(w.mayMissDrain) < MinReadNodes {
		return 0
	}
	for _, nodes := range w.listRanges(true, nil) {
		count = max(count, w.countDepartedNodes(nodes))
	}
	return count
}

// describeRetiredQuorum returns "" unless the leased nodes may be a quorum of the cluster.
func (w *quorumWrite) describeRetiredQuorum() string {
	var names []string
	var retiredAt int64
	for _, node := range w.leased {
		if node.MayFormQuorum {
			names, retiredAt = append(names, node.Name), max(retiredAt, node.RetiredAt)
		}
	}
	if len(names) < video.TotalFragments-MaxUnreadNodes { // That is the smallest quorum of a cluster with a video.
		return ""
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

// selectMissedNodes removes those that have stored the markers from nodes.
func (w *quorumWrite) selectMissedNodes(nodes []video.NodeID) []video.NodeID {
	return slices.DeleteFunc(nodes, func(node video.NodeID) bool {
		return slices.ContainsFunc(w.stored, func(result nodeResult) bool { return result.node == node })
	})
}

// writeToRanges returns the figures of the first range that too many nodes miss, or zeros.
func (w *quorumWrite) writeToRanges(ctx context.Context, ranges [][]video.NodeID) (missedCount, limit int) {
	for _, nodes := range ranges {
		limit = w.getMissedLimit(nodes)
		if missedCount = w.writeToRange(ctx, nodes, limit); missedCount > limit {
			return missedCount, limit
		}
	}
	return 0, 0
}

// writeToRange stores the markers on all but limit of nodes if it can, and returns how many lack them.
func (w *quorumWrite) writeToRange(ctx context.Context, nodes []video.NodeID, limit int) (missedCount int) {
	hedge, timeout := time.After(hedgeInterval), time.After(writeTimeout)
	spareCount := MaxUnreadNodes
	if len(w.Markers) == 0 { // A probe writes nothing, and a delay before its transaction would cause conflicts.
		spareCount = len(w.addresses)
	}
	for missed := nodes; ; {
		missed = w.selectMissedNodes(missed)
		if len(missed) <= limit {
			return len(missed)
		}
		for _, node := range missed {
			if w.pendingCount < len(missed)-limit+spareCount {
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
