package video

import (
	"bytes"
	"time"
)

// SiblingPrefixBytes is the part of a Version that the copies of one upload on all sites share. The rest makes the
// files of each attempt to mirror it distinct (journal/second-site.md).
const SiblingPrefixBytes = 10

// NewSibling returns the Version of a new copy of v on another site.
func (v Version) NewSibling() Version {
	sibling := NewVersion()
	copy(sibling[:SiblingPrefixBytes], v[:])
	return sibling
}

// IsSibling reports whether v and other, which are of one video ID, are equal or copies of one upload.
func (v Version) IsSibling(other Version) bool {
	return bytes.Equal(v[:SiblingPrefixBytes], other[:SiblingPrefixBytes])
}

// Site is the role of a cluster among those that mirror one library. The zero value is a primary. It is a stored format.
type Site struct {
	IsStandby bool `cbor:"1,keyasint,omitempty"`
	// Epoch increases with each promotion, except one that only cancels a demotion.
	Epoch uint64 `cbor:"2,keyasint,omitempty"`
	// PeerID is the cluster that a standby follows, or that a primary has followed until its promotion.
	PeerID string `cbor:"3,keyasint,omitempty"`
	// Since is the time of a primary's promotion, or one before which a standby has every takedown.
	Since time.Time `cbor:"4,keyasint,omitzero"`
	// MirroredUntil is a time of the peer's clock. A primary has all that the peer wrote before it, except the bytes of uploads.
	MirroredUntil time.Time `cbor:"5,keyasint,omitzero"`
	// Lease is how long a standby serves viewers without news of takedowns.
	Lease time.Duration `cbor:"6,keyasint,omitempty"`
	// NeedsMerge means that a standby was the primary, and may have writes that its successor lacks.
	NeedsMerge bool `cbor:"7,keyasint,omitempty"`
	// IsUnmerged means that a primary was promoted while it had NeedsMerge. The peer may then lack its writes from DivergedAt, of its own clock.
	IsUnmerged bool      `cbor:"8,keyasint,omitempty"`
	DivergedAt time.Time `cbor:"10,keyasint,omitzero"`
	// HasStandby gives a mirror's first source a stored state, which every other site has from its demotion.
	HasStandby bool `cbor:"9,keyasint,omitempty"`
	// FollowingID is random, and changes whenever the cluster begins to follow a primary.
	FollowingID uint64 `cbor:"11,keyasint,omitempty"`
	// BaseEpoch, unless 0, is that of the promotion since which the first write of each ID has recorded what the peer
	// had mirrored until then. These records are complete only while the catalog has BaseIncarnation.
	BaseEpoch       uint64 `cbor:"12,keyasint,omitempty"`
	BaseIncarnation uint64 `cbor:"13,keyasint,omitempty"`
	// IsPeerSettled means that the peer of a promoted site has followed it since, or was given up.
	IsPeerSettled bool `cbor:"14,keyasint,omitempty"`
	// IsDemotedManually means that no mirror has told a former primary of a successor.
	IsDemotedManually bool `cbor:"15,keyasint,omitempty"`
}

// AwaitsMerge reports whether the site is a primary whose predecessor may have writes that it lacks.
func (s Site) AwaitsMerge() bool {
	return !s.IsStandby && (s.PeerID != "" || s.IsUnmerged) && !s.IsPeerSettled
}

// Promote returns the state of a standby that becomes the primary at now.
func (s Site) Promote(now, mirroredUntil time.Time) Site {
	if !s.IsDemotedManually { // Otherwise a standby that is promoted later must still have the higher epoch.
		s.Epoch++
	}
	return Site{
		Epoch: s.Epoch, PeerID: s.PeerID, Since: now.UTC(), MirroredUntil: mirroredUntil.UTC(), Lease: s.Lease, IsUnmerged: s.NeedsMerge,
		BaseEpoch: s.BaseEpoch, BaseIncarnation: s.BaseIncarnation, IsPeerSettled: s.IsPeerSettled,
	}
}

// Demote returns the state of a primary that becomes a standby, and has every takedown from before currentAt.
func (s Site) Demote(currentAt time.Time) Site {
	return Site{
		IsStandby: true, Epoch: s.Epoch, PeerID: s.PeerID, Since: currentAt.UTC(), Lease: s.Lease, NeedsMerge: true,
		BaseEpoch: s.BaseEpoch, BaseIncarnation: s.BaseIncarnation, IsPeerSettled: s.IsPeerSettled,
	}
}
