package catalog

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/metadata/kv"
	"github.com/sovira/vodstore/internal/metadata/schema"
	"github.com/sovira/vodstore/internal/metadata/videostate"
	"github.com/sovira/vodstore/internal/model/cluster"
)

// MirrorTicketLifetime is well within the intentRetention of a mirrorGuard, so no snapshot outlasts the guard of a later one.
const MirrorTicketLifetime = intentRetention / 2

var (
	// ErrTicketExpired refuses a snapshot that may be older than one which the catalog has forgotten.
	ErrTicketExpired    = fmt.Errorf("%w: the mirror's ticket has expired", kv.ErrUnavailable)
	errSuperseded       = errors.New("a later snapshot has been applied")
	errNoCurrentVersion = errors.New("the ID has no current version")
	errMerged           = errors.New("the video has been merged")
)

// MaxMirrorGap is the longest time for which a site certainly remembers a delete, which may have been mirrored to it.
const MaxMirrorGap = DeletionRetention - videostate.MaxDeleteAge

// mirrorContextKey marks the writes of ApplySnapshot, whose conditions cover the site's role.
type mirrorContextKey struct{}

// MirrorTicket is issued by the receiver of a snapshot before that is read.
type MirrorTicket struct {
	_            struct{} `cbor:",toarray"`
	SiteRevision int64
	// Incarnation is that of the receiver, whose recovery drops the guards.
	Incarnation uint64
	IssuedAt    time.Time
}

// Snapshot is a videostate.Snapshot that includes all writes of its shard up to Revision of Incarnation.
type Snapshot struct {
	videostate.Snapshot
	Incarnation uint64 `cbor:"20,keyasint,omitempty"`
	Revision    int64  `cbor:"21,keyasint"`
}

// mirrorGuard has the position of the last snapshot of an ID. It decodes as a finished UploadIntent, so every release expires it.
type mirrorGuard struct {
	State    UploadState
	Deadline time.Time
	Position [3]uint64
	// IsMerged keeps a delayed merge from repeating restrictions that a client has ended since.
	IsMerged  bool     `cbor:",omitempty"`
	Conflicts []string `cbor:",omitempty"`
}

// MirrorRequest is one snapshot for ApplySnapshot.
type MirrorRequest struct {
	Source *Snapshot
	Ticket MirrorTicket
	// IsMerge means that the source is the former primary of this one.
	IsMerge bool
	// Copy, unless nil, is a pending upload of a sibling.
	Copy      *video.Record
	RetainFor time.Duration
	// Unreadable and MayLackDeletes are those of videostate.Mirror.
	Unreadable     []video.Version
	MayLackDeletes bool
}

// MirrorResult is that of ApplySnapshot.
type MirrorResult struct {
	// Missing is the source's version whose bytes are needed next, or nil.
	Missing *videostate.SnapshotVersion
	// MissingPatterns is the source's version whose omitted patterns are needed next, or nil.
	MissingPatterns *video.Version
	Conflicts       []string
	// IsSuperseded means that the request should be repeated with a new snapshot.
	IsChanged, IsSuperseded bool
	// IsCopyCommitted may be false after an error.
	IsCopyCommitted bool
}

// IssueMirrorTicket returns a ticket for state, which GetSite has returned.
func (c *Catalog) IssueMirrorTicket(ctx context.Context, state SiteState) (MirrorTicket, error) {
	issuedAt := c.Now()
	fence, err := c.GetFence(ctx)
	return MirrorTicket{SiteRevision: state.Revision, Incarnation: fence.Incarnation, IssuedAt: issuedAt}, err
}

