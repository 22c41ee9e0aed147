package controller

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/metadata/catalog"
)

// nodeReferences counts what still refers to a node that is being drained.
type nodeReferences struct {
	copyCount, intentCount, retiredCount int
	// blockedVideoID is a video that has too few readable fragments to leave the node.
	blockedVideoID string
}

// survey is one scan of every shard. It serves all down, draining and audited nodes at once.
type survey struct {
	*leader
	view       *fleetView
	audit      *audit
	rebalancer *rebalancer
	// canFixZones means that the nodes that accept copies can satisfy the zone rule.
	canFixZones bool
	// isUnusual, by NodeID, marks the nodes that are down, unregistered or being drained.
	isUnusual []bool

	mutex                  sync.Mutex // guards rebalancer and the following fields
	leaving                map[video.NodeID]*nodeReferences
	versionsWithExtras     []video.Reference
	reappeared             map[video.NodeID][]video.CopyKey
	recordCount, taskCount int
	// The copies of the tasks that the queue could not hold.
	droppedRepairs, droppedMoves int
}

func (l *leader) newSurvey(view *fleetView, audit *audit, rebalancer *rebalancer) *survey {
	s := &survey{
		leader: l, view: view, audit: audit, rebalancer: rebalancer, isUnusual: make([]bool, len(view.byID)),
		leaving: map[video.NodeID]*nodeReferences{}, reappeared: map[video.NodeID][]video.CopyKey{},
	}
	hasZones := false
	for id := range view.byID {
		server := &view.byID[id]
		s.isUnusual[id], hasZones = !server.isAvailable() || server.IsLeaving(), hasZones || server.Zone != ""
		if server.IsLeaving() {
			s.leaving[server.ID] = &nodeReferences{}
		}
	}
	_, placeableCount := countPlaceable(view, 0)
	s.canFixZones = hasZones && placeableCount >= video.TotalFragments
	return s
}

// run scans all shards concurrently. A shard that fails does not keep the others from queuing work.
func (s *survey) run(ctx context.Context) error {
	err := s.forEachShard(func(shardIndex int) error { return s.scanShard(ctx, shardIndex) })
	if err == nil && s.audit.hasUnknownEntries() {
		err = s.forEachShard(func(shardIndex int) error { return s.scanTombstones(ctx, shardIndex) })
	}
	return err
}

func (s *survey) forEachShard(scan func(shardIndex int) error) error {
	failures := make([]error, s.catalog.ShardCount())
	var group sync.WaitGroup
	for shardIndex := range failures {
		group.Go(func() { failures[shardIndex] = scan(shardIndex) })
	}
	group.Wait()
	return errors.Join(failures...)
}

// scanShard reads intents, then records, then retirements. A copy passes through them in the same
// order, so the scan sees every copy that existed when it began, although it is not a snapshot.
func (s *survey) scanShard(ctx context.Context, shardIndex int) error {
	noteIntent := func(version video.Version, copies ...video.Copy) error {
		s.audit.postpone(version, copies)
		return s.noteCopies(version, copies, func(references *nodeReferences) { references.intentCount++ })
	}
	err := s.catalog.ScanUploads(ctx, shardIndex, func(reference video.Reference, intent catalog.UploadIntent) error {
		return noteIntent(reference.Version, intent.Copies...)
	})
	if err != nil {
		return err
	}
	err = s.catalog.ScanCopyIntents(ctx, shardIndex, func(intent catalog.CopyIntent) error {
		return noteIntent(intent.Reference.Version, intent.Copy)
	})
	if err != nil {
		return err
	}
	// Copies in their grace period are no strays, so an audit needs the retirements beforehand too.
	scanRetirements := func(count func(*nodeReferences)) error {
		return s.catalog.ScanRetirements(ctx, shardIndex, func(retirement catalog.StoredRetirement) error {
			return s.noteCopies(retirement.Reference.Version, retirement.Copies, count)
		})
	}
	if len(s.audit.entries) > 0 {
		if err := scanRetirements(func(*nodeReferences) {}); err != nil {
			return err
		}
	}
	recordCount := 0
	err = s.catalog.ScanPlacements(ctx, shardIndex, func(placement *video.Placement) error {
		recordCount++
		return s.visitPlacement(placement)
	})
	s.mutex.Lock()
	s.recordCount += recordCount
	s.mutex.Unlock()
	if err != nil {
		return err
	}
	return scanRetirements(func(references *nodeReferences) { references.retiredCount++ })
}

