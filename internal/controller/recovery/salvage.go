package recovery

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"net/http"
	"slices"
	"sort"
	"time"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/metadata/catalog"
	"github.com/sovira/vodstore/internal/metadata/schema"
	"github.com/sovira/vodstore/internal/metadata/videostate"
	"github.com/sovira/vodstore/internal/model/cluster"
)

// WriteKind is the kind of a LostWrite.
type WriteKind string

// The kinds of writes. Those of one video are applied in this order, apart from the purge of a replaced version.
const (
	// WriteHide hides files in all versions, and WriteRestriction shortens the list of one version's public files.
	WriteHide        WriteKind = "hide"
	WriteRestriction WriteKind = "restriction"
	WriteDelete      WriteKind = "delete"
	// WriteAvailability restricts the availability. A lost extension is not listed.
	WriteAvailability WriteKind = "availability"
	WriteUndelete     WriteKind = "undelete"
	WriteRollback     WriteKind = "rollback"
	WriteUpload       WriteKind = "upload"
	WritePurge        WriteKind = "purge"
	// WritePromotion and WriteDemotion change the role of the site. Only an operator can repeat them, who knows the role of the other site.
	WritePromotion WriteKind = "promotion"
	WriteDemotion  WriteKind = "demotion"
)

// LostWrite is in the markers of retired nodes, but not in the catalog. The client may or may not have received its acknowledgement.
type LostWrite struct {
	Kind WriteKind
	// Reference has the version that the write creates, changes or removes, or none for one that applies to all.
	video.Reference
	// WrittenAt is zero for a hide or a restriction.
	WrittenAt time.Time
	// IsCurrent means that the version becomes the current one, or that the write removes the current one. Any other rollback
	// makes its version the last replaced one.
	IsCurrent bool
	// IsTrashed means that a delete has followed an upload.
	IsTrashed bool
	// FragmentCount is the number of an upload's fragments on the nodes that answer. It needs 8.
	FragmentCount int
	// Patterns select the files that a hide hides, that stay public after a restriction, or that were public in an upload and are not published.
	Patterns []string

	record           *video.Record
	previousPatterns []string
	erasureOrder     uint64
	// successor outlasts the removal of the current version or of an entry of the trash, and takes its role first.
	successor *video.Record
	// restrictions are those of a change of the availability, or of a delete that does not erase the current version.
	restrictions videostate.Restrictions
}

// IsTakedown reports whether the write removes content.
func (w *LostWrite) IsTakedown() bool {
	return !slices.Contains([]WriteKind{WriteUpload, WriteRollback, WriteUndelete, WritePromotion, WriteDemotion}, w.Kind)
}

// Salvage compares the markers of the retired nodes that have returned with the catalog.
type Salvage struct {
	// NodeNames are those whose markers were read.
	NodeNames []string
	// Writes are sorted by video ID. Those of S3 come last, because the keys of a commit need its version.
	Writes []LostWrite

	catalog   *catalog.Catalog
	client    *http.Client
	pass      *rebuildPass
	rebuiltAt time.Time
	// evidence and histories have only the videos that may have Writes.
	evidence  evidenceSet
	histories map[string]commitHistory
	// isUndeletedLater has the videos that a client has undeleted since the rebuild, if they have a lost delete.
	isUndeletedLater map[string]bool
	// deletedKeysErr means that an S3 delete may have superseded any write that publishes a video.
	deletedKeysErr error
}

