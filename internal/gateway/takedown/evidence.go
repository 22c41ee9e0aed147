package takedown

import (
	"context"
	"fmt"
	"math"
	"net/http"
	"time"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/fragment/markers"
	"github.com/sovira/vodstore/internal/metadata/catalog"
	"github.com/sovira/vodstore/internal/model/cluster"
	"github.com/sovira/vodstore/internal/platform/wait"
)

const (
	// MaxEvidenceAge leaves time to end an open response within the 10 s of a takedown.
	MaxEvidenceAge = 8 * time.Second
	// UnknownCommitOrder is the commit order of a version whose record the gateway has not read.
	UnknownCommitOrder = math.MaxUint64
	// maxCatalogPollAge is the age from which the storage nodes are polled too.
	maxCatalogPollAge = 2500 * time.Millisecond
	// maxOrderLag exceeds the time between the choice of a removal's order and its commit.
	maxOrderLag = time.Minute
	// A request that finds no evidence, as after a pause of the process, waits for the next poll.
	evidenceTimeout       = pollInterval
	evidenceRetryInterval = 50 * time.Millisecond
)

// PollMarkers takes removals from the storage nodes whenever the catalog is unreachable or incomplete, until ctx ends.
func (m *Monitor) PollMarkers(ctx context.Context, client *http.Client, listNodes func(context.Context) []cluster.Node) {
	poller := &markerPoller{client: client, removals: &m.marked, nodes: map[video.NodeID]*polledNode{}}
	wait.Repeat(ctx, pollInterval, func() {
		catalogPolledAt := m.getOldestCatalogPoll()
		if poller.updateNodes(listNodes(ctx), catalogPolledAt); time.Since(catalogPolledAt) < maxCatalogPollAge {
			poller.clearRemovals()
		} else {
			poller.minOrder = uint64(m.catalog.Now().Add(-time.Since(catalogPolledAt) - maxOrderLag).UnixNano())
			poller.pollNodes(ctx, catalogPolledAt)
		}
	})
}

func (m *Monitor) getOldestCatalogPoll() time.Time {
	oldest := *m.incarnationPolledAt.Load()
	for index := range m.shards {
		if completeAt := *m.shards[index].completeAt.Load(); completeAt.Before(oldest) {
			oldest = completeAt
		}
	}
	return oldest
}

func (m *Monitor) hasEvidence(videoID string, maxAge time.Duration) bool {
	return time.Since(selectLatest(*m.shards[m.catalog.GetShardIndex(videoID)].completeAt.Load(), m.marked.getPollTime(markers.GetPartition(videoID)))) < maxAge
}

// CheckMarkers is CheckRemovals, but also returns catalog.ErrNotFound if a storage node has reported the version's removal.
func (m *Monitor) CheckMarkers(reference video.Reference, commitOrder uint64) error {
	err := m.CheckRemovals(reference)
	if err == nil && m.marked.containsVersion(reference, commitOrder) {
		return fmt.Errorf("%w: a storage node reports the removal of version %s of video %q", catalog.ErrNotFound, reference.Version, reference.ID)
	}
	return err
}

// CheckEvidence is CheckMarkers, but also returns catalog.ErrUnavailable if the gateway may have missed a
// removal that is older than MaxEvidenceAge. The version must be tracked.
func (m *Monitor) CheckEvidence(ctx context.Context, reference video.Reference, commitOrder uint64) error {
	return m.CheckEvidenceAge(ctx, reference, commitOrder, MaxEvidenceAge)
}

// CheckEvidenceAge is CheckEvidence with maxAge in place of MaxEvidenceAge.
func (m *Monitor) CheckEvidenceAge(ctx context.Context, reference video.Reference, commitOrder uint64, maxAge time.Duration) error {
	for waitTime := time.Duration(0); ; waitTime += evidenceRetryInterval {
		hasEvidence := m.hasEvidence(reference.ID, maxAge) // A poll records its removals before its time.
		if err := m.CheckMarkers(reference, commitOrder); err != nil || hasEvidence {
			return err
		}
		if waitTime >= evidenceTimeout || !wait.Sleep(ctx, evidenceRetryInterval) {
			return fmt.Errorf("%w, and too few storage nodes answer to rule out a takedown of video %q", catalog.ErrUnavailable, reference.ID)
		}
	}
}
