package recovery

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"time"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/metadata/catalog"
	"github.com/sovira/vodstore/internal/model/cluster"
)

// WriteKind is the kind of a LostWrite.
type WriteKind string

// The kinds of writes. Those of one video are applied in this order.
const (
	// WriteHide hides files in all versions, and WriteRestriction shortens the list of one version's public files.
	WriteHide        WriteKind = "hide"
	WriteRestriction WriteKind = "restriction"
	WriteDelete      WriteKind = "delete"
	// WriteAvailability restricts the availability. A lost extension is not listed.
	WriteAvailability WriteKind = "availability"
	WriteRollback     WriteKind = "rollback"
	WriteUpload       WriteKind = "upload"
	WritePurge        WriteKind = "purge"
)

// LostWrite is in the markers of retired nodes, but not in the catalog. The client may or may not have received its acknowledgement.
type LostWrite struct {
	Kind WriteKind
	// Reference has the version that the write creates, changes or removes, or none for a hide.
	video.Reference
	// WrittenAt is zero for a hide or a restriction.
	WrittenAt time.Time
	// IsCurrent means that the version becomes the current one, or that the write removes the current one.
	IsCurrent bool
	// FragmentCount is the number of an upload's fragments on the nodes that answer. It needs 8.
	FragmentCount int
	// Patterns select the files that a hide hides, that stay public after a restriction, or that were public in an upload and are not published.
	Patterns []string

	record           *video.Record
	previousPatterns []string
	deletionOrder    uint64
	trashRetention   time.Duration
}

// IsTakedown reports whether the write removes content.
func (w *LostWrite) IsTakedown() bool { return w.Kind != WriteUpload && w.Kind != WriteRollback }

// Salvage compares the markers of the retired nodes that have returned with the catalog.
type Salvage struct {
	// NodeNames are those whose markers were read.
	NodeNames []string
	// Writes are sorted by video ID.
	Writes []LostWrite

	catalog *catalog.Catalog
	pass    *rebuildPass
	// evidence has only the videos of Writes.
	evidence evidenceSet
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
	// The markers that an earlier rebuild has discarded are of writes that had failed.
	pass.coverage.discardedLogs = slices.DeleteFunc(rebuild.DiscardedLogs, func(log cluster.DiscardedLog) bool {
		return log.Incarnation == rebuild.Incarnation && slices.Contains(rebuild.LostNodes, log.FirstNode)
	})
	salvage := &Salvage{catalog: store, pass: pass, evidence: evidenceSet{}}
	for _, source := range sources {
		salvage.NodeNames = append(salvage.NodeNames, source.Name)
	}
	for partition, count := 0, countPartitions(pass.surveys, 1); partition < count; partition++ {
		if err := salvage.addPartition(ctx, partition, count); err != nil {
			return nil, err
		}
	}
	slices.SortStableFunc(salvage.Writes, func(a, b LostWrite) int { return cmp.Compare(a.ID, b.ID) })
	return salvage, nil
}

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
	if err != nil {
		return err
	}
	var writes []LostWrite
	var uploads []video.Reference
	for _, state := range states {
		for _, write := range s.listVideoWrites(ctx, state, evidence[state.ID]) {
			if writes = append(writes, write); write.Kind == WriteUpload {
				uploads = append(uploads, write.Reference)
			}
		}
	}
	isUnknown, err := s.catalog.SelectUnknownVersions(ctx, uploads)
	for _, write := range writes {
		if write.Kind != WriteUpload || isUnknown[write.Version] {
			s.Writes, s.evidence[write.ID] = append(s.Writes, write), evidence[write.ID]
		}
	}
	return err
}

