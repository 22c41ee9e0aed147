package recovery

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/zeebo/xxh3"
	"golang.org/x/sync/errgroup"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/metadata/catalog"
	"github.com/sovira/vodstore/internal/metadata/registry"
	"github.com/sovira/vodstore/internal/rpc/control"
)

const (
	// videosPerBatch fills one transaction with new records.
	videosPerBatch  = 108
	batchesPerShard = 4
	// presenceTimeout keeps a hung disk from delaying the rebuild by callTimeout.
	presenceTimeout = 5 * time.Second
)

// rebuildPass applies the markers of the surveyed nodes, one partition of the video IDs after another. It is idempotent.
type rebuildPass struct {
	catalog     *catalog.Leadership
	nodes       nodeSet
	surveys     map[video.NodeID]*nodeSurvey
	coverage    *coverage
	sender      *markerSender
	updateState func(context.Context, func(*registry.RebuildState)) error
	// hasFailed has the nodes whose presence checks are not worth another timeout.
	hasFailed sync.Map
	// isFullyRead has the nodes that had all their disks at the start of the pass.
	isFullyRead map[video.NodeID]bool

	writers                      []*catalog.VideoWriter // by shard
	planner                      videoPlanner
	recoveredCount, deletedCount atomic.Int64
}

// run applies the partitions from firstPartition on, and records each in the rebuild's state. It reads
// one partition while it applies the previous one.
func (p *rebuildPass) run(ctx context.Context, firstPartition, partitionCount int) error {
	if err := p.prepare(ctx); err != nil {
		return err
	}
	storedIDs, err := p.readStoredIDs(ctx, partitionCount)
	if err != nil {
		return err
	}
	var applying errgroup.Group
	for partition := firstPartition; partition < partitionCount; partition++ {
		listed, readErr := p.readPartition(ctx, partition, partitionCount)
		if err := errors.Join(readErr, applying.Wait()); err != nil {
			return err
		}
		listed.addStoredIDs(string(storedIDs[partition]))
		writeBack := newMarkerWriteBack(p.sender, p.surveys)
		discarded := p.coverage.listDiscardedLogs(p.catalog.Fence.Incarnation, partition, partitionCount)
		hasLostNodes := len(p.coverage.lost) > 0
		applying.Go(func() error {
			if err := p.applyMarkers(ctx, listed, writeBack); err != nil {
				return err
			}
			// Unless a log is discarded, no marker loses a holder, so a fleet that cannot write may still serve.
			// After a declaration of lost nodes, fewer than a quorum may remain.
			if err := writeBack.finish(ctx); err != nil && (hasLostNodes && len(p.sender.failures) > 0 || !hasLostNodes && len(discarded) > 0) {
				return err
			}
			return p.updateState(ctx, func(state *registry.RebuildState) {
				state.AppliedPartitionCount, state.DiscardedLogs = partition+1, state.DiscardedLogs.Merge(discarded)
			})
		})
	}
	return applying.Wait()
}

// prepare reads the retirements and tombstones once. Only clients' deletes add any during the pass.
func (p *rebuildPass) prepare(ctx context.Context) error {
	p.isFullyRead = selectFullyReadNodes(p.surveys)
	retired := map[video.Version][]video.Copy{}
	p.planner = videoPlanner{
		retiredCopies: retired, retainUntil: p.catalog.Now().Add(catalog.RecoveredRetention), rebuiltIncarnation: &p.coverage.rebuiltIncarnation,
		retention:                 max(p.coverage.retention, p.catalog.GetKnownRetention()),
		mayHaveDroppedIncarnation: p.coverage.lastNodeID == 0 || p.coverage.hasEarlierRelease,
		mayLackRosters:            p.coverage.lastNodeID == 0 || !p.coverage.intersectsEveryQuorum(),
		checkPresence:             func(version video.Version, home video.Copy) copyPresence { return p.checkPresence(ctx, version, home) },
	}
	addCopies := func(version video.Version, copies []video.Copy) error {
		retired[version] = append(retired[version], copies...)
		return nil
	}
	for shardIndex := range p.catalog.ShardCount() {
		writer, err := p.catalog.NewVideoWriter(ctx, shardIndex)
		err = errors.Join(err,
			p.catalog.ScanRetirements(ctx, shardIndex, func(retirement catalog.StoredRetirement) error {
				return addCopies(retirement.Reference.Version, retirement.Copies)
			}),
			p.catalog.ScanTombstones(ctx, shardIndex, func(version video.Version, _ time.Time) error { return addCopies(version, nil) }))
		if err != nil {
			return err
		}
		p.writers = append(p.writers, writer)
	}
	return nil
}

