package videostate

import (
	"cmp"
	"slices"
	"time"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/metadata/schema"
)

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
	// Deletion and AvailabilityOrder are those of Restrictions.
	Deletion          video.Deletion `cbor:"10,keyasint,omitzero"`
	AvailabilityOrder uint64         `cbor:"11,keyasint,omitempty"`
	// Versions has the current and the retained ones, and Removed those with a recorded removal.
	Versions []SnapshotVersion `cbor:"5,keyasint,omitempty"`
	Removed  []video.Version   `cbor:"6,keyasint,omitempty"`
	// Expired has those of Removed that are known to have reached the end of their retention.
	Expired  []video.Version `cbor:"9,keyasint,omitempty"`
	DenyList video.DenyList  `cbor:"7,keyasint,omitzero"`
	// Divergence is set by a site that was promoted, and demoted again before its merge.
	Divergence *Divergence `cbor:"12,keyasint,omitempty"`
	// TrashEntry is the version that an undelete restores, or zero.
	TrashEntry video.Version `cbor:"13,keyasint,omitzero"`
	// ExpiredSinceCommit has those of Expired whose removal has followed the last commit of Current.
	ExpiredSinceCommit []video.Version `cbor:"14,keyasint,omitempty"`
	// PatternStartIndex is the index in Versions from which LimitPatterns has kept patterns.
	PatternStartIndex int `cbor:"15,keyasint,omitempty"`
}

// SnapshotVersion has the patterns of a version's public files, and what its copy needs.
type SnapshotVersion struct {
	Version      video.Version `cbor:"1,keyasint"`
	Patterns     []string      `cbor:"2,keyasint,omitempty"`
	PatternOrder int64         `cbor:"3,keyasint,omitempty"`
	// FirstCreatedAt identifies its video among those that have had the ID.
	FirstCreatedAt time.Time `cbor:"4,keyasint,omitzero"`
	// Availability is that of its video if the version is current, or was so at a delete. Otherwise it is zero.
	Availability video.Availability `cbor:"5,keyasint,omitzero"`
	// v0.8.0 omits the next four, so its replaced versions are not copied.
	CreatedAt     time.Time `cbor:"6,keyasint,omitzero"`
	CommitOrder   uint64    `cbor:"7,keyasint,omitempty"`
	FragmentBytes int64     `cbor:"8,keyasint,omitempty"`
	IsTrashed     bool      `cbor:"9,keyasint,omitempty"`
	// RepeatedAt is that of its Deletion. v0.8.0 omits it.
	RepeatedAt time.Time `cbor:"10,keyasint,omitzero"`
	// OmittedPatternHash is 0 unless LimitPatterns has removed Patterns.
	OmittedPatternHash uint64 `cbor:"11,keyasint,omitempty"`
	// IsWithdrawalLocal is that of its Deletion. Availability and DeletedAvailability lack that withdrawal.
	IsWithdrawalLocal bool `cbor:"12,keyasint,omitempty"`
	// IsConflicting is set by Merge: the receiver is to store the version even in its trash, and even if it has removed it before.
	IsConflicting bool `cbor:"-"`
}

func (v *SnapshotVersion) getPatternHash() uint64 {
	return cmp.Or(v.OmittedPatternHash, hashPatterns(v.Patterns))
}

// HasPatterns reports whether the sender's patterns, which the snapshot may omit, equal patterns.
func (v *SnapshotVersion) HasPatterns(patterns []string) bool {
	if v.OmittedPatternHash != 0 {
		return v.OmittedPatternHash == hashPatterns(patterns)
	}
	return slices.Equal(v.Patterns, patterns)
}

// CountPatternBytes returns the approximate encoded size of patterns.
func CountPatternBytes(patterns []string) (byteCount int) {
	for _, pattern := range patterns {
		byteCount += len(pattern) + 1
	}
	return byteCount
}

// LimitPatterns keeps the patterns of the versions from first, or from index 0 if that is absent, until they
// reach maxBytes. It replaces all others by their hashes.
func (s *Snapshot) LimitPatterns(first video.Version, maxBytes int) {
	s.PatternStartIndex = max(0, slices.IndexFunc(s.Versions, func(version SnapshotVersion) bool { return version.Version == first }))
	byteCount := 0
	for index := range s.Versions {
		if version := &s.Versions[index]; index >= s.PatternStartIndex && byteCount < maxBytes {
			byteCount += CountPatternBytes(version.Patterns)
		} else {
			version.Patterns, version.OmittedPatternHash = nil, hashPatterns(version.Patterns)
		}
	}
}