// GetSnapshots returns one for each of ids, in any order.
func (c *Catalog) GetSnapshots(ctx context.Context, ids []string) (snapshots []*Snapshot, err error) {
	byShard := make([][]*Snapshot, len(c.shards))
	err = c.forEachShard(ctx, func(ctx context.Context, shard *shard) error {
		inShard := slices.DeleteFunc(slices.Clone(ids), func(id string) bool { return c.getShard(id) != shard })
		if len(inShard) == 0 {
			return nil
		}
		results, revision, err := shard.readCompleteWithRevision(ctx, clientv3.OpGet(schema.FenceKey), clientv3.OpGet(schema.SiteFenceKey))
		if err != nil {
			return err
		}
		var fence cluster.Fence
		var site siteFence
		_, siteErr := schema.DecodeOptionalValue(results[1], &site)
		if _, err := schema.DecodeOptionalValue(results[0], &fence); err != nil || siteErr != nil {
			return cmp.Or(err, siteErr)
		}
		states, err := shard.readVideoStates(ctx, inShard)
		for _, state := range states {
			snapshot := &Snapshot{*state.newSnapshot(c.Now()), fence.Incarnation, revision}
			if err := shard.addDivergence(ctx, snapshot, site.Site); err != nil {
				return err
			}
			byShard[shard.Index] = append(byShard[shard.Index], snapshot)
		}
		return err
	})
	return slices.Concat(byShard...), err
}

func (s *VideoState) newSnapshot(now time.Time) *videostate.Snapshot {
	snapshot := &videostate.Snapshot{ID: s.ID, DeletionOrder: s.GetLastOrder(), Expired: s.Expired, DenyList: *cmp.Or(s.DenyList, &video.DenyList{})}
	snapshot.Removed = slices.SortedFunc(maps.Keys(s.RemovalOrders), func(a, b video.Version) int { return bytes.Compare(a[:], b[:]) })
	state := videostate.State{Deletions: s.Deletions}
	if current := s.GetCurrent(); current != nil {
		record := current.Record
		if record.Homes, record.ReplicaSection = [video.TotalFragments]video.Copy{}, ""; record.FirstCreatedAt.IsZero() && s.ErasureOrder > 0 && !record.LinkGaps.Contains(s.ErasureOrder) {
			record.LinkGaps.Add(video.OrderRange{Last: s.ErasureOrder})
		}
		snapshot.Current, state.Current = &record, &record
		snapshot.ExpiredSinceCommit = slices.DeleteFunc(slices.Clone(s.Expired), func(version video.Version) bool { return s.RemovalOrders[version] <= record.GetCommitOrder() })
	}
	var deletedAt time.Time
	for index, version := range s.Versions {
		if (index > 0 || state.Current == nil) && state.IsErased(&version.Record) {
			snapshot.Removed = append(snapshot.Removed, version.Version)
			continue
		} else if version.Deletion.DeletedAt.After(deletedAt) {
			deletedAt, snapshot.Deleter, snapshot.DeletedAvailability = version.Deletion.DeletedAt, version.Deletion.Actor, version.GetVideoAvailability()
			if snapshot.DeletionOrder > version.GetMaxPlacementOrder() { // A later delete has found no video.
				snapshot.Deleter.ObjectDelete = video.ObjectDelete{}
				if isOfOneToken := !version.Deletion.RepeatedAt.IsZero() && version.Deletion.OtherActor == (video.Actor{}); !isOfOneToken {
					snapshot.Deleter = video.Actor{}
				}
			}
		}
		listed := videostate.SnapshotVersion{
			Version: version.Version, Patterns: version.Patterns, PatternOrder: version.PatternOrder, FirstCreatedAt: version.FirstCreatedAt, CreatedAt: version.CreatedAt,
			CommitOrder: version.GetCommitOrder(), FragmentBytes: version.FragmentBytes, IsTrashed: !version.ExpiresAt.IsZero() && state.IsTrashed(&version.Record),
			RepeatedAt: version.Deletion.RepeatedAt, IsWithdrawalLocal: version.Deletion.IsWithdrawalLocal,
		}
		if version.ExpiresAt.IsZero() || !version.Deletion.IsZero() {
			listed.Availability = version.GetVideoAvailability()
		}
		snapshot.Versions = append(snapshot.Versions, listed)
	}
	if snapshot.Current == nil {
		restrictions := s.GetRestrictions(now)
		snapshot.Deletion, snapshot.DeletedAvailability, snapshot.AvailabilityOrder = restrictions.Deletion, s.getState().GetAvailability(now), restrictions.AvailabilityOrder
		if entries := s.getState().ListTrashEntries(now); len(entries) > 0 {
			snapshot.TrashEntry = entries[0].Version
		}
	}
	return snapshot
}

