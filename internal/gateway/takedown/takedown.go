// Package takedown tells a gateway which of the versions that it serves have been deleted.
package takedown

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/fragment/markers"
	"github.com/sovira/vodstore/internal/gateway/markerquorum"
	"github.com/sovira/vodstore/internal/metadata/catalog"
	"github.com/sovira/vodstore/internal/metadata/registry"
	"github.com/sovira/vodstore/internal/platform/wait"
)

const (
	pollInterval    = time.Second
	maxRemovalCount = 100_000
)

// Monitor follows the catalog's log of removed versions. Only a version that is open is known to
// exist: a gateway has no record of the removals from before its start, or in a gap of the log.
type Monitor struct {
	// OnLookup, unless nil, receives the placements that are looked up after a gap. It must be set before Run.
	OnLookup func(*video.Placement)
	// OnExtension, unless nil, receives the open versions whose availability was extended. It must not block, and must be set before Run.
	OnExtension func(video.Reference)

	catalog           *catalog.Catalog
	openVersions      iter.Seq[video.Reference]
	closeVersion      func(video.Reference)
	removals          *lru.Cache[video.Reference, bool] // false while the removal is a pending write
	restrictionOrders *lru.Cache[string, uint64]        // by video ID
	incarnation       atomic.Uint64                     // of the catalog when it was last complete
	shards            []shardState

	incarnationPolledAt atomic.Pointer[time.Time] // the start of the last poll that confirmed incarnation
	marked              markerquorum.Removals
}

type shardState struct {
	polledAt atomic.Pointer[time.Time] // the start of the last successful poll
	// completeAt is the same for a complete catalog. One that is being rebuilt lacks the removals from before its loss.
	completeAt atomic.Pointer[time.Time]
	// gapAt is set after a gap in the log has ended, and before the open versions are listed. A version
	// that was looked up earlier is therefore either in that list, or Track sees gapAt.
	gapAt atomic.Pointer[time.Time]
	// checkedAt is the last check of evidence in each partition, to a second.
	checkedAt [markers.PartitionCount]atomic.Pointer[time.Time]
	// unconfirmed holds as keys the references that the next poll looks up.
	unconfirmed sync.Map
	// pending holds the removals that the loss of the catalog could still undo. Only pollShard uses it.
	pending []video.Reference
}

// NewMonitor returns a Monitor that calls closeVersion for each removed version. After a gap in
// the log it looks up all openVersions.
func NewMonitor(store *catalog.Catalog, openVersions iter.Seq[video.Reference], closeVersion func(video.Reference)) *Monitor {
	removals, _ := lru.New[video.Reference, bool](maxRemovalCount) // The size is positive.
	monitor := &Monitor{catalog: store, openVersions: openVersions, closeVersion: closeVersion, removals: removals, shards: make([]shardState, store.ShardCount())}
	monitor.restrictionOrders, _ = lru.New[string, uint64](maxRemovalCount)
	createdAt := time.Now() // Every version is looked up later.
	monitor.incarnationPolledAt.Store(&createdAt)
	for index := range monitor.shards {
		monitor.shards[index].completeAt.Store(&createdAt)
	}
	return monitor
}

// Run polls every shard until ctx ends.
func (m *Monitor) Run(ctx context.Context) {
	var group sync.WaitGroup
	group.Go(func() { wait.Repeat(ctx, pollInterval, func() { m.pollIncarnation(ctx) }) })
	for shardIndex := range m.catalog.ShardCount() {
		group.Go(func() {
			var cursor catalog.RemovalCursor
			var incarnation uint64
			wait.Repeat(ctx, pollInterval, func() {
				if latest := m.incarnation.Load(); latest != incarnation {
					incarnation, cursor = latest, catalog.RemovalCursor{} // The revisions belong to another history.
				}
				cursor = m.pollShard(ctx, shardIndex, cursor)
			})
		})
	}
	group.Wait()
}

// pollIncarnation forgets everything after a rebuild, which logs no removals and can lower generations.
func (m *Monitor) pollIncarnation(ctx context.Context) {
	startedAt := time.Now()
	fence, err := m.catalog.GetFence(ctx)
	if err != nil {
		return
	}
	if fence.Incarnation != m.incarnation.Load() {
		if m.catalog.CheckComplete(ctx) != nil {
			return
		}
		m.removals.Purge()
		m.restrictionOrders.Purge()
		for _, reference := range slices.Collect(m.openVersions) {
			m.closeVersion(reference)
		}
		m.incarnation.Store(fence.Incarnation)
	}
	m.incarnationPolledAt.Store(&startedAt)
}

// pollShard returns the cursor up to which all removals have been applied.
func (m *Monitor) pollShard(ctx context.Context, shardIndex int, after catalog.RemovalCursor) catalog.RemovalCursor {
	shard, startedAt := &m.shards[shardIndex], time.Now()
	restrictions, next, err := m.catalog.ListRestrictions(ctx, shardIndex, after)
	removed, isRebuilding := m.applyRestrictions(restrictions), false
	if errors.Is(err, catalog.ErrRemovalsUnknown) {
		shard.gapAt.Store(new(time.Now()))
		err = m.confirmVersions(ctx, shardIndex, m.listOpenVersions(shardIndex))
	}
	if err == nil {
		err = m.confirmVersions(ctx, shardIndex, shard.listUnconfirmed())
	} else if errors.Is(err, registry.ErrRebuilding) {
		isRebuilding = true
		var isDeleted map[string]bool
		isDeleted, err = m.catalog.ListTakedowns(ctx, shardIndex)
		removed = slices.DeleteFunc(append(m.listOpenVersions(shardIndex), shard.pending...), func(reference video.Reference) bool { return !isDeleted[reference.ID] })
		next = catalog.RemovalCursor{}
	}
	if err != nil {
		return after
	}
	m.applyLoggedRemovals(ctx, shardIndex, removed, isRebuilding)
	if shard.polledAt.Store(&startedAt); !isRebuilding {
		shard.completeAt.Store(&startedAt)
	}
	return next
}

