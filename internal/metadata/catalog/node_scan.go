package catalog

import (
	"context"
	"maps"
	"slices"
	"strconv"

	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/grpc/metadata"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/metadata/kv"
	"github.com/sovira/vodstore/internal/metadata/schema"
)

const (
	// NodeHeader accompanies UnorderedHeader, once for each node ID. It allows a member to send only
	// the records with a home or a read replica on one of those nodes.
	NodeHeader = "vodstore-node"
	// maxIndexedNodes bounds the headers. Of 1,800 nodes, this many hold a fragment of 84% of the videos.
	maxIndexedNodes = 256
	// A scan of at most maxUnqueuedNodes does not wait for the full scans in progress.
	maxUnqueuedNodes = 16
)

// ScanNodePlacements is ScanPlacements for the versions with a copy on one of nodes. Its cost is
// proportional to their number (journal/node-index.md).
func (c *Catalog) ScanNodePlacements(ctx context.Context, shardIndex int, nodes []video.NodeID, visit func(*video.Placement) error) error {
	if len(nodes) == 0 {
		return nil
	}
	isSelected, scanContext := make([]bool, slices.Max(nodes)+1), ctx
	for _, id := range nodes {
		if isSelected[id] = true; len(nodes) <= maxIndexedNodes {
			scanContext = metadata.AppendToOutgoingContext(scanContext, NodeHeader, strconv.Itoa(int(id)))
		}
	}
	isOnSelectedNode := func(stored video.Copy) bool { return int(stored.Node) < len(isSelected) && isSelected[stored.Node] }
	shard, scan := c.shards[shardIndex], c.ScanSnapshot
	if len(nodes) <= maxUnqueuedNodes {
		scan = kv.StreamSnapshot
	}
	extras, err := shard.readExtras(ctx)
	if err != nil {
		return err
	}
	remaining, err := extras.selectVersions(ctx, isOnSelectedNode)
	if err != nil {
		return err
	}
	err = scan(scanContext, shard.Shard, recordRange, extras.decodePlacements(func(placement *video.Placement) error {
		if !slices.ContainsFunc(placement.Homes[:], isOnSelectedNode) && !slices.ContainsFunc(placement.Extras, isOnSelectedNode) {
			return nil
		}
		delete(remaining, placement.Reference())
		return visit(placement)
	}))
	if err != nil {
		return err
	}
	return schema.ProcessDecodableItems(ctx, slices.Collect(maps.Keys(remaining)), func(references []video.Reference) error {
		placements, err := c.GetVersions(ctx, shardIndex, references)
		for _, placement := range placements {
			if err == nil && placement != nil {
				err = visit(placement)
			}
		}
		return err
	})
}

// selectVersions returns the versions of which matches accepts an extra copy.
func (e entriesByVideo) selectVersions(ctx context.Context, matches func(video.Copy) bool) (map[video.Reference]bool, error) {
	selected := map[video.Reference]bool{}
	for _, entries := range e {
		err := kv.VisitAll(ctx, entries, func(entry *mvccpb.KeyValue) error {
			copies, err := schema.AppendCopies(nil, entry)
			if err != nil {
				return err
			}
			reference, err := schema.ParseVersionKey(entry.Key)
			if err == nil && slices.ContainsFunc(copies, matches) {
				selected[reference] = true
			}
			return err
		})
		if err != nil {
			return nil, err
		}
	}
	return selected, nil
}