// ApplySnapshot makes an ID equal to that of another site, as far as it has the bytes. It is idempotent, and ignores a
// snapshot that is older than an applied one. Unless it has committed request.Copy, the caller must abort that upload.
func (c *Catalog) ApplySnapshot(ctx context.Context, request MirrorRequest) (result MirrorResult, err error) {
	id := request.Source.ID
	if err = video.ValidateID(id); err == nil && request.Copy != nil {
		err = validateNewRecord(request.Copy)
	}
	if err != nil {
		return result, err
	}
	m := &mirroring{Catalog: c, MirrorRequest: request, shard: c.getShard(id), id: id}
	if err = c.runConfirmed(context.WithValue(ctx, mirrorContextKey{}, true), id, m.applySteps); errors.Is(err, errSuperseded) {
		return MirrorResult{IsSuperseded: true}, nil
	} else if errors.Is(err, errMerged) {
		err = nil
	}
	return m.result, err
}

// mirroring is one call of ApplySnapshot.
type mirroring struct {
	*Catalog
	MirrorRequest
	shard  *shard
	id     string
	result MirrorResult
	// The last step sets these.
	state           *storedState
	action          videostate.Mirror
	purged, expired []*video.Record   // to be removed before the next step
	divergence      *storedDivergence // nil outside a merge
	isMerged        bool
}

// applySteps changes the files' rules before the current version, and again after it, because only a video has them.
func (m *mirroring) applySteps(ctx context.Context) error {
	getHistory(ctx).requiresRange = true
	if err := m.addLocalWithdrawals(ctx); err != nil {
		return err
	}
	needsFileStep := m.Source.HasFileRules() || m.Source.DenyList.Sequence > 0 || slices.ContainsFunc(m.Source.Versions, func(version videostate.SnapshotVersion) bool { return version.PatternOrder > 0 })
	if needsFileStep = needsFileStep || m.Source.Current == nil || !m.Source.GetAvailability().IsZero(); needsFileStep {
		if err := m.applyFileSteps(ctx); err != nil {
			return err
		} else if m.IsMerge && m.result.MissingPatterns != nil && m.Source.Current != nil && m.Copy == nil { // A release would publish the outdated patterns.
			return nil
		}
	}
	for isConverged := false; !isConverged; {
		if err := m.shard.update(ctx, func(ctx context.Context) (next *change, err error) {
			next, isConverged, err = m.prepareVersionStep(ctx)
			return next, err
		}); err != nil {
			return err
		}
		for operation, records := range map[videostate.Operation][]*video.Record{videostate.OperationPurge: m.purged, videostate.OperationExpire: m.expired} {
			if _, err := m.purgeBatches(ctx, m.id, nil, divideIntoPurgeBatches(records), removal{operation, m.needsNotices()}); err != nil {
				return err
			}
		}
	}
	if needsFileStep || len(m.state.Retained) > 0 || !m.result.IsChanged && m.state.Current != nil {
		if err := m.applyFileSteps(ctx); err != nil {
			return err
		}
	}
	if !m.IsMerge && m.Source.DenyList.Restored != (video.RestoredTakedowns{}) {
		if err := m.shard.update(ctx, m.prepareRestoredTakedowns); err != nil {
			return err
		}
	}
	m.result.IsCopyCommitted = m.Copy != nil && m.state.HasVersion(m.Copy.Version)
	if err := m.findMissing(ctx); err != nil || m.result.MissingPatterns != nil {
		return err
	} else if m.isMerged = m.IsMerge && m.result.Missing == nil; !m.isMerged && (m.IsMerge || m.Source.GetTakedownOrders() == videostate.TakedownOrders{}) {
		return nil
	}
	return m.shard.update(ctx, m.prepareLastStep)
}

// addLocalWithdrawals matters for a third site, which has neither removed such a version nor learned of its removal.
func (m *mirroring) addLocalWithdrawals(ctx context.Context) error {
	if !slices.ContainsFunc(m.Source.Versions, func(version videostate.SnapshotVersion) bool { return version.IsWithdrawalLocal }) {
		return nil
	}
	state, err := m.shard.readAllVersions(ctx, m.id)
	if err != nil {
		return err
	}
	m.Source = new(*m.Source)
	m.Source.AddLocalWithdrawals(&state.State)
	return nil
}

