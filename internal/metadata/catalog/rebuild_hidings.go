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
	"github.com/sovira/vodstore/internal/model/cluster"
)

// hidingPrefix + <id>/<hiding ID> holds a video.Hiding. It is pending until the catalog has all versions of the video.
// The applied one stays, because any node may still have the pending marker. A new incarnation drops these keys,
// and its rebuild restores them from markers.
const hidingPrefix = "hiding/"

func formatHidingKey(id string, hiding *video.Hiding) string {
	return fmt.Sprintf("%s%s/%016x", hidingPrefix, id, hiding.ID)
}

func newHidingBatch(id string, hiding *video.Hiding) MarkerBatch {
	marker := newMarker(video.Reference{ID: id})
	marker.Hiding = hiding
	return MarkerBatch{VideoID: id, Markers: []video.Marker{marker}}
}

// HideDuringRebuild hides the files that the valid patterns select in all versions of id, also in those that
// the rebuild has yet to find. It is for a caller who got ErrRebuilding, and also works if the rebuild has ended since.
func (c *Catalog) HideDuringRebuild(ctx context.Context, id string, patterns []string) error {
	if c.formatLevel.Load() < cluster.ExclusionFormatLevel {
		return ErrRebuilding
	}
	hiding := &video.Hiding{ID: rand.Uint64(), Patterns: patterns, NeedsNotices: c.needsNotices()}
	return c.runConfirmed(ctx, id, func(ctx context.Context) error {
		if err := checkChallenge(ctx); err != nil {
			return err
		}
		err := c.updateOnce(ctx, id, &Receipt{HidingID: &hiding.ID}, func(context.Context) (*change, error) {
			return &change{operations: []clientv3.Op{clientv3.OpPut(formatHidingKey(id, hiding), encodeValue(hiding))}}, nil
		})
		if err != nil {
			return err
		}
		return c.completeHiding(ctx, id, hiding.ID)
	})
}

// completeHiding does all that follows the commit of a hiding. It is idempotent.
func (c *Catalog) completeHiding(ctx context.Context, id string, hidingID uint64) error {
	shard, hiding := c.getShard(id), &video.Hiding{ID: hidingID}
	if revision, err := shard.readValue(ctx, formatHidingKey(id, hiding), hiding); err != nil || revision == 0 {
		return err
	} else if hiding.Order != 0 {
		return cmp.Or(c.writeMarkers(ctx, newHidingBatch(id, hiding)), c.rewriteMarkers(bypassRebuildGate(ctx), id))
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
	if revision, err := shard.readValue(ctx, reconcileKey, &suspendedIn); err != nil || revision != 0 && suspendedIn == 0 {
		return true, err
	}
	state, err := c.GetRebuildState(ctx)
	return state.HasPendingPartitions(), err
}

// ApplyHidings must run between the last partition of a rebuild and CompleteRebuild.
func (c *Catalog) ApplyHidings(ctx context.Context, writeMarkers MarkerWriter) error {
	return c.forEachShard(ctx, func(ctx context.Context, shard *shard) error {
		return scanValues(ctx, shard, hidingPrefix, func(entry *mvccpb.KeyValue, hiding video.Hiding) error {
			if hiding.IsApplied {
				return nil
			}
			return c.applyHiding(ctx, parseVideoID(entry.Key), &hiding, writeMarkers)
		})
	})
}

// applyHiding ends with a pass that finds no new version, because a concurrent conversion copies patterns.
func (c *Catalog) applyHiding(ctx context.Context, id string, hiding *video.Hiding, writeMarkers MarkerWriter) error {
	ctx = bypassRebuildGate(ctx)
	isApplied := map[video.Version]bool{}
	for appliedCount := -1; appliedCount < len(isApplied); {
		appliedCount = len(isApplied)
		current, records, err := c.ListVersions(ctx, id)
		if current != nil {
			records = append(records, *current)
		}
		for index := 0; index < len(records) && err == nil; index++ {
			if record := &records[index]; !isApplied[record.Version] {
				isApplied[record.Version], err = true, c.excludePatterns(ctx, record, hiding, writeMarkers)
			}
		}
		if err != nil {
			return err
		}
	}
	applied, err := c.newAppliedHiding(ctx, hiding.ID, hiding.Patterns)
	if err != nil {
		return err
	} else if err := writeMarkers(ctx, newHidingBatch(id, &applied)); err != nil {
		return err
	}
	return c.getShard(id).setValue(ctx, formatHidingKey(id, hiding), encodeValue(applied))
}

func (c *Catalog) newAppliedHiding(ctx context.Context, hidingID uint64, patterns []string) (video.Hiding, error) {
	applied := video.Hiding{ID: hidingID, IsApplied: true}
	order, err := c.getHidingOrder(ctx)
	if order != 0 && c.formatLevel.Load() >= cluster.ExclusionFormatLevel {
		applied.Patterns, applied.Order = patterns, order
	}
	return applied, err
}

// getHidingOrder returns an order below that of every later write, or 0 if no rebuild has begun. Any rebuild may have missed
// disks that return later. The writes on those have a lower order, because it has waited for MaxTakedownLead.
func (c *Catalog) getHidingOrder(ctx context.Context) (int64, error) {
	results, err := c.shards[0].read(ctx, clientv3.OpGet(rebuildKey), clientv3.OpGet(removedNodePrefix, clientv3.WithPrefix(), clientv3.WithLimit(1)))
	if err != nil {
		return 0, err
	}
	var state RebuildState
	if revision, err := decodeOptionalValue(results[0], &state); err != nil || revision == 0 {
		return 0, err
	}
	// Removed nodes count, because a later rebuild does not know whether they were lost before their removal.
	hasLostNodes, hiddenAt := len(state.LostNodes) > 0 || state.HasUnlistedNodes || len(results[1]) > 0, c.Now()
	if !hasLostNodes && !state.CompletedAt.IsZero() && state.CompletedAt.Before(hiddenAt) {
		hiddenAt = state.CompletedAt // Then a clock that is ahead now affects no later upload.
	}
	return hiddenAt.Add(-maxClusterTimeError).UnixNano(), nil
}

// excludePatterns changes nothing unless hiding is pending, so a deposed controller cannot undo a later publication.
func (c *Catalog) excludePatterns(ctx context.Context, record *video.Record, hiding *video.Hiding, writeMarkers MarkerWriter) error {
	shard, key := c.getShard(record.ID), formatHidingKey(record.ID, hiding)
	var stored storedPatterns
	err := c.updateVersionIfPresent(ctx, record.Reference(), func(ctx context.Context, version *storedVersion) (*change, error) {
		var current video.Hiding
		revision, err := shard.readValue(ctx, key, &current)
		if err == nil {
			stored, err = shard.readPatterns(ctx, record.Reference())
		}
		patterns := video.ExcludePatterns(stored.patterns, hiding.Patterns)
		if err != nil || revision == 0 || current.IsApplied || slices.Equal(patterns, stored.patterns) && stored.getRevision() != 0 {
			return nil, err
		}
		return c.replacePatterns(&stored, record, patterns, hiding.NeedsNotices, version.isUnchanged(), hasRevision(key, revision)), nil
	})
	if err != nil || stored.revision == 0 {
		return err
	}
	return writeMarkers(ctx, stored.newMarkerBatch(record))
}
