package audit

import (
	"context"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/sovira/vodstore/internal/controller/gc"
	"github.com/sovira/vodstore/internal/controller/loop"
	"github.com/sovira/vodstore/internal/controller/mover"
	"github.com/sovira/vodstore/internal/controller/repair"
	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/metadata/catalog"
	"github.com/sovira/vodstore/internal/metadata/schema"
)

// DrainProgress counts what still refers to a node that is being drained.
type DrainProgress struct {
	CopyCount, IntentCount, RetiredCount int
	// BlockedVideoID is a video that has too few readable fragments to leave the node.
	BlockedVideoID string
}

// catalogScan is one pass over every shard. It serves all audited and draining nodes at once.
type catalogScan struct {
	catalog   *catalog.Catalog
	collector *gc.Collector
	// nodes selects the records to read, unless isFull selects all.
	nodes      []video.NodeID
	isFull     bool
	comparison *comparison
	repairs    *repair.Scan

	mutex              sync.Mutex // guards the following fields
	drains             map[video.NodeID]*DrainProgress
	retiredVersions    map[video.NodeID][]video.Reference // of the retired copies on draining nodes
	overdueUploads     []video.Reference                  // write to a draining node and have missed a renewal
	versionsWithExtras []video.Reference
	deletedCopies      map[video.NodeID][]video.CopyKey
	// entryCount also counts the intents and retirements.
	recordCount, entryCount int
}

func (s *catalogScan) run(ctx context.Context) error {
	ctx = schema.SkipUndecodableKeys(ctx, s.countUndecodableKey)
	err := loop.ForEachShard(s.catalog.ShardCount(), func(shardIndex int) error { return s.scanShard(ctx, shardIndex) })
	if err == nil && s.isFull && s.comparison.hasUnknownEntries() {
		err = loop.ForEachShard(s.catalog.ShardCount(), func(shardIndex int) error { return s.scanTombstones(ctx, shardIndex) })
	}
	return err
}

// countUndecodableKey keeps every drain from finishing, because the key may refer to its node.
func (s *catalogScan) countUndecodableKey(*schema.DecodeError) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, drain := range s.drains {
		drain.CopyCount++
	}
}

// scanShard reads intents, then records, then retirements. A copy passes through them in the same
// order, so the scan sees every copy that existed when it began, although it is not a snapshot.
func (s *catalogScan) scanShard(ctx context.Context, shardIndex int) error {
	if err := s.scanIntents(ctx, shardIndex); err != nil {
		return err
	}
	isSuspended, err := s.catalog.IsDeletionSuspended(ctx, shardIndex)
	if err != nil {
		return err
	}
	scanRetirements := func(countsCopies bool) error {
		return s.catalog.ScanRetirements(ctx, shardIndex, func(retirement catalog.StoredRetirement) error {
			s.recordCopies(retirement.Reference.Version, retirement.Copies, func(*DrainProgress) {})
			if countsCopies {
				s.countRetiredCopies(&retirement.Retirement)
			}
			// The collector may have skipped a node that was down, and be about to remove the retirement.
			if !isSuspended && retirement.NotBefore.Before(s.catalog.Now()) {
				s.comparison.markGarbageEntries(retirement.Reference.Version, retirement.Copies)
			}
			return nil
		})
	}
	// A copy in its grace period is not unreferenced, so a comparison needs the retirements beforehand too.
	if len(s.comparison.entries) > 0 {
		if err := scanRetirements(false); err != nil {
			return err
		}
	}
	if err := s.scanPlacements(ctx, shardIndex); err != nil {
		return err
	}
	return scanRetirements(true)
}

func (s *catalogScan) countRetiredCopies(retirement *catalog.Retirement) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, retired := range retirement.Copies {
		if drain := s.drains[retired.Node]; drain != nil {
			drain.RetiredCount++
			s.retiredVersions[retired.Node] = append(s.retiredVersions[retired.Node], retirement.Reference)
		}
	}
}