// applyFileSteps takes one step for a video unless its change is large, and up to three for an absent one.
func (m *mirroring) applyFileSteps(ctx context.Context) error {
	for isConverged := false; !isConverged; {
		if err := m.shard.update(ctx, func(ctx context.Context) (next *change, err error) {
			m.result.MissingPatterns = nil
			if next, isConverged, err = m.prepareFileStep(ctx); errors.Is(err, errNoCurrentVersion) {
				next, err = m.prepareRestrictionsOfAbsentVideo(ctx)
				isConverged = next == nil
			}
			return next, err
		}); err != nil {
			return err
		}
	}
	return nil
}

// findMissing omits the replaced versions that the operator of a standby has purged, and those that have expired before a merge.
func (m *mirroring) findMissing(ctx context.Context) error {
	var local *videostate.Snapshot
	for _, missing := range m.action.ListMissing(&m.state.State) {
		isNeeded := missing.IsConflicting || missing.Version == m.action.Source.Current.Version || m.state.FindSibling(missing.Version) != nil
		if !isNeeded && local == nil {
			state, err := m.GetVideoState(ctx, m.id)
			if err != nil {
				return err
			}
			local = state.newSnapshot(m.Now())
		}
		if isNeeded || !local.HasRemovedEarly(missing.Version) && (!m.IsMerge || !local.HasRemoved(missing.Version)) {
			m.result.Missing = &missing
			break
		}
	}
	return nil
}

// prepareLastStep records that the source's takedowns are applied, and the end of a merge.
func (m *mirroring) prepareLastStep(ctx context.Context) (*change, error) {
	guard, site, err := m.prepareGuard(ctx)
	if err != nil {
		return nil, err
	}
	if m.IsMerge {
		local, err := m.loadDivergence(ctx, site)
		if err != nil {
			return nil, err
		} else if stored := m.divergence; stored.revision > 0 || len(m.result.Conflicts) > 0 {
			stored.EndMerge(local, &m.Source.Snapshot)
			guard.addChange(stored.prepareWrite())
		}
	}
	operations, err := m.prepareMirroredOrders(ctx)
	if guard.operations = append(guard.operations, operations...); err != nil {
		return nil, err
	}
	return m.addGuard(ctx, nil, guard), nil
}

func (c *change) addChange(other *change) {
	c.conditions, c.operations = append(c.conditions, other.conditions...), append(c.operations, other.operations...)
}

// resolveTarget returns what the ID is to become. The caller's conditions must be from earlier reads.
func (m *mirroring) resolveTarget(ctx context.Context, site video.Site) (*videostate.Snapshot, error) {
	if !m.IsMerge {
		return &m.Source.Snapshot, nil
	}
	local, err := m.loadDivergence(ctx, site)
	if err != nil {
		return nil, err
	}
	merged, conflicts := videostate.Merge(videostate.MergeInput{
		Local: local, Former: &m.Source.Snapshot, Divergence: &m.divergence.Divergence, MayLackDeletes: !site.Since.IsZero() && m.Now().Sub(site.Since) > MaxMirrorGap,
	})
	m.addConflicts(conflicts...)
	return merged, nil
}

func (m *mirroring) addConflicts(conflicts ...string) {
	for _, conflict := range conflicts {
		if conflict != "" && !slices.Contains(m.result.Conflicts, conflict) {
			m.result.Conflicts = append(m.result.Conflicts, conflict)
		}
	}
}

