package recovery

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/fragment/markers"
	"github.com/sovira/vodstore/internal/metadata/catalog"
	"github.com/sovira/vodstore/internal/metadata/schema"
	"github.com/sovira/vodstore/internal/metadata/videostate"
)

type copyPresence int

const (
	copyAbsent  copyPresence = iota // damaged, or on a node that was removed
	copyMissing                     // according to a node with all its disks
	copyPresent
	copyUnreachable
)

// videoPlanner merges the state of a video in the catalog with its markers, which must include every
// acknowledged write. Where they differ the higher order wins, so a plan never undoes a later write.
type videoPlanner struct {
	// retiredCopies has an entry for each version with a retirement or a tombstone.
	retiredCopies map[video.Version][]video.Copy
	checkPresence func(video.Version, video.Copy) copyPresence
	retainUntil   time.Time
	// retention is the gateways', or 0. No marker has the expiry of a replaced version.
	retention time.Duration
	// rebuiltIncarnation is that of the last rebuild that has ended according to the rosters, or nil outside of a rebuild.
	rebuiltIncarnation *uint64
	// mayHaveDroppedIncarnation means that v0.6.0 may have dropped a higher one.
	mayHaveDroppedIncarnation bool
	// mayLackRosters means that a later rebuild may have ended, of which only unread nodes and lost disks know.
	mayLackRosters bool
}

// mergedVersion is one version in the catalog, in markers, or in both.
type mergedVersion struct {
	*versionEvidence
	version video.Version
	stored  *catalog.VersionState // nil if it has no record
	// order is the highest that is known, and currentOrder the highest at which it was current.
	order, currentOrder uint64
	isRemoved           bool
	// mayBeDeleted means that its order precedes a deletion.
	mayBeDeleted bool
	// isTrashed means that its order precedes a delete into the trash. An undelete of a later version may have restored it.
	isTrashed bool
	// deletion and trashExpiresAt, which planTrash sets, are those that its record must have.
	deletion       video.Deletion
	trashExpiresAt time.Time
	hidings        map[uint64]*video.Hiding // of its video
	// lastWriteOrder is the highest of its video, and so at least that of its replacement.
	lastWriteOrder uint64
}

func (v *mergedVersion) getRecord() *video.Record {
	if v.stored != nil {
		return &v.stored.Record
	}
	return v.record
}

// getLastCommitOrder is unchanged when a rebuild raises the order of a retained record.
func (v *mergedVersion) getLastCommitOrder() uint64 { return cmp.Or(v.commitOrder, v.order) }

// mergeVersions also returns the version that was current last, or nil.
func (p *videoPlanner) mergeVersions(state *catalog.VideoState, evidence *videoEvidence) (versions []*mergedVersion, newest *mergedVersion) {
	storedVersions := map[video.Version]*catalog.VersionState{}
	for _, stored := range state.Versions {
		if storedVersions[stored.Version] = stored; evidence.versions[stored.Version] == nil {
			versions = append(versions, &mergedVersion{versionEvidence: &versionEvidence{}, version: stored.Version, stored: stored})
		}
	}
	for version, marked := range evidence.versions {
		versions = append(versions, &mergedVersion{versionEvidence: marked, version: version, stored: storedVersions[version]})
	}
	// A first version proves the deletion before it, whose gateway may have died before it wrote markers.
	// A delete into the trash has stored its markers before that upload.
	provenOrder, hasTrash := evidence.provenDeletionOrder, getTrashOrder(state, evidence) > 0
	for _, merged := range versions {
		if merged.stored == nil && merged.record != nil && !merged.record.FirstCreatedAt.IsZero() && !hasTrash {
			provenOrder = max(provenOrder, uint64(merged.record.FirstCreatedAt.UnixNano())-1)
		}
	}
	// The catalog's deletion precedes its current version, whatever their orders are.
	recordedOrder := state.ErasureOrder
	if current := state.GetCurrent(); current != nil && current.GetCommitOrder() <= recordedOrder {
		recordedOrder = 0
	}
	for _, merged := range versions {
		merged.order, merged.currentOrder, merged.hidings = merged.commitOrder, merged.commitOrder, evidence.hidings
		record := merged.getRecord()
		if record != nil {
			if merged.order = max(merged.order, record.GetCommitOrder()); record.ExpiresAt.IsZero() {
				merged.currentOrder = merged.order
			}
		}
		if merged.record != nil && video.IsLaterCommit(merged.record.GetCommitOrder(), merged.order) {
			merged.order = merged.record.GetCommitOrder() // A rebuild has raised it since the backup.
		}
		_, isRetired := p.retiredCopies[merged.version]
		// v0.5.0 could give an upload after a deletion a lower order, so the order needs one of three proofs.
		merged.mayBeDeleted = merged.order > 0 &&
			(merged.order <= max(provenOrder, evidence.deletionOrder, recordedOrder) || merged.stored == nil && merged.order <= state.ErasureOrder)
		precedesDeletion := merged.mayBeDeleted && (merged.order <= provenOrder ||
			record != nil && !record.FirstCreatedAt.IsZero() || // A later release has committed it.
			merged.stored != nil && evidence.deletionOrder > state.ErasureOrder) // The catalog had it before the deletion.
		merged.isRemoved = merged.isDeleted() || precedesDeletion || state.Takedown != nil && state.Takedown.Deletion.IsZero() || state.RemovalOrders[merged.version] > 0 || isRetired && merged.stored == nil
		// The marker of a purge comes with its successor's. If that has a lower order, a rebuild has undone the last commit.
		// The catalog's removals have successors too. v0.6.0 purged an ambiguous version by a retirement alone.
		isPurged := merged.removalOrder > 0 || state.RemovalOrders[merged.version] > 0 || isRetired && merged.stored == nil && state.GetCurrent() != nil
		hasSuccessor := merged.isRemoved && isPurged && !merged.mayBeDeleted
		merged.isTrashed = hasTrash && (state.Takedown != nil || merged.order <= getTrashOrder(state, evidence))
		if merged.currentOrder > 0 && !hasSuccessor && !merged.isTrashed && (newest == nil || merged.currentOrder > newest.currentOrder) {
			newest = merged
		}
	}
	return versions, newest
}