// FindVersion returns the sibling of version, or nil.
func (s *Snapshot) FindVersion(version video.Version) *SnapshotVersion {
	if index := slices.IndexFunc(s.Versions, func(stored SnapshotVersion) bool { return stored.Version.IsSibling(version) }); index >= 0 {
		return &s.Versions[index]
	}
	return nil
}

// AddLocalWithdrawals withdraws the deleted video if receiver has a version that the sender has withdrawn by itself, unless the receiver has too.
func (s *Snapshot) AddLocalWithdrawals(receiver *State) {
	s.Versions = slices.Clone(s.Versions)
	for index := range s.Versions {
		version := &s.Versions[index]
		if sibling := receiver.FindSibling(version.Version); version.IsWithdrawalLocal && sibling != nil && !sibling.Deletion.IsWithdrawalLocal {
			version.Availability.IsWithdrawn, s.DeletedAvailability.IsWithdrawn = true, true
		}
	}
}

// findLastDeleted returns the version that the last delete has moved to the trash, or nil if that has found none.
func (s *Snapshot) findLastDeleted() *SnapshotVersion {
	index := slices.IndexFunc(s.Versions, func(version SnapshotVersion) bool {
		return s.IsTrashed(&version) && s.DeletionOrder <= (&video.Record{Generation: version.CommitOrder}).GetMaxPlacementOrder()
	})
	if index < 0 {
		return nil
	}
	return &s.Versions[index]
}

// IsTrashed takes one of Versions.
func (s *Snapshot) IsTrashed(version *SnapshotVersion) bool {
	if s.Current == nil || s.Current.Version.IsSibling(version.Version) {
		return s.Current == nil
	} else if version.CreatedAt.IsZero() {
		return s.DeletionOrder > 0 && !version.FirstCreatedAt.Equal(s.Current.FirstCreatedAt)
	}
	return version.IsTrashed
}

// HasRemoved reports whether the sender has destroyed its sibling of version.
func (s *Snapshot) HasRemoved(version video.Version) bool {
	return s.FindVersion(version) == nil && slices.ContainsFunc(s.Removed, version.IsSibling)
}

// HasRemovedEarly is HasRemoved without the removals that are known to be expiries.
func (s *Snapshot) HasRemovedEarly(version video.Version) bool {
	return s.FindVersion(version) == nil && slices.ContainsFunc(s.Removed, func(removed video.Version) bool {
		return removed.IsSibling(version) && !slices.Contains(s.Expired, removed)
	})
}

// HasPurged reports whether the sender has destroyed its sibling of record, but has other versions of that video.
func (s *Snapshot) HasPurged(record *video.Record) bool {
	return s.HasRemovedEarly(record.Version) && slices.ContainsFunc(s.Versions, func(other SnapshotVersion) bool { return other.FirstCreatedAt.Equal(record.FirstCreatedAt) })
}

// IsUnknown reports whether the sender has neither a video with the ID, nor the record of its delete.
func (s *Snapshot) IsUnknown() bool { return s.Current == nil && s.DeletionOrder == 0 }

// IsUnrestricted reports whether the ID has had one version and has no takedown, so that no earlier snapshot permits more.
func (s *Snapshot) IsUnrestricted() bool {
	return s.Current != nil && s.Current.Availability.IsZero() && s.DeletionOrder == 0 && len(s.Removed) == 0 && s.DenyList.Sequence == 0 &&
		len(s.Versions) == 1 && s.Versions[0].PatternOrder <= 1
}

// HasFileRules reports whether any file is public or hidden.
func (s *Snapshot) HasFileRules() bool {
	return len(s.DenyList.Entries) > 0 || slices.ContainsFunc(s.Versions, func(version SnapshotVersion) bool { return len(version.Patterns) > 0 })
}

// GetAvailability is State.GetAvailability.
func (s *Snapshot) GetAvailability() video.Availability {
	if s.Current == nil {
		return s.DeletedAvailability
	}
	return s.Current.Availability
}

// GetTrashRestrictions returns the takedowns that apply to a receiver without a current version.
func (s *Snapshot) GetTrashRestrictions() Restrictions {
	if s.Current != nil {
		return Restrictions{DenyList: s.DenyList}
	}
	return Restrictions{Deletions: schema.Deletions{TrashOrder: s.DeletionOrder}, Deletion: s.Deletion, Availability: s.DeletedAvailability, DenyList: s.DenyList}
}

// getOrder returns the order of the last write of the ID, apart from its files.
func (s *Snapshot) getOrder() uint64 {
	if s.Current == nil {
		return max(s.DeletionOrder, s.AvailabilityOrder)
	}
	return max(s.DeletionOrder, s.Current.GetCommitOrder())
}
