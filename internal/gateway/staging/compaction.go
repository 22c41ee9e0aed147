package staging

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/metadata/catalog"
	"github.com/sovira/vodstore/internal/metadata/kv"
)

const (
	// compactionDelay lets a series of deletes end first.
	compactionDelay = 5 * time.Second
	// maxCommitDelay far exceeds the time from the logging of a snapshot to the commit or expiry of its upload.
	maxCommitDelay = time.Hour
	// The snapshot of a retained version with more than maxInlineObjects is archived.
	maxInlineObjects = 16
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
	checkpoint *state
	// operations are those that change the state, beside the checkpoint.
	operations   []operation
	isReferenced map[video.Version]bool
	// visibleVersion is that of view.committed.
	visibleVersion      video.Version
	isEmpty, hasChanges bool
	interruptedDeletion *deletion
	dueErasureOrder     uint64
}

func (c *compaction) needsPack(version video.Version, packPosition position) bool {
	return c.isReferenced[version] || packPosition > c.checkpoint.Position
}

func (c *compaction) listPackOperations() []operation {
	return append([]operation{{Kind: storeCheckpoint, State: c.checkpoint}}, c.operations...)
}

// applyOperation adds an operation whose effect the checkpoint includes.
func (c *compaction) applyOperation(kind operationKind, version video.Version) {
	c.operations = append(c.operations, operation{Kind: kind, Version: version})
	c.checkpoint.applyOperation(&c.operations[len(c.operations)-1], nil, video.Version{})
}

func (v *view) planCompaction() *compaction {
	planned := &compaction{checkpoint: v.clone(), isReferenced: map[video.Version]bool{}, visibleVersion: v.committed.Version}
	planned.checkpoint.unloadArchives()
	planned.interruptedDeletion, planned.dueErasureOrder = v.findInterruptedDeletion(), v.getDueErasureOrder()
	if !v.committed.IsReleased && (v.isCurrent || v.isTrashed()) {
		planned.applyOperation(releaseSnapshot, v.committed.Version)
	}
	for _, object := range planned.checkpoint.listStoredObjects() {
		for _, source := range object.Extents {
			planned.isReferenced[source.Version] = true
		}
	}
	lossCount := len(v.listLostWrites())
	planned.isEmpty, planned.hasChanges = v.isEmpty() && len(v.Uploads)+lossCount == 0, len(v.listChanges())+len(v.listUploads())+lossCount > 0
	return planned
}

// planSnapshots keeps those of storedVersions, which must have been read after the log, and those of the commits in progress.
func (c *compaction) planSnapshots(storedVersions []video.Version, now time.Time, mayArchive bool) {
	for _, candidate := range slices.Clone(c.checkpoint.Snapshots) {
		switch {
		case !candidate.isUnresolved(now) && !slices.Contains(storedVersions, candidate.Version):
			c.applyOperation(dropSnapshot, candidate.Version)
		case candidate.isArchived():
			c.isReferenced[candidate.ArchivePack] = true
		case mayArchive && candidate.IsReleased && candidate.Version != c.visibleVersion && len(candidate.Objects) > maxInlineObjects:
			c.operations = append(c.operations, operation{Kind: archiveSnapshot, Version: candidate.Version})
		}
	}
	c.isEmpty = c.isEmpty && len(c.checkpoint.Snapshots)+len(c.checkpoint.DeletedKeys) == 0
}

// readCompaction plans the compaction of the present log.
func (s *Store) readCompaction(ctx context.Context, d directory) (*compaction, error) {
	now := s.getTime()
	planned, err := readView(ctx, s, d, (*view).planCompaction)
	if err != nil {
		return nil, err
	}
	if !s.mayReplayPacks() {
		planned.checkpoint.DeletedKeys = nil
	}
	var storedVersions []video.Version
	if len(planned.checkpoint.Snapshots) > 0 && d.videoID != "" {
		if storedVersions, err = s.Videos.Catalog.ListStoredVersions(ctx, d.videoID); err != nil {
			return nil, err
		}
	}
	if index := planned.checkpoint.findSnapshot(planned.visibleVersion); index > 0 && !s.keepsHistory() { // A release of v0.8.0 drops the earlier snapshots.
		storedVersions = slices.DeleteFunc(storedVersions, func(version video.Version) bool { return planned.checkpoint.findSnapshot(version) < index })
	}
	planned.planSnapshots(storedVersions, now, s.keepsHistory())
	return planned, nil
}

// startHistoryCheck returns a check that fails once the catalog may have lost packs of id, which a planned checkpoint could reference.
func (s *Store) startHistoryCheck(ctx context.Context, id string) (func(context.Context) error, error) {
	expected, err := s.Videos.Catalog.GetHistoryID(ctx, id)
	return func(ctx context.Context) error {
		actual, err := s.Videos.Catalog.GetHistoryID(ctx, id)
		if err == nil && actual != expected {
			return fmt.Errorf("%w: the catalog was recovered during the compaction of %q", video.ErrPreconditionFailed, id)
		}
		return err
	}, err
}

// compact stores a checkpoint, and starts the removal of the earlier packs that it does not reference.
func (s *Store) compact(ctx context.Context, d directory) error {
	id, ctx := d.getLogID(), catalog.WithAttempt(ctx, nil)
	confirmHistory, err := s.startHistoryCheck(ctx, id)
	if err != nil {
		return err
	}
	planned, err := s.readCompaction(ctx, d)
	if err != nil {
		return err
	} else if err := s.completeDeletion(ctx, d, planned.interruptedDeletion); err != nil {
		return err
	} else if err := s.completeErasure(ctx, d, planned.dueErasureOrder); err != nil {
		return err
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
	// An empty pack follows a checkpoint that has changes, so that scanUncompactedPacks finds the log.
	packs := [][]operation{planned.listPackOperations()}
	if planned.hasChanges && d != bucketDirectory {
		packs = append(packs, []operation{{Kind: storeCheckpoint}})
	}
	// As many packs without bytes are usually those of the last compaction.
	if obsolete := slices.DeleteFunc(records, isNeeded); len(obsolete) <= len(packs) && !slices.ContainsFunc(obsolete, hasBytes) && len(planned.operations) == 0 {
		return nil
	}
	for _, operations := range packs {
		if err := s.appendOnce(s.ctx, packRequest{queueKey: queueKey{directory: d, isRemoval: true}, confirm: confirmHistory}, operations...); err != nil {
			return err
		}
	}
	go func() {
		records, _, err := s.listPacks(s.ctx, id) // The former head has become a retained version.
		if err = cmp.Or(err, confirmHistory(s.ctx)); err == nil {
			err = s.Videos.Catalog.PurgeVersions(s.ctx, slices.DeleteFunc(records, isNeeded)...)
		}
		s.logCompactionError(d, err)
	}()
	return nil
}

// hasBytes reports whether a pack has more than its index.
func hasBytes(record video.Record) bool { return record.ObjectCount > 1 }
