package videostate

import (
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/metadata/schema"
)

// TakedownOrders identifies the last takedown of each kind that is in force, so that a repetition shows. It is
// compared only with orders of the same site. It is a stored format.
type TakedownOrders struct {
	Deletion     uint64 `cbor:"1,keyasint,omitempty"`
	Availability uint64 `cbor:"2,keyasint,omitempty"`
	DenyList     uint64 `cbor:"3,keyasint,omitempty"`
	// RepeatedDelete is the time of the last delete that has found the video in the trash, which need not raise Deletion.
	RepeatedDelete uint64 `cbor:"4,keyasint,omitempty"`
}

// GetTakedownOrders returns those of the sender.
func (s *Snapshot) GetTakedownOrders() TakedownOrders {
	orders := TakedownOrders{Deletion: s.DeletionOrder, RepeatedDelete: schema.EncodeTime(s.Deletion.RepeatedAt)}
	if !s.GetAvailability().IsZero() {
		orders.Availability = s.getOrder()
	}
	if len(s.DenyList.Entries) > 0 {
		orders.DenyList = s.DenyList.ChangeOrder
	}
	return orders
}

// Base is the last state of an ID that two sites have had in common. It is a stored format.
type Base struct {
	// Current is zero if the video did not exist.
	Current      video.Version      `cbor:"1,keyasint,omitzero"`
	Availability video.Availability `cbor:"2,keyasint,omitzero"`
	Versions     []BaseVersion      `cbor:"3,keyasint,omitempty"`
	DenyListHash uint64             `cbor:"4,keyasint,omitempty"`
	// Orders are those of the site that was the primary.
	Orders TakedownOrders `cbor:"5,keyasint,omitzero"`
	// CurrentOrder is at least that site's commit order of Current, or 0 if that is unknown.
	CurrentOrder uint64 `cbor:"6,keyasint,omitempty"`
}

// BaseVersion is a current or retained version of a Base.
type BaseVersion struct {
	_           struct{} `cbor:",toarray"`
	Version     video.Version
	PatternHash uint64
	IsTrashed   bool
}

// NewBase returns the digest of s.
func NewBase(s *Snapshot) Base {
	base := Base{Availability: s.GetAvailability(), DenyListHash: hashDenyList(&s.DenyList), Orders: s.GetTakedownOrders()}
	if s.Current != nil {
		base.Current, base.CurrentOrder = s.Current.Version, s.Current.GetCommitOrder()
	}
	for _, version := range s.Versions {
		base.Versions = append(base.Versions, BaseVersion{Version: version.Version, PatternHash: version.getPatternHash(), IsTrashed: s.IsTrashed(&version)})
	}
	return base
}

func hashPatterns(patterns []string) (hash uint64) {
	for _, pattern := range patterns {
		hash = xxh3.HashStringSeed(pattern, hash+1)
	}
	return hash
}

func hashDenyList(list *video.DenyList) (hash uint64) {
	for _, entry := range list.Entries {
		hash = xxh3.HashStringSeed(entry.Pattern, hash+hashPatterns(entry.Exceptions))
	}
	return hash
}

func (b *Base) findVersion(version video.Version) *BaseVersion {
	if index := slices.IndexFunc(b.Versions, func(stored BaseVersion) bool { return stored.Version.IsSibling(version) }); index >= 0 {
		return &b.Versions[index]
	}
	return nil
}

// Writes is what the clients of one site have done to an ID since a Base. It is a stored format.
type Writes struct {
	// HasVersion means that the last upload, rollback, undelete or delete has made a version current, and IsDeleted that it was a delete.
	HasVersion bool `cbor:"1,keyasint,omitempty"`
	IsDeleted  bool `cbor:"2,keyasint,omitempty"`
	// The next three mean that there was any write of that kind, even one that has changed nothing.
	HasDelete       bool `cbor:"3,keyasint,omitempty"`
	HasAvailability bool `cbor:"4,keyasint,omitempty"`
	HasFiles        bool `cbor:"5,keyasint,omitempty"`
	// Purged has the versions of the Base that a client has destroyed.
	Purged []video.Version `cbor:"6,keyasint,omitempty"`
}

