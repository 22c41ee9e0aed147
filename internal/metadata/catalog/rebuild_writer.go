package catalog

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/metadata/kv"
	"github.com/sovira/vodstore/internal/metadata/schema"
	"github.com/sovira/vodstore/internal/metadata/videostate"
)

// maxRecoveryAttempts bounds the conflicts of one video with clients' deletes.
const maxRecoveryAttempts = 10

var (
	errRecoveryConflict = errors.New("a video or the state of the rebuild has changed concurrently")
	// errUndecodableRecord selects the videos that a rebuild leaves unchanged. Every read and write
	// of their versions fails, so they have missed no write.
	errUndecodableRecord = errors.New("the current record cannot be decoded")
)

// VideoRecovery is what a VideoState lacks.
type VideoRecovery struct {
	// Removed are versions of the state, and UnknownCopies the files of deleted versions without a record.
	Removed       []*VersionState
	UnknownCopies map[video.Version][]video.Copy
	// IsUncommitted has those of UnknownCopies that never had a record. A record of their removal would show a commit and a purge.
	IsUncommitted map[video.Version]bool
	// Records are new or changed, and become current unless they have an ExpiresAt.
	Records      []*video.Record
	Patterns     map[video.Version]*video.PatternChange
	Notices      []video.MarkerNotice
	Hidings      []*video.Hiding
	DenyList     *video.DenyList
	UsedRequests []video.UsedRequest // with distinct IDs
	Deletions    schema.Deletions
	// HighestOrder is at least the commit order of every removed version.
	HighestOrder uint64
	// Extras has the remaining video.Placement.Extras of those Records that have lost some.
	Extras map[video.Version][]video.Copy
}

// VideoWriter writes the results of a rebuild to one shard. It is safe for concurrent use.
type VideoWriter struct {
	leadership         *Leadership
	shard              *shard
	suspensionRevision int64
	// hasOtherKeys has the IDs that had more than a current record when the writer was created.
	hasOtherKeys map[string]bool
	// wasEmpty means that the shard had no current record then.
	wasEmpty         bool
	usedRequestCount atomic.Int64
}

// NewVideoWriter requires a rebuild in progress. It invalidates the shard's earlier writers.
func (l *Leadership) NewVideoWriter(ctx context.Context, shardIndex int) (*VideoWriter, error) {
	revision, err := l.RenewSuspension(ctx, shardIndex)
	if err != nil {
		return nil, err
	}
	shard := l.shards[shardIndex]
	hasOtherKeys, err := shard.findVideoIDs(ctx, schema.ReplacedPrefix, schema.ExtrasPrefix, schema.PublicPrefix, schema.DeletionPrefix)
	if err != nil {
		return nil, err
	}
	records, err := shard.Get(ctx, schema.CurrentPrefix, clientv3.WithPrefix(), clientv3.WithLimit(1))
	return &VideoWriter{leadership: l, shard: shard, suspensionRevision: revision, hasOtherKeys: hasOtherKeys, wasEmpty: err == nil && len(records.Kvs) == 0}, err
}

// ScanCurrentIDs visits the IDs of the shard that have a current version, in any order.
func (w *VideoWriter) ScanCurrentIDs(ctx context.Context, visit func(id string)) error {
	return w.leadership.ScanSnapshot(ctx, w.shard.Shard, kv.GetPrefixRange(schema.CurrentPrefix), func(entry *mvccpb.KeyValue) error {
		visit(schema.ParseVideoID(entry.Key))
		return nil
	})
}

// ListMarkers returns the markers of the version's public files and, last, of its record.
func (v *VersionState) ListMarkers() []video.Marker {
	return append(repeatPatternMarkers(v.Reference(), v.Patterns, v.PatternOrder), NewRecordMarker(&v.Record))
}

// RecoverVideos applies what plan derives from the state of each of ids, which no earlier call has had. The only
// concurrent write is a client's delete, which starts by writing the ID's deletion key, so that key guards each video.
func (w *VideoWriter) RecoverVideos(ctx context.Context, ids []string, plan func(*VideoState) VideoRecovery) error {
	ctx = bypassRebuildGate(ctx)
	// Most videos need one read instead of seven. If one has been deleted since, its guard fails.
	var plainIDs, otherIDs []string
	for _, id := range ids {
		if w.hasOtherKeys[id] {
			otherIDs = append(otherIDs, id)
		} else {
			plainIDs = append(plainIDs, id)
		}
	}
	if err := w.attemptRecovery(ctx, plainIDs, otherIDs, plan); !errors.Is(err, errRecoveryConflict) && !errors.As(err, new(*schema.DecodeError)) {
		return err
	}
	// Planning a batch can take seconds, so a steady stream of deletes would fail each repetition of it.
	for _, id := range ids {
		if err := w.recoverVideo(ctx, id, plan); err != nil {
			return err
		}
	}
	return nil
}

