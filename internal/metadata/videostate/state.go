// Package videostate is the state machine of one video ID. Apply decides every change of its records, and
// derives the entries of the change log, the markers and the purge events from it. It does no I/O and reads no clock.
package videostate

import (
	"slices"
	"time"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/metadata/schema"
)

// State is what the catalog stores under one ID. Its records are immutable.
type State struct {
	ID string
	// Current is nil if the video does not exist.
	Current *video.Record
	// Retained has the replaced and the deleted versions. It may omit those that a command does not name.
	Retained []*video.Record
	schema.Deletions
	// Held is that of the deny list. Only GetAvailability reads it, and no command changes it.
	Held video.HeldAvailability
	// Uncopied is that of the deny list too.
	Uncopied video.UncopiedAvailability
}

// FindRetained returns nil if Retained lacks version.
func (s *State) FindRetained(version video.Version) *video.Record {
	if index := slices.IndexFunc(s.Retained, func(record *video.Record) bool { return record.Version == version }); index >= 0 {
		return s.Retained[index]
	}
	return nil
}

// FindSibling returns the record that is version or its copy, or nil. It ignores erased records.
func (s *State) FindSibling(version video.Version) *video.Record {
	if s.Current != nil && s.Current.Version.IsSibling(version) {
		return s.Current
	}
	for _, record := range s.Retained {
		if record.Version.IsSibling(version) && !s.IsErased(record) {
			return record
		}
	}
	return nil
}

// IsErased reports whether a delete without the trash covers retained, which then awaits its removal.
func (s *State) IsErased(retained *video.Record) bool {
	if s.Current == nil {
		return s.TrashOrder == 0 || retained.GetCommitOrder() <= s.ErasureOrder
	}
	// v0.5.0 could give an upload after the delete a lower order.
	return retained.GetCommitOrder() <= s.ErasureOrder && s.ErasureOrder < s.Current.GetCommitOrder()
}

// IsTrashed reports whether retained is in the trash.
func (s *State) IsTrashed(retained *video.Record) bool {
	return s.GetTrashFilter().Includes(retained) && !s.IsErased(retained)
}

// TrashFilter selects the records that were in the trash in one State. It is a stored format.
type TrashFilter struct {
	TrashOrder uint64
	HasCurrent bool
	// FirstCreatedAt is that of the current version. The versions between an upload and its delete share
	// it, and a new video's follows all deletes, so only an undelete makes it that of deleted versions.
	FirstCreatedAt time.Time
}

// GetTrashFilter returns the filter of the present trash.
func (s *State) GetTrashFilter() TrashFilter {
	if s.Current == nil {
		return TrashFilter{TrashOrder: s.TrashOrder}
	}
	return TrashFilter{TrashOrder: s.TrashOrder, HasCurrent: true, FirstCreatedAt: s.Current.FirstCreatedAt}
}

// Includes takes a retained record.
func (f TrashFilter) Includes(retained *video.Record) bool {
	isRestored := f.HasCurrent && retained.FirstCreatedAt.Equal(f.FirstCreatedAt)
	return retained.GetCommitOrder() <= f.TrashOrder && (!isRestored || !retained.Deletion.IsZero())
}

// AcceptsLink reports whether a path that was issued for a version of createdAt plays the current version.
// It follows overwrites and undeletes, but never reaches another video with the ID.
func (s *State) AcceptsLink(createdAt time.Time) bool {
	if s.Current == nil || createdAt.Equal(s.Current.CreatedAt) {
		return s.Current != nil
	}
	order := schema.EncodeTime(createdAt)
	return order > s.ErasureOrder && !createdAt.Before(s.Current.FirstCreatedAt) && !s.Current.IsInLinkGap(order)
}

// replaceRetained removes the record of version, and adds the records that are not nil.
func (s *State) replaceRetained(version video.Version, added ...*video.Record) {
	s.Retained = slices.DeleteFunc(slices.Concat(s.Retained, added), func(record *video.Record) bool {
		return record == nil || record.Version == version && !slices.Contains(added, record)
	})
}