// FindWrites returns those that have led from b to s, which is of the site that b.Orders are of.
func (b *Base) FindWrites(s *Snapshot) Writes {
	orders := s.GetTakedownOrders()
	writes := Writes{
		HasVersion:      s.Current != nil && !s.Current.Version.IsSibling(b.Current),
		HasDelete:       orders.Deletion > b.Orders.Deletion || orders.RepeatedDelete > b.Orders.RepeatedDelete || s.Current == nil && orders.Deletion > 0 && b.Current != (video.Version{}),
		HasAvailability: !s.GetAvailability().Equal(b.Availability) || video.IsLaterCommit(orders.Availability, b.Orders.Availability),
		HasFiles:        hashDenyList(&s.DenyList) != b.DenyListHash || orders.DenyList > b.Orders.DenyList,
	}
	writes.IsDeleted = writes.HasDelete && s.Current == nil
	for _, version := range s.Versions { // A later upload shows a rollback to the same version.
		writes.HasVersion = writes.HasVersion || s.Current != nil && version.CreatedAt.After(s.Current.CreatedAt) && b.findVersion(version.Version) == nil && !s.IsTrashed(&version)
	}
	if s.Current != nil && b.CurrentOrder > 0 && video.IsLaterCommit(s.Current.GetCommitOrder(), b.CurrentOrder) { // So does its expiry.
		writes.HasVersion = writes.HasVersion || slices.ContainsFunc(s.ExpiredSinceCommit, func(version video.Version) bool { return b.findVersion(version) == nil })
	}
	for _, shared := range b.Versions {
		if version := s.FindVersion(shared.Version); version != nil {
			writes.HasFiles = writes.HasFiles || version.getPatternHash() != shared.PatternHash
		} else if s.HasRemovedEarly(shared.Version) {
			writes.Purged = append(writes.Purged, shared.Version)
		}
	}
	return writes
}

// findChanges is FindWrites for either site. It misses a takedown that has changed nothing.
func (b Base) findChanges(s *Snapshot) Writes {
	b.Orders, b.CurrentOrder = s.GetTakedownOrders(), 0
	return b.FindWrites(s)
}

func (w *Writes) hasPurged(version video.Version) bool {
	return slices.ContainsFunc(w.Purged, version.IsSibling)
}

// Divergence is what a promoted site stores for an ID from its first write until the failback. It is a stored format.
type Divergence struct {
	// Epoch is that of the promotion which Base precedes, and Incarnation that of the catalog which has stored the value.
	Epoch       uint64 `cbor:"1,keyasint"`
	Incarnation uint64 `cbor:"2,keyasint,omitempty"`
	Base        Base   `cbor:"3,keyasint,omitzero"`
	Writes      Writes `cbor:"4,keyasint,omitzero"`
	// Current and Availability are as the clients have left them, once a merge has begun to change them. Otherwise they are nil.
	Current      *video.Version      `cbor:"5,keyasint,omitempty"`
	Availability *video.Availability `cbor:"6,keyasint,omitempty"`
	// IsMerged means that Base is the state of the other site at the end of a merge.
	IsMerged bool `cbor:"7,keyasint,omitempty"`
	// IsEstimate means that Base and Writes are from times instead of records.
	IsEstimate bool `cbor:"8,keyasint,omitempty"`
}

// AddWrite records a client's write, which has markers.
func (d *Divergence) AddWrite(operation Operation, markers []video.Marker) {
	switch writes := &d.Writes; operation {
	case OperationUpload, OperationRollback, OperationUndelete, OperationAdopt:
		writes.HasVersion, writes.IsDeleted, d.Current, d.Availability = true, false, nil, nil
	case OperationDelete:
		writes.HasVersion, writes.IsDeleted, writes.HasDelete = false, true, true
	case OperationAvailability:
		writes.HasAvailability, d.Availability = true, nil
	case OperationPublicFiles:
		writes.HasFiles = true
	default:
	}
	for index := range markers {
		if version := markers[index].Key.Version; markers[index].IsDeleted && d.Base.findVersion(version) != nil && !d.Writes.hasPurged(version) {
			d.Writes.Purged = append(d.Writes.Purged, version)
		}
	}
}

