package recovery

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/metadata/catalog"
	"github.com/sovira/vodstore/internal/metadata/changelog"
	"github.com/sovira/vodstore/internal/metadata/schema"
	"github.com/sovira/vodstore/internal/metadata/videostate"
)

// knownCommit is a record in the markers of the nodes that are not retired, and so of the catalog's own history.
type knownCommit struct {
	*video.Record
	// keepsVersion means that the commit has changed the availability, and that its version was current or new.
	keepsVersion bool
}

// commitHistory has those of one ID, in any order and repeatedly.
type commitHistory []knownCommit

func (b markerBucket) listCommits() (histories map[string]commitHistory, err error) {
	var marker video.Marker
	for _, listed := range b.markers {
		if err := listed.packed.Unpack(&marker); err != nil {
			return nil, err
		} else if record, err := catalog.DecodeMarkerRecord(&marker); err == nil && !marker.IsDiscarded { // Most kinds of markers have no record.
			setEntry(&histories, marker.VideoID, append(histories[marker.VideoID], knownCommit{record, marker.Availability != nil}))
		}
	}
	return histories, nil
}

// findPromotionOrder returns the order of the commit that has made current the current version.
func (h commitHistory) findPromotionOrder(current *video.Record) uint64 {
	order := current.GetCommitOrder()
	for {
		previous, keepsVersion := schema.EncodeTime(current.CreatedAt), false
		for _, commit := range h {
			if other := commit.GetCommitOrder(); commit.Version != current.Version {
				continue
			} else if video.IsLaterCommit(order, other) {
				previous = max(previous, other)
			} else if !video.IsLaterCommit(other, order) {
				keepsVersion = keepsVersion || commit.keepsVersion
			}
		}
		if !keepsVersion || previous >= order {
			return order
		}
		order = previous
	}
}

// getChangeOrder returns the order of the last change of record, which may be in the trash.
func getChangeOrder(record *video.Record) uint64 {
	return max(record.GetCommitOrder(), record.Deletion.ChangeOrder)
}

// selectUnknownRestrictions omits those of lost that the history has had since its commit. A client has ended them, or they still apply.
func (h commitHistory) selectUnknownRestrictions(lost *video.Record) video.Availability {
	unknown, order := lost.Availability, getChangeOrder(lost)
	var firstOrder uint64 // of the commit that was in force at order
	for _, commit := range h {
		isSalvaged := commit.Version == lost.Version && commit.GetCommitOrder() > lost.GetCommitOrder() // An earlier salvage has retained lost.
		if other := getChangeOrder(commit.Record); !video.IsLaterCommit(other, order) && !isSalvaged {
			firstOrder = max(firstOrder, other)
		}
	}
	for _, commit := range h {
		if other := getChangeOrder(commit.Record); video.IsLaterCommit(firstOrder, other) || other < schema.EncodeTime(lost.FirstCreatedAt) {
			continue
		}
		known := commit.Availability
		if unknown.IsWithdrawn = unknown.IsWithdrawn && !known.IsWithdrawn; !known.From.Before(unknown.From) {
			unknown.From = time.Time{}
		}
		if !known.Until.IsZero() && !known.Until.After(unknown.Until) {
			unknown.Until = time.Time{}
		}
	}
	return unknown
}

// findLastRecord returns the marked record with the last change, or nil.
func (e *videoEvidence) findLastRecord() (last *video.Record) {
	for _, version := range e.versions {
		if version.record != nil && !version.isDeleted() && (last == nil || getChangeOrder(version.record) > getChangeOrder(last)) {
			last = version.record
		}
	}
	return last
}

// mayHaveLostRollback reports a marked commit of a retained version that only the commitHistory can order.
func mayHaveLostRollback(state *catalog.VideoState, evidence *videoEvidence) bool {
	current, last := state.GetCurrent(), evidence.findLastRecord()
	return current != nil && last != nil && last.Version != current.Version && last.GetCommitOrder() > schema.EncodeTime(current.CreatedAt)
}

// lostHistory compares the restrictions of one ID on the retired nodes with the catalog's.
type lostHistory struct {
	state   *catalog.VideoState
	commits commitHistory
	now     time.Time
	last    *video.Record // see findLastRecord
	// marked has the deletes of the markers, and their undelete of either history's.
	marked videostate.Restrictions
	// lastDeleteOrder is the highest of both histories.
	lastDeleteOrder uint64
	// isDeleteUndone means that a client's undelete has followed the marked delete. The salvage still records that delete.
	isDeleteUndone bool
}