// ListLostWrites reads the retired nodes that are registered, and those that the last rebuild could read only in part and that were declared lost.
func ListLostWrites(ctx context.Context, store *catalog.Catalog, client *http.Client) (*Salvage, error) {
	rebuild, rebuildErr := store.GetRebuildState(ctx)
	retired, retiredErr := store.ListRetiredNodes(ctx)
	registered, err := store.ListNodes(ctx)
	if err := cmp.Or(rebuildErr, retiredErr, err, store.CheckComplete(ctx)); err != nil {
		return nil, err
	}
	sources := slices.DeleteFunc(slices.Clone(registered), func(node cluster.Node) bool {
		return !retired.Contains(node.ID) && !slices.Contains(rebuild.LostNodes, node.ID)
	})
	pass, err := surveyNodes(ctx, client, registered, sources)
	if err != nil {
		return nil, fmt.Errorf("start the retired storage nodes, or drain and remove them: %w", err)
	}
	allDiscardedLogs := slices.Clone(rebuild.DiscardedLogs)
	// The markers that an earlier rebuild has discarded are of writes that had failed.
	pass.coverage.discardedLogs = slices.DeleteFunc(rebuild.DiscardedLogs, func(log cluster.DiscardedLog) bool {
		return log.Incarnation == rebuild.Incarnation && slices.Contains(rebuild.LostNodes, log.FirstNode)
	})
	salvage := &Salvage{catalog: store, client: client, pass: pass, rebuiltAt: rebuild.CompletedAt, evidence: evidenceSet{}}
	for _, source := range sources {
		salvage.NodeNames = append(salvage.NodeNames, source.Name)
	}
	for partition, count := 0, countPartitions(pass.surveys, 1); partition < count; partition++ {
		if err := salvage.addPartition(ctx, partition, count); err != nil {
			return nil, err
		}
	}
	ids := slices.Sorted(maps.Keys(salvage.evidence))
	if len(ids) == 0 {
		return salvage, nil
	}
	// Without a node's markers, the salvage may only repeat a restriction or leave an upload retained.
	members, _ := surveyNodes(ctx, client, registered, slices.DeleteFunc(slices.Clone(registered), func(node cluster.Node) bool { return pass.surveys[node.ID] != nil }))
	members.coverage.discardedLogs = allDiscardedLogs
	listed, _ := members.readMarkers(ctx, ids)
	if salvage.histories, err = listed.listCommits(); err != nil {
		return nil, err
	} else if salvage.Writes, err = salvage.listWrites(ctx, ids); err != nil {
		return nil, err
	}
	slices.SortStableFunc(salvage.Writes, func(a, b LostWrite) int { return cmp.Compare(a.ID, b.ID) })
	packCount := sort.Search(len(salvage.Writes), func(index int) bool { return !video.IsStagingID(salvage.Writes[index].ID) })
	salvage.Writes = slices.Concat(salvage.Writes[packCount:], salvage.Writes[:packCount])
	return salvage, nil
}

// addPartition keeps the evidence of the videos that may have lost writes.
func (s *Salvage) addPartition(ctx context.Context, partition, partitionCount int) error {
	listed := make(partitionMarkers, 1)
	if err := joinFailures(s.pass.listPartition(ctx, listed, partition, partitionCount)); err != nil {
		return err
	}
	evidence, err := listed[0].mergeMarkers()
	if err != nil {
		return err
	}
	states, err := s.catalog.GetVideoStates(ctx, slices.Collect(maps.Keys(evidence)))
	for _, state := range states {
		if marked := evidence[state.ID]; len(s.listVideoWrites(ctx, state, marked)) > 0 || mayHaveLostRollback(state, marked) {
			s.evidence[state.ID] = marked
		}
	}
	return err
}

func (s *Salvage) listWrites(ctx context.Context, ids []string) (writes []LostWrite, err error) {
	states, err := s.catalog.GetVideoStates(ctx, ids)
	if err != nil {
		return nil, err
	}
	for _, state := range states {
		if err := s.findLaterUndelete(ctx, state); err != nil {
			return nil, err
		}
	}
	if writes, err = s.listWritesOfStates(ctx, states); err != nil {
		return nil, err
	}
	entries, err := s.listDeletedEntries(ctx, writes)
	if s.deletedKeysErr = err; len(entries) == 0 {
		return writes, nil
	}
	for _, state := range states {
		s.addEntryDelete(ctx, state, s.evidence[state.ID], entries)
	}
	return s.listWritesOfStates(ctx, states)
}

func (s *Salvage) listWritesOfStates(ctx context.Context, states []*catalog.VideoState) (writes []LostWrite, err error) {
	var uploads []video.Reference
	for _, state := range states {
		for _, write := range s.listVideoWrites(ctx, state, s.evidence[state.ID]) {
			if writes = append(writes, write); write.Kind == WriteUpload {
				uploads = append(uploads, write.Reference)
			}
		}
	}
	isUnknown, err := s.catalog.SelectUnknownVersions(ctx, uploads)
	for _, upload := range uploads {
		if !isUnknown[upload.Version] {
			s.evidence[upload.ID].versions[upload.Version].copies = nil // No later listing has it.
		}
	}
	return slices.DeleteFunc(writes, func(write LostWrite) bool { return write.Kind == WriteUpload && !isUnknown[write.Version] }), err
}

