package recovery

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/sovira/vodstore/internal/controller/health"
	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/fragment/markers"
	"github.com/sovira/vodstore/internal/metadata/catalog"
	"github.com/sovira/vodstore/internal/model/cluster"
)

// removalTimeout bounds the delay that a node with a hung disk adds to a collection or a drain.
const removalTimeout = 3 * time.Second

// PublishRemovals returns those of a shard's references that have no record, once a rebuild cannot miss their
// removal. Until then their files must stay, because a rebuild would bring the versions back.
func PublishRemovals(ctx context.Context, store *catalog.Catalog, fleet *health.Fleet, shardIndex int, references []video.Reference) (map[video.Version]bool, error) {
	byID, err := store.ListRemovalMarkers(ctx, shardIndex, references)
	if err != nil || len(byID) == 0 {
		return nil, err
	}
	// The gateway of a takedown may have stored no markers. A rebuild that finds the removal must also find its notice.
	notices, err := store.ListNoticeMarkers(ctx, shardIndex, func(id string) bool { return byID[id] != nil })
	if err != nil {
		return nil, err
	}
	// The next nodes on the ring replace witnesses that are down, which the Publisher serves when they return.
	view := fleet.GetView()
	ring := markers.NewRing(slices.DeleteFunc(view.ListNodes(), func(node cluster.Node) bool { return !view.Get(node.ID).IsAvailable() }))
	sender := &markerSender{fleet: fleet, timeout: removalTimeout, hasNewRemovals: true}
	for id, removal := range byID {
		sender.add(ctx, ring.ListWitnesses(id), slices.Concat(notices[id], removal.Successor, removal.Removed))
	}
	sender.flush(ctx)
	isRemoved, limit := map[video.Version]bool{}, store.GetRosterLimit()
	for id, removal := range byID {
		counted := slices.DeleteFunc(ring.ListWitnesses(id), func(node video.NodeID) bool { return !limit.Includes(node) || view.Get(node).IsUnlisted })
		if err := checkQuorum(counted, sender.failures); err != nil {
			return nil, fmt.Errorf("removal markers of video %q: %w", id, err)
		}
		for _, marker := range removal.Removed {
			isRemoved[marker.Key.Version] = true
		}
	}
	return isRemoved, nil
}