// prepareGuard returns the change that lets no older snapshot follow. It has no operation if that is stored.
func (m *mirroring) prepareGuard(ctx context.Context) (guard *change, site video.Site, err error) {
	if m.Now().Sub(m.Ticket.IssuedAt) > MirrorTicketLifetime || m.Ticket.Incarnation != getHistory(ctx).incarnation {
		return nil, site, ErrTicketExpired
	}
	hasRole, err := m.shard.requireSite(ctx, func(state SiteState) error {
		if site = state.Site; state.Revision != m.Ticket.SiteRevision || state.IsStandby == m.IsMerge || state.NeedsMerge || state.IsStandby && state.PeerID == "" {
			return ErrSiteChanged
		}
		return nil
	})
	if err != nil {
		return nil, site, err
	}
	key, stored := schema.FormatVersionKey(schema.UploadPrefix, video.Reference{ID: m.id}), mirrorGuard{}
	revision, err := m.shard.ReadValue(ctx, key, &stored)
	guard = &change{conditions: []clientv3.Cmp{hasRole, kv.HasRevision(key, revision)}}
	position := [3]uint64{uint64(m.Ticket.SiteRevision), m.Source.Incarnation, uint64(m.Source.Revision)}
	if order := slices.Compare(position[:], stored.Position[:]); stored.IsMerged && stored.Position[0] == position[0] {
		err, m.result.Conflicts = cmp.Or(err, errMerged), stored.Conflicts
	} else if order < 0 {
		err = cmp.Or(err, errSuperseded)
	} else if order > 0 || m.isMerged {
		guard.operations = []clientv3.Op{clientv3.OpPut(key, schema.EncodeValue(mirrorGuard{UploadAborted, m.Now().Add(intentRetention), position, m.isMerged, m.result.Conflicts}))}
	}
	return guard, site, err
}

// addGuard returns nil if neither next, which may be nil, nor guard has an effect. It logs a conflict, whose response may be lost.
func (m *mirroring) addGuard(ctx context.Context, next, guard *change) *change {
	if next == nil && len(guard.operations) == 0 {
		return nil
	} else if next == nil {
		next = guard
	} else {
		if next.addChange(guard); m.divergence != nil {
			next.addChange(m.divergence.prepareWrite())
		}
		m.result.IsChanged = true
	}
	if len(m.result.Conflicts) > 0 && (next != guard || m.isMerged) {
		next.changes = append(next.changes, videostate.NewChange(m.id, videostate.OperationConflict, nil, getActor(ctx), m.Now()))
	}
	return next
}

// prepareVersionStep also reports whether no further step follows.
func (m *mirroring) prepareVersionStep(ctx context.Context) (next *change, isLast bool, err error) {
	guard, site, err := m.prepareGuard(ctx)
	if err != nil {
		return nil, false, err
	}
	state, err := m.shard.readAllVersions(ctx, m.id)
	if err != nil {
		return nil, false, err
	}
	m.state, m.action = state, videostate.Mirror{Copy: m.Copy, Unreadable: m.Unreadable, RetainFor: m.RetainFor, MayLackDeletes: m.MayLackDeletes}
	if m.action.Source, err = m.resolveTarget(ctx, site); err != nil {
		return nil, false, err
	}
	if !m.IsMerge && m.Source.Current == nil && state.Current != nil {
		applied, _, err := m.shard.readMirroredOrders(ctx, m.id)
		if m.action.AppliedDeletionOrder = applied.Deletion; err != nil {
			return nil, false, err
		}
	}
	m.purged, m.expired = nil, state.ListSuperseded()
	for _, record := range state.ListPurged(m.action.Source) {
		if m.action.Source.HasRemovedEarly(record.Version) {
			m.purged = append(m.purged, record)
		} else {
			m.expired = append(m.expired, record)
		}
	}
	if len(m.purged)+len(m.expired) > 0 { // An undelete would serve them again.
		return m.addGuard(ctx, &change{}, guard), false, nil
	}
	m.addConflicts(m.action.FindConflict(&state.State))
	applied, err := state.prepareCommand(m.newCommand(ctx, m.action, video.Precondition{}))
	if err != nil || applied.change == nil {
		return m.addGuard(ctx, nil, guard), true, err
	}
	switch next = applied.change; {
	case m.Copy != nil && !state.HasVersion(m.Copy.Version) && applied.HasVersion(m.Copy.Version):
		err = m.addCopy(ctx, next, state)
	case applied.Current != nil:
		patterns, listErr := m.ListPatternMarkers(ctx, applied.Current.Reference())
		next.markers.Markers, err = append(patterns, next.markers.Markers...), cmp.Or(listErr, m.shard.addMarkerRepair(ctx, next, applied.Current.Reference()))
	}
	if err != nil {
		return nil, false, err
	}
	// A first copy, which is the most frequent step, then needs no further read.
	if isLast = !m.IsMerge && len(state.records) == 0 && applied.Current != nil; isLast {
		m.state = &storedState{State: applied.State}
	}
	return m.addGuard(ctx, next, guard), isLast, nil
}