// EndMerge makes d the value with which a repeated merge of former changes nothing in local.
func (d *Divergence) EndMerge(local, former *Snapshot) {
	base := NewBase(former)
	*d = Divergence{Epoch: d.Epoch, Incarnation: d.Incarnation, Base: base, Writes: base.findChanges(local), IsMerged: true}
}

// maxCommitDelay is how far the order of a write may precede its entry in the change log, unless storage nodes have failed.
const maxCommitDelay = 15 * time.Second

// EstimateDivergence replaces the record of a site that was promoted by v0.8.0, or that has recovered its catalog since.
// Where the times show writes on both sites, its Base has nothing but their common versions, so that all others conflict.
func EstimateDivergence(local, former *Snapshot, site video.Site) Divergence {
	promotionOrder, mirroredOrder := max(1, schema.EncodeTime(site.Since)), getLowestOrder(site.MirroredUntil)
	if site.IsUnmerged {
		promotionOrder = max(1, getLowestOrder(site.DivergedAt))
	}
	var base, files Base
	switch isKnown := former.Current == nil || local.FindVersion(former.Current.Version) != nil || local.HasRemoved(former.Current.Version); {
	case local.getOrder() < promotionOrder:
		base = NewBase(local)
	case former.getOrder() < mirroredOrder && isKnown && !lacksLastTakedown(local, former):
		base = NewBase(former)
	}
	hasLocalFiles := getFileOrder(local) >= promotionOrder
	if !hasLocalFiles {
		files = NewBase(local)
	} else if getFileOrder(former) < mirroredOrder {
		files = NewBase(former)
	}
	versions := base.Versions
	base.Versions, base.DenyListHash, base.Orders.DenyList = nil, files.DenyListHash, files.Orders.DenyList
	for _, version := range slices.Concat(local.Versions, former.Versions) {
		isShared := func(s *Snapshot) bool { return s.FindVersion(version.Version) != nil || s.HasRemoved(version.Version) }
		known := (&Base{Versions: versions}).findVersion(version.Version)
		if base.findVersion(version.Version) != nil || known == nil && (!isShared(local) || !isShared(former)) {
			continue
		}
		shared := BaseVersion{Version: version.Version, IsTrashed: known != nil && known.IsTrashed}
		if patterns := files.findVersion(version.Version); patterns != nil {
			shared.PatternHash = patterns.PatternHash
		}
		base.Versions = append(base.Versions, shared)
	}
	writes := base.findChanges(local)
	writes.HasDelete, writes.HasFiles = local.DeletionOrder >= promotionOrder, hasLocalFiles
	writes.IsDeleted = writes.IsDeleted || writes.HasDelete && local.Current == nil
	writes.HasAvailability = writes.HasAvailability || local.GetTakedownOrders().Availability >= promotionOrder
	return Divergence{Base: base, Writes: writes, IsEstimate: true}
}

// lacksLastTakedown reports whether local has certainly not applied the delete or the availability that is in force on former, which may
// have been pending at the last checkpoint. The mirror keeps the local orders at or above those that it has applied.
func lacksLastTakedown(local, former *Snapshot) bool {
	if former.Current == nil {
		return local.Current != nil && video.IsLaterCommit(former.DeletionOrder, local.DeletionOrder)
	}
	sibling := local.FindVersion(former.Current.Version)
	return sibling != nil && former.GetAvailability().Restricts(local.GetAvailability()) && video.IsLaterCommit(former.Current.GetCommitOrder(), sibling.CommitOrder)
}

// getLowestOrder returns that of a write that may have followed checkpointTime, which is zero without a checkpoint.
func getLowestOrder(checkpointTime time.Time) uint64 {
	if checkpointTime.IsZero() {
		return 0
	}
	return schema.EncodeTime(checkpointTime.Add(-maxCommitDelay))
}

// getFileOrder returns the order of the last change of the deny list or of any patterns.
func getFileOrder(s *Snapshot) uint64 {
	order := s.DenyList.ChangeOrder
	for _, version := range s.Versions {
		order = max(order, uint64(version.PatternOrder))
	}
	return order
}