// applyLoggedRemovals also ends the streams of pending removals, but with catalog.ErrUnavailable, unless a lookup can publish them.
// A delete during a rebuild counts as pending, because an undelete may follow it.
func (m *Monitor) applyLoggedRemovals(ctx context.Context, shardIndex int, removed []video.Reference, isRebuilding bool) {
	ctx, cancel := context.WithTimeout(ctx, pollInterval)
	defer cancel()
	shard := &m.shards[shardIndex]
	if len(removed) > 0 {
		isPending, err := m.catalog.ListPendingVideos(ctx, shardIndex)
		for _, reference := range removed {
			if shard.pending = slices.DeleteFunc(shard.pending, func(other video.Reference) bool { return other == reference }); err != nil || isPending[reference.ID] || isRebuilding {
				shard.pending = append(shard.pending, reference)
			} else {
				m.applyRemoval(reference)
			}
		}
	}
	err := m.confirmVersions(ctx, shardIndex, shard.pending)
	for _, reference := range shard.pending {
		if isFinal, _ := m.removals.Peek(reference); isFinal {
			continue
		} else if err == nil { // A rebuild has undone the removal.
			m.removals.Remove(reference)
		} else {
			m.removals.Add(reference, false)
			m.closeVersion(reference)
		}
	}
	if err == nil {
		shard.pending = nil
	}
}

// applyRemoval records before it closes, so a version that opens meanwhile is either closed, or Track sees the record.
func (m *Monitor) applyRemoval(reference video.Reference) {
	m.removals.Add(reference, true)
	m.closeVersion(reference)
}

// confirmVersions looks references up, and applies the removal of those that no longer exist.
func (m *Monitor) confirmVersions(ctx context.Context, shardIndex int, references []video.Reference) error {
	placements, err := m.catalog.GetVersions(ctx, shardIndex, references)
	if err != nil {
		return err
	}
	for index, placement := range placements {
		if placement == nil {
			m.applyRemoval(references[index])
		} else {
			m.applyLookup(placement)
		}
		m.shards[shardIndex].unconfirmed.Delete(references[index])
	}
	return nil
}

func (m *Monitor) listOpenVersions(shardIndex int) (references []video.Reference) {
	for reference := range m.openVersions {
		if m.catalog.GetShardIndex(reference.ID) == shardIndex {
			references = append(references, reference)
		}
	}
	return references
}

func (s *shardState) listUnconfirmed() (references []video.Reference) {
	for reference := range s.unconfirmed.Range {
		references = append(references, reference.(video.Reference))
	}
	return references
}

// GetIncarnation returns that of the catalog when it was last found complete.
func (m *Monitor) GetIncarnation() uint64 { return m.incarnation.Load() }

// IsCatalogReachable reports whether every shard has answered within maxAge.
func (m *Monitor) IsCatalogReachable(maxAge time.Duration) bool {
	for index := range m.shards {
		if polledAt := m.shards[index].polledAt.Load(); polledAt == nil || time.Since(*polledAt) >= maxAge {
			return false
		}
	}
	return true
}

// IsCurrent reports whether every removal of videoID that is older than maxAge has been applied.
func (m *Monitor) IsCurrent(videoID string, maxAge time.Duration) bool {
	polledAt := m.shards[m.catalog.GetShardIndex(videoID)].polledAt.Load()
	return polledAt != nil && time.Since(*polledAt) < maxAge
}

// CheckRemovals returns catalog.ErrNotFound if this gateway has learned of the version's removal, or
// catalog.ErrTooFewMarkers while that is pending. It needs no lookup.
func (m *Monitor) CheckRemovals(reference video.Reference) error {
	if isFinal, isRemoved := m.removals.Peek(reference); isFinal {
		return fmt.Errorf("version %s of video %q: %w", reference.Version, reference.ID, catalog.ErrVersionNotFound)
	} else if isRemoved {
		return fmt.Errorf("version %s of video %q: %w", reference.Version, reference.ID, catalog.ErrTooFewMarkers)
	}
	return nil
}

// Track must be called once a version is among openVersions, with a time before its lookup. It
// applies the removals in between, and returns the result of CheckRemovals.
func (m *Monitor) Track(reference video.Reference, lookupStartedAt time.Time) error {
	shard := &m.shards[m.catalog.GetShardIndex(reference.ID)]
	if gapAt := shard.gapAt.Load(); gapAt != nil && !lookupStartedAt.After(*gapAt) {
		shard.unconfirmed.Store(reference, nil)
	}
	err := m.CheckRemovals(reference)
	if err != nil {
		m.closeVersion(reference)
	}
	return err
}
