package recovery

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/metadata/catalog"
	"github.com/sovira/vodstore/internal/metadata/schema"
	"github.com/sovira/vodstore/internal/metadata/videostate"
)

// An erasure covers every version of an ID, and the removal of an entry of the trash every version of its video.
// A lost removal may take only those that its own history has destroyed.

// planRemoval completes the purge of removed, or turns that of the current version into a delete.
func (h *lostHistory) planRemoval(write *LostWrite, removed *mergedVersion, versions []*mergedVersion, newest *mergedVersion) {
	if !write.IsCurrent {
		// A failback may move single versions of the current video to the trash. The others do not depend on those.
		if current := h.state.GetCurrent(); !removed.stored.Deletion.IsZero() && (current == nil || !current.FirstCreatedAt.Equal(removed.stored.FirstCreatedAt)) {
			write.successor = h.findSuccessor(removed, versions)
		}
		return
	}
	deletions, isDeleted := h.marked.Deletions, h.marked.IsDeleted(&removed.stored.Record)
	if !isDeleted && !removed.mayBeDeleted && slices.ContainsFunc(versions, (*mergedVersion).isLostUpload) {
		return // The upload comes first, and may be the successor.
	}
	// Otherwise a lost delete or rollback replaces the version before its purge.
	endsVideo := removed.mayBeDeleted || deletions.TrashOrder <= removed.order && (removed == newest || newest == nil)
	if successor := h.findSuccessor(removed, versions); successor != nil && (endsVideo || isDeleted && !h.marked.IsDeleted(successor)) {
		write.Kind, write.successor = WriteDelete, successor
		return
	} else if !endsVideo {
		return
	}
	write.Kind, write.erasureOrder = WriteDelete, max(deletions.ErasureOrder, removed.order)
	order := max(write.erasureOrder, h.state.GetCurrent().GetCommitOrder())
	isAtRisk := func(other *mergedVersion) bool {
		return other.order <= order && (other.stored != nil && !other.isRemoved || other.isLostUpload())
	}
	if slices.ContainsFunc(versions, isAtRisk) { // The version goes through the trash, whose purges spare the others.
		write.erasureOrder, write.restrictions.Deletions.TrashOrder = 0, order
		if isDeleted {
			write.restrictions.DeletedAt = schema.DecodeTime(deletions.GetLastOrder())
		}
	}
}

// isLostUpload reports whether the catalog lacks a version that no delete or purge has destroyed.
func (v *mergedVersion) isLostUpload() bool {
	return v.stored == nil && v.record != nil && !v.isRemoved && !v.mayBeDeleted && len(v.copies) > 0
}

// findSuccessor returns the last upload among the replaced versions of the video of removed that outlast it, or nil.
func (h *lostHistory) findSuccessor(removed *mergedVersion, versions []*mergedVersion) (successor *video.Record) {
	// The markers of an erasure of the trash may lack some of its versions.
	trashOrder := h.marked.Deletions.TrashOrder
	wasUndeleted := h.last != nil && h.last.GetCommitOrder() > trashOrder && h.last.FirstCreatedAt.Equal(removed.stored.FirstCreatedAt)
	wasInTrash := !wasUndeleted && (trashOrder > 0 && removed.removalOrder > trashOrder || removed.record != nil && !removed.record.Deletion.IsZero())
	isCurrent := removed.stored.ExpiresAt.IsZero()
	for _, other := range versions {
		if other.stored == nil || other.isRemoved || other.mayBeDeleted || !other.stored.Deletion.IsZero() || other.stored.ExpiresAt.IsZero() {
			continue
		}
		record := &other.stored.Record
		isSameVideo := record.FirstCreatedAt.Equal(removed.stored.FirstCreatedAt) || isCurrent && record.GetCommitOrder() > h.state.GetLastOrder()
		if isSameVideo && (!wasInTrash || !h.marked.IsDeleted(record)) && (successor == nil || record.CreatedAt.After(successor.CreatedAt)) {
			successor = record
		}
	}
	return successor
}

func (s *Salvage) purgeVersion(ctx context.Context, write *LostWrite) error {
	if write.successor != nil {
		if err := s.catalog.ReplaceTrashEntry(ctx, write.ID, videostate.ReplaceTrashEntry{Entry: write.Version, Successor: write.successor.Version}); err != nil {
			return err
		}
	}
	_, err := s.catalog.PurgeRetainedVersions(ctx, write.ID, new(write.record.GetPublicVersion()), video.Precondition{})
	if errors.Is(err, catalog.ErrVersionTrashed) {
		return s.catalog.PurgeVersions(ctx, *write.record)
	} else if errors.Is(err, catalog.ErrVersionCurrent) {
		return fmt.Errorf("%w: select the video's ID, so that the upload or rollback which replaced it is applied too, or erase the video", err)
	}
	return err
}
