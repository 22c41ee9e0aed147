package recovery

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/metadata/catalog"
	"github.com/sovira/vodstore/internal/rpc/control"
)

// The video IDs are partitioned so that the controller's memory and each response stay bounded.
const (
	markersPerPartition = 1_000_000
	markersPerResponse  = 10_000
)

// rebuildPass applies the markers of one set of nodes. It is idempotent, and safe beside clients' writes.
type rebuildPass struct {
	catalog                      *catalog.Catalog
	nodes                        nodeSet
	failures                     map[video.NodeID]error
	recoveredCount, deletedCount atomic.Int64
}

func newRebuildPass(store *catalog.Catalog, nodes nodeSet) *rebuildPass {
	return &rebuildPass{catalog: store, nodes: nodes, failures: map[video.NodeID]error{}}
}

func (p *rebuildPass) run(ctx context.Context, since time.Time) error {
	request := &control.ListMarkersRequest{Since: since}
	totalCount, maxCount := 0, 0
	maps.Copy(p.failures, callAllNodes(ctx, p.nodes, control.ListMarkers, request, func(_ video.NodeID, list *control.MarkerList) {
		totalCount, maxCount = totalCount+list.TotalCount, max(maxCount, list.TotalCount)
	}))
	request.PartitionCount = 1 + max(totalCount/markersPerPartition, maxCount/markersPerResponse)
	for ; request.Partition < request.PartitionCount; request.Partition++ {
		evidence := evidenceSet{}
		maps.Copy(p.failures, callAllNodes(ctx, p.nodes, control.ListMarkers, request, func(id video.NodeID, list *control.MarkerList) {
			for index, marker := range slices.Concat(list.Stored, list.Absent) {
				evidence.addMarker(id, &marker, index < len(list.Stored))
			}
		}))
		if err := p.applyEvidence(ctx, evidence); err != nil {
			return err
		}
	}
	return nil
}

func (p *rebuildPass) applyEvidence(ctx context.Context, evidence evidenceSet) error {
	var references []video.Reference
	for _, versions := range evidence {
		for _, version := range versions {
			references = append(references, version.reference)
		}
	}
	isUnknown, err := p.catalog.SelectUnknownVersions(ctx, references)
	if err != nil {
		return err
	}
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(concurrentCalls)
	for _, versions := range evidence {
		group.Go(func() error { return p.rebuildVideo(groupContext, slices.Collect(maps.Values(versions)), isUnknown) })
	}
	if err := group.Wait(); err != nil {
		return err
	}
	return p.recoverHomes(ctx, evidence)
}

// rebuildVideo applies the evidence of one video ID.
func (p *rebuildPass) rebuildVideo(ctx context.Context, versions []*versionEvidence, isUnknown map[video.Version]bool) error {
	slices.SortFunc(versions, func(a, b *versionEvidence) int { return cmp.Compare(b.commitOrder, a.commitOrder) })
	// The garbage collector's markers have no order, but the newest version was current when it was deleted.
	if newest := versions[0]; newest.isDeleted {
		newest.deletionOrder = newest.commitOrder
	}
	for _, version := range versions {
		if version.isDeleted {
			if err := p.deleteVersion(ctx, version, isUnknown[version.reference.Version]); err != nil {
				return err
			}
		}
	}
	err := p.recoverRecords(ctx, versions, isUnknown)
	for _, version := range versions {
		if version.patternChange != nil && err == nil {
			err = p.catalog.RecoverPublicPatterns(ctx, version.reference, version.patternChange)
		}
	}
	return err
}

// recoverRecords makes versions[0], the newest, current, and retains the others.
func (p *rebuildPass) recoverRecords(ctx context.Context, versions []*versionEvidence, isUnknown map[video.Version]bool) error {
	for index, version := range versions {
		isNewest, needsRecord := index == 0, isUnknown[version.reference.Version]
		isRecoverable := !version.isDeleted && version.record != nil && (!needsRecord || p.confirmCopies(ctx, version))
		if isNewest && (!isRecoverable || version.commitOrder == 0) {
			return nil // The older versions are ambiguous: they may have missed a deletion or a rollback.
		}
		if !isRecoverable || !isNewest && !needsRecord {
			continue
		}
		record, commitOrder := *version.record, uint64(0)
		if record.Homes = chooseHomes(record.Homes[:], version.copies); isNewest {
			commitOrder = version.commitOrder
		}
		isChanged, err := p.catalog.RecoverVersion(ctx, record, commitOrder, needsRecord)
		if err != nil {
			return err
		} else if isChanged {
			p.recoveredCount.Add(1)
		}
	}
	return nil
}

func (p *rebuildPass) deleteVersion(ctx context.Context, version *versionEvidence, isUnknown bool) error {
	if version.deletionOrder > 0 {
		if err := p.catalog.RecoverDeletionTime(ctx, version.reference.ID, version.deletionOrder); err != nil {
			return err
		}
	}
	if isUnknown {
		if len(version.copies) == 0 {
			return nil
		}
		p.deletedCount.Add(1)
		return p.catalog.RetireUnknownVersion(ctx, version.reference, version.copies)
	}
	isChanged, err := p.catalog.RecoverDeletion(ctx, version.reference)
	if isChanged {
		p.deletedCount.Add(1)
	}
	return err
}

// confirmCopies reports whether 8 fragments are on the nodes whose markers were listed. The version
// is then readable, and one of those nodes would have the marker of its deletion.
func (p *rebuildPass) confirmCopies(ctx context.Context, version *versionEvidence) bool {
	for _, home := range version.record.Homes {
		if slices.Contains(version.copies, home) {
			continue
		}
		// The node may have missed the commit's marker.
		result, err := callNode(ctx, p.nodes, home.Node, control.VerifyCopy, &control.VerifyRequest{Key: home.Key(version.reference.Version), PresenceOnly: true})
		if err == nil && !result.Missing {
			version.copies = append(version.copies, home)
		}
	}
	return countFragments(version.copies) >= video.DataFragments
}
