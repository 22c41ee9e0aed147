package catalog

import (
	"context"
	"slices"
	"sync/atomic"

	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/singleflight"

	"github.com/sovira/vodstore/internal/metadata/changelog"
	"github.com/sovira/vodstore/internal/metadata/kv"
	"github.com/sovira/vodstore/internal/metadata/videostate"
)

// shard adds the state that this process keeps about the videos of a kv.Shard.
type shard struct {
	*kv.Shard
	catalog            *Catalog
	shardCountRevision atomic.Int64 // of ShardCountKey, once a read has found it
	// rebuiltSuspension is the last suspension during which the catalog was found complete.
	rebuiltSuspension atomic.Value
	publications      singleflight.Group // by readers
	reservation       incarnationReservation
	site              atomic.Pointer[knownSite] // nil after a rejected write
}

// change is a kv.Change of videos.
type change struct {
	conditions []clientv3.Cmp
	operations []clientv3.Op
	// markers describe a change of a video. They are stored as a pending write, which requires runConfirmed.
	markers MarkerBatch
	// changes are its entries of the change log.
	changes []videostate.Change
	// wasRejected is set by update when a condition has failed, so the change certainly had no effect.
	wasRejected bool
}

// addsVersion reports whether the change may make another version the current one.
func (c *change) addsVersion() bool {
	return len(c.changes) > 0 && slices.Contains(
		[]videostate.Operation{videostate.OperationUpload, videostate.OperationRollback, videostate.OperationUndelete, videostate.OperationAdopt}, c.changes[0].Operation)
}

// update is kv.Shard.Update for a change. A write whose result or repetition is observable uses Catalog.updateOnce.
func (s *shard) update(ctx context.Context, prepare func(context.Context) (*change, error)) error {
	return s.Update(ctx, s.encodeChanges(prepare))
}

// encodeChanges adds the pending write, the entries of the change log, and the condition on the history of runConfirmed, to each change of prepare.
func (s *shard) encodeChanges(prepare func(context.Context) (*change, error)) func(context.Context) (*kv.Change, error) {
	return func(ctx context.Context) (*kv.Change, error) {
		next, err := prepare(ctx)
		if err != nil || next == nil {
			return nil, err
		}
		if next.markers.AddsVersion = next.addsVersion(); next.markers.AddsVersion {
			if err := s.catalog.checkNewVersion(ctx, next.markers); err != nil {
				return nil, err
			}
		}
		added, err := s.prepareSiteChange(ctx, next)
		if err != nil {
			return nil, err
		}
		encoded, expected := &kv.Change{Conditions: slices.Concat(next.conditions, added.conditions), Operations: slices.Concat(next.operations, added.operations)}, getHistory(ctx)
		if expected != nil {
			encoded.Conditions = append(encoded.Conditions, expected.isUnchanged())
			expected.hasSentChange.Store(true)
			if attempt := GetAttempt(ctx); attempt != nil { // A hide may have effects before its receipt.
				attempt.mayHaveCommitted.Store(true)
			}
		}
		if len(next.markers.Markers) > 0 && s.catalog.markerWriter != nil {
			encoded.Operations = append(encoded.Operations, putPendingWrite(next.markers))
		}
		if len(next.changes) > 0 {
			encoded.Operations = append(encoded.Operations, changelog.PutNewChanges(next.changes))
		}
		encoded.OnOutcome = func(ctx context.Context, outcome kv.Outcome) error {
			if next.wasRejected = outcome == kv.OutcomeRejected; next.wasRejected && expected != nil {
				s.site.Store(nil)
				return s.checkHistory(ctx, expected)
			} else if outcome == kv.OutcomeApplied && expected != nil && len(next.markers.Markers) > 0 {
				expected.hasPendingWrite.Store(true)
			}
			return nil
		}
		return encoded, nil
	}
}