// findTakedown returns the marked delete during a rebuild that no upload of the video has followed, or nil.
func (p *videoPlanner) findTakedown(state *catalog.VideoState, evidence *videoEvidence) *catalog.Takedown {
	if p.rebuiltIncarnation == nil {
		return nil
	}
	var takedown *catalog.Takedown
	after := *p.rebuiltIncarnation
	for key, marked := range evidence.takedowns {
		isPending := key.hasReservedIncarnations && key.after >= *p.rebuiltIncarnation || key.after == *p.rebuiltIncarnation && !p.mayHaveDroppedIncarnation
		if isPending {
			takedown, after = takedown.Merge(marked), max(after, key.after)
		}
	}
	if takedown == nil || !p.mayLackRosters {
		return takedown
	}
	// Every upload after the takedown is of a higher incarnation, so each version needs a marker that is not.
	for _, version := range evidence.versions {
		if version.firstIncarnation > after && (version.record != nil || !version.isDeleted()) {
			return nil
		}
	}
	if slices.ContainsFunc(state.Versions, func(stored *catalog.VersionState) bool { return evidence.versions[stored.Version] == nil }) {
		return nil
	}
	return takedown
}

func (p *videoPlanner) planVideo(state *catalog.VideoState, evidence *videoEvidence) catalog.VideoRecovery {
	state.Takedown = cmp.Or(state.Takedown, p.findTakedown(state, evidence))
	versions, newest := p.mergeVersions(state, evidence)
	planMissingMarkers(state, evidence, versions)
	recovery := catalog.VideoRecovery{Deletions: schema.Deletions{ErasureOrder: evidence.deletionOrder}, UsedRequests: slices.Collect(maps.Values(evidence.usedRequests))}
	if !evidence.hasMarkers && state.TrashOrder == 0 {
		return recovery
	}
	p.planTrash(&recovery, state, evidence, versions, newest)
	lastWriteOrder := recovery.Deletions.TrashOrder
	for _, merged := range versions {
		lastWriteOrder = max(lastWriteOrder, merged.order)
	}
	for _, merged := range versions {
		merged.lastWriteOrder = lastWriteOrder
	}
	// Without a newest version the others keep their roles, and those without a record stay ambiguous.
	hasNewest := newest != nil && !newest.isRemoved && p.planRecord(&recovery, newest, true, 0)
	if newest != nil && newest.isRemoved {
		// A version that was removed without a successor was deleted.
		recovery.Deletions.ErasureOrder = max(recovery.Deletions.ErasureOrder, newest.currentOrder)
	}
	var takenDown *mergedVersion // the version that a delete during a rebuild has found current
	for _, merged := range versions {
		merged.reorderedRecord = nil // A rejected transaction repeats the plan.
		switch {
		case merged.isRemoved:
			p.planRemoval(&recovery, merged)
			needsNotice := state.Takedown != nil && state.Takedown.NeedsNotices || merged.order <= evidence.takedownOrder
			if needsNotice && merged.getRecord() != nil && (takenDown == nil || merged.order > takenDown.order) {
				takenDown = merged
			}
		case merged.isTrashed:
			p.planRecord(&recovery, merged, false, 0)
		case merged == newest:
		case hasNewest:
			p.planRecord(&recovery, merged, false, getRaisedOrder(merged, versions, newest.getRecord().FirstCreatedAt))
		case merged.stored != nil:
			p.planRecord(&recovery, merged, merged.stored.ExpiresAt.IsZero(), 0)
		}
	}
	if takenDown != nil {
		if notice := videostate.NewMarkerNotice(videostate.EventVideoDeleted, takenDown.getRecord(), 0); evidence.notices[notice.ID].ID == 0 {
			recovery.Notices = append(recovery.Notices, *notice)
		}
	}
	for _, notice := range evidence.notices {
		if !notice.IsDelivered {
			recovery.Notices = append(recovery.Notices, notice)
		}
	}
	if later := keepUncopiedAvailability(video.SelectLaterDenyList(state.DenyList, evidence.denyList), state.Merge(recovery.Deletions), versions); later != state.DenyList {
		recovery.DenyList = later
	}
	for _, hiding := range evidence.hidings {
		recovery.Hidings = append(recovery.Hidings, hiding)
	}
	return recovery
}