// listVideoWrites omits the writes that a later one has superseded, in the catalog or in the markers.
func (s *Salvage) listVideoWrites(ctx context.Context, state *catalog.VideoState, evidence *videoEvidence) (writes []LostWrite) {
	planner := s.pass.newReadOnlyPlanner(ctx)
	state.Takedown = nil // The last rebuild has applied it.
	versions, newest := planner.mergeVersions(state, evidence)
	slices.SortFunc(versions, func(a, b *mergedVersion) int { return cmp.Compare(b.order, a.order) })
	current := state.GetCurrent()
	var hides []LostWrite
	if patterns := listLostHides(state, evidence); len(patterns) > 0 {
		hides = append(hides, LostWrite{Kind: WriteHide, Reference: video.Reference{ID: state.ID}, Patterns: patterns})
	}
	for _, merged := range versions {
		if merged.stored != nil && !merged.isRemoved {
			if patterns := restrictToMarkedPatterns(merged); !slices.Equal(patterns, merged.stored.Patterns) {
				hides = append(hides, LostWrite{
					Kind: WriteRestriction, Reference: merged.stored.Reference(), IsCurrent: merged.stored == current, Patterns: patterns, previousPatterns: merged.stored.Patterns,
				})
			}
		}
		write := LostWrite{Reference: video.Reference{ID: state.ID, Version: merged.version}, IsCurrent: merged == newest, record: merged.getRecord()}
		order := merged.order
		switch {
		case merged.stored != nil && merged.isRemoved:
			write.Kind, write.IsCurrent, order = WritePurge, merged.stored == current, cmp.Or(merged.removalOrder, evidence.deletionOrder, order)
			if write.IsCurrent && (merged.mayBeDeleted || merged == newest || newest == nil) {
				write.Kind, write.deletionOrder = WriteDelete, max(evidence.deletionOrder, merged.order)
			}
		case merged.stored != nil && merged.stored == current && merged.isTrashed:
			write.Kind, write.IsCurrent, order = WriteDelete, true, evidence.trashOrder
			write.deletionOrder, write.trashRetention = order, catalog.RecoveredRetention
		case merged.stored != nil && merged.stored == current && merged == newest && merged.getLatestRecord().Availability.Restricts(current.Availability):
			write.Kind, write.record = WriteAvailability, merged.getLatestRecord()
		case merged.stored != nil && merged == newest && current != nil && merged.stored != current:
			write.Kind = WriteRollback
		case merged.stored == nil && merged.record != nil && !merged.isRemoved && !merged.mayBeDeleted && !merged.isTrashed && len(merged.copies) > 0:
			write.Kind = WriteUpload
			write.record, write.FragmentCount = locateFragments(planner, merged)
			if merged.patternChange != nil {
				write.Patterns = merged.patternChange.Patterns
			}
			if current != nil {
				write.record.Generation = max(write.record.Generation, getRaisedOrder(merged, versions, current.FirstCreatedAt))
			}
		default:
			continue
		}
		write.WrittenAt = time.Unix(0, int64(order)).UTC()
		writes = append(writes, write)
	}
	kinds := []WriteKind{WriteDelete, WriteAvailability, WriteRollback, WriteUpload, WritePurge}
	slices.SortStableFunc(writes, func(a, b LostWrite) int { return slices.Index(kinds, a.Kind) - slices.Index(kinds, b.Kind) })
	if len(writes) > 0 && writes[0].Kind == WriteDelete { // Without the trash, it removes the retained versions too.
		trashRetention := writes[0].trashRetention
		writes = slices.DeleteFunc(writes, func(write LostWrite) bool {
			return write.Kind == WritePurge && trashRetention == 0 || write.Kind == WriteRollback
		})
	}
	return append(hides, writes...)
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

// ApplyWrites makes new writes of those of one video's Writes that isSelected accepts, and returns the ones that it has applied.
// It compares the markers with the catalog again, and so omits each write that a client has superseded since the listing.
func (s *Salvage) ApplyWrites(ctx context.Context, id string, isSelected func(*LostWrite) bool) (applied []LostWrite, err error) {
	state, err := s.catalog.GetVideoState(ctx, id)
	if err != nil {
		return nil, err
	}
	evidence := s.evidence[id]
	if len(evidence.notices) > 0 || evidence.takedownOrder > 0 { // The gateways have a purge hook.
		s.catalog.EnablePurgeNotices(catalog.PurgeDelay)
	}
	var isUnchanged video.Precondition
	if current := state.GetCurrent(); current != nil {
		isUnchanged.IfMatch = current.GetPublicVersion().FormatEntityTag()
	}
	for _, write := range s.listVideoWrites(ctx, state, evidence) {
		if !isSelected(&write) {
			continue
		} else if err := s.applyWrite(ctx, &write, isUnchanged); err != nil {
			return applied, fmt.Errorf("apply the %s: %w", write.Kind, err)
		}
		applied = append(applied, write)
	}
	return applied, nil
}

func (s *Salvage) applyWrite(ctx context.Context, write *LostWrite, isUnchanged video.Precondition) (err error) {
	switch write.Kind {
	case WriteHide:
		return s.catalog.HideDuringRebuild(ctx, write.ID, write.Patterns)
	case WriteRestriction:
		return s.restrictPatterns(ctx, write)
	case WriteDelete:
		return s.catalog.SalvageDelete(ctx, write.ID, isUnchanged, write.deletionOrder, write.trashRetention)
	case WriteAvailability:
		_, err = s.catalog.EditAvailability(ctx, write.ID, isUnchanged, func(availability *video.Availability) error {
			*availability = write.record.Availability
			return nil
		})
	case WriteRollback:
		_, _, err = s.catalog.RollBack(ctx, write.Reference, isUnchanged, catalog.RecoveredRetention)
	case WritePurge:
		_, err = s.catalog.PurgeRetainedVersions(ctx, write.ID, new(write.record.GetPublicVersion()), video.Precondition{})
		if errors.Is(err, catalog.ErrVersionCurrent) {
			return fmt.Errorf("%w: select the video's ID, so that the upload or rollback which replaced it is applied too, or delete the video", err)
		}
	case WriteUpload:
		if write.FragmentCount < video.DataFragments {
			return fmt.Errorf("version %s: %d fragments are available, expected at least %d", write.Version, write.FragmentCount, video.DataFragments)
		}
		return s.catalog.SalvageVersion(ctx, *write.record, write.IsCurrent)
	}
	return err
}
