package catalog

import (
	"context"
	"time"

	"github.com/sovira/vodstore/internal/format/video"
)

// currentVersion is a video's current record at one revision. Both are zero if it does not exist.
type currentVersion struct {
	record   *video.Record
	revision int64
}

func (s *shard) readCurrent(ctx context.Context, id string) (currentVersion, error) {
	response, err := s.Get(ctx, currentPrefix+id)
	if err != nil || len(response.Kvs) == 0 {
		return currentVersion{}, err
	}
	current := currentVersion{record: &video.Record{}, revision: response.Kvs[0].ModRevision}
	return current, decodeRecord(response.Kvs[0], current.record)
}

// replace extends next to make successor the current version, and to retain v.record, whose
// ExpiresAt it sets. Every upload and rollback passes through it.
func (v currentVersion) replace(next *change, successor *video.Record, retainFor time.Duration) {
	if v.record != nil {
		v.record.ExpiresAt = time.Now().Add(retainFor)
		next.operations = append(next.operations, putRecord(v.record))
	}
	next.conditions = append(next.conditions, hasRevision(currentPrefix+successor.ID, v.revision))
	next.operations = append(next.operations, putRecord(successor))
}
