package markerquorum

import (
	"context"
	"maps"
	"sync"
	"sync/atomic"
	"time"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/fragment/markers"
	"github.com/sovira/vodstore/internal/model/cluster"
	"github.com/sovira/vodstore/internal/rpc/control"
)

const (
	// MaxCatalogPollAge is the age from which the storage nodes are polled too.
	MaxCatalogPollAge = 2500 * time.Millisecond
	// A tick starts at least minCallsPerTick calls, and enough to reach every node within registryInterval.
	tickInterval     = 100 * time.Millisecond
	minCallsPerTick  = 64
	registryInterval = time.Second
	// maxOrderLag exceeds the time between the choice of a removal's order and its commit.
	maxOrderLag = time.Minute
	// clusterQuorum is the index of the quorum that serves every partition.
	clusterQuorum = markers.PartitionCount
)

// Demand is the gateway's side of Removals.Poll.
type Demand interface {
	// GetOldestCatalogPoll returns a time up to which the catalog has reported all removals and changes of the registry.
	GetOldestCatalogPoll() time.Time
	// ListNeededPartitions returns those of the videos that are in use while their shard is late.
	ListNeededPartitions() map[int]bool
	// Now returns the cluster's time.
	Now() time.Time
}

// Removals holds those that storage nodes have reported. Its zero value is empty, and it is safe for concurrent use.
type Removals struct {
	references        sync.Map // as keys
	deletionOrders    sync.Map // the highest of each video ID
	restrictionOrders sync.Map // the same, including changes of availability
	// polledAt is a time since which a quorum has answered: for each partition of the video IDs, and last for the cluster.
	polledAt [markers.PartitionCount + 1]atomic.Pointer[time.Time]
}

// Poll asks the storage nodes while the catalog is unreachable or incomplete, until ctx ends (journal/marker-polls.md).
func (r *Removals) Poll(ctx context.Context, nodes Nodes, listNodes func(context.Context) []cluster.Node, demand Demand) {
	poller, ticker := newMarkerPoller(nodes, r), time.NewTicker(tickInterval)
	defer ticker.Stop()
	var isNeeded map[int]bool
	var listedAt time.Time
	for hasNewAnswer, isPolling := false, false; ; {
		select {
		case <-ctx.Done():
			return
		case answer := <-poller.answers:
			poller.recordAnswer(answer)
			hasNewAnswer = true
			continue
		case <-ticker.C:
		}
		catalogPolledAt, isListed := demand.GetOldestCatalogPoll(), time.Since(listedAt) >= registryInterval || len(poller.nodes) == 0
		if isListed {
			poller.updateNodes(listNodes(ctx), catalogPolledAt)
			listedAt = time.Now()
		}
		wasPolling, previous := isPolling, isNeeded
		if isPolling = time.Since(catalogPolledAt) >= MaxCatalogPollAge; !isPolling {
			if isNeeded = nil; wasPolling {
				poller.clearRemovals()
			}
			continue
		}
		if isNeeded = demand.ListNeededPartitions(); isListed || !maps.Equal(isNeeded, previous) {
			poller.selectNodes(isNeeded)
		}
		if hasNewAnswer || len(isNeeded) > len(previous) {
			poller.updatePollTimes(catalogPolledAt)
			hasNewAnswer = false
		}
		poller.minOrder = uint64(demand.Now().Add(-time.Since(catalogPolledAt) - maxOrderLag).UnixNano())
		poller.startCalls(ctx, catalogPolledAt, max(minCallsPerTick, len(poller.nodes)/int(registryInterval/tickInterval)))
	}
}

// GetPollTime returns a time up to which all removals of partition are known, or the zero time.
func (r *Removals) GetPollTime(partition int) (latest time.Time) {
	for _, quorum := range [...]int{partition, clusterQuorum} {
		if polledAt := r.polledAt[quorum].Load(); polledAt != nil {
			latest = selectLatest(latest, *polledAt)
		}
	}
	return latest
}

// ContainsVersion reports whether a node has reported the removal of a version with commitOrder.
func (r *Removals) ContainsVersion(reference video.Reference, commitOrder uint64) bool {
	_, found := r.references.Load(reference)
	return found || r.isDeleted(reference.ID, commitOrder)
}

// GetRestrictionOrder returns the highest reported order of a delete of videoID or a change of its availability, or 0.
func (r *Removals) GetRestrictionOrder(videoID string) uint64 {
	stored, _ := r.restrictionOrders.Load(videoID)
	order, _ := stored.(uint64)
	return order
}

func (r *Removals) addRemoval(removal control.Removal) {
	r.references.Store(removal.Reference, nil)
	if order := max(removal.DeletionOrder, removal.RestrictionOrder); order > r.GetRestrictionOrder(removal.Reference.ID) {
		r.restrictionOrders.Store(removal.Reference.ID, order)
	}
	if removal.DeletionOrder > 0 && !r.isDeleted(removal.Reference.ID, removal.DeletionOrder) {
		r.deletionOrders.Store(removal.Reference.ID, removal.DeletionOrder)
	}
}

func (r *Removals) isDeleted(videoID string, commitOrder uint64) bool {
	deletionOrder, found := r.deletionOrders.Load(videoID)
	return found && commitOrder <= deletionOrder.(uint64)
}