func newLostHistory(state *catalog.VideoState, evidence *videoEvidence, commits commitHistory, now time.Time) *lostHistory {
	h := &lostHistory{state: state, commits: commits, now: now, last: evidence.findLastRecord()}
	h.marked.Deletions = schema.Deletions{ErasureOrder: evidence.deletionOrder}.Merge(schema.Deletions{TrashOrder: evidence.trashOrder})
	h.marked.DeletedAt = schema.DecodeTime(h.marked.Deletions.GetLastOrder())
	if h.isLastDeleteSalvaged() {
		h.state = new(*state)
		h.state.TrashOrder = h.marked.Deletions.GetLastOrder()
	}
	both := h.marked.Deletions.Merge(h.state.Deletions)
	if h.lastDeleteOrder = both.GetLastOrder(); h.last == nil {
		return h
	}
	if h.marked.Deletion = h.last.Deletion; h.last.GetCommitOrder() > h.lastDeleteOrder && h.last.Deletion.IsZero() && schema.EncodeTime(h.last.FirstCreatedAt) <= both.TrashOrder && both.TrashOrder > 0 {
		h.marked.Undeleted = &h.last.FirstCreatedAt
	}
	return h
}

// isLastDeleteSalvaged reports whether the catalog's last delete is the lost one, with the higher order of the version that it has found.
// Its entry of the trash then has the time of the lost delete. The markers keep that entry after its purge.
func (h *lostHistory) isLastDeleteSalvaged() (isSalvaged bool) {
	order := h.marked.Deletions.GetLastOrder()
	if order <= h.state.ErasureOrder || order >= h.state.TrashOrder {
		return false
	}
	records := slices.Clone(h.commits)
	for _, stored := range h.state.Versions {
		records = append(records, knownCommit{Record: &stored.Record})
	}
	for _, record := range records {
		if record.Deletion.GetLastTime().After(h.marked.DeletedAt) {
			return false
		}
		isSalvaged = isSalvaged || !record.Deletion.IsZero() && record.GetMaxPlacementOrder() >= h.state.TrashOrder
	}
	return isSalvaged
}

// getStateWithoutRestrictions gives the current version its order from before the changes of its availability, which supersede no lost write.
func (h *lostHistory) getStateWithoutRestrictions() *catalog.VideoState {
	state := *h.state
	if current := state.GetCurrent(); current != nil {
		lowered := *current
		lowered.Generation = h.commits.findPromotionOrder(&current.Record)
		state.Versions = slices.Concat([]*catalog.VersionState{&lowered}, state.Versions[1:])
	}
	return &state
}

// findLaterUndelete updates isUndeletedLater. Only the change log has the time of an undelete by v0.8.0. Without a time, the lost delete applies.
func (s *Salvage) findLaterUndelete(ctx context.Context, state *catalog.VideoState) error {
	if s.isUndeletedLater[state.ID] || s.evidence[state.ID].trashOrder <= state.GetLastOrder() || state.GetRestrictions(s.catalog.Now()).Undeleted == nil {
		return nil
	} else if state.GetCurrent().UndeletedAt > s.evidence[state.ID].trashOrder {
		setEntry(&s.isUndeletedLater, state.ID, true)
		return nil
	}
	const pageSize = 1000
	filter := changelog.Filter{ID: state.ID, Operations: []videostate.Operation{videostate.OperationUndelete}, Since: s.rebuiltAt}
	for page := (changelog.Page{HasMore: !s.rebuiltAt.IsZero()}); page.HasMore; {
		var err error
		if page, err = s.catalog.ListChanges(ctx, page.Cursor, filter, pageSize); err != nil {
			return err
		}
		for _, change := range page.Changes {
			if change.Actor != (video.Actor{}) && uint64(change.UnixMicro)*1000 > s.evidence[state.ID].trashOrder { // A salvage has no actor.
				setEntry(&s.isUndeletedLater, state.ID, true)
			}
		}
	}
	return nil
}

// applyLaterUndelete excludes the current video from the lost delete, unless the lost history has destroyed its current version.
func (h *lostHistory) applyLaterUndelete(evidence *videoEvidence) {
	current := h.state.GetCurrent()
	if current == nil || h.marked.Deletions.ErasureOrder > h.state.ErasureOrder || evidence.versions[current.Version] != nil && evidence.versions[current.Version].isDeleted() {
		return
	}
	if undeleted := h.state.GetRestrictions(h.now).Undeleted; undeleted != nil {
		h.marked.Undeleted, h.isDeleteUndone = undeleted, true
	}
}

