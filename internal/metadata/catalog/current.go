package catalog

import (
	"context"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"

	"github.com/sovira/vodstore/internal/format/video"
)

// currentVersion is a video's current record at one revision. Both are zero if it does not exist.
type currentVersion struct {
	record   *video.Record
	revision int64
}

func (s *shard) readCurrent(ctx context.Context, id string) (currentVersion, error) {
	response, err := s.Get(ctx, currentPrefix+id)
	if err != nil {
		return currentVersion{}, err
	}
	return decodeCurrent(response.Kvs)
}

func decodeCurrent(entries []*mvccpb.KeyValue) (currentVersion, error) {
	if len(entries) == 0 {
		return currentVersion{}, nil
	}
	current := currentVersion{record: &video.Record{}, revision: entries[0].ModRevision}
	return current, decodeRecord(entries[0], current.record)
}

// replace extends next to make successor the current version, and to retain v.record, whose
// ExpiresAt it sets. Every upload and rollback passes through it.
func (v currentVersion) replace(next *change, successor *video.Record, retainUntil time.Time) {
	successor.OrderAfter(v.record, time.Now())
	v.swap(next, successor, retainUntil)
}

// swap is replace for a successor that already has its commit order.
func (v currentVersion) swap(next *change, successor *video.Record, retainUntil time.Time) {
	if v.record != nil {
		v.record.ExpiresAt = retainUntil
		next.operations = append(next.operations, putRecord(v.record))
	}
	next.conditions = append(next.conditions, hasRevision(currentPrefix+successor.ID, v.revision))
	next.operations = append(next.operations, putRecord(successor))
}
