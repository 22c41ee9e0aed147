package catalog

import (
	"context"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/metadata/kv"
	"github.com/sovira/vodstore/internal/metadata/schema"
)

// maxCreationLead is how far a gateway's clock may put a new version ahead of the cluster's time.
const maxCreationLead = 10 * time.Second

// currentVersion is a video's current record and last deletion at one revision. What does not exist is zero.
type currentVersion struct {
	record           *video.Record
	revision         int64
	deletedAt        time.Time
	deletionRevision int64
}

func (s *shard) readCurrent(ctx context.Context, id string) (currentVersion, error) {
	results, err := s.readComplete(ctx, clientv3.OpGet(schema.CurrentPrefix+id), clientv3.OpGet(schema.DeletionPrefix+id))
	if err != nil {
		return currentVersion{}, err
	}
	return decodeCurrent(results[0], results[1])
}

func decodeCurrent(record, deletion []*mvccpb.KeyValue) (current currentVersion, err error) {
	if current.deletionRevision, err = schema.DecodeOptionalValue(deletion, &current.deletedAt); err != nil || len(record) == 0 {
		return current, err
	}
	current.record, current.revision = &video.Record{}, record[0].ModRevision
	return current, schema.DecodeRecord(record[0], current.record)
}

// orderCreation makes the CreatedAt of a new version follow the deletion and the current version,
// whatever the gateway's clock says: playback paths carry it. It is idempotent.
func (v currentVersion) orderCreation(created *video.Record, now time.Time) {
	if created.CreatedAt.Sub(now) > maxCreationLead {
		created.CreatedAt = now.UTC()
	}
	predecessor := v.deletedAt
	if v.record != nil && v.record.CreatedAt.After(predecessor) {
		predecessor = v.record.CreatedAt
	}
	if !created.CreatedAt.After(predecessor) {
		created.CreatedAt = predecessor.Add(time.Nanosecond)
	}
	if created.FirstCreatedAt = created.CreatedAt; v.record != nil {
		created.FirstCreatedAt = v.record.FirstCreatedAt
	}
}

// isDeleted reports whether retained precedes the last deletion, which was interrupted before it purged it.
func (v currentVersion) isDeleted(retained *video.Record) bool {
	order := schema.EncodeTime(v.deletedAt)
	return v.record == nil || retained.GetCommitOrder() <= order && order < v.record.GetCommitOrder()
}

// replace extends next to make successor the current version, and to retain v.record, whose
// ExpiresAt it sets. Every upload and rollback passes through it.
func (v currentVersion) replace(next *change, successor *video.Record, now time.Time, retainFor time.Duration) {
	successor.OrderAfter(v.record, now)
	if successor.SourceName == "" && v.record != nil {
		successor.SourceName = v.record.SourceName
	}
	v.swap(next, successor, now.Add(retainFor))
}

// swap is replace for a successor that already has its commit order.
func (v currentVersion) swap(next *change, successor *video.Record, retainUntil time.Time) {
	if v.record != nil {
		v.record.ExpiresAt = retainUntil
		next.operations = append(next.operations, putRecord(v.record))
	}
	next.conditions = append(next.conditions, kv.HasRevision(schema.CurrentPrefix+successor.ID, v.revision), kv.HasRevision(schema.DeletionPrefix+successor.ID, v.deletionRevision))
	next.operations = append(next.operations, putRecord(successor))
}
