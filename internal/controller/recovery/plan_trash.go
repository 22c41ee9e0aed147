package recovery

import (
	"cmp"
	"slices"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/metadata/catalog"
	"github.com/sovira/vodstore/internal/metadata/schema"
	"github.com/sovira/vodstore/internal/metadata/videostate"
)

// getTrashOrder returns the order of the last delete into the trash, or 0 if an erasure has followed it.
func getTrashOrder(state *catalog.VideoState, evidence *videoEvidence) uint64 {
	deletions := state.Merge(schema.Deletions{ErasureOrder: evidence.deletionOrder, TrashOrder: evidence.trashOrder})
	if state.Takedown != nil && !state.Takedown.Deletion.IsZero() { // It is the last delete, whatever the orders are.
		return max(deletions.TrashOrder, deletions.ErasureOrder+1)
	}
	return deletions.TrashOrder
}

// newTakedown returns the takedown of a marker with TakedownAfter, which lacks the retention.
func newTakedown(marker *video.Marker) *catalog.Takedown {
	takedown := &catalog.Takedown{NeedsNotices: marker.NeedsNotices}
	if marker.IsTrash {
		takedown.Deletion = video.Deletion{DeletedAt: schema.DecodeTime(marker.CommitOrder), Actor: *cmp.Or(marker.TakedownActor, &video.Actor{})}
	}
	return takedown
}

// getLatestRecord returns the record with the last video.Lifecycle, or nil.
func (v *mergedVersion) getLatestRecord() *video.Record {
	if v.stored == nil || v.record == nil || v.record.Generation <= v.stored.Generation {
		return v.getRecord()
	}
	// A change within the trash and a salvaged delete raise the order only as a move does.
	isChanged := v.record.Deletion.ChangeOrder > v.stored.Deletion.ChangeOrder || v.record.FirstCreatedAt.After(v.stored.FirstCreatedAt)
	if isChanged || video.IsLaterCommit(v.record.GetCommitOrder(), v.stored.GetCommitOrder()) {
		return v.record
	}
	return &v.stored.Record
}

// planTrash gives each deleted video of the ID an entry in the trash: the last of the versions that share a FirstCreatedAt.
// A delete during a rebuild may have found an earlier version, or none.
func (p *videoPlanner) planTrash(recovery *catalog.VideoRecovery, state *catalog.VideoState, evidence *videoEvidence, versions []*mergedVersion, newest *mergedVersion) {
	markedOrder := getTrashOrder(state, evidence)
	if markedOrder == 0 {
		return
	}
	order, lastVersions := markedOrder, map[int64]*mergedVersion{}
	var last *mergedVersion
	for _, merged := range versions {
		if record := merged.getLatestRecord(); record != nil {
			if other := lastVersions[record.FirstCreatedAt.UnixNano()]; other == nil || merged.order > other.order {
				lastVersions[record.FirstCreatedAt.UnixNano()] = merged
			}
			if merged.isTrashed && (last == nil || merged.order > last.order) {
				last = merged
			}
		}
	}
	if last != nil && newest == nil && !last.isRemoved {
		if last.order >= order || state.Takedown != nil { // Moves must not raise its order above that of the delete.
			order = max(order, (&video.Record{Generation: last.order}).GetMaxPlacementOrder())
		}
		if state.Takedown != nil && state.Takedown.NeedsNotices || last.order <= evidence.takedownOrder {
			if notice := videostate.NewMarkerNotice(videostate.EventVideoDeleted, last.getRecord(), int64(order)); evidence.notices[notice.ID].ID == 0 {
				recovery.Notices = append(recovery.Notices, *notice)
			}
		}
	}
	if recovery.Deletions.TrashOrder = order; order > evidence.trashOrder {
		evidence.raisedDeletion = new(state.NewDeletionMarker(order, true))
	}
	for _, merged := range versions { // A failback or a mirror moves single versions of a video to the trash.
		if record := merged.getLatestRecord(); record != nil && merged.isTrashed && !record.Deletion.IsZero() && state.Takedown == nil {
			merged.deletion, merged.trashExpiresAt = record.Deletion, record.ExpiresAt
		}
	}
	for _, merged := range lastVersions {
		record := merged.getLatestRecord()
		switch isRestored := newest != nil && newest.getRecord() != nil && record.FirstCreatedAt.Equal(newest.getLatestRecord().FirstCreatedAt); {
		case !merged.isTrashed || isRestored:
		case !record.Deletion.IsZero():
			merged.deletion, merged.trashExpiresAt = record.Deletion, record.ExpiresAt
			if state.Takedown != nil && state.Takedown.Deletion.Actor != (video.Actor{}) {
				merged.deletion = merged.deletion.AddDeletes(state.Takedown.Deletion)
			}
		case state.Takedown != nil && merged == last:
			merged.deletion, merged.trashExpiresAt = state.Takedown.Deletion, state.Takedown.ExpiresAt
		default:
			merged.deletion = video.Deletion{DeletedAt: schema.DecodeTime(order)}
		}
	}
}

// setDeletion applies the result of planTrash. A record in the trash keeps at least the retention that it had.
func (v *mergedVersion) setDeletion(record *video.Record) {
	if v.trashExpiresAt.After(record.ExpiresAt) {
		record.ExpiresAt = v.trashExpiresAt
	}
	isRepeated := !record.Deletion.IsZero() && v.deletion.GetLastTime().After(record.Deletion.GetLastTime()) && !v.deletion.RepeatedAt.IsZero()
	if isRepeated {
		v.deletion.ChangeOrder = max(v.deletion.ChangeOrder+1, schema.EncodeTime(v.deletion.RepeatedAt))
	}
	if isRepeated || record.Deletion.IsZero() != v.deletion.IsZero() {
		record.Deletion, record.Generation = v.deletion, max(record.Generation, v.order)+1
		if v.record != nil {
			record.Generation = max(record.Generation, v.record.Generation+1)
		}
		v.reorderedRecord = record
	}
}

// keepUncopiedAvailability returns list, or a copy whose uncopied availability outlasts the deletes that have found no video.
// A delete during a rebuild may precede the list, or a version that has ended it. Each rebuild derives this again, so it needs no marker.
func keepUncopiedAvailability(list *video.DenyList, deletions schema.Deletions, versions []*mergedVersion) *video.DenyList {
	if list == nil || list.Uncopied.Held.Availability.IsZero() {
		return list
	}
	order := list.Uncopied.DeletionOrder
	hasLaterVersion := slices.ContainsFunc(versions, func(merged *mergedVersion) bool { return merged.order > order })
	renewed := *list
	if hasLaterVersion || deletions.ErasureOrder > order {
		renewed.Uncopied.RenewedOrder = 0
	} else if deletions.TrashOrder > order {
		renewed.Uncopied.DeletionOrder = deletions.TrashOrder
	}
	if renewed.Uncopied == list.Uncopied {
		return list
	}
	return &renewed
}