// listVideoWrites omits the writes that a later one has superseded, in the catalog or in the markers.
func (s *Salvage) listVideoWrites(ctx context.Context, state *catalog.VideoState, evidence *videoEvidence) (writes []LostWrite) {
	planner := s.pass.newReadOnlyPlanner(ctx, s.catalog.Now())
	state.Takedown = nil // The last rebuild has applied it.
	if video.IsStagingID(state.ID) {
		return s.listPackWrites(planner, state, evidence)
	} else if evidence.denyList != nil && evidence.denyList.Site != nil {
		return listLostRoleChanges(state, evidence.denyList)
	}
	lost := newLostHistory(state, evidence, s.histories[state.ID], s.catalog.Now())
	if s.isUndeletedLater[state.ID] {
		lost.applyLaterUndelete(evidence)
	}
	versions, newest := planner.mergeVersions(lost.getStateWithoutRestrictions(), evidence)
	slices.SortFunc(versions, func(a, b *mergedVersion) int { return cmp.Compare(b.order, a.order) })
	current := state.GetCurrent()
	if patterns := listLostHides(state, evidence); len(patterns) > 0 {
		writes = append(writes, LostWrite{Kind: WriteHide, Reference: video.Reference{ID: state.ID}, Patterns: patterns})
	}
	isErased, hasTrashedUpload := false, false
	for _, merged := range versions {
		isCurrent := current != nil && merged.version == current.Version
		if merged.stored != nil && !merged.isRemoved {
			if patterns := restrictToMarkedPatterns(merged); !slices.Equal(patterns, merged.stored.Patterns) {
				writes = append(writes, LostWrite{
					Kind: WriteRestriction, Reference: merged.stored.Reference(), IsCurrent: isCurrent, Patterns: patterns, previousPatterns: merged.stored.Patterns,
				})
			}
		}
		write := LostWrite{Reference: video.Reference{ID: state.ID, Version: merged.version}, IsCurrent: merged == newest, record: merged.getRecord()}
		order := merged.order
		switch {
		case merged.stored != nil && merged.isRemoved:
			write.Kind, write.IsCurrent, order = WritePurge, isCurrent, cmp.Or(merged.removalOrder, evidence.deletionOrder, order)
			lost.planRemoval(&write, merged, versions, newest)
			isErased = isErased || write.Kind == WriteDelete
		case merged.stored != nil && merged == newest && current != nil && !isCurrent:
			write.Kind = WriteRollback
		case merged.isLostUpload():
			if write.IsTrashed = merged.isTrashed && lost.isDeleted(merged.record); write.IsTrashed && lost.hasExpiredTrash() {
				continue
			}
			write.Kind, hasTrashedUpload = WriteUpload, hasTrashedUpload || write.IsTrashed
			write.record, write.FragmentCount = locateFragments(planner, merged)
			if merged.patternChange != nil {
				write.Patterns = merged.patternChange.Patterns
			}
			if current != nil && write.IsCurrent { // The lost restrictions have been applied, which may have raised the current order.
				write.record.Generation, write.record.Availability = max(write.record.Generation, current.GetCommitOrder()+1), current.Availability
			} else if write.IsCurrent && !write.IsTrashed { // So may a lost delete have raised that of the trash.
				write.record.Generation = max(write.record.Generation, state.GetLastOrder()+1)
			} else if current != nil && !write.IsTrashed {
				write.record.Generation = max(write.record.Generation, getRaisedOrder(merged, versions, current.FirstCreatedAt))
			}
		default:
			continue
		}
		write.WrittenAt = schema.DecodeTime(order)
		writes = append(writes, write)
	}
	if isErased { // It removes the retained versions too, or the next listing has their purges.
		writes = slices.DeleteFunc(writes, func(write LostWrite) bool { return write.Kind == WritePurge || write.Kind == WriteRollback })
	} else {
		writes = append(writes, lost.listWrites(hasTrashedUpload)...)
		writes = append(writes, lost.listSupersededRollbacks(versions, newest)...)
	}
	slices.SortStableFunc(writes, func(a, b LostWrite) int { return a.getRank() - b.getRank() })
	return delayDelete(writes, current)
}