// getRaisedOrder returns the new order of a retained version that precedes the firstCreatedAt of its successor, or 0. A rebuild
// without the catalog would take it for a deleted one. Such versions keep their sequence, within the orders of one commit.
func getRaisedOrder(merged *mergedVersion, versions []*mergedVersion, firstCreatedAt time.Time) uint64 {
	const ordersPerVersion = 256 // for moves
	firstOrder := uint64(firstCreatedAt.UnixNano())
	if firstCreatedAt.IsZero() || merged.record == nil || min(merged.record.GetCommitOrder(), merged.getRecord().GetCommitOrder()) >= firstOrder {
		return 0
	}
	order := firstOrder
	for _, other := range versions {
		if other.getLastCommitOrder() < merged.getLastCommitOrder() && !video.IsLaterCommit(order+2*ordersPerVersion, firstOrder) {
			order += ordersPerVersion
		}
	}
	return order
}

// planMissingMarkers records in evidence what a rebuild without this catalog would need for the same result.
func planMissingMarkers(state *catalog.VideoState, evidence *videoEvidence, versions []*mergedVersion) {
	evidence.unmarkedVersions, evidence.raisedDeletion = nil, nil
	var highestOrder uint64
	for _, merged := range versions {
		if highestOrder = max(highestOrder, merged.order); merged.stored != nil && merged.record == nil && !merged.isRemoved {
			evidence.unmarkedVersions = append(evidence.unmarkedVersions, merged.stored)
		}
	}
	if state.Takedown != nil && state.Takedown.Deletion.IsZero() && highestOrder > evidence.deletionOrder {
		evidence.raisedDeletion = new(state.NewDeletionMarker(highestOrder, false))
	}
}

func (p *videoPlanner) planRemoval(recovery *catalog.VideoRecovery, merged *mergedVersion) {
	recovery.HighestOrder = max(recovery.HighestOrder, merged.order)
	if merged.stored != nil {
		// The audit deletes the copies that the record lacks, by the version's tombstone.
		recovery.Removed = append(recovery.Removed, merged.stored)
	} else if _, isRetired := p.retiredCopies[merged.version]; !isRetired {
		setEntry(&recovery.UnknownCopies, merged.version, merged.listCopies())
		if merged.order == 0 && merged.removalOrder == video.UncommittedRemovalOrder {
			setEntry(&recovery.IsUncommitted, merged.version, true)
		}
	}
}

