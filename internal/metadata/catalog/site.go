package catalog

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/metadata/kv"
	"github.com/sovira/vodstore/internal/metadata/registry"
	"github.com/sovira/vodstore/internal/metadata/schema"
	"github.com/sovira/vodstore/internal/metadata/videostate"
	"github.com/sovira/vodstore/internal/model/cluster"
)

// siteID is the ID whose deny list has the video.Site, which markers and backups therefore preserve.
const siteID = "vodstore.site.c1f0e6b2a9d4"

// siteFactsFormatLevel is that from which all nodes record the writes of a promoted site, and read the record of an expiry.
const siteFactsFormatLevel = 6

var (
	// ErrStandby refuses a client's write.
	ErrStandby = errors.New("this cluster is a standby, which only its mirror may change: write to the primary, or run vodstore site promote")
	// ErrSiteChanged refuses a request that was meant for an earlier role.
	ErrSiteChanged = errors.New("the site's role has changed")
)

// SiteState is a video.Site with a number that increases with each change.
type SiteState struct {
	video.Site
	Revision int64
}

// siteFence is the copy of the SiteState in one shard, on which its writes are conditional. After a loss of commits it may be outdated.
type siteFence struct {
	SiteState
	Incarnation uint64
}

// knownSite is the state of the site while the fence of a shard has fenceRevision.
type knownSite struct {
	SiteState
	fenceRevision int64
	historyID     string
}

func decodeSite(entries []*mvccpb.KeyValue) (state SiteState, err error) {
	var list video.DenyList
	if _, err = schema.DecodeOptionalValue(entries, &list); list.Site != nil {
		state = SiteState{*list.Site, list.Sequence}
	}
	return state, err
}

// GetSite returns the role of the cluster.
func (c *Catalog) GetSite(ctx context.Context) (SiteState, error) {
	results, err := c.getShard(siteID).readComplete(ctx, clientv3.OpGet(formatDenyListKey(siteID)))
	if err != nil {
		return SiteState{}, err
	}
	return decodeSite(results[0])
}

// GetRestoredSite is GetSite during a rebuild, which may have yet to find a later role.
func (c *Catalog) GetRestoredSite(ctx context.Context) (SiteState, error) {
	return c.GetSite(bypassRebuildGate(ctx))
}

// RecordsSiteFacts reports whether all nodes have siteFactsFormatLevel. It reads the registry unless a NodeWatcher has seen that.
func (c *Catalog) RecordsSiteFacts(ctx context.Context) (bool, error) {
	if c.GetFormatLevel() >= siteFactsFormatLevel {
		return true, nil
	}
	nodes, err := c.ListNodes(ctx)
	return err == nil && cluster.GetLowestFormatLevel(nodes) >= siteFactsFormatLevel, err
}

// EditSite stores the changes of edit, which it may call repeatedly. Once it has succeeded, no write of an earlier role commits.
func (c *Catalog) EditSite(ctx context.Context, edit func(*SiteState) error) (state SiteState, err error) {
	if err := c.CheckUpgradeComplete(ctx); err != nil {
		return state, err
	}
	shard, key := c.getShard(siteID), formatDenyListKey(siteID)
	err = c.runConfirmed(ctx, siteID, func(ctx context.Context) error {
		return shard.update(ctx, func(ctx context.Context) (*change, error) {
			results, err := shard.readComplete(ctx, clientv3.OpGet(key))
			if err != nil {
				return nil, err
			}
			var list video.DenyList
			revision, err := schema.DecodeOptionalValue(results[0], &list)
			if err != nil {
				return nil, err
			}
			state, _ = decodeSite(results[0]) // It has just been decoded.
			previous := state.Site
			if err := edit(&state); err != nil || schema.EncodeValue(state.Site) == schema.EncodeValue(previous) {
				return nil, err
			}
			list.Site = new(state.Site)
			next := c.replaceDenyList(siteID, &list, getHistory(ctx).incarnation, nil, false)
			next.conditions, state.Revision = []clientv3.Cmp{kv.HasRevision(key, revision)}, list.Sequence
			return next, nil
		})
	})
	if err != nil {
		return state, err
	}
	return state, c.FenceShards(ctx)
}

// FenceShards makes the writes of every shard follow the present role. It completes an interrupted EditSite.
func (c *Catalog) FenceShards(ctx context.Context) error {
	return c.forEachShard(ctx, func(ctx context.Context, shard *shard) error {
		return shard.update(ctx, func(ctx context.Context) (*change, error) {
			opened, err := shard.ReadKeys(ctx, schema.ShardCountKey) // An empty replacement of the shard must stay empty.
			if err != nil {
				return nil, err
			}
			stored, revision, incarnation, err := shard.readSiteFence(ctx)
			if err != nil {
				return nil, err
			}
			state, err := c.GetSite(ctx)
			if err != nil || stored.Revision == state.Revision && (revision == 0 || stored.Incarnation == incarnation) {
				return nil, err
			}
			return &change{
				conditions: append(opened.AreUnchanged(schema.ShardCountKey), kv.HasRevision(schema.SiteFenceKey, revision)),
				operations: []clientv3.Op{clientv3.OpPut(schema.SiteFenceKey, schema.EncodeValue(siteFence{state, incarnation}))},
			}, nil
		})
	})
}

