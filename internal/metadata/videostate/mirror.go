package videostate

import (
	"cmp"
	"slices"
	"time"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/metadata/schema"
)

// maxDeleteAge keeps the record of a mirrored delete, which expires by its order, for longer than the trash.
const maxDeleteAge = 20 * 24 * time.Hour

// Snapshot is what one site tells another about an ID (journal/second-site.md). Its versions have the sender's names.
type Snapshot struct {
	ID string `cbor:"1,keyasint"`
	// Current is nil if the video does not exist. Its homes are meaningless.
	Current *video.Record `cbor:"2,keyasint,omitempty"`
	// DeletionOrder is that of the last recorded delete, or 0, and Deleter its origin if that is known.
	DeletionOrder uint64      `cbor:"3,keyasint,omitempty"`
	Deleter       video.Actor `cbor:"4,keyasint,omitzero"`
	// DeletedAvailability is that of the video which that delete has moved to the trash.
	DeletedAvailability video.Availability `cbor:"8,keyasint,omitzero"`
	// Versions has the current and the retained ones, and Removed those with a recorded removal.
	Versions []SnapshotVersion `cbor:"5,keyasint,omitempty"`
	Removed  []video.Version   `cbor:"6,keyasint,omitempty"`
	DenyList video.DenyList    `cbor:"7,keyasint,omitzero"`
	// Conflicting is set by Merge: a version that the receiver is to retain without making it current.
	Conflicting *video.Record `cbor:"-"`
	// CoveredOrder is set by Merge: the receiver's delete must have at least this order, so that it covers the other site's video.
	CoveredOrder uint64 `cbor:"-"`
}

// SnapshotVersion has the patterns of a version's public files.
type SnapshotVersion struct {
	Version      video.Version `cbor:"1,keyasint"`
	Patterns     []string      `cbor:"2,keyasint,omitempty"`
	PatternOrder int64         `cbor:"3,keyasint,omitempty"`
	// FirstCreatedAt identifies its video among those that have had the ID.
	FirstCreatedAt time.Time `cbor:"4,keyasint,omitzero"`
	// Availability is that of its video if the version is current, or was so at a delete. Otherwise it is zero.
	Availability video.Availability `cbor:"5,keyasint,omitzero"`
}

// FindVersion returns the sibling of version, or nil.
func (s *Snapshot) FindVersion(version video.Version) *SnapshotVersion {
	if index := slices.IndexFunc(s.Versions, func(stored SnapshotVersion) bool { return stored.Version.IsSibling(version) }); index >= 0 {
		return &s.Versions[index]
	}
	return nil
}

// HasRemoved reports whether the sender has destroyed its sibling of version.
func (s *Snapshot) HasRemoved(version video.Version) bool {
	return s.FindVersion(version) == nil && slices.ContainsFunc(s.Removed, version.IsSibling)
}

// HasPurged reports whether the sender has destroyed its sibling of record, but has other versions of that video.
func (s *Snapshot) HasPurged(record *video.Record) bool {
	return s.HasRemoved(record.Version) && slices.ContainsFunc(s.Versions, func(other SnapshotVersion) bool { return other.FirstCreatedAt.Equal(record.FirstCreatedAt) })
}

// IsUnrestricted reports whether the ID has had one version and has no takedown, so that no earlier snapshot permits more.
func (s *Snapshot) IsUnrestricted() bool {
	return s.Current != nil && s.Current.Availability.IsZero() && s.DeletionOrder == 0 && len(s.Removed) == 0 && s.DenyList.Sequence == 0 &&
		len(s.Versions) == 1 && s.Versions[0].PatternOrder <= 1
}

// HasFileRules reports whether any file is public or hidden.
func (s *Snapshot) HasFileRules() bool {
	return len(s.DenyList.Entries) > 0 || slices.ContainsFunc(s.Versions, func(version SnapshotVersion) bool { return len(version.Patterns) > 0 })
}

