package videostate

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/metadata/schema"
)

// Restrictions has all takedowns of one ID, which need not have a video. The zero value restricts nothing.
type Restrictions struct {
	Deletions schema.Deletions `cbor:"1,keyasint,omitzero"`
	// Deletion is that of the last entry of the trash if there is no current version.
	Deletion video.Deletion `cbor:"2,keyasint,omitzero"`
	// Undeleted is the FirstCreatedAt of a video that an undelete has taken out of Deletions, or nil.
	Undeleted *time.Time `cbor:"3,keyasint,omitempty"`
	// Removals has the removal orders of purged versions. Each stands for its siblings too.
	Removals map[video.Version]uint64 `cbor:"4,keyasint,omitempty"`
	// Availability is State.GetAvailability, and AvailabilityOrder at least the order of its last change.
	Availability      video.Availability `cbor:"5,keyasint,omitzero"`
	AvailabilityOrder uint64             `cbor:"6,keyasint,omitempty"`
	DenyList          video.DenyList     `cbor:"7,keyasint,omitzero"`
	// DeletedAt, unless zero, is the time that the trash shows for a video that Deletions moves there. Only a salvage sets it.
	DeletedAt time.Time `cbor:"-"`
}

// Merge returns the restrictions of two histories whose order is unknown. The result permits only what both do.
func (r Restrictions) Merge(other Restrictions) Restrictions {
	merged := Restrictions{
		Deletions: r.Deletions.Merge(other.Deletions), Deletion: r.Deletion.Merge(other.Deletion), Removals: maps.Clone(r.Removals),
		Availability: r.Availability.Intersect(other.Availability), AvailabilityOrder: max(r.AvailabilityOrder, other.AvailabilityOrder),
		DenyList: *video.SelectLaterDenyList(&r.DenyList, &other.DenyList),
	}
	for _, pair := range [][2]*Restrictions{{&r, &other}, {&other, &r}} {
		// An undelete stands if it has followed every delete of both histories.
		undeleted := pair[0].Undeleted
		if undeleted != nil && pair[0].Deletions.GetLastOrder() >= pair[1].Deletions.GetLastOrder() && (merged.Undeleted == nil || undeleted.After(*merged.Undeleted)) {
			merged.Undeleted = undeleted
		}
		merged.DenyList.AddHides(&pair[0].DenyList)
	}
	merged.DenyList.IsIncomplete = r.DenyList.IsIncomplete || other.DenyList.IsIncomplete
	merged.DenyList.ChangeOrder = max(r.DenyList.ChangeOrder, other.DenyList.ChangeOrder)
	if merged.Removals == nil && len(other.Removals) > 0 {
		merged.Removals = map[video.Version]uint64{}
	}
	for version, order := range other.Removals {
		merged.Removals[version] = max(merged.Removals[version], order)
	}
	return merged
}

// IsDeleted reports whether a delete covers the bytes of record.
func (r *Restrictions) IsDeleted(record *video.Record) bool {
	isUndeleted := r.Undeleted != nil && r.Undeleted.Equal(record.FirstCreatedAt)
	return schema.EncodeTime(record.CreatedAt) <= r.Deletions.GetLastOrder() && !isUndeleted
}

// IsPurged reports whether record was removed, other than by the erasure of a deleted video, which another trash outlasts.
func (r *Restrictions) IsPurged(record *video.Record) bool {
	for version, order := range r.Removals {
		if version.IsSibling(record.Version) && (order < r.Deletions.GetLastOrder() || !r.IsDeleted(record)) {
			return true
		}
	}
	return false
}

// ListPurgedBy returns the retained records that restrictions has purged. Restrict withdraws an entry of the trash instead.
func (s *State) ListPurgedBy(restrictions *Restrictions) []*video.Record {
	return slices.DeleteFunc(slices.Clone(s.Retained), func(record *video.Record) bool { return !record.Deletion.IsZero() || !restrictions.IsPurged(record) })
}

// ListTrashEntries returns the records that an Undelete can restore at now, the last deleted one first.
func (s *State) ListTrashEntries(now time.Time) []*video.Record {
	entries := slices.DeleteFunc(slices.Clone(s.Retained), func(record *video.Record) bool { return !s.IsRestorable(record, now) })
	slices.SortFunc(entries, compareCommitOrders)
	slices.Reverse(entries)
	return entries
}

func compareCommitOrders(x, y *video.Record) int {
	return cmp.Compare(x.GetCommitOrder(), y.GetCommitOrder())
}

// GetAvailability returns what the next version inherits. Without a current version, it needs all retained records and Held.
func (s *State) GetAvailability(now time.Time) video.Availability {
	if s.Current != nil {
		return s.Current.Availability
	}
	uncopied := s.Uncopied.GetAvailability(now, s.GetLastOrder())
	if entries := s.ListTrashEntries(now); len(entries) > 0 {
		return entries[0].GetVideoAvailability().Intersect(uncopied)
	} else if s.TrashOrder > 0 && now.Before(s.Held.ExpiresAt) {
		return s.Held.Availability.Intersect(uncopied)
	}
	return uncopied
}

// GetRestrictions needs all retained records, and Held. It omits Removals and DenyList, which a State lacks.
func (s *State) GetRestrictions(now time.Time) Restrictions {
	restrictions := Restrictions{Deletions: s.Deletions, Availability: s.GetAvailability(now), AvailabilityOrder: s.GetLastOrder()}
	if s.Current != nil {
		restrictions.AvailabilityOrder = s.Current.GetCommitOrder()
		if s.TrashOrder > 0 && schema.EncodeTime(s.Current.FirstCreatedAt) <= s.TrashOrder {
			restrictions.Undeleted = &s.Current.FirstCreatedAt
		}
	} else if entries := s.ListTrashEntries(now); len(entries) > 0 {
		restrictions.Deletion, restrictions.Availability = entries[0].Deletion, restrictions.Availability.Intersect(entries[0].Availability)
		restrictions.AvailabilityOrder = max(s.GetLastOrder(), entries[0].Deletion.ChangeOrder)
	}
	return restrictions
}
