package catalog

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/metadata/kv"
	"github.com/sovira/vodstore/internal/metadata/schema"
	"github.com/sovira/vodstore/internal/metadata/videostate"
	"github.com/sovira/vodstore/internal/model/cluster"
)

func formatHidingKey(id string, hiding *video.Hiding) string {
	return fmt.Sprintf("%s%s/%016x", schema.HidingPrefix, id, hiding.ID)
}

func newHidingBatch(id string, hiding *video.Hiding) MarkerBatch {
	marker := videostate.NewMarker(video.Reference{ID: id})
	marker.Hiding = hiding
	return MarkerBatch{VideoID: id, Markers: []video.Marker{marker}}
}

// HideDuringRebuild adds the valid patterns to the deny list of id, which need not exist, without comparing them with any
// file. If a rebuild has yet to find the list, that happens before it ends. It may return video.ErrDenyListFull.
func (c *Catalog) HideDuringRebuild(ctx context.Context, id string, patterns []string) error {
	hiding := &video.Hiding{ID: rand.Uint64(), Patterns: patterns, NeedsNotices: c.needsNotices()}
	return c.runConfirmed(ctx, id, func(ctx context.Context) error {
		if err := checkChallenge(ctx); err != nil {
			return err
		}
		getHistory(ctx).requiresHideRange = true
		err := c.updateOnce(ctx, id, &Receipt{HidingID: &hiding.ID}, func(ctx context.Context) (*change, error) {
			next := &change{operations: []clientv3.Op{clientv3.OpPut(formatHidingKey(id, hiding), schema.EncodeValue(hiding))}, markers: newHidingBatch(id, hiding)}
			next.changes = []videostate.Change{videostate.NewChange(id, videostate.OperationPublicFiles, nil, getActor(ctx), c.Now())}
			return next, c.checkHidingFits(ctx, id, patterns)
		})
		if err != nil {
			return err
		}
		return c.completeHiding(ctx, id, hiding.ID)
	})
}

// checkHidingFits returns video.ErrDenyListFull if patterns, the pending hidings and what is known of the list exceed its limits.
func (c *Catalog) checkHidingFits(ctx context.Context, id string, patterns []string) error {
	results, err := c.getShard(id).Read(ctx, clientv3.OpGet(formatDenyListKey(id)), clientv3.OpGet(schema.HidingPrefix+id+"/", clientv3.WithPrefix()))
	if err != nil {
		return err
	}
	var list video.DenyList
	_, _ = schema.DecodeOptionalValue(results[0], &list) // The rebuild replaces an undecodable list.
	for _, entry := range results[1] {
		if hiding := new(video.Hiding); schema.DecodeValue(entry, hiding) == nil && !hiding.IsApplied {
			patterns = slices.Concat(patterns, hiding.Patterns)
		}
	}
	return list.Hide(patterns, true)
}

// completeHiding does all that follows the commit of a hiding. It is idempotent.
func (c *Catalog) completeHiding(ctx context.Context, id string, hidingID uint64) error {
	shard, hiding := c.getShard(id), &video.Hiding{ID: hidingID}
	if revision, err := shard.ReadValue(ctx, formatHidingKey(id, hiding), hiding); err != nil || revision == 0 {
		return err
	} else if hiding.IsApplied {
		return nil
	}
	isPending, err := c.isPassPending(ctx, shard)
	if err != nil {
		return err
	} else if isPending { // The controller reads the keys after it has recorded the end of the pass.
		return c.writeMarkers(ctx, newHidingBatch(id, hiding))
	}
	return c.applyHiding(ctx, id, hiding, c.writeMarkers)
}

// isPassPending reports whether a rebuild has yet to apply markers to the shard.
func (c *Catalog) isPassPending(ctx context.Context, shard *shard) (bool, error) {
	var suspendedIn uint64
	if revision, err := shard.ReadValue(ctx, schema.ReconcileKey, &suspendedIn); err != nil || revision != 0 && suspendedIn == 0 {
		return true, err
	}
	state, err := c.GetRebuildState(ctx)
	return state.HasPendingPartitions(), err
}

// RestorePendingHidings must precede a rebuild's snapshots of the markers. A new incarnation drops the keys of hidings but
// not their pending writes, whose publication after those would leave the decision to a later rebuild.
func (c *Catalog) RestorePendingHidings(ctx context.Context) error {
	return c.forEachShard(ctx, func(ctx context.Context, shard *shard) error {
		restoreKeys := func(entry *mvccpb.KeyValue) error {
			var batch MarkerBatch
			_ = schema.DecodeValue(entry, &batch) // decodeBatches publishes no hiding of an undecodable batch.
			for _, marker := range batch.Markers {
				if marker.Hiding == nil {
					continue
				}
				key := formatHidingKey(batch.VideoID, marker.Hiding)
				if _, err := shard.Txn(ctx).If(kv.HasRevision(key, 0)).Then(clientv3.OpPut(key, schema.EncodeValue(marker.Hiding))).Commit(); err != nil {
					return err
				}
			}
			return nil
		}
		return cmp.Or(shard.Scan(ctx, schema.PendingPrefix, restoreKeys), shard.Scan(ctx, schema.UnspreadPrefix, restoreKeys))
	})
}

