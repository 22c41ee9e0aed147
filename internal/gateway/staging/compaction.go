package staging

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/metadata/kv"
)

const (
	// compactionDelay lets a series of deletes end first.
	compactionDelay = 5 * time.Second
	// maxCommitDelay far exceeds the time from the logging of a snapshot to the commit or expiry of its upload.
	maxCommitDelay = time.Hour
)

func (s *Store) scheduleCompaction(d directory) {
	id := d.getLogID()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if timer := s.compactions[id]; timer != nil {
		timer.Reset(compactionDelay)
		return
	}
	s.compactions[id] = time.AfterFunc(compactionDelay, func() {
		s.mutex.Lock()
		delete(s.compactions, id)
		s.mutex.Unlock()
		s.compactOrLog(s.ctx, d)
	})
}

// compactOrLog leaves a failed compaction to Run.
func (s *Store) compactOrLog(ctx context.Context, d directory) {
	s.logCompactionError(d, s.compact(ctx, d))
}

func (s *Store) logCompactionError(d directory, err error) {
	if err != nil && s.ctx.Err() == nil {
		s.Videos.Logger.Warn("obsolete S3 objects remain stored", "bucket", d.bucket, "prefix", d.root, "error", err)
	}
}

// compaction is the part of a log that is still needed.
type compaction struct {
	checkpoint                *state
	operations                []operation
	isReferenced              map[video.Version]bool
	isEmpty, releasesSnapshot bool
}

func (c *compaction) needsPack(version video.Version, packPosition position) bool {
	return c.isReferenced[version] || packPosition > c.checkpoint.Position
}

func (v *view) planCompaction(now time.Time) compaction {
	planned := compaction{checkpoint: v.clone(), isReferenced: map[video.Version]bool{}}
	planned.operations = []operation{{Kind: storeCheckpoint, State: planned.checkpoint}}
	if v.isCommitted() {
		planned.checkpoint.release(v.committed.Version)
		planned.releasesSnapshot = !v.committed.IsReleased
		planned.operations = append(planned.operations, operation{Kind: releaseSnapshot, Version: v.committed.Version})
	}
	for _, object := range planned.checkpoint.listStoredObjects() {
		for _, source := range object.Extents {
			planned.isReferenced[source.Version] = true
		}
	}
	planned.isEmpty = !v.isCommitted() && v.isEmpty() && len(v.Uploads) == 0 && !slices.ContainsFunc(v.Snapshots, func(candidate *snapshot) bool { return candidate.isUnresolved(now) })
	return planned
}

// compact stores a checkpoint, and starts the removal of the earlier packs that it does not reference.
func (s *Store) compact(ctx context.Context, d directory) error {
	id := d.getLogID()
	planned, err := readView(ctx, s, d, func(v *view) compaction { return v.planCompaction(s.getTime()) })
	if err != nil {
		return err
	}
	for _, kept := range planned.checkpoint.Snapshots { // An undelete or a rollback makes its objects visible again.
		if planned.isEmpty && d.videoID != "" {
			_, err := s.Videos.Catalog.GetStoredVersion(ctx, video.Reference{ID: d.videoID, Version: kept.Version})
			planned.isEmpty = errors.Is(err, kv.ErrNotFound)
		}
	}
	records, erased, err := s.listPacks(ctx, id)
	if err != nil {
		return err
	} else if err := s.Videos.Catalog.PurgeVersions(ctx, erased...); err != nil || len(records) == 0 || getStart(&records[0]) != planned.checkpoint.Start {
		return err
	}
	if head := records[len(records)-1]; planned.isEmpty && getPosition(&head) == planned.checkpoint.Position {
		err := s.Videos.Catalog.EraseStagingID(ctx, id, video.Precondition{IfMatch: head.Version.FormatEntityTag()})
		if errors.Is(err, video.ErrPreconditionFailed) || errors.Is(err, kv.ErrNotFound) {
			return nil
		}
		return err
	}
	isNeeded := func(record video.Record) bool { return planned.needsPack(record.Version, getPosition(&record)) }
	// A sole pack without bytes is usually the last checkpoint.
	if obsolete := slices.DeleteFunc(records, isNeeded); len(obsolete) <= 1 && !slices.ContainsFunc(obsolete, hasBytes) && !planned.releasesSnapshot {
		return nil
	} else if err := s.appendToLog(d, nil, planned.operations...); err != nil {
		return err
	}
	go func() {
		records, _, err := s.listPacks(s.ctx, id) // The former head has become a retained version.
		if err == nil {
			err = s.Videos.Catalog.PurgeVersions(s.ctx, slices.DeleteFunc(records, isNeeded)...)
		}
		s.logCompactionError(d, err)
	}()
	return nil
}

// hasBytes reports whether a pack has more than its index.
func hasBytes(record video.Record) bool { return record.ObjectCount > 1 }