// recoverVideo first removes the undecodable keys of id, so that plan derives them from the markers as for a lost catalog.
func (w *VideoWriter) recoverVideo(ctx context.Context, id string, plan func(*VideoState) VideoRecovery) error {
	for conflictCount := 0; ; {
		err := w.attemptRecovery(ctx, nil, []string{id}, plan)
		if failure, isDecodeError := errors.AsType[*schema.DecodeError](err); isDecodeError {
			if err = w.quarantineKey(ctx, id, failure); err == nil {
				continue
			} else if errors.Is(err, errUndecodableRecord) {
				return nil
			}
		}
		if conflictCount++; !errors.Is(err, errRecoveryConflict) || conflictCount == maxRecoveryAttempts {
			return err
		}
	}
}

// quarantineKey moves the key of failure below QuarantinePrefix, if markers can replace it. It reports failure to SkipDecodeError.
func (w *VideoWriter) quarantineKey(ctx context.Context, id string, failure *schema.DecodeError) error {
	key := failure.Key
	value, revision, err := w.shard.ReadRawValue(ctx, key)
	if err != nil {
		return err
	}
	// A client's delete may have replaced the value before that read.
	_, err = w.shard.readVideoStates(ctx, []string{id})
	if repeated, isDecodeError := errors.AsType[*schema.DecodeError](err); !isDecodeError || repeated.Key != key || revision == 0 {
		return errRecoveryConflict
	}
	removal := clientv3.OpDelete(key)
	switch prefix := key[:strings.Index(key, "/")+1]; prefix {
	case schema.CurrentPrefix:
		var record video.Record
		if schema.DecodeRecord(&mvccpb.KeyValue{Key: []byte(key), Value: []byte(value)}, &record) != nil {
			return errUndecodableRecord
		} else if record.ReplicaSection == "" {
			return failure
		}
		record.ReplicaSection = "" // Only that part is invalid.
		removal = clientv3.OpPut(key, schema.EncodeRecord(&record))
	case schema.PublicPrefix: // The marker of the patterns applies only if their order is absent too.
		if reference, err := schema.ParseVersionKey([]byte(key)); err == nil {
			removal = clientv3.OpDelete(schema.FormatVersionKey(schema.PublicPrefix, reference), clientv3.WithPrefix())
		}
	case schema.ReplacedPrefix, schema.ExtrasPrefix, schema.DeletionPrefix:
	default:
		return failure
	}
	_ = schema.SkipDecodeError(ctx, failure)
	return w.commitBatch(ctx, change{conditions: []clientv3.Cmp{kv.HasRevision(key, revision)}, operations: []clientv3.Op{clientv3.OpPut(schema.QuarantinePrefix+key, value), removal}})
}

func (w *VideoWriter) attemptRecovery(ctx context.Context, plainIDs, otherIDs []string, plan func(*VideoState) VideoRecovery) error {
	plainStates, plainErr := w.readPlainStates(ctx, plainIDs)
	otherStates, otherErr := w.shard.readVideoStates(ctx, otherIDs)
	if err := errors.Join(plainErr, otherErr); err != nil {
		return err
	}
	return w.applyPlans(ctx, append(plainStates, otherStates...), plan)
}

func (w *VideoWriter) readPlainStates(ctx context.Context, ids []string) (states []*VideoState, err error) {
	if !w.wasEmpty {
		return w.shard.readCurrentStates(ctx, ids)
	}
	for _, id := range ids {
		states = append(states, &VideoState{ID: id})
	}
	return states, nil
}

func (w *VideoWriter) applyPlans(ctx context.Context, states []*VideoState, plan func(*VideoState) VideoRecovery) error {
	var batch change
	batchBytes := 0
	for _, state := range states {
		for _, step := range w.listSteps(state, plan(state)) {
			stepBytes := 0
			for index := range step {
				stepBytes += len(step[index].ValueBytes())
			}
			if len(batch.operations)+len(step) > kv.EntriesPerBatch || batchBytes+stepBytes > kv.BytesPerBatch {
				if err := w.commitBatch(ctx, batch); err != nil {
					return err
				}
				batch, batchBytes = change{}, 0
			}
			batch.conditions = append(batch.conditions, kv.HasRevision(schema.DeletionPrefix+state.ID, state.deletionRevision))
			batch.operations, batchBytes = append(batch.operations, step...), batchBytes+stepBytes
		}
	}
	return w.commitBatch(ctx, batch)
}