// ApplyHidings must run between the last partition of a rebuild and CompleteRebuild.
func (c *Catalog) ApplyHidings(ctx context.Context, writeMarkers MarkerWriter) error {
	return c.forEachShard(ctx, func(ctx context.Context, shard *shard) error {
		return kv.ScanValues(ctx, shard.Shard, schema.HidingPrefix, func(entry *mvccpb.KeyValue, hiding video.Hiding) error {
			if hiding.IsApplied {
				return nil
			}
			return c.applyHiding(ctx, schema.ParseVideoID(entry.Key), &hiding, writeMarkers)
		})
	})
}

// applyHiding moves a pending hiding to the deny list. Beside nodes of v0.7.0, it also excludes the files from every version.
func (c *Catalog) applyHiding(ctx context.Context, id string, hiding *video.Hiding, writeMarkers MarkerWriter) error {
	ctx = bypassRebuildGate(ctx)
	isSupported, err := c.isUpgradeComplete(ctx)
	if err != nil {
		return err
	}
	state, err := c.GetVideoState(ctx, id)
	for index := 0; err == nil && !isSupported && index < len(state.Versions); index++ {
		err = c.excludePatterns(ctx, &state.Versions[index].Record, hiding, writeMarkers)
	}
	if err != nil {
		return err
	}
	batch, err := c.addHidingToDenyList(ctx, state, hiding)
	if err != nil {
		return err
	}
	applied := &video.Hiding{ID: hiding.ID, IsApplied: true}
	if err := writeMarkers(ctx, batch); err != nil {
		return err
	} else if err := writeMarkers(ctx, newHidingBatch(id, applied)); err != nil {
		return err
	}
	return c.getShard(id).SetValue(ctx, formatHidingKey(id, hiding), schema.EncodeValue(applied))
}

// addHidingToDenyList returns the markers of the list. It adds nothing unless hiding is pending, so a deposed controller cannot undo a later publish.
func (c *Catalog) addHidingToDenyList(ctx context.Context, state *VideoState, hiding *video.Hiding) (batch MarkerBatch, err error) {
	shard, hidingKey, listKey := c.getShard(state.ID), formatHidingKey(state.ID, hiding), formatDenyListKey(state.ID)
	var current *video.Record
	if version := state.GetCurrent(); version != nil {
		current = &version.Record
	}
	err = shard.update(ctx, func(ctx context.Context) (*change, error) {
		var storedHiding video.Hiding
		var list video.DenyList
		var fence cluster.Fence
		stored, err := shard.ReadKeys(ctx, hidingKey, listKey, schema.FenceKey)
		err = cmp.Or(err, stored.DecodeValue(hidingKey, &storedHiding), stored.DecodeValue(listKey, &list), stored.DecodeValue(schema.FenceKey, &fence))
		if batch = (MarkerBatch{VideoID: state.ID, Markers: listDenyListMarkers(video.Reference{ID: state.ID}, &list)}); err != nil || stored[hidingKey] == nil || storedHiding.IsApplied {
			return nil, err
		}
		if list.Sequence == 0 {
			list.IsIncomplete = slices.ContainsFunc(state.Versions, func(version *VersionState) bool {
				return version.PatternOrder != 1 && version.patternRevision != 0 || version.Origin != (video.Version{})
			})
		}
		if list.Hide(hiding.Patterns, true) != nil { // The hide was acknowledged before the list was found.
			_ = list.Hide([]string{"*"}, true) // It replaces all entries.
		}
		next := c.replaceDenyList(state.ID, &list, fence.Incarnation, current, hiding.NeedsNotices)
		addPurgeNotice(next, state.ID, next.markers.Markers[0].Notice)
		if batch, next.conditions = next.markers, stored.AreUnchanged(hidingKey, listKey); getHistory(ctx) == nil {
			next.markers = MarkerBatch{} // No client reads the list before the rebuild ends.
		}
		return next, nil
	})
	return batch, err
}

// excludePatterns changes nothing unless hiding is pending, so a deposed controller cannot undo a later publication.
func (c *Catalog) excludePatterns(ctx context.Context, record *video.Record, hiding *video.Hiding, writeMarkers MarkerWriter) error {
	shard, key := c.getShard(record.ID), formatHidingKey(record.ID, hiding)
	var stored storedPatterns
	err := c.updateVersionIfPresent(ctx, record.Reference(), func(ctx context.Context, version *storedVersion) (*change, error) {
		var current video.Hiding
		revision, err := shard.ReadValue(ctx, key, &current)
		if err == nil {
			stored, err = shard.readPatterns(ctx, record.Reference())
		}
		patterns := video.ExcludePatterns(stored.patterns, video.AddNormalForms(hiding.Patterns))
		if err != nil || revision == 0 || current.IsApplied || slices.Equal(patterns, stored.patterns) && stored.getRevision() != 0 {
			return nil, err
		}
		next := c.replacePatterns(&stored, record, patterns, hiding.NeedsNotices, version.isUnchanged(), kv.HasRevision(key, revision))
		addPurgeNotice(next, record.ID, stored.order.Notice)
		return next, nil
	})
	if err != nil || stored.revision == 0 {
		return err
	}
	return writeMarkers(ctx, stored.newMarkerBatch(record))
}