// addCopy extends next by the commit of the upload. A first version gets public files only together with the deny list.
func (m *mirroring) addCopy(ctx context.Context, next *change, state *storedState) error {
	reference := m.Copy.Reference()
	if version := m.action.Source.FindVersion(reference.Version); version != nil && len(version.Patterns) > 0 && (state.Current != nil || len(m.action.Source.DenyList.Entries) == 0) {
		next.operations = append(next.operations, putInitialPatterns(m.Copy, version.Patterns)...)
		next.markers.Markers = append(next.markers.Markers, newPatternMarkers(reference, version.Patterns, patternOrder{Order: 1})...)
	} else {
		next.markers.OmitsWitnesses = state.Current == nil && state.GetLastOrder() == 0
	}
	_, err := m.prepareIntent(ctx, reference, func(_ context.Context, intent *UploadIntent) (*change, error) {
		if err := intent.checkPending(); err != nil {
			return nil, err
		}
		next.operations = append(next.operations, intent.finish(reference, UploadCommitted, m.Copy.Homes[:], m.Now()).operations...)
		return next, nil
	})
	return err
}

// prepareRestrictionsOfAbsentVideo keeps an undelete or the next upload from publishing what the source has hidden or
// withdrawn. It removes no entry of the deny list, because the patterns of the trash cannot be edited.
func (m *mirroring) prepareRestrictionsOfAbsentVideo(ctx context.Context) (*change, error) {
	if len(m.Source.DenyList.Entries) == 0 && m.Source.GetAvailability().IsZero() {
		return nil, nil
	}
	guard, site, err := m.prepareGuard(ctx)
	if err != nil {
		return nil, err
	}
	state, err := m.shard.readAllVersions(ctx, m.id)
	if err != nil || state.Current != nil {
		return nil, err
	}
	target, err := m.resolveTarget(ctx, site)
	if err != nil {
		return nil, err
	}
	next, err := m.prepareDenyListStep(ctx, state, new(target.GetTrashRestrictions()), m.RetainFor)
	if err == nil && next == nil && target.Current != nil && !m.IsMerge {
		next, err = m.prepareUncopiedAvailability(ctx, state, target.Current.Availability)
	}
	if err != nil || next == nil {
		return nil, err
	}
	return m.addGuard(ctx, next, guard), nil
}

// prepareUncopiedAvailability returns nil if an upload would inherit availability. The value expires before the record of any later delete.
func (m *mirroring) prepareUncopiedAvailability(ctx context.Context, state *storedState, availability video.Availability) (*change, error) {
	return m.prepareDenyListEdit(ctx, state, func(list *video.DenyList) (bool, videostate.Operation) {
		previous := list.Uncopied.GetAvailability(m.Now(), state.GetLastOrder())
		list.Uncopied.DeletionOrder = state.GetLastOrder()
		list.Uncopied.Held = video.HeldAvailability{Availability: availability, ExpiresAt: m.Now().Add(MaxMirrorGap)}
		return !previous.Equal(availability), ""
	})
}

// prepareRestoredTakedowns copies what a restore remembers, with the local order of its delete.
func (m *mirroring) prepareRestoredTakedowns(ctx context.Context) (*change, error) {
	guard, _, err := m.prepareGuard(ctx)
	if err != nil {
		return nil, err
	}
	state, err := m.shard.readState(ctx, m.id)
	if err != nil {
		return nil, err
	}
	source := m.Source.DenyList.Restored
	restored := video.RestoredTakedowns{State: source.State}
	if m.Source.Current == nil { // The restore's confirmation of its delete has no entry in the change log.
		restored.State.IsDeletePending = false
		if state.Current == nil && source.CoversDelete(m.Source.DeletionOrder, m.Source.Deletion) {
			restored.TrashOrder = state.GetLastOrder()
		}
	}
	next, err := m.prepareDenyListEdit(ctx, state, func(list *video.DenyList) (isChanged bool, _ videostate.Operation) {
		isChanged, list.Restored = list.Restored != restored, restored
		return isChanged, ""
	})
	if err != nil || next == nil {
		return nil, err
	}
	return m.addGuard(ctx, next, guard), nil
}
