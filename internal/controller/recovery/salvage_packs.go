package recovery

import (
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
	} else if err := s.replayPacks(ctx, request); err != nil {
		return nil, errors.Join(failures, err)
	}
	for _, write := range applied {
		if write.Kind == WriteUpload {
			failures = errors.Join(failures, s.catalog.RetireUnknownVersion(ctx, write.Reference, s.evidence[id].versions[write.Version].listCopies(), write.record.GetCommitOrder()))
		}
	}
	return applied, failures
}

// replayPacks tries the gateways in turn.
func (s *Salvage) replayPacks(ctx context.Context, request *control.LostPacks) error {
	const timeoutPerPack = time.Minute
	nodes, failures := s.catalog.ListNodes(ctx)
	for _, node := range nodes {
		if node.Role != cluster.RoleGateway {
			continue
		}
		callContext, cancel := context.WithTimeout(ctx, timeoutPerPack*time.Duration(1+len(request.Records)))
		_, err := control.ReplayPacks.Call(callContext, s.client, node.Address, request)
		if cancel(); err == nil {
			return nil
		}
		failures = errors.Join(failures, fmt.Errorf("%s: %w", node.Name, err))
	}
	return errors.Join(errors.New("no gateway has replayed the S3 writes"), failures)
}