// planRecord adds the record and the patterns of a version that is not removed, if the catalog's
// differ. It reports whether the version then has a record. raisedOrder is that of getRaisedOrder.
func (p *videoPlanner) planRecord(recovery *catalog.VideoRecovery, merged *mergedVersion, isCurrent bool, raisedOrder uint64) bool {
	stored := merged.stored
	if merged.getRecord() == nil || stored == nil && merged.mayBeDeleted {
		return false
	} else if stored == nil {
		stored = &catalog.VersionState{Placement: video.Placement{Record: *merged.record}}
	}
	record := stored.Record
	if latest := merged.getLatestRecord(); latest.Lifecycle != record.Lifecycle || !latest.FirstCreatedAt.Equal(record.FirstCreatedAt) {
		record.Lifecycle, record.FirstCreatedAt, record.Generation = latest.Lifecycle, latest.FirstCreatedAt, latest.Generation
	}
	homes, possibleCount := p.recoverHomes(&stored.Placement, merged.versionEvidence, merged.stored != nil)
	// So few files may be what is left of a version whose deletion is older than its markers' retention.
	if merged.stored == nil && possibleCount < p.getRequiredHomeCount(merged) {
		return false
	}
	homes = p.clearMissingHomes(merged, homes)
	hasNewRole := merged.stored == nil || video.IsLaterCommit(merged.order, stored.GetCommitOrder()) || isCurrent != record.ExpiresAt.IsZero()
	if hasNewRole {
		if record.ExpiresAt = p.getExpiry(merged); isCurrent {
			record.ExpiresAt = time.Time{}
		}
	}
	merged.setDeletion(&record)
	if raisedOrder > 0 {
		if record.Generation = max(record.Generation, raisedOrder); merged.record.GetCommitOrder() < raisedOrder {
			merged.reorderedRecord = &record
		}
	}
	hasNewPlacement := homes != record.Homes
	if extras := p.listRemainingExtras(merged, stored.Extras); len(extras) < len(stored.Extras) {
		record.ReplicaSection, hasNewPlacement = schema.EncodeReplicaSection(&video.Placement{Extras: extras, Runs: stored.Runs}), true
		setEntry(&recovery.Extras, merged.version, extras)
	}
	if hasNewRole || hasNewPlacement || record.Generation != stored.Generation {
		if record.Generation = max(record.Generation, merged.commitOrder); hasNewPlacement {
			record.Homes = homes
			for _, marked := range merged.copies {
				record.Generation = max(record.Generation, marked.generation)
			}
			record.Generation++
		}
		recovery.Records = append(recovery.Records, &record)
	}
	if change := mergePatterns(stored, merged); change.Order > stored.PatternOrder {
		setEntry(&recovery.Patterns, merged.version, new(change))
	}
	return true
}

// getExpiry returns a time that is not before the expiry which a retained version had. setDeletion applies a known one.
func (p *videoPlanner) getExpiry(merged *mergedVersion) time.Time {
	retention := p.retention
	if !merged.trashExpiresAt.IsZero() {
		retention = 0
	} else if merged.isTrashed {
		retention = min(retention, catalog.MaxTrashRetention)
	}
	return slices.MaxFunc([]time.Time{p.retainUntil, schema.DecodeTime(merged.lastWriteOrder).Add(retention)}, time.Time.Compare)
}

// getRequiredHomeCount returns how many homes of a version without a record must be present or unread.
func (p *videoPlanner) getRequiredHomeCount(merged *mergedVersion) int {
	now := p.retainUntil.Add(-catalog.RecoveredRetention)
	if now.Sub(merged.record.CreatedAt) > catalog.DeletionRetention && len(merged.copies) <= markers.MaxUnreadNodes {
		return video.DataFragments // Unread homes prove nothing, and matter only if they could make it readable.
	}
	return markers.MaxUnreadNodes + 1
}

// mergePatterns returns the latest patterns of a version, without the files of the hidings that have missed it.
func mergePatterns(stored *catalog.VersionState, merged *mergedVersion) video.PatternChange {
	latest := video.PatternChange{Order: stored.PatternOrder, Patterns: stored.Patterns}
	if change := merged.patternChange; change != nil && change.Order > stored.PatternOrder {
		// Patterns that a marker omits become empty, which hides the files, unless the catalog has them.
		if latest.Order = change.Order; change.Checksum != catalog.ChecksumPatterns(stored.Patterns) {
			latest.Patterns = change.Patterns
		}
	}
	if len(merged.hidings) == 0 {
		return latest
	}
	lastWriteOrder, patternHash := max(latest.Order, int64(merged.getLastCommitOrder())), video.HashVersionPatterns(&stored.Record, latest.Patterns)
	for _, hiding := range merged.hidings {
		if hiding.Order > lastWriteOrder && !slices.Contains(hiding.UnaffectedHashes, patternHash) {
			latest.Order, latest.Patterns = max(latest.Order, hiding.Order), hiding.HideInPatterns(latest.Patterns)
		}
	}
	return latest
}
