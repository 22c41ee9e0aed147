package gc

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"

	"github.com/sovira/vodstore/internal/controller/health"
	"github.com/sovira/vodstore/internal/controller/recovery"
	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/metadata/catalog"
	"github.com/sovira/vodstore/internal/model/cluster"
	"github.com/sovira/vodstore/internal/rpc/control"
)

// deleteRetired deletes the copies, and completes the retirements that need no further attempt.
func (c *Collector) deleteRetired(ctx context.Context, shardIndex int, retirements []catalog.StoredRetirement) error {
	if err := c.config.Catalog.ConfirmRetirements(ctx, shardIndex, retirements); err != nil {
		return err
	}
	placements, isRemoved, err := c.readVersions(ctx, retirements)
	if err != nil {
		return err
	}
	retirements = c.publishMoves(ctx, retirements, placements)
	hasFailed := c.DeleteCopies(ctx, c.listUnreferencedKeys(retirements, placements))
	completed := slices.DeleteFunc(retirements, func(retirement catalog.StoredRetirement) bool {
		return c.config.Catalog.Now().Sub(retirement.NotBefore) < deletionRetryLimit &&
			slices.ContainsFunc(retirement.Copies, func(retired video.Copy) bool { return hasFailed[retired.Node] })
	})
	for version := range isRemoved {
		c.config.ForgetVersion(version)
	}
	return c.config.Catalog.CompleteRetirements(ctx, shardIndex, completed, isRemoved)
}

// readVersions returns the placements of the versions of retirements, and the versions that have no record. It
// looks in the shard of each video ID, which need not be the one in which another process stored the retirement.
func (c *Collector) readVersions(ctx context.Context, retirements []catalog.StoredRetirement) (map[video.Version]*video.Placement, map[video.Version]bool, error) {
	references := make([]video.Reference, len(retirements))
	for index, retirement := range retirements {
		references[index] = retirement.Reference
	}
	isRemoved, byVersion := map[video.Version]bool{}, map[video.Version]*video.Placement{}
	for shardIndex, inShard := range c.config.Catalog.GroupByShard(references) {
		removed, err := recovery.PublishRemovals(ctx, c.config.Catalog.Catalog, c.config.Fleet, shardIndex, inShard)
		if err != nil {
			return nil, nil, err
		}
		maps.Copy(isRemoved, removed)
		hasRecord := map[video.Reference]bool{}
		for _, reference := range inShard {
			if !removed[reference.Version] {
				hasRecord[reference] = true
			}
		}
		placements, err := c.config.Catalog.GetVersions(ctx, shardIndex, slices.Collect(maps.Keys(hasRecord)))
		if err != nil {
			return nil, nil, err
		}
		for _, placement := range placements {
			if placement != nil {
				byVersion[placement.Version] = placement
			}
		}
	}
	return byVersion, isRemoved, nil
}

// publishMoves returns retirements without those that may have a former home whose successor a rebuild could miss.
func (c *Collector) publishMoves(ctx context.Context, retirements []catalog.StoredRetirement, placements map[video.Version]*video.Placement) []catalog.StoredRetirement {
	moved := map[video.Version]*video.Record{}
	for _, retirement := range retirements {
		if placement := placements[retirement.Reference.Version]; placement != nil && slices.ContainsFunc(retirement.Copies, func(retired video.Copy) bool { return retired.Range.IsWhole() }) {
			moved[placement.Version] = &placement.Record
		}
	}
	isUnpublished := recovery.PublishMoves(ctx, c.config.Fleet, slices.Collect(maps.Values(moved)))
	return slices.DeleteFunc(retirements, func(retirement catalog.StoredRetirement) bool { return isUnpublished[retirement.Reference.Version] })
}

// listUnreferencedKeys returns the retired copies that no record names.
func (c *Collector) listUnreferencedKeys(retirements []catalog.StoredRetirement, placements map[video.Version]*video.Placement) map[video.NodeID][]video.CopyKey {
	keys := map[video.NodeID][]video.CopyKey{}
	for _, retirement := range retirements {
		placement := placements[retirement.Reference.Version]
		for _, retired := range retirement.Copies {
			if key := retired.Key(retirement.Reference.Version); placement != nil && slices.ContainsFunc(placement.ListCopies(), retired.IsSameFile) {
				c.config.Logger.Warn("keeping a retired copy that its record names", "video_id", retirement.Reference.ID, "copy", key.String())
			} else {
				keys[retired.Node] = append(keys[retired.Node], key)
			}
		}
	}
	return keys
}

// DeleteCopies deletes files that are proven garbage, except those of retired nodes, which are left to the audit
// of their drain. It returns the nodes that failed although they are not down.
func (c *Collector) DeleteCopies(ctx context.Context, keys map[video.NodeID][]video.CopyKey) map[video.NodeID]bool {
	hasFailed := map[video.NodeID]bool{}
	var mutex sync.Mutex
	var group sync.WaitGroup
	for id, nodeKeys := range keys {
		// A retired node that runs v0.7.0 registers as active and unlisted, until the publisher corrects that.
		if server := c.config.Fleet.GetView().Get(id); server.Mode == cluster.ModeRetired || server.Mode == cluster.ModeActive && server.IsUnlisted {
			continue
		}
		group.Go(func() {
			for chunk := range slices.Chunk(nodeKeys, keysPerDeletion) {
				_, err := health.Call(ctx, c.config.Fleet, id, deletionTimeout, control.DeleteCopies, &control.DeleteRequest{Fence: c.config.Catalog.Fence, Node: id, Keys: chunk})
				if err != nil {
					c.config.Logger.Debug("deletion failed", "error", err)
					mutex.Lock()
					defer mutex.Unlock()
					hasFailed[id] = !errors.Is(err, health.ErrNodeDown)
					return
				}
				c.deletedCount.Add(int64(len(chunk)))
				c.config.DeletedCopies.Add(float64(len(chunk)))
			}
		})
	}
	group.Wait()
	return hasFailed
}
