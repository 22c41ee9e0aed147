package catalog

import (
	"context"
	"errors"
	"fmt"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/sovira/vodstore/internal/format/video"
)

const (
	// rebuildKey, in shard 0, holds the RebuildState. It exists once the catalog may have lost commits.
	rebuildKey = "c/rebuild"
	// RecoveredRetention is how long a version that a rebuild or an adoption leaves replaced can be rolled back to.
	RecoveredRetention = 7 * 24 * time.Hour
)

// RebuildState is the progress of applying the storage nodes' markers to a catalog that has lost commits.
type RebuildState struct {
	// Since precedes every lost commit.
	Since time.Time
	// LastNodeID bounds the IDs of the nodes that existed before the loss.
	LastNodeID video.NodeID
	// AppliedNodes are the sorted IDs of the nodes whose markers have been applied.
	AppliedNodes []video.NodeID
	// IsIncomplete means that too few nodes have been applied for the catalog to answer clients.
	IsIncomplete bool
	revision     int64
}

// GetRebuildState returns the zero value if the catalog has never lost commits.
func (c *Catalog) GetRebuildState(ctx context.Context) (state RebuildState, err error) {
	state.revision, err = c.shards[0].readValue(ctx, rebuildKey, &state)
	return state, err
}

// SaveRebuildState stores a changed result of GetRebuildState, unless another rebuild has been requested since.
func (l *Leadership) SaveRebuildState(ctx context.Context, state RebuildState) error {
	return l.updateFenced(ctx, l.shards[0], func(ctx context.Context) (*change, error) {
		if stored, err := l.GetRebuildState(ctx); err != nil || stored.revision != state.revision {
			return nil, err
		}
		return &change{conditions: []clientv3.Cmp{hasRevision(rebuildKey, state.revision)}, operations: []clientv3.Op{clientv3.OpPut(rebuildKey, encodeValue(state))}}, nil
	})
}

// requestFullRebuild makes the controller apply all markers of the nodes up to lastNodeID.
func (c *Catalog) requestFullRebuild(ctx context.Context, lastNodeID video.NodeID) error {
	return c.shards[0].update(ctx, func(ctx context.Context) (*change, error) {
		stored, err := c.GetRebuildState(ctx)
		if err != nil || stored.LastNodeID >= lastNodeID {
			return nil, err
		}
		return &change{conditions: []clientv3.Cmp{hasRevision(rebuildKey, stored.revision)}, operations: []clientv3.Op{clientv3.OpPut(rebuildKey, encodeValue(RebuildState{LastNodeID: lastNodeID, IsIncomplete: true}))}}, nil
	})
}

// SelectUnknownVersions returns those of references that have no upload intent, record, retirement
// or tombstone. A version passes through these in the order of the reads, so none is missed.
func (c *Catalog) SelectUnknownVersions(ctx context.Context, references []video.Reference) (map[video.Version]bool, error) {
	isUnknown, byShard := map[video.Version]bool{}, map[int][]video.Reference{}
	for _, reference := range references {
		shardIndex := c.GetShardIndex(reference.ID)
		isUnknown[reference.Version], byShard[shardIndex] = true, append(byShard[shardIndex], reference)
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

// RecoverVersion makes record the current version if commitOrder exceeds that of the current one.
// Only if isUnknown, as SelectUnknownVersions has reported, does it create a record, which is
// otherwise a replaced one. It reports whether it changed the catalog.
func (c *Catalog) RecoverVersion(ctx context.Context, record video.Record, commitOrder uint64, isUnknown bool) (isChanged bool, err error) {
	shard := c.getShard(record.ID)
	replacedKey := formatVersionKey(replacedPrefix, record.Reference())
	err = shard.update(ctx, func(ctx context.Context) (*change, error) {
		current, err := shard.readCurrent(ctx, record.ID)
		if err != nil {
			return nil, err
		}
		isNewest := commitOrder > 0 && (current.record == nil || commitOrder > current.record.GetCommitOrder())
		stored, err := shard.readVersion(ctx, record.Reference())
		switch {
		case errors.Is(err, ErrNotFound) && isUnknown:
			stored = &storedVersion{Placement: video.Placement{Record: record}}
		case errors.Is(err, ErrNotFound):
			return nil, nil
		case err != nil || !isNewest || stored.ExpiresAt.IsZero() || commitOrder <= stored.GetCommitOrder():
			return nil, err
		}
		var deletedAt time.Time
		deletionRevision, err := shard.readValue(ctx, deletionPrefix+record.ID, &deletedAt)
		if err != nil || isNewest && encodeTime(deletedAt) > commitOrder {
			return nil, err // A client has deleted the ID while this version's nodes were down.
		}
		isChanged = true
		next := &change{conditions: []clientv3.Cmp{
			hasRevision(replacedKey, stored.revision), hasRevision(currentPrefix+record.ID, current.revision), hasRevision(deletionPrefix+record.ID, deletionRevision),
		}}
		if !isNewest {
			stored.ExpiresAt = c.Now().Add(RecoveredRetention)
			next.operations = append(next.operations, putRecord(&stored.Record))
			return next, nil
		}
		// Unlike a new commit, a recovered one keeps its order, so that later markers still outrank it.
		stored.ExpiresAt, stored.Generation = time.Time{}, max(stored.Generation, commitOrder)
		next.operations = append(next.operations, clientv3.OpDelete(replacedKey))
		current.swap(next, &stored.Record, c.Now().Add(RecoveredRetention))
		return next, nil
	})
	return isChanged, err
}

// RetireUnknownVersion retires the copies of a version that SelectUnknownVersions has reported.
func (c *Catalog) RetireUnknownVersion(ctx context.Context, reference video.Reference, copies []video.Copy) error {
	shard := c.getShard(reference.ID)
	retirement := putRetirement(Retirement{Reference: reference, Copies: copies, NotBefore: c.Now()})
	return shard.update(ctx, func(ctx context.Context) (*change, error) {
		current, err := shard.readCurrent(ctx, reference.ID)
		if err != nil {
			return nil, err
		}
		if _, err := shard.readVersion(ctx, reference); err == nil {
			return nil, fmt.Errorf("version %s of video %q has a record, expected none", reference.Version, reference.ID)
		} else if !errors.Is(err, ErrNotFound) {
			return nil, err
		}
		conditions := []clientv3.Cmp{hasRevision(currentPrefix+reference.ID, current.revision), hasRevision(formatVersionKey(replacedPrefix, reference), 0)}
		return &change{conditions: conditions, operations: []clientv3.Op{retirement}}, nil
	})
}
