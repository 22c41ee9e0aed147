package catalog

import (
	"bytes"
	"context"
	"errors"
	"slices"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/metadata/schema"
)

const (
	readsPerState = 7
	// statesPerRead keeps a transaction within etcd's 128 operations.
	statesPerRead = 127 / readsPerState
)

// VideoState is everything that the catalog stores under one video ID, at one revision.
type VideoState struct {
	ID string
	// Versions starts with the current version, if there is one.
	Versions []*VersionState
	schema.Deletions
	// RemovalOrders has the versions that were deleted, purged or expired within DeletionRetention.
	RemovalOrders map[video.Version]uint64
	// Expired has those of them that are known to have reached the end of their retention.
	Expired  []video.Version
	Takedown *Takedown
	DenyList *video.DenyList // may be nil

	deletionRevision int64
	removalRevisions map[video.Version]int64
}

// VersionState is a current or retained version.
type VersionState struct {
	video.Placement
	Patterns []string
	// PatternOrder is 0 if the patterns were never set, or only by v0.5.0.
	PatternOrder int64

	patternRevision int64
}

// GetCurrent returns the current version, or nil.
func (s *VideoState) GetCurrent() *VersionState {
	if len(s.Versions) == 0 || !s.Versions[0].ExpiresAt.IsZero() {
		return nil
	}
	return s.Versions[0]
}

// readVideoStates returns one state for each of ids.
func (s *shard) readVideoStates(ctx context.Context, ids []string) (states []*VideoState, err error) {
	for batch := range slices.Chunk(ids, statesPerRead) {
		var reads []clientv3.Op
		for _, id := range batch {
			reads = append(reads, clientv3.OpGet(schema.CurrentPrefix+id), clientv3.OpGet(schema.DeletionPrefix+id), clientv3.OpGet(schema.TakedownPrefix+id))
			for _, prefix := range []string{schema.ReplacedPrefix, schema.ExtrasPrefix, schema.PublicPrefix, schema.DeletionPrefix} {
				reads = append(reads, clientv3.OpGet(prefix+id+"/", clientv3.WithPrefix()))
			}
		}
		results, err := s.readComplete(ctx, reads...)
		if err != nil {
			return nil, err
		}
		for index, id := range batch {
			state, err := decodeVideoState(id, [readsPerState][]*mvccpb.KeyValue(results[index*readsPerState:]))
			if err != nil {
				return nil, err
			}
			states = append(states, state)
		}
	}
	return states, nil
}

// readCurrentStates is readVideoStates for IDs that have no key but their current record.
func (s *shard) readCurrentStates(ctx context.Context, ids []string) (states []*VideoState, err error) {
	err = readForEach(ctx, s, ids, func(id string) []string { return []string{schema.CurrentPrefix + id} }, func(id string, results [][]*mvccpb.KeyValue) error {
		state, err := decodeVideoState(id, [readsPerState][]*mvccpb.KeyValue{results[0]})
		states = append(states, state)
		return err
	})
	return states, err
}

// findVideoIDs returns the IDs that have a key with one of prefixes.
func (s *shard) findVideoIDs(ctx context.Context, prefixes ...string) (ids map[string]bool, err error) {
	ids = map[string]bool{}
	for index := 0; index < len(prefixes) && err == nil; index++ {
		err = s.Scan(ctx, prefixes[index], func(entry *mvccpb.KeyValue) error {
			ids[schema.ParseVideoID(entry.Key)] = true
			return nil
		})
	}
	return ids, err
}

func decodeVideoState(id string, results [readsPerState][]*mvccpb.KeyValue) (*VideoState, error) {
	current, deletion, takedown, replaced, extras, patterns, removed := results[0], results[1], results[2], results[3], results[4], results[5], results[6]
	state := &VideoState{ID: id}
	var err error
	state.deletionRevision, err = schema.DecodeOptionalValue(deletion, &state.Deletions)
	_, takedownErr := schema.DecodeOptionalValue(takedown, &state.Takedown)
	byVersion := map[video.Version]*VersionState{}
	for _, entry := range slices.Concat(current, replaced) {
		stored, err := decodeVersion(entry, extras)
		if err != nil {
			return nil, err
		}
		byVersion[stored.Version] = &VersionState{Placement: stored.Placement}
		state.Versions = append(state.Versions, byVersion[stored.Version])
	}
	for _, entry := range patterns {
		reference, entryErr := schema.ParseVersionKey(entry.Key)
		if version := byVersion[reference.Version]; string(entry.Key) == formatDenyListKey(id) {
			entryErr = schema.DecodeValue(entry, &state.DenyList)
		} else if version != nil && bytes.HasSuffix(entry.Key, []byte(schema.PatternOrderSuffix)) {
			var order patternOrder
			entryErr = schema.DecodeValue(entry, &order)
			version.PatternOrder = order.Order
		} else if version != nil {
			entryErr = schema.DecodeValue(entry, &version.Patterns)
			version.patternRevision = entry.ModRevision
		}
		err = errors.Join(err, entryErr)
	}
	if len(removed) > 0 {
		state.RemovalOrders, state.removalRevisions = make(map[video.Version]uint64, len(removed)), make(map[video.Version]int64, len(removed))
	}
	for _, entry := range removed {
		var removal schema.Deletions
		reference, keyErr := schema.ParseVersionKey(entry.Key)
		err = errors.Join(err, keyErr, schema.DecodeValue(entry, &removal))
		state.RemovalOrders[reference.Version], state.removalRevisions[reference.Version] = removal.GetLastOrder(), entry.ModRevision
		if removal.TrashOrder > 0 {
			state.Expired = append(state.Expired, reference.Version)
		}
	}
	return state, errors.Join(err, takedownErr)
}