// readStoredIDs returns the catalog's video IDs by partition. Each is followed by a space, which takes less memory than a string.
func (p *rebuildPass) readStoredIDs(ctx context.Context, partitionCount int) ([][]byte, error) {
	byPartition := make([][]byte, partitionCount)
	for _, writer := range p.writers {
		err := writer.ScanCurrentIDs(ctx, func(id string) {
			ids := &byPartition[xxh3.HashString(id)%uint64(partitionCount)]
			*ids = append(append(*ids, id...), ' ')
		})
		if err != nil {
			return nil, err
		}
	}
	return byPartition, nil
}

// listPartition adds the markers of the surveyed nodes to listed, and returns the nodes' errors.
func (p *rebuildPass) listPartition(ctx context.Context, listed partitionMarkers, partition, partitionCount int) map[video.NodeID]error {
	var mutex sync.Mutex // guards listed
	return forEachNode(p.surveys, func(id video.NodeID, survey *nodeSurvey) error {
		request := control.ListMarkersRequest{
			Partition: partition, PartitionCount: partitionCount, SnapshotID: survey.snapshotID, AcceptsPacked: true,
			DiscardedLogs: p.coverage.discardedLogs.SelectNode(id),
		}
		for {
			list, err := callNode(ctx, p.nodes, id, control.ListMarkers, &request)
			if err != nil {
				return err
			}
			mutex.Lock()
			err = listed.addList(id, list)
			mutex.Unlock()
			if err != nil {
				return err
			} else if list.IsPartial && !survey.isPartial {
				return fmt.Errorf("a disk of %s has become unavailable", p.nodes.byID[id].Name)
			} else if request.Offset = list.NextOffset; request.Offset == 0 {
				return nil
			}
		}
	})
}

// readPartition returns an error unless the nodes that have answered are sufficient. It drops the surveys of the others.
func (p *rebuildPass) readPartition(ctx context.Context, partition, partitionCount int) (partitionMarkers, error) {
	listed := newPartitionMarkers(len(p.writers))
	var cause error
	for id, failure := range p.listPartition(ctx, listed, partition, partitionCount) {
		delete(p.surveys, id)
		p.hasFailed.Store(id, true)
		p.coverage.unread[id], cause = p.coverage.expected[id], failure
	}
	if !p.coverage.isSufficient() {
		return nil, fmt.Errorf("the markers of %d storage nodes are unreadable: %w", len(p.coverage.unread), cause)
	}
	return listed, nil
}

func (p *rebuildPass) applyMarkers(ctx context.Context, listed partitionMarkers, writeBack *markerWriteBack) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(batchesPerShard * len(p.writers))
	for _, bucket := range listed {
		group.Go(func() error { return p.applyBucket(ctx, bucket, writeBack) })
	}
	return group.Wait()
}

func (p *rebuildPass) applyBucket(ctx context.Context, bucket markerBucket, writeBack *markerWriteBack) error {
	evidence, err := bucket.mergeMarkers()
	if err != nil {
		return err
	}
	plan := func(state *catalog.VideoState) catalog.VideoRecovery {
		recovery := p.planner.planVideo(state, evidence[state.ID])
		p.recoveredCount.Add(int64(len(recovery.Records)))
		p.deletedCount.Add(int64(len(recovery.Removed) + len(recovery.UnknownCopies)))
		return recovery
	}
	// Adjacent keys share the nodes of etcd's index.
	for ids := range slices.Chunk(slices.Sorted(maps.Keys(evidence)), videosPerBatch) {
		if err := p.writers[p.catalog.GetShardIndex(ids[0])].RecoverVideos(ctx, ids, plan); err != nil {
			return err
		}
	}
	return writeBack.addBucket(ctx, bucket, evidence)
}

func (p *rebuildPass) checkPresence(ctx context.Context, version video.Version, home video.Copy) copyPresence {
	// A retired node's files count, although its markers do not.
	_, isUp := p.nodes.byID[home.Node]
	// A roster shows the removal only of the nodes up to its last one. A later one may have joined just before the loss.
	isNew := p.coverage.lastNodeID > 0 && home.Node > p.coverage.lastNodeID && !p.coverage.retired.Contains(home.Node)
	if !isUp && !isNew && !p.coverage.retired[home.Node].IsLost && (p.coverage.expected[home.Node] == "" || p.coverage.isRemoved[home.Node]) {
		return copyAbsent
	} else if _, hasFailed := p.hasFailed.Load(home.Node); hasFailed {
		return copyUnreachable
	}
	ctx, cancel := context.WithTimeout(ctx, presenceTimeout)
	defer cancel()
	// Read replicas and partial copies have no markers, so a disk read for each would prolong the rebuild.
	request := &control.VerifyRequest{Key: home.Key(version), PresenceOnly: true, IndexOnly: !home.Range.IsWhole()}
	result, err := callNode(ctx, p.nodes, home.Node, control.VerifyCopy, request)
	switch {
	case err != nil:
		p.hasFailed.Store(home.Node, true)
		return copyUnreachable
	case result.Missing && p.isFullyRead[home.Node]:
		return copyMissing
	case result.Missing || result.Problem != "":
		return copyAbsent
	}
	return copyPresent
}
