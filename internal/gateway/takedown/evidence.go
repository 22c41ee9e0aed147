package takedown

import (
	"context"
	"fmt"
	"math"
	"time"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/fragment/markers"
	"github.com/sovira/vodstore/internal/gateway/markerquorum"
	"github.com/sovira/vodstore/internal/metadata/kv"
	"github.com/sovira/vodstore/internal/model/cluster"
	"github.com/sovira/vodstore/internal/platform/wait"
)

const (
	// MaxEvidenceAge leaves time to end an open response within the 10 s of a takedown.
	MaxEvidenceAge = 8 * time.Second
	// UnknownCommitOrder is the video order of a version whose record the gateway has not read.
	UnknownCommitOrder = math.MaxUint64
	// demandLifetime exceeds the time between the requests of a playing viewer.
	demandLifetime = time.Minute
	// A request that finds no evidence, as after a pause of the process, waits for the next poll.
	evidenceTimeout       = pollInterval
	evidenceRetryInterval = 50 * time.Millisecond
)

// PollMarkers takes removals from the storage nodes for the videos that are in use while their shard is
// unreachable or incomplete, until ctx ends (journal/marker-polls.md).
func (m *Monitor) PollMarkers(ctx context.Context, nodes markerquorum.Nodes, listNodes func(context.Context) []cluster.Node) {
	m.marked.Poll(ctx, nodes, listNodes, markerDemand{m})
}

// markerDemand implements markerquorum.Demand.
type markerDemand struct{ *Monitor }

func (m markerDemand) Now() time.Time { return m.catalog.Now() }

// ListNeededPartitions returns those of the videos whose evidence was checked within demandLifetime, and whose shard is late.
func (m markerDemand) ListNeededPartitions() map[int]bool {
	isNeeded, isFenceLate := map[int]bool{}, time.Since(*m.incarnationPolledAt.Load()) >= markerquorum.MaxCatalogPollAge
	for index := range m.shards {
		if shard := &m.shards[index]; isFenceLate || time.Since(*shard.completeAt.Load()) >= markerquorum.MaxCatalogPollAge {
			for partition := range shard.checkedAt {
				if checkedAt := shard.checkedAt[partition].Load(); checkedAt != nil && time.Since(*checkedAt) < demandLifetime {
					isNeeded[partition] = true
				}
			}
		}
	}
	return isNeeded
}

func (m markerDemand) GetOldestCatalogPoll() time.Time {
	oldest := *m.incarnationPolledAt.Load()
	for index := range m.shards {
		if completeAt := *m.shards[index].completeAt.Load(); completeAt.Before(oldest) {
			oldest = completeAt
		}
	}
	return oldest
}

// SetRegistryTime records that the gateway has started with a registry that may lack the changes since currentAt.
func (m *Monitor) SetRegistryTime(currentAt time.Time) { m.incarnationPolledAt.Store(&currentAt) }

// PrepareEvidence makes PollMarkers cover a video whose stream starts.
func (m *Monitor) PrepareEvidence(videoID string) { m.hasEvidence(videoID, 0) }

// hasEvidence also makes PollMarkers cover the video.
func (m *Monitor) hasEvidence(videoID string, maxAge time.Duration) bool {
	shard, partition, now := &m.shards[m.catalog.GetShardIndex(videoID)], markers.GetPartition(videoID), time.Now()
	if checkedAt := shard.checkedAt[partition].Load(); checkedAt == nil || now.Sub(*checkedAt) > pollInterval {
		shard.checkedAt[partition].Store(new(now))
	}
	return min(now.Sub(*shard.completeAt.Load()), now.Sub(m.marked.GetPollTime(partition))) < maxAge
}

// CheckMarkers is CheckRemovals, but also returns catalog.ErrNotFound if a storage node has reported the version's removal,
// and ErrOutdated. videoOrder is video.Placement.GetVideoOrder of the caller's lookup.
func (m *Monitor) CheckMarkers(reference video.Reference, videoOrder uint64) error {
	err := m.CheckRemovals(reference)
	if err == nil && m.marked.ContainsVersion(reference, videoOrder) {
		return fmt.Errorf("%w: a storage node reports the removal of version %s of video %q", kv.ErrNotFound, reference.Version, reference.ID)
	} else if err == nil && videoOrder < m.getRestrictionOrder(reference.ID) {
		return fmt.Errorf("video %q: %w", reference.ID, ErrOutdated)
	}
	return err
}

// CheckEvidence is CheckMarkers, but also returns catalog.ErrUnavailable if the gateway may have missed a
// removal that is older than MaxEvidenceAge. The version must be tracked.
func (m *Monitor) CheckEvidence(ctx context.Context, reference video.Reference, videoOrder uint64) error {
	return m.CheckLookup(ctx, reference, videoOrder, MaxEvidenceAge)
}

// CheckLookup is CheckEvidence with maxAge in place of MaxEvidenceAge.
func (m *Monitor) CheckLookup(ctx context.Context, reference video.Reference, videoOrder uint64, maxAge time.Duration) error {
	for waitTime := time.Duration(0); ; waitTime += evidenceRetryInterval {
		hasEvidence := m.hasEvidence(reference.ID, maxAge) // A poll records its removals before its time.
		if err := m.CheckMarkers(reference, videoOrder); err != nil || hasEvidence {
			return err
		}
		if waitTime >= evidenceTimeout || !wait.Sleep(ctx, evidenceRetryInterval) {
			return fmt.Errorf("%w, and too few storage nodes answer to rule out a takedown of video %q", kv.ErrUnavailable, reference.ID)
		}
	}
}