// FindMissing returns the record of source whose bytes the state lacks, or nil.
func (s *State) FindMissing(source *Snapshot) *video.Record {
	for _, record := range []*video.Record{source.Current, source.Conflicting} {
		if record != nil && s.FindSibling(record.Version) == nil {
			return record
		}
	}
	return nil
}

// Mirror makes one step toward the state of another site, takedowns first. It changes nothing once only bytes are
// missing. Its commit orders follow those of Source instead of the time, so they stay below those of any later local write.
type Mirror struct {
	Source *Snapshot
	// Copy, unless nil, is a sibling whose files are durable.
	Copy *video.Record
	// RetainFor applies to replaced and to deleted versions: a mirror destroys no video.
	RetainFor time.Duration
}

func (a Mirror) apply(t *transition) error {
	source := a.Source.Current
	switch {
	case t.Current != nil && a.isDeleted(t.Current):
		deleted := *t.Current
		deleted.Availability = deleted.Availability.Intersect(a.Source.DeletedAvailability) // An undelete after a promotion must not publish it.
		deleted.Availability.IsWithdrawn = deleted.Availability.IsWithdrawn || a.Source.HasRemoved(deleted.Version) && len(a.Source.Versions) > 0
		t.Current, t.Actor = &deleted, cmp.Or(a.Source.Deleter, t.Actor)
		return Delete{TrashRetention: a.RetainFor, Order: max(schema.EncodeTime(t.Now.Add(-maxDeleteAge)), a.Source.DeletionOrder)}.apply(t)
	case source == nil && t.Current == nil && a.Source.CoveredOrder > t.GetLastOrder():
		return Delete{TrashRetention: a.RetainFor, Order: a.Source.CoveredOrder, MayLackVersions: true}.apply(t)
	case source == nil:
		a.restrictTrash(t)
	case a.isCopyOf(t, source):
		a.setCurrent(t, OperationUpload, *a.Copy, source)
	case t.FindSibling(source.Version) != nil:
		a.restoreSibling(t, t.FindSibling(source.Version), source)
	case t.Current != nil: // The outdated version gets no permission that was meant for its successor.
		restricted := *t.Current
		restricted.Availability = restricted.Availability.Intersect(source.Availability)
		if restricted.Availability.IsWithdrawn = restricted.Availability.IsWithdrawn || a.Source.HasRemoved(restricted.Version); restricted.Lifecycle != t.Current.Lifecycle {
			restricted.OrderAfter(t.Current, time.Unix(0, 0))
			t.setCurrent(OperationAvailability, &restricted, 0)
		}
	}
	if conflicting := a.Source.Conflicting; len(t.Changes) == 0 && conflicting != nil && t.Current != nil && a.isCopyOf(t, conflicting) {
		adopted := *a.Copy
		adopted.CreatedAt, adopted.FirstCreatedAt, adopted.SourceName = conflicting.CreatedAt, t.Current.FirstCreatedAt, conflicting.SourceName
		return Adopt{Record: adopted, RetainFor: a.RetainFor}.apply(t)
	}
	return nil
}

// restrictTrash keeps an undelete from ending a restriction that the source has made since the local delete.
// The record keeps its commit order, as with a change of its homes, so that it stays in the trash.
func (a Mirror) restrictTrash(t *transition) {
	for _, trashed := range t.Retained {
		for _, version := range a.Source.Versions {
			if trashed.Deletion.IsZero() || !t.IsTrashed(trashed) || !version.FirstCreatedAt.Equal(trashed.FirstCreatedAt) || !version.Availability.Restricts(trashed.Availability) {
				continue
			}
			restricted := *trashed
			restricted.Availability, restricted.Generation = trashed.Availability.Intersect(version.Availability), trashed.Generation+1
			t.replaceRetained(restricted.Version, &restricted)
			t.Markers, t.Homes = []video.Marker{NewRecordMarker(&restricted)}, restricted.Homes[:]
			t.logChange(OperationAvailability, &restricted)
			return
		}
	}
}

