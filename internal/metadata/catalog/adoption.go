package catalog

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/metadata/kv"
	"github.com/sovira/vodstore/internal/metadata/schema"
	"github.com/sovira/vodstore/internal/metadata/videostate"
)

// RecoveredRetention is the least time for which a version that a rebuild or an adoption leaves replaced can be rolled back to.
const RecoveredRetention = 7 * 24 * time.Hour

// GetRecoveredRetention returns RecoveredRetention, or the longer one of the gateways that a NodeWatcher has seen, up to MaxTrashRetention.
func (c *Catalog) GetRecoveredRetention() time.Duration {
	return min(max(RecoveredRetention, c.GetKnownRetention()), MaxTrashRetention)
}

// SelectUnknownVersions returns those of references that have no upload intent, record, retirement
// or tombstone. A version passes through these in the order of the reads, so none is missed.
func (c *Catalog) SelectUnknownVersions(ctx context.Context, references []video.Reference) (map[video.Version]bool, error) {
	isUnknown, byShard := map[video.Version]bool{}, c.GroupByShard(references)
	for _, reference := range references {
		isUnknown[reference.Version] = true
	}
	markKnown := func(version video.Version) error {
		delete(isUnknown, version)
		return nil
	}
	// After a change of the shard count, a tombstone may be in any shard.
	for shardIndex := range c.shards {
		uploadsErr := c.ScanUploads(ctx, shardIndex, func(reference video.Reference, _ UploadIntent) error { return markKnown(reference.Version) })
		placements, recordsErr := c.GetVersions(ctx, shardIndex, byShard[shardIndex])
		for _, placement := range placements {
			if placement != nil {
				delete(isUnknown, placement.Version)
			}
		}
		err := errors.Join(uploadsErr, recordsErr,
			c.ScanRetirements(ctx, shardIndex, func(retirement StoredRetirement) error { return markKnown(retirement.Reference.Version) }),
			c.ScanTombstones(ctx, shardIndex, func(version video.Version, _ time.Time) error { return markKnown(version) }))
		if err != nil {
			return nil, err
		}
	}
	return isUnknown, nil
}

// MarkRequestedPeriod lets an adoption keep the period of an upload whose commit is lost or never happens.
func (c *Catalog) MarkRequestedPeriod(ctx context.Context, reference video.Reference, period video.Period) error {
	marker := videostate.NewMarker(video.Reference{ID: reference.ID})
	marker.RequestedPeriod = &video.RequestedPeriod{Version: reference.Version, Period: period}
	return c.writeMarkers(ctx, MarkerBatch{VideoID: reference.ID, Markers: []video.Marker{marker}})
}

// AdoptVersion records a version that SelectUnknownVersions has reported, and writes its marker. It
// becomes current if it was created after the current version and the last delete, and is otherwise retained.
func (c *Catalog) AdoptVersion(ctx context.Context, adopted video.Record) error {
	return c.recordUnknownVersion(ctx, adopted, true)
}

// SalvageVersion is AdoptVersion for a record from the markers of retired nodes. Unless mayBeCurrent, it replaces no current version.
func (c *Catalog) SalvageVersion(ctx context.Context, salvaged video.Record, mayBeCurrent bool) error {
	return c.recordUnknownVersion(ctx, salvaged, mayBeCurrent)
}

// ReplaceTrashEntry applies action, after which the former entry can be purged alone.
func (c *Catalog) ReplaceTrashEntry(ctx context.Context, id string, action videostate.ReplaceTrashEntry) error {
	return c.runConfirmed(ctx, id, func(ctx context.Context) error {
		return c.getShard(id).update(ctx, func(ctx context.Context) (*change, error) {
			state, err := c.getShard(id).readState(ctx, id, action.Entry, action.Successor)
			if err != nil {
				return nil, err
			}
			next, err := state.prepareCommand(c.newCommand(ctx, action, video.Precondition{}))
			return next.change, err
		})
	})
}

// ReorderReplacedVersion applies videostate.ReorderReplaced.
func (c *Catalog) ReorderReplacedVersion(ctx context.Context, reference video.Reference, order uint64) error {
	return c.runConfirmed(ctx, reference.ID, func(ctx context.Context) error {
		return c.getShard(reference.ID).update(ctx, func(ctx context.Context) (*change, error) {
			state, err := c.getShard(reference.ID).readAllVersions(ctx, reference.ID)
			if err != nil {
				return nil, err
			}
			next, err := state.prepareCommand(c.newCommand(ctx, videostate.ReorderReplaced{Version: reference.Version, Order: order}, video.Precondition{}))
			return next.change, err
		})
	})
}

// recordUnknownVersion gives the version no public files, because a client may have hidden them since its upload.
func (c *Catalog) recordUnknownVersion(ctx context.Context, adopted video.Record, mayBeCurrent bool) error {
	// The operator may remove a drained home at any time, and a drain may end during the adoption.
	if err := c.restartDrainsOfHomes(ctx, &adopted); err != nil {
		return err
	}
	err := c.runConfirmed(ctx, adopted.ID, func(ctx context.Context) error { return c.adoptVersion(ctx, adopted, mayBeCurrent) })
	return errors.Join(err, c.restartDrainsOfHomes(ctx, &adopted))
}

