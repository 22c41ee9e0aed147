package recovery

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/metadata/catalog"
	"github.com/sovira/vodstore/internal/metadata/schema"
	"github.com/sovira/vodstore/internal/model/cluster"
	"github.com/sovira/vodstore/internal/rpc/control"
)

// listPackWrites is listVideoWrites for a log of S3 writes: its lost erasure, and an upload for each lost pack. It omits
// the purges of a lost compaction, because the catalog's checkpoints may need those packs.
func (s *Salvage) listPackWrites(planner *videoPlanner, state *catalog.VideoState, evidence *videoEvidence) (writes []LostWrite) {
	order := evidence.deletionOrder
	isCovered := func(stored *catalog.VersionState) bool {
		return schema.EncodeTime(stored.CreatedAt) <= order && stored.ObjectCount > 1 // A pack without bytes may outlast the objects.
	}
	if order > state.ErasureOrder && slices.ContainsFunc(state.Versions, isCovered) {
		writes = append(writes, LostWrite{Kind: WriteDelete, Reference: video.Reference{ID: state.ID}, WrittenAt: schema.DecodeTime(order), erasureOrder: order})
	}
	// A gateway erases a log that is empty, which after the rebuild says nothing about the lost keys.
	known := *state
	if schema.DecodeTime(state.ErasureOrder).After(s.rebuiltAt) {
		known.ErasureOrder = 0
	}
	versions, _ := planner.mergeVersions(&known, evidence)
	for _, merged := range versions {
		if merged.isLostUpload() {
			write := LostWrite{Kind: WriteUpload, Reference: merged.record.Reference(), WrittenAt: schema.DecodeTime(merged.order)}
			write.record, write.FragmentCount = locateFragments(planner, merged)
			writes = append(writes, write)
		}
	}
	slices.SortFunc(writes, func(a, b LostWrite) int { return a.WrittenAt.Compare(b.WrittenAt) })
	return writes
}

// applyPackWrites is ApplyWrites for a log. A gateway replays all its packs if one is selected, and they are then retired.
func (s *Salvage) applyPackWrites(ctx context.Context, id string, isSelected func(*LostWrite) bool) (applied []LostWrite, failures error) {
	state, err := s.catalog.GetVideoState(ctx, id)
	if err != nil {
		return nil, err
	}
	writes, request := s.listVideoWrites(ctx, state, s.evidence[id]), &control.LostPacks{ID: id}
	selectsPacks := slices.ContainsFunc(writes, func(write LostWrite) bool { return write.Kind == WriteUpload && isSelected(&write) })
	for _, write := range writes {
		switch {
		case !selectsPacks && !isSelected(&write):
		case write.Kind == WriteDelete:
			applied, request.ErasureOrder = append(applied, write), write.erasureOrder
		case write.FragmentCount < video.DataFragments:
			failures = errors.Join(failures, write.newFragmentCountError())
		default:
			applied, request.Records = append(applied, write), append(request.Records, catalog.NewRecordMarker(write.record))
		}
	}
	if len(applied) == 0 {
		return nil, failures
	} else if _, err := callGateway(ctx, s, control.ReplayPacks, request); err != nil {
		return nil, errors.Join(failures, errors.New("no gateway has replayed the S3 writes"), err)
	}
	for _, write := range applied {
		if write.Kind == WriteUpload {
			failures = errors.Join(failures, s.catalog.RetireUnknownVersion(ctx, write.Reference, s.evidence[id].versions[write.Version].listCopies(), write.record.GetCommitOrder()))
		}
	}
	return applied, failures
}

// callGateway tries the gateways in turn.
func callGateway[Response any](ctx context.Context, s *Salvage, procedure control.Procedure[control.LostPacks, Response], request *control.LostPacks) (*Response, error) {
	const timeoutPerPack = time.Minute
	nodes, failures := s.catalog.ListNodes(ctx)
	for _, node := range nodes {
		if node.Role != cluster.RoleGateway {
			continue
		}
		callContext, cancel := context.WithTimeout(ctx, timeoutPerPack*time.Duration(1+len(request.Records)))
		response, err := procedure.Call(callContext, s.client, node.Address, request)
		if cancel(); err == nil {
			return response, nil
		}
		failures = errors.Join(failures, fmt.Errorf("%s: %w", node.Name, err))
	}
	return nil, cmp.Or(failures, errors.New("no gateway is registered"))
}

// listDeletedEntries reads the logs that have lost packs, and those of the videos with a lost undelete. The catalog
// has no record of the S3 delete of a package that it lacks, because only the package's commit tells which key is its entry.
func (s *Salvage) listDeletedEntries(ctx context.Context, writes []LostWrite) (entries map[video.Version][]control.DeletedEntry, err error) {
	logs, err := s.catalog.ListStagingIDs(ctx, "", video.StagingPrefix, 1)
	if err != nil || len(logs) == 0 || !slices.ContainsFunc(writes, func(write LostWrite) bool { return !write.IsTakedown() && !video.IsStagingID(write.ID) }) {
		return nil, err
	}
	requests := map[string]*control.LostPacks{}
	for _, write := range writes {
		if !video.IsStagingID(write.ID) && write.Kind != WriteUndelete {
			continue
		} else if requests[write.ID] == nil {
			requests[write.ID] = &control.LostPacks{ID: write.ID}
		}
		if request := requests[write.ID]; write.Kind == WriteDelete {
			request.ErasureOrder = write.erasureOrder
		} else if write.FragmentCount >= video.DataFragments {
			request.Records = append(request.Records, catalog.NewRecordMarker(write.record))
		}
	}
	for _, request := range requests {
		response, err := callGateway(ctx, s, control.ListDeletedEntries, request)
		if err != nil {
			return nil, fmt.Errorf("read the S3 keys that clients have deleted since the rebuild: %w", err)
		}
		for _, entry := range response.Entries {
			setEntry(&entries, entry.Version, append(entries[entry.Version], entry))
		}
	}
	return entries, nil
}

// addEntryDelete adds to evidence the delete that an S3 client would have made, had the catalog had the lost write that made a package current.
func (s *Salvage) addEntryDelete(ctx context.Context, state *catalog.VideoState, evidence *videoEvidence, entries map[video.Version][]control.DeletedEntry) {
	lost := newLostHistory(state, evidence, s.histories[state.ID], s.catalog.Now())
	versions, _ := s.pass.newReadOnlyPlanner(ctx, s.catalog.Now()).mergeVersions(lost.getStateWithoutRestrictions(), evidence)
	for _, merged := range versions {
		isLost := merged.stored == nil || video.IsLaterCommit(merged.commitOrder, merged.stored.GetCommitOrder())
		for _, entry := range entries[merged.version] {
			order := uint64(entry.Position)
			isReplaced := slices.ContainsFunc(versions, func(other *mergedVersion) bool { return merged.order < other.order && other.order < order })
			if !isLost || isReplaced || merged.record == nil || merged.order <= lost.lastDeleteOrder || order < merged.order {
				continue
			}
			trashed := *merged.record
			trashed.Generation, trashed.ExpiresAt = order, s.catalog.Now().Add(s.catalog.GetRecoveredRetention())
			objectDelete := video.ObjectDelete{Key: entry.Key, PreviousOrder: lost.lastDeleteOrder, LogPosition: entry.Position}
			trashed.Deletion = video.Deletion{DeletedAt: schema.DecodeTime(order), Actor: video.Actor{ObjectDelete: objectDelete}}
			if evidence.trashOrder = trashed.GetMaxPlacementOrder(); merged.stored == nil { // The package's other keys stay readable.
				merged.record = &trashed
			}
			return
		}
	}
}
