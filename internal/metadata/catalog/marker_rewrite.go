package catalog

import (
	"context"
	"maps"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/sovira/vodstore/internal/format/video"
)

// removalsPerCheckpoint bounds the removal markers that a write repeats, and so the checkpoints that it costs.
const removalsPerCheckpoint = 16

// removalCheckpoint is no version. The removals of an ID that have a lower revision than the checkpoint's have
// their markers on a quorum. It is stored as a removal, so that it expires with them, also under v0.6.0.
var removalCheckpoint video.Version

// rewriteMarkers writes the markers of the deletion and the public files of id, and of its removals since the last checkpoint.
func (c *Catalog) rewriteMarkers(ctx context.Context, id string) error {
	shard, checkpoint := c.getShard(id), video.Reference{ID: id, Version: removalCheckpoint}
	state, err := c.GetVideoState(ctx, id)
	if err != nil {
		return err
	}
	revisions, lastRevision := state.removalRevisions, int64(0)
	maps.DeleteFunc(state.RemovalOrders, func(version video.Version, _ uint64) bool {
		lastRevision = max(lastRevision, revisions[version])
		return revisions[version] < revisions[removalCheckpoint]
	})
	if err := c.writeMarkers(ctx, MarkerBatch{VideoID: id, Markers: state.listWitnessMarkers()}); err != nil {
		return err
	}
	if c.markerWriter != nil && len(state.RemovalOrders) > removalsPerCheckpoint {
		conditions := []clientv3.Cmp{clientv3.Compare(clientv3.ModRevision(deletionPrefix+id+"/"), "<", lastRevision+1).WithPrefix()}
		if current := getHistory(ctx); current != nil {
			conditions = append(conditions, current.isUnchanged())
		}
		ctx, cancel := context.WithTimeout(ctx, firstWriteTimeout)
		defer cancel()
		// If it fails, the next write repeats these markers.
		_, _ = shard.Txn(ctx).If(conditions...).Then(putRemovedVersion(checkpoint, encodeTime(c.Now()))).Commit()
	}
	return nil
}