func (s *catalogScan) scanIntents(ctx context.Context, shardIndex int) error {
	err := s.catalog.ScanUploads(ctx, shardIndex, func(reference video.Reference, intent catalog.UploadIntent) error {
		s.comparison.keepIntentsOpen(reference.Version, intent.Copies)
		s.recordCopies(reference.Version, intent.Copies, func(drain *DrainProgress) {
			if drain.IntentCount++; intent.Deadline.Sub(s.catalog.Now()) < catalog.OverdueUploadMargin && s.collector.CanExpireUpload(intent) {
				s.overdueUploads = append(s.overdueUploads, reference)
			}
		})
		return nil
	})
	if err != nil {
		return err
	}
	return s.catalog.ScanCopyIntents(ctx, shardIndex, func(intent catalog.CopyIntent) error {
		copies := []video.Copy{intent.Copy}
		s.comparison.keepIntentsOpen(intent.Reference.Version, copies)
		s.recordCopies(intent.Reference.Version, copies, func(drain *DrainProgress) { drain.IntentCount++ })
		return nil
	})
}

// recordCopies accounts for the copies of an intent or a retirement.
func (s *catalogScan) recordCopies(version video.Version, copies []video.Copy, count func(*DrainProgress)) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.entryCount++
	s.comparison.markReferencedEntries(version, copies)
	s.countOnDrainingNodes(copies, count)
}

// countOnDrainingNodes requires the mutex.
func (s *catalogScan) countOnDrainingNodes(copies []video.Copy, count func(*DrainProgress)) {
	for _, stored := range copies {
		if drain := s.drains[stored.Node]; drain != nil {
			count(drain)
		}
	}
}

func (s *catalogScan) scanPlacements(ctx context.Context, shardIndex int) (err error) {
	recordCount := 0
	var confirmations errgroup.Group
	confirmations.SetLimit(loop.ConcurrentCalls)
	visit := func(placement *video.Placement) error {
		recordCount++
		if absent, unreferenced := s.comparison.comparePlacement(placement); len(absent) == 0 {
			s.visitPlacement(ctx, placement, nil, unreferenced)
		} else {
			confirmations.Go(func() error { // It may call the nodes of the absent copies.
				s.visitPlacement(ctx, placement, absent, unreferenced)
				return nil
			})
		}
		return nil
	}
	if s.isFull {
		err = s.catalog.ScanPlacements(ctx, shardIndex, visit)
	} else {
		err = s.catalog.ScanNodePlacements(ctx, shardIndex, s.nodes, visit)
	}
	_ = confirmations.Wait() // None fails.
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.recordCount, s.entryCount = s.recordCount+recordCount, s.entryCount+recordCount
	return err
}

func (s *catalogScan) visitPlacement(ctx context.Context, placement *video.Placement, absent, unreferenced []video.Copy) {
	missingCount := s.repairs.Visit(ctx, placement, absent, unreferenced)
	hasCrowdCopies := slices.ContainsFunc(placement.Extras, mover.IsCrowdCopy)
	if !hasCrowdCopies && len(s.drains) == 0 {
		return
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isFull && hasCrowdCopies {
		s.versionsWithExtras = append(s.versionsWithExtras, placement.Reference())
	}
	s.countOnDrainingNodes(placement.ListCopies(), func(drain *DrainProgress) {
		if drain.CopyCount++; missingCount > video.ParityFragments {
			drain.BlockedVideoID = placement.ID
		}
	})
}

// scanTombstones finds the files of deleted versions, which a rolled-back disk, a node that was
// down or a late write has left.
func (s *catalogScan) scanTombstones(ctx context.Context, shardIndex int) error {
	isSuspended, err := s.catalog.IsDeletionSuspended(ctx, shardIndex)
	if err != nil || isSuspended {
		return err
	}
	var versions []video.Version
	err = s.catalog.ScanTombstones(ctx, shardIndex, func(version video.Version, _ time.Time) error {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.entryCount++
		entries := s.comparison.findEntries(version)
		for index := range entries {
			if entry := &entries[index]; entry.isUnknown() {
				entry.isGarbage, versions = true, append(versions, version)
				s.deletedCopies[entry.node] = append(s.deletedCopies[entry.node], entry.getCopy().Key(version))
			}
		}
		return nil
	})
	if err != nil {
		return err
	}
	return s.catalog.ConfirmTombstones(ctx, shardIndex, slices.Compact(versions)) // A failed scan deletes nothing.
}