func (w *VideoWriter) commitBatch(ctx context.Context, batch change) error {
	if len(batch.operations) == 0 {
		return nil
	}
	attempt := &change{}
	return w.leadership.updateFenced(ctx, w.shard, func(context.Context) (*change, error) {
		if attempt.wasRejected {
			return nil, errRecoveryConflict
		}
		attempt = &change{conditions: append(slices.Clip(batch.conditions), kv.HasRevision(schema.ReconcileKey, w.suspensionRevision)), operations: batch.operations}
		return attempt, nil
	})
}

// listSteps divides recovery into atomic steps. After any prefix of them, a new plan yields the rest.
func (w *VideoWriter) listSteps(state *VideoState, recovery VideoRecovery) (steps [][]clientv3.Op) {
	now, current := w.leadership.Now(), state.GetCurrent()
	removalOrder := max(recovery.HighestOrder, schema.EncodeTime(now))
	// One step has all operations on the old and the new current version.
	var swap []clientv3.Op
	isOfCurrentKey := func(operation clientv3.Op) bool { return string(operation.KeyBytes()) == schema.CurrentPrefix+state.ID }
	for _, removed := range recovery.Removed {
		if operations := retirePlacement(&removed.Placement, videostate.Removal{Order: removalOrder}, now); removed == current {
			swap = operations
		} else {
			steps = append(steps, operations)
		}
	}
	for _, record := range recovery.Records {
		operations := []clientv3.Op{putRecord(record)}
		if extras, isChanged := recovery.Extras[record.Version]; isChanged {
			operations = append(operations, replaceExtras(record.Reference(), extras))
		}
		switch {
		case record.ExpiresAt.IsZero():
			swap = slices.DeleteFunc(swap, isOfCurrentKey)
			if swap = append(swap, operations...); len(state.Versions) > 0 {
				swap = append(swap, clientv3.OpDelete(schema.FormatVersionKey(schema.ReplacedPrefix, record.Reference())))
			}
		case current != nil && record.Version == current.Version:
			swap = append(swap, operations...)
		default:
			steps = append(steps, operations)
		}
	}
	if current != nil && len(swap) > 0 && !slices.ContainsFunc(swap, isOfCurrentKey) { // The video goes to the trash.
		swap = append(swap, clientv3.OpDelete(schema.CurrentPrefix+state.ID))
	}
	if len(swap) > 0 {
		steps = append(steps, swap)
	}
	for version, copies := range recovery.UnknownCopies {
		reference := video.Reference{ID: state.ID, Version: version}
		step := []clientv3.Op{putTombstone(version, now)} // Unread nodes may have files, and read replicas have no markers.
		if len(copies) > 0 {
			step[0] = putRetirement(Retirement{Reference: reference, Copies: copies, NotBefore: now})
		}
		if !recovery.IsUncommitted[version] {
			step = append(step, putRemovedVersion(reference, removalOrder))
		}
		steps = append(steps, step)
	}
	for version, patterns := range recovery.Patterns {
		steps = append(steps, putPublicPatterns(video.Reference{ID: state.ID, Version: version}, patterns.Patterns, patternOrder{Order: patterns.Order}))
	}
	if recovery.DenyList != nil {
		steps = append(steps, []clientv3.Op{putDenyList(state.ID, recovery.DenyList)})
	}
	for _, pending := range recovery.Notices {
		// The key is due at once, and the same in every attempt.
		key := fmt.Sprintf("%s%016x/%016x", schema.PurgeNoticePrefix, 0, pending.ID)
		steps = append(steps, []clientv3.Op{clientv3.OpPut(key, schema.EncodeValue(newPurgeNotice(state.ID, &pending)))})
	}
	for _, hiding := range recovery.Hidings {
		steps = append(steps, []clientv3.Op{clientv3.OpPut(formatHidingKey(state.ID, hiding), schema.EncodeValue(hiding))})
	}
	for _, request := range recovery.UsedRequests {
		// The markers also have the requests that ExpireUsedRequests has dropped to keep the shard from filling.
		if w.usedRequestCount.Add(1) <= maxUsedRequestCount || now.Sub(time.Unix(request.UsedAt, 0)) < time.Hour {
			steps = append(steps, []clientv3.Op{putUsedRequest(state.ID, request)})
		}
	}
	if deletions := state.Merge(recovery.Deletions); deletions != state.Deletions {
		steps = append(steps, []clientv3.Op{putDeletions(state.ID, deletions)})
	}
	return steps
}