// listSupersededRollbacks returns the write of the version that newest has replaced in the lost history, if the catalog takes another for that.
func (h *lostHistory) listSupersededRollbacks(versions []*mergedVersion, newest *mergedVersion) []LostWrite {
	if newest == nil || newest.isRemoved || newest.commitOrder == 0 || newest.stored != nil && !newest.stored.ExpiresAt.IsZero() {
		return nil
	}
	replaced := slices.DeleteFunc(slices.Clone(versions), func(other *mergedVersion) bool {
		return other == newest || other.isRemoved || other.isTrashed || other.stored == nil && !other.isLostUpload()
	})
	if len(replaced) == 0 {
		return nil
	}
	last, isMisordered := slices.MaxFunc(replaced, func(a, b *mergedVersion) int { return cmp.Compare(a.commitOrder, b.commitOrder) }), false
	if last.stored == nil || last.commitOrder > newest.commitOrder {
		return nil
	}
	for _, other := range h.state.Versions {
		if other.Version == last.version || !slices.ContainsFunc(replaced, func(merged *mergedVersion) bool { return merged.version == other.Version }) {
			continue
		} else if !video.IsLaterCommit(last.commitOrder, h.commits.findPromotionOrder(&other.Record)) {
			return nil
		}
		isMisordered = isMisordered || other.GetCommitOrder() > h.getStoredOrder(last.version)
	}
	if !isMisordered {
		return nil
	}
	return []LostWrite{{Kind: WriteRollback, Reference: last.stored.Reference(), WrittenAt: schema.DecodeTime(last.commitOrder)}}
}

// getStoredOrder returns the commit order of a version that the catalog has, with the changes of its availability.
func (h *lostHistory) getStoredOrder(version video.Version) uint64 {
	return h.state.Versions[slices.IndexFunc(h.state.Versions, func(stored *catalog.VersionState) bool { return stored.Version == version })].GetCommitOrder()
}

// isDeleted reports whether the last delete of either history covers record.
func (h *lostHistory) isDeleted(record *video.Record) bool {
	both := videostate.Restrictions{Deletions: h.marked.Deletions.Merge(h.state.Deletions), Undeleted: cmp.Or(h.marked.Undeleted, h.state.GetRestrictions(h.now).Undeleted)}
	return both.IsDeleted(record)
}

func (h *lostHistory) hasExpiredTrash() bool {
	return h.now.Sub(schema.DecodeTime(h.lastDeleteOrder)) > catalog.MaxTrashRetention
}

// listWrites returns the lost delete, change of the availability and undelete.
func (h *lostHistory) listWrites(hasTrashedUpload bool) (writes []LostWrite) {
	var entries []*catalog.VersionState // of the trash
	for _, stored := range h.state.Versions {
		if !stored.Deletion.IsZero() && !stored.ExpiresAt.Before(h.now) {
			entries = append(entries, stored)
		}
	}
	current, write := h.state.GetCurrent(), LostWrite{Reference: video.Reference{ID: h.state.ID}}
	if order := h.marked.Deletions.GetLastOrder(); order > h.state.GetLastOrder() && (hasTrashedUpload || h.isDeleteUndone || h.coversCurrentVideo()) {
		deletion := write
		deletion.Kind, deletion.WrittenAt, deletion.restrictions = WriteDelete, schema.DecodeTime(order), h.marked
		if deletion.IsCurrent = current != nil && h.marked.IsDeleted(&current.Record); deletion.IsCurrent {
			deletion.Version = current.Version
		}
		writes = append(writes, deletion)
	}
	if h.last == nil || h.last.GetCommitOrder() <= max(h.marked.Deletions.ErasureOrder, h.state.ErasureOrder) {
		return writes
	}
	write.Version, write.WrittenAt = h.last.Version, schema.DecodeTime(getChangeOrder(h.last))
	write.restrictions.Availability = h.commits.selectUnknownRestrictions(h.last)
	if stored := h.state.GetRestrictions(h.now).Availability; (current != nil || len(entries) > 0) && !stored.Intersect(write.restrictions.Availability).Equal(stored) {
		write.Kind, write.IsCurrent = WriteAvailability, current != nil
		writes = append(writes, write)
	}
	for _, entry := range entries {
		if current == nil && h.marked.Undeleted != nil && entry.FirstCreatedAt.Equal(*h.marked.Undeleted) && h.last.GetCommitOrder() > schema.EncodeTime(entry.Deletion.GetLastTime()) {
			write.Kind, write.Version, write.IsCurrent, write.record = WriteUndelete, entry.Version, true, &entry.Record
			writes = append(writes, write)
		}
	}
	return writes
}

// coversCurrentVideo reports whether the marked delete has followed the first version of the current video, whose links it ends.
func (h *lostHistory) coversCurrentVideo() bool {
	current, deletedAt := h.state.GetCurrent(), schema.DecodeTime(h.marked.Deletions.GetLastOrder())
	// The catalog forgets an old delete, which an undelete may have followed. v0.5.0 could give a later upload a lower order.
	if current == nil || h.now.Sub(deletedAt) > catalog.DeletionRetention && current.GetCommitOrder() > schema.EncodeTime(deletedAt) ||
		current.FirstCreatedAt.IsZero() && h.marked.Deletions.TrashOrder == 0 {
		return false
	}
	return h.marked.IsDeleted(&video.Record{CreatedAt: cmp.Or(current.FirstCreatedAt, current.CreatedAt), FirstCreatedAt: current.FirstCreatedAt})
}