// listLostRoleChanges takes the state of the ID that stores the site's role. Any change of the role since the rebuild supersedes marked.
func listLostRoleChanges(state *catalog.VideoState, marked *video.DenyList) []LostWrite {
	isStandby := state.DenyList != nil && state.DenyList.Site != nil && state.DenyList.Site.IsStandby
	if video.SelectLaterDenyList(state.DenyList, marked) != marked || marked.Site.IsStandby == isStandby {
		return nil
	}
	write := LostWrite{Kind: WriteDemotion, Reference: video.Reference{ID: state.ID}, WrittenAt: schema.DecodeTime(marked.ChangeOrder)}
	if isStandby {
		write.Kind = WritePromotion
	}
	return []LostWrite{write}
}

// delayDelete moves a delete behind the upload that has followed it, if current has changed since. The delete would get the order of that change, and cover the upload.
func delayDelete(writes []LostWrite, current *catalog.VersionState) []LostWrite {
	deleteIndex := slices.IndexFunc(writes, func(write LostWrite) bool {
		return write.Kind == WriteDelete && write.IsCurrent && write.erasureOrder == 0 && write.successor == nil
	})
	uploadIndex := slices.IndexFunc(writes, func(write LostWrite) bool { return write.Kind == WriteUpload && write.IsCurrent && !write.IsTrashed })
	if deleteIndex < 0 || uploadIndex < 0 || current.GetCommitOrder() < schema.EncodeTime(writes[uploadIndex].WrittenAt) || writes[uploadIndex].FragmentCount < video.DataFragments {
		return writes
	}
	return slices.Concat(writes[:deleteIndex], writes[deleteIndex+1:uploadIndex+1], writes[deleteIndex:deleteIndex+1], writes[uploadIndex+1:])
}

// getRank puts the purge of a replaced version before the delete that would move it to the trash.
func (w *LostWrite) getRank() int {
	if w.Kind == WriteHide || w.Kind == WriteRestriction {
		return -1
	} else if w.Kind == WritePurge && !w.IsCurrent && w.record.Deletion.IsZero() {
		return 0
	} else if w.Kind == WriteRollback && !w.IsCurrent { // It needs the order of the upload that has superseded it.
		return math.MaxInt8
	}
	return 1 + slices.Index([]WriteKind{WriteDelete, WriteAvailability, WriteUndelete, WriteRollback, WriteUpload, WritePurge}, w.Kind)
}

// locateFragments returns the record of a version that the catalog lacks, and the number of its homes that have their file.
func locateFragments(planner *videoPlanner, merged *mergedVersion) (record *video.Record, presentCount int) {
	record = new(*merged.record)
	record.Homes, _ = planner.recoverHomes(&video.Placement{Record: *record}, merged.versionEvidence, false)
	record.Generation, record.ExpiresAt = max(record.Generation, merged.order)+1, time.Time{}
	for _, home := range record.Homes {
		if merged.findCopy(home) >= 0 || planner.checkPresence(merged.version, home) == copyPresent {
			presentCount++
		}
	}
	return record, presentCount
}

// ApplyWrites makes new writes of those of one video's Writes that isSelected accepts, and returns the ones that it has applied. A write that
// publishes content also selects the video's takedowns. Before each it compares the markers with the catalog again, and so omits what a client has superseded.
func (s *Salvage) ApplyWrites(ctx context.Context, id string, isSelected func(*LostWrite) bool) (applied []LostWrite, err error) {
	if video.IsStagingID(id) {
		return s.applyPackWrites(ctx, id, isSelected)
	}
	evidence := s.evidence[id]
	if len(evidence.notices) > 0 || evidence.takedownOrder > 0 { // The gateways have a purge hook.
		s.catalog.EnablePurgeNotices(catalog.PurgeDelay)
	}
	for {
		state, err := s.catalog.GetVideoState(ctx, id)
		if err == nil {
			err = s.findLaterUndelete(ctx, state)
		}
		if err != nil {
			return applied, err
		}
		writes := slices.DeleteFunc(s.listVideoWrites(ctx, state, evidence), func(write LostWrite) bool { return slices.ContainsFunc(applied, write.isSame) })
		isPublishing := slices.ContainsFunc(writes, func(write LostWrite) bool { return !write.IsTakedown() && isSelected(&write) })
		index := slices.IndexFunc(writes, func(write LostWrite) bool {
			return isSelected(&write) || isPublishing && (write.Kind == WriteDelete || write.Kind == WriteAvailability)
		})
		if index < 0 {
			return applied, nil
		} else if err := s.applyWrite(ctx, &writes[index], state); err != nil {
			return applied, fmt.Errorf("apply the %s: %w", writes[index].Kind, err)
		}
		applied = append(applied, writes[index])
	}
}