// noteCopies accounts for the copies of an intent or a retirement.
func (s *survey) noteCopies(version video.Version, copies []video.Copy, count func(*nodeReferences)) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.audit.explain(version, func(stored video.Copy) bool { return containsCopy(copies, stored) })
	for _, noted := range copies {
		if references := s.leaving[noted.Node]; references != nil {
			count(references)
		}
	}
	return nil
}

func (s *survey) visitPlacement(placement *video.Placement) error {
	known := s.findings.getVerdicts(placement.Version, s.view)
	isUnusual := len(known) > 0 || len(placement.Extras) > 0
	for _, home := range placement.Homes {
		isUnusual = isUnusual || int(home.Node) >= len(s.isUnusual) || s.isUnusual[home.Node]
	}
	needsZoneFix := s.canFixZones && findZoneExcess(&placement.Homes, s.view) >= 0
	absent, strays := s.audit.compare(placement)
	if !isUnusual && !needsZoneFix && len(absent)+len(strays) == 0 && s.rebalancer == nil {
		return nil
	}

	s.mutex.Lock()
	defer s.mutex.Unlock()
	var needs assessment
	if isUnusual || len(absent) > 0 {
		for _, presumed := range absent {
			known.set(presumed, api.CopyMissing)
		}
		needs = assess(placement, s.view, known, strays)
		s.noteAssessment(placement, &needs)
	}
	var rebalancing video.Copy
	copyCount, isOptional := len(needs.replacements), len(needs.replacements) == 0 && needs.missingCount == 0
	if isOptional && !needsZoneFix {
		rebalancing = s.rebalancer.proposeMove(placement, s.view)
	}
	if isOptional && (needsZoneFix || rebalancing.Node != 0) {
		copyCount = 1
	}
	if copyCount == 0 && len(needs.retiredExtras) == 0 && len(absent) == 0 && len(strays) == 0 {
		return nil
	}
	s.taskCount++
	level := needs.getPriority()
	isQueued := s.queue.push(&task{
		reference: placement.Reference(), priority: level, copyCount: copyCount, absent: absent, strays: strays, rebalancing: rebalancing,
	})
	if !isQueued && level >= priorityRepair {
		s.droppedRepairs += copyCount
	} else if !isQueued {
		s.droppedMoves += copyCount
	}
	return nil
}

func (s *survey) noteAssessment(placement *video.Placement, needs *assessment) {
	s.degraded.observe(placement.Version, needs.missingCount)
	if len(placement.Extras) > 0 {
		s.versionsWithExtras = append(s.versionsWithExtras, placement.Reference())
	}
	if len(s.leaving) == 0 {
		return
	}
	for _, referenced := range placement.ListCopies() {
		if references := s.leaving[referenced.Node]; references != nil {
			references.copyCount++
			if needs.missingCount > video.ParityFragments {
				references.blockedVideoID = placement.ID
			}
		}
	}
}

// scanTombstones finds the files of deleted versions, which a rolled-back disk, a node that was
// down or a late write has left.
func (s *survey) scanTombstones(ctx context.Context, shardIndex int) error {
	isSuspended, err := s.catalog.IsDeletionSuspended(ctx, shardIndex)
	if err != nil {
		return err
	}
	return s.catalog.ScanTombstones(ctx, shardIndex, func(version video.Version, _ time.Time) error {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		for _, entry := range s.audit.findEntries(version) {
			if !entry.isExplained && !entry.isStray && !isSuspended {
				s.reappeared[entry.node] = append(s.reappeared[entry.node], entry.getCopy().Key(version))
			}
		}
		return nil
	})
}