// readSiteFence also returns the fence's revision and the shard's incarnation.
func (s *shard) readSiteFence(ctx context.Context) (stored siteFence, revision int64, incarnation uint64, err error) {
	results, _, err := s.readCompleteWithRevision(ctx, clientv3.OpGet(schema.SiteFenceKey), clientv3.OpGet(schema.FenceKey))
	if err != nil {
		return stored, 0, 0, err
	}
	var fence cluster.Fence
	if _, err = schema.DecodeOptionalValue(results[1], &fence); err == nil {
		revision, err = schema.DecodeOptionalValue(results[0], &stored)
	}
	return stored, revision, fence.Incarnation, err
}

func (s *shard) loadSite(ctx context.Context) (*knownSite, error) {
	known := &knownSite{historyID: getHistory(ctx).id}
	// The role is known only once the catalog is complete, and only a published one counts.
	ctx = context.WithValue(context.WithValue(ctx, rebuildBypassKey{}, nil), historyContextKey{}, nil)
	stored, revision, incarnation, err := s.readSiteFence(ctx)
	if known.SiteState, known.fenceRevision = stored.SiteState, revision; err == nil && stored.Incarnation != incarnation {
		known.SiteState, err = s.catalog.GetSite(ctx)
	}
	if err != nil {
		return nil, err
	}
	s.site.Store(known)
	return known, nil
}

// requireSite returns the condition that the site still has a state that check accepts. It must run within runConfirmed.
func (s *shard) requireSite(ctx context.Context, check func(SiteState) error) (_ clientv3.Cmp, err error) {
	known := s.site.Load()
	if known == nil || known.historyID != getHistory(ctx).id || check(known.SiteState) != nil {
		if known, err = s.loadSite(ctx); err != nil {
			return clientv3.Cmp{}, err
		}
	}
	return kv.HasRevision(schema.SiteFenceKey, known.fenceRevision), check(known.SiteState)
}

// isMirrored reports whether the cluster has ever been a site of a mirror. A takedown that finds nothing to change must then be
// recorded, or a merge would take a publication on the other site for the last write. It must run within runConfirmed.
func (s *shard) isMirrored(ctx context.Context) (bool, error) {
	known, err := s.loadSite(ctx)
	return err == nil && known.Revision > 0, err
}

// prepareSiteChange returns what the site's role adds to a change by the actor of ctx. A standby accepts the removal of
// retained versions, and takedowns during a rebuild.
func (s *shard) prepareSiteChange(ctx context.Context, next *change) (*change, error) {
	if len(next.changes) == 0 || ctx.Value(mirrorContextKey{}) != nil || getActor(ctx) == (video.Actor{}) || getHistory(ctx) == nil || next.changes[0].Operation == videostate.OperationExpire {
		return &change{}, nil
	}
	var site video.Site
	operation := next.changes[0].Operation
	hasRole, err := s.requireSite(ctx, func(state SiteState) error {
		if site = state.Site; state.IsStandby && operation != videostate.OperationPurge && operation != videostate.OperationErase {
			return ErrStandby
		}
		return nil
	})
	added := &change{}
	if errors.Is(err, registry.ErrRebuilding) {
		return added, nil
	} else if err == nil && (site.AwaitsMerge() || site.IsUnmerged || site.BaseEpoch > 0) {
		added, err = s.recordWrite(ctx, site, next)
	}
	if err != nil {
		return nil, err
	}
	added.conditions = append(added.conditions, hasRole)
	return added, nil
}

// PutMirrorProgress stores the checkpoint of one mirror process. No backup has it.
func (c *Catalog) PutMirrorProgress(ctx context.Context, name, value string) error {
	if _, err := c.shards[0].readComplete(ctx); err != nil {
		return err
	}
	return c.shards[0].SetValue(ctx, schema.MirrorProgressPrefix+name, value)
}

// DeleteMirrorProgress removes the checkpoints whose names start with prefix.
func (c *Catalog) DeleteMirrorProgress(ctx context.Context, prefix string) error {
	_, err := c.shards[0].Txn(ctx).Then(clientv3.OpDelete(schema.MirrorProgressPrefix+prefix, clientv3.WithPrefix())).Commit()
	return err
}

// ListMirrorProgress returns the values of PutMirrorProgress by name.
func (c *Catalog) ListMirrorProgress(ctx context.Context) (map[string][]byte, error) {
	results, _, err := c.shards[0].readCompleteWithRevision(ctx, clientv3.OpGet(schema.MirrorProgressPrefix, clientv3.WithPrefix()))
	if err != nil {
		return nil, fmt.Errorf("read the progress of the mirrors: %w", err)
	}
	values := map[string][]byte{}
	for _, entry := range results[0] {
		values[strings.TrimPrefix(string(entry.Key), schema.MirrorProgressPrefix)] = entry.Value
	}
	return values, nil
}