func (c *Catalog) restartDrainsOfHomes(ctx context.Context, record *video.Record) error {
	return c.RestartDrains(ctx, func(id video.NodeID) bool {
		return slices.ContainsFunc(record.Homes[:], func(home video.Copy) bool { return home.Node == id })
	})
}

func (c *Catalog) adoptVersion(ctx context.Context, adopted video.Record, mayBeCurrent bool) error {
	shard, reference := c.getShard(adopted.ID), adopted.Reference()
	return shard.update(ctx, func(ctx context.Context) (*change, error) {
		state, err := shard.readInheritedState(ctx, adopted.ID)
		if err == nil && (state.Current != nil || state.TrashOrder == 0) {
			state, err = shard.readAllVersions(ctx, adopted.ID)
		}
		if err != nil {
			return nil, err
		}
		action := videostate.Adopt{Record: adopted, MayBeCurrent: mayBeCurrent, RetainFor: c.GetRecoveredRetention()}
		next, err := state.prepareCommand(c.newCommand(ctx, videostate.Recover{Adopt: action}, video.Precondition{}))
		if next.change == nil {
			return nil, err
		}
		removalKey, order := schema.FormatVersionKey(schema.DeletionPrefix, reference), c.Now().UnixNano()
		if _, revision, err := shard.ReadRawValue(ctx, removalKey); err != nil {
			return nil, err
		} else if revision != 0 {
			return nil, fmt.Errorf("version %s of video %q has been purged", adopted.Version, adopted.ID)
		}
		next.change.conditions = append(next.change.conditions, kv.HasRevision(removalKey, 0), kv.HasRevision(schema.FormatVersionKey(schema.ReplacedPrefix, reference), 0))
		next.change.operations = append(next.change.operations, putPublicPatterns(reference, []string{}, patternOrder{Order: order})...)
		next.change.markers.Markers = append(repeatPatternMarkers(reference, []string{}, order), next.change.markers.Markers...)
		return next.change, nil
	})
}

// RetireUnknownVersion retires the copies of a version that SelectUnknownVersions has reported.
// commitOrder is the highest in the version's markers, or 0.
func (c *Catalog) RetireUnknownVersion(ctx context.Context, reference video.Reference, copies []video.Copy, commitOrder uint64) error {
	shard := c.getShard(reference.ID)
	operations := []clientv3.Op{putRetirement(Retirement{Reference: reference, Copies: copies, NotBefore: c.Now()})}
	site, err := c.GetSite(ctx)
	if err != nil {
		return err
	}
	// The removal of an interrupted copy would count as the purge of the primary's version.
	if mayBeInterruptedCopy := (site.IsStandby || site.AwaitsMerge()) && commitOrder == 0; reference.ID != "" && !mayBeInterruptedCopy {
		operations = append(operations, putRemovedVersion(reference, max(commitOrder, schema.EncodeTime(c.Now()))))
	}
	if reference.ID != "" && commitOrder == 0 { // WasCommitted would take the removal for the proof of a commit.
		aborted := UploadIntent{State: UploadAborted, Deadline: c.Now().Add(RecoveredRetention)}
		operations = append(operations, clientv3.OpPut(schema.FormatVersionKey(schema.UploadPrefix, reference), schema.EncodeValue(aborted)))
	}
	return shard.update(ctx, func(ctx context.Context) (*change, error) {
		state, err := shard.readState(ctx, reference.ID)
		if err != nil {
			return nil, err
		}
		if _, err := shard.readVersion(ctx, reference); err == nil {
			return nil, fmt.Errorf("version %s of video %q has a record, expected none", reference.Version, reference.ID)
		} else if !errors.Is(err, kv.ErrNotFound) {
			return nil, err
		}
		conditions := []clientv3.Cmp{kv.HasRevision(schema.CurrentPrefix+reference.ID, state.currentRevision), kv.HasRevision(schema.FormatVersionKey(schema.ReplacedPrefix, reference), 0)}
		return &change{conditions: conditions, operations: operations}, nil
	})
}

// GetVideoState returns all that the catalog stores under id.
func (c *Catalog) GetVideoState(ctx context.Context, id string) (*VideoState, error) {
	states, err := c.getShard(id).readVideoStates(ctx, []string{id})
	if err != nil {
		return nil, err
	}
	return states[0], nil
}

// GetVideoStates is GetVideoState for ids, in any order.
func (c *Catalog) GetVideoStates(ctx context.Context, ids []string) (states []*VideoState, err error) {
	byShard := map[*shard][]string{}
	for _, id := range ids {
		byShard[c.getShard(id)] = append(byShard[c.getShard(id)], id)
	}
	for shard, inShard := range byShard {
		read, err := shard.readVideoStates(ctx, inShard)
		if err != nil {
			return nil, err
		}
		states = append(states, read...)
	}
	return states, nil
}
