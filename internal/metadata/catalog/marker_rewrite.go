package catalog

import (
	"context"
	"maps"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/sovira/vodstore/internal/format/video"
)

// bytesPerCheckpoint bounds the markers that a write repeats, and so the checkpoints that it costs.
const bytesPerCheckpoint = 3 << 10

// removalCheckpoint is no version. The removals and patterns of an ID that have a lower revision than the checkpoint's
// have their markers on a quorum. It is stored as a removal, so that it expires like one, also under v0.6.0.
var removalCheckpoint video.Version

// rewriteMarkers writes the markers of the deletion and the current version of id, and of its other changes since the last checkpoint.
func (c *Catalog) rewriteMarkers(ctx context.Context, id string) error {
	state, err := c.GetVideoState(ctx, id)
	if err != nil {
		return err
	}
	lastRevision := state.dropCheckpointedChanges()
	markers, byteCount := state.listWitnessMarkers(), 0
	var notices []video.Marker
	if len(markers) > 0 {
		if notices, err = c.listRepeatedNoticeMarkers(ctx, id); err != nil {
			return err
		}
	}
	// Only a prefix may be stored, and a rebuild that finds a takedown must also find its notice.
	batch := MarkerBatch{VideoID: id, Markers: append(notices, markers...)}
	if state.Takedown != nil {
		err = c.writeTakedownMarkers(ctx, batch, state)
	} else {
		err = c.writeMarkers(ctx, batch)
	}
	if err != nil {
		return err
	}
	for index := range markers {
		byteCount += markers[index].EstimateEncodedBytes()
	}
	if c.markerWriter != nil && byteCount > bytesPerCheckpoint {
		c.attemptCheckpoint(ctx, id, lastRevision)
	}
	return nil
}

// rewriteNoticeMarkers writes the markers of the undelivered notices of id, unless the write of ctx is no repetition.
func (c *Catalog) rewriteNoticeMarkers(ctx context.Context, id string) error {
	notices, err := c.listRepeatedNoticeMarkers(ctx, id)
	if err != nil {
		return err
	}
	return c.writeMarkers(ctx, MarkerBatch{VideoID: id, Markers: notices})
}

// listRepeatedNoticeMarkers returns the markers of the undelivered notices of id, or none if the write of ctx is no repetition.
func (c *Catalog) listRepeatedNoticeMarkers(ctx context.Context, id string) ([]video.Marker, error) {
	if current := getHistory(ctx); !c.needsNotices() || current != nil && current.hasChangedVideo {
		return nil, nil
	}
	byID, err := c.ListNoticeMarkers(ctx, c.GetShardIndex(id), func(noticeVideoID string) bool { return noticeVideoID == id })
	return byID[id], err
}

// ListNoticeMarkers returns, by video ID, the markers of the undelivered notices of the selected videos.
// It scans all notices of the shard, because their keys have no video ID.
func (c *Catalog) ListNoticeMarkers(ctx context.Context, shardIndex int, isSelected func(id string) bool) (map[string][]video.Marker, error) {
	byID := map[string][]video.Marker{}
	return byID, scanValues(SkipUndecodableKeys(ctx, func(*DecodeError) {}), c.shards[shardIndex], purgeNoticePrefix, func(_ *mvccpb.KeyValue, notice PurgeNotice) error {
		if id := notice.Reference.ID; isSelected(id) {
			byID[id] = append(byID[id], notice.listMarkers(false)...)
		}
		return nil
	})
}

// dropCheckpointedChanges returns the highest revision of the state's removals and patterns.
func (s *VideoState) dropCheckpointedChanges() (lastRevision int64) {
	isCheckpointed := func(revision int64) bool {
		lastRevision = max(lastRevision, revision)
		return revision < s.removalRevisions[removalCheckpoint]
	}
	maps.DeleteFunc(s.RemovalOrders, func(version video.Version, _ uint64) bool { return isCheckpointed(s.removalRevisions[version]) })
	for _, version := range s.Versions {
		if isCheckpointed(version.patternRevision) && version != s.GetCurrent() {
			version.Patterns, version.PatternOrder = nil, 0
		}
	}
	return lastRevision
}

// attemptCheckpoint has no effect if id has a removal or patterns after lastRevision. If it fails, the next write repeats more markers.
func (c *Catalog) attemptCheckpoint(ctx context.Context, id string, lastRevision int64) {
	var conditions []clientv3.Cmp
	for _, prefix := range []string{deletionPrefix, publicPrefix} {
		conditions = append(conditions, hasNoWriteAfter(prefix+id+"/", lastRevision))
	}
	if current := getHistory(ctx); current != nil {
		conditions = append(conditions, current.isUnchanged())
	}
	ctx, cancel := context.WithTimeout(ctx, firstWriteTimeout)
	defer cancel()
	checkpoint := putRemovedVersion(video.Reference{ID: id, Version: removalCheckpoint}, encodeTime(c.Now()))
	_, _ = c.getShard(id).Txn(ctx).If(conditions...).Then(checkpoint).Commit()
}