// isDeleted reports whether the source has recorded the delete of current's video, or has another video with the ID.
func (a Mirror) isDeleted(current *video.Record) bool {
	if a.Source.Current == nil {
		return a.Source.DeletionOrder > 0 && schema.EncodeTime(current.FirstCreatedAt) <= a.Source.DeletionOrder
	}
	return !a.Source.Current.FirstCreatedAt.Equal(current.FirstCreatedAt) && !a.Source.Current.Version.IsSibling(current.Version)
}

func (a Mirror) isCopyOf(t *transition, source *video.Record) bool {
	return a.Copy != nil && a.Copy.Version.IsSibling(source.Version) && t.FindSibling(source.Version) == nil
}

func (a Mirror) restoreSibling(t *transition, sibling, source *video.Record) {
	switch {
	case t.Current == nil:
		a.setCurrent(t, OperationUndelete, *sibling, source)
	case sibling != t.Current:
		a.setCurrent(t, OperationRollback, *sibling, source)
	case !sibling.Availability.Equal(source.Availability) || sibling.LinkGaps != source.LinkGaps || !sibling.FirstCreatedAt.Equal(source.FirstCreatedAt):
		a.setCurrent(t, OperationAvailability, *sibling, source)
	}
}

// setCurrent gives successor all that playback paths depend on.
func (a Mirror) setCurrent(t *transition, operation Operation, successor video.Record, source *video.Record) {
	predecessor := video.Record{Generation: t.GetLastOrder()}
	if t.Current != nil {
		predecessor.Generation = max(predecessor.Generation, t.Current.GetCommitOrder())
	}
	successor.CreatedAt, successor.FirstCreatedAt, successor.SourceName, successor.Lifecycle = source.CreatedAt, source.FirstCreatedAt, source.SourceName, source.Lifecycle
	successor.ExpiresAt, successor.Generation = time.Time{}, max(successor.Generation, source.GetCommitOrder())
	successor.OrderAfter(&predecessor, time.Unix(0, 0))
	for _, deleted := range t.Retained { // The source has undeleted this video, and replaced the version that was current.
		if !deleted.Deletion.IsZero() && deleted.FirstCreatedAt.Equal(source.FirstCreatedAt) && deleted.Version != successor.Version && a.Source.FindVersion(deleted.Version) != nil {
			replaced := *deleted
			replaced.Deletion, replaced.Generation = video.Deletion{}, deleted.Generation+1
			t.replaceRetained(replaced.Version, &replaced)
		}
	}
	t.setCurrent(operation, &successor, a.RetainFor)
}

// ListPurged returns the retained records that source has destroyed while it kept their video. The trash keeps an erased video.
func (s *State) ListPurged(source *Snapshot) []*video.Record {
	records := append(slices.Clip(s.Retained), s.Current)
	isKept := func(firstCreatedAt time.Time) bool {
		return source.Current != nil && source.Current.FirstCreatedAt.Equal(firstCreatedAt) || slices.ContainsFunc(records, func(other *video.Record) bool {
			return other != nil && other.FirstCreatedAt.Equal(firstCreatedAt) && source.FindVersion(other.Version) != nil
		})
	}
	return slices.DeleteFunc(slices.Clone(s.Retained), func(record *video.Record) bool {
		switch {
		case !source.HasRemoved(record.Version):
			return true
		case !record.Deletion.IsZero() && !record.Availability.IsWithdrawn && source.HasPurged(record): // An undelete would publish it.
			return false
		case !record.Deletion.IsZero():
			return source.Current == nil || !source.Current.FirstCreatedAt.Equal(record.FirstCreatedAt)
		case s.Current != nil && !s.IsTrashed(record):
			return !isKept(s.Current.FirstCreatedAt)
		}
		return !isKept(record.FirstCreatedAt)
	})
}