func (w *LostWrite) newFragmentCountError() error {
	return fmt.Errorf("version %s: %d fragments are available, expected at least %d", w.Version, w.FragmentCount, video.DataFragments)
}

func (w *LostWrite) isSame(other LostWrite) bool {
	return w.Kind == other.Kind && w.Version == other.Version && w.WrittenAt.Equal(other.WrittenAt)
}

func (s *Salvage) applyWrite(ctx context.Context, write *LostWrite, state *catalog.VideoState) (err error) {
	var isUnchanged video.Precondition
	if current := state.GetCurrent(); current != nil {
		isUnchanged.IfMatch = current.GetPublicVersion().FormatEntityTag()
	}
	if s.deletedKeysErr != nil && (write.Kind == WriteUpload || write.Kind == WriteUndelete) {
		return s.deletedKeysErr
	}
	switch write.Kind {
	case WritePromotion:
		return errors.New("run vodstore site promote, unless the other site is to stay the primary")
	case WriteDemotion:
		return errors.New("run vodstore site demote, unless this site is to stay the primary")
	case WriteHide:
		return s.catalog.HideDuringRebuild(ctx, write.ID, write.Patterns)
	case WriteRestriction:
		return s.restrictPatterns(ctx, write)
	case WriteDelete, WriteAvailability:
		if write.successor != nil { // The next listing purges only the erased versions.
			_, _, err = s.catalog.RollBack(ctx, write.successor.Reference(), isUnchanged, s.catalog.GetRecoveredRetention())
		} else if write.erasureOrder > 0 {
			return s.catalog.SalvageErasure(ctx, write.ID, isUnchanged, write.erasureOrder)
		} else if _, err = s.catalog.ApplyRestrictions(ctx, write.ID, write.restrictions, s.catalog.GetRecoveredRetention()); err == nil {
			err = s.recordOwnCommit(ctx, state)
		}
	case WriteUndelete:
		if _, err = s.catalog.UndeleteVideo(ctx, write.ID, new(write.record.GetPublicVersion())); err == nil {
			err = s.recordOwnCommit(ctx, state)
		}
	case WriteRollback:
		if !write.IsCurrent {
			return s.catalog.ReorderReplacedVersion(ctx, write.Reference, schema.EncodeTime(write.WrittenAt))
		}
		_, _, err = s.catalog.RollBack(ctx, write.Reference, isUnchanged, s.catalog.GetRecoveredRetention())
	case WritePurge:
		return s.purgeVersion(ctx, write)
	case WriteUpload:
		if write.FragmentCount < video.DataFragments {
			return write.newFragmentCountError()
		}
		return s.catalog.SalvageVersion(ctx, *write.record, write.IsCurrent)
	}
	return err
}

// recordOwnCommit keeps the salvage's change of the current version from superseding the lost writes that follow it.
func (s *Salvage) recordOwnCommit(ctx context.Context, previous *catalog.VideoState) error {
	state, err := s.catalog.GetVideoState(ctx, previous.ID)
	if err != nil {
		return err
	}
	if before, current := previous.GetCurrent(), state.GetCurrent(); current != nil && (before == nil || before.Version == current.Version && video.IsLaterCommit(current.GetCommitOrder(), before.GetCommitOrder())) {
		setEntry(&s.histories, state.ID, append(s.histories[state.ID], knownCommit{Record: &current.Record, keepsVersion: true}))
	}
	return nil
}
