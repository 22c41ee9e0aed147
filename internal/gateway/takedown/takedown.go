// Package takedown tells a gateway which of the versions that it serves have been deleted.
package takedown

import (
	"context"
	"errors"
	"iter"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/maypok86/otter/v2"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/metadata/catalog"
	"github.com/sovira/vodstore/internal/platform/wait"
)

const (
	pollInterval = time.Second
	// maxPollAge is half of the time within which a takedown must apply.
	maxPollAge = 5 * time.Second
	// lookupTimeout bounds the delay of a proxy's cache hit while metadata is unavailable.
	lookupTimeout = time.Second
	// stateLifetime exceeds the time from a start's lookup until its version is open.
	stateLifetime = 2 * time.Minute
	maxStateCount = 100_000
)

// Monitor follows the catalog's log of removed versions.
type Monitor struct {
	catalog      *catalog.Catalog
	openVersions iter.Seq[video.Reference]
	closeVersion func(video.Reference)
	isRemoved    *otter.Cache[video.Reference, bool]
	incarnation  atomic.Uint64 // of the catalog when it was last complete
	polledAt     sync.Map      // from a shard index to the start of its last successful poll
	// removals does not expire, so a takedown still applies when a later lookup would fail.
	removals *otter.Cache[video.Reference, struct{}]
}

// NewMonitor returns a Monitor that calls closeVersion for each removed version. After a gap in
// the log it looks up all openVersions.
func NewMonitor(store *catalog.Catalog, openVersions iter.Seq[video.Reference], closeVersion func(video.Reference)) *Monitor {
	return &Monitor{
		catalog: store, openVersions: openVersions, closeVersion: closeVersion,
		removals: otter.Must(&otter.Options[video.Reference, struct{}]{MaximumSize: maxStateCount}),
		isRemoved: otter.Must(&otter.Options[video.Reference, bool]{
			MaximumSize: maxStateCount, ExpiryCalculator: otter.ExpiryWriting[video.Reference, bool](stateLifetime),
		}),
	}
}

// Run polls every shard until ctx ends.
func (m *Monitor) Run(ctx context.Context) {
	defer m.isRemoved.StopAllGoroutines()
	var group sync.WaitGroup
	group.Go(func() { wait.Repeat(ctx, pollInterval, func() { m.pollIncarnation(ctx) }) })
	for shardIndex := range m.catalog.ShardCount() {
		group.Go(func() {
			var revision int64
			var incarnation uint64
			wait.Repeat(ctx, pollInterval, func() {
				if latest := m.incarnation.Load(); latest != incarnation {
					incarnation, revision = latest, 0 // The revisions belong to another history.
				}
				revision = m.pollShard(ctx, shardIndex, revision)
			})
		})
	}
	group.Wait()
}

// pollIncarnation forgets everything after a rebuild, which logs no removals and can lower generations.
func (m *Monitor) pollIncarnation(ctx context.Context) {
	fence, err := m.catalog.GetFence(ctx)
	if err != nil || fence.Incarnation == m.incarnation.Load() || m.catalog.CheckComplete(ctx) != nil {
		return
	}
	m.isRemoved.InvalidateAll()
	m.removals.InvalidateAll()
	for _, reference := range slices.Collect(m.openVersions) {
		m.closeVersion(reference)
	}
	m.incarnation.Store(fence.Incarnation)
}

// pollShard returns the revision up to which all removals have been applied.
func (m *Monitor) pollShard(ctx context.Context, shardIndex int, afterRevision int64) int64 {
	startedAt := time.Now()
	removed, revision, err := m.catalog.ListRemovals(ctx, shardIndex, afterRevision)
	if errors.Is(err, catalog.ErrRemovalsUnknown) {
		removed, err = m.findRemovedVersions(ctx, shardIndex)
	} else if errors.Is(err, catalog.ErrRebuilding) {
		var isDeleted map[string]bool
		isDeleted, err = m.catalog.ListTakedowns(ctx, shardIndex)
		removed = slices.DeleteFunc(m.listKnownVersions(shardIndex), func(reference video.Reference) bool { return !isDeleted[reference.ID] })
	}
	if err != nil {
		return afterRevision
	}
	for _, reference := range removed {
		m.isRemoved.Set(reference, true)
		m.removals.Set(reference, struct{}{})
		m.closeVersion(reference)
	}
	m.polledAt.Store(shardIndex, startedAt)
	return revision
}

// IsCurrent reports whether every removal of videoID that is older than maxPollAge has been applied.
func (m *Monitor) IsCurrent(videoID string) bool {
	polledAt, found := m.polledAt.Load(m.catalog.GetShardIndex(videoID))
	return found && time.Since(polledAt.(time.Time)) < maxPollAge
}

func (m *Monitor) listKnownVersions(shardIndex int) (references []video.Reference) {
	for _, versions := range []iter.Seq[video.Reference]{m.openVersions, m.isRemoved.Keys()} {
		for reference := range versions {
			if m.catalog.GetShardIndex(reference.ID) == shardIndex {
				references = append(references, reference)
			}
		}
	}
	return references
}

func (m *Monitor) findRemovedVersions(ctx context.Context, shardIndex int) (removed []video.Reference, err error) {
	references := m.listKnownVersions(shardIndex)
	placements, err := m.catalog.GetVersions(ctx, shardIndex, references)
	for index, placement := range placements {
		if placement == nil {
			removed = append(removed, references[index])
		}
	}
	return removed, err
}

// WasRecentlyRemoved needs no lookup. Call it after opening a version, whose removal may have been
// applied while it was being opened.
func (m *Monitor) WasRecentlyRemoved(reference video.Reference) bool {
	isRemoved, _ := m.isRemoved.GetIfPresent(reference)
	return isRemoved
}

// IsRemoved is for a version that need not be open. It looks the version up once in stateLifetime,
// and reports false if metadata does not answer. Its only error is catalog.ErrRebuilding.
func (m *Monitor) IsRemoved(ctx context.Context, reference video.Reference) (bool, error) {
	isRemoved, err := m.isRemoved.Get(ctx, reference, otter.LoaderFunc[video.Reference, bool](m.lookUpRemoval))
	if !errors.Is(err, catalog.ErrRebuilding) {
		err = nil
	}
	return isRemoved, err
}

func (m *Monitor) lookUpRemoval(ctx context.Context, reference video.Reference) (bool, error) {
	if _, isRemoved := m.removals.GetIfPresent(reference); isRemoved {
		return true, nil
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), lookupTimeout)
	defer cancel()
	_, err := m.catalog.GetVersion(ctx, reference)
	if errors.Is(err, catalog.ErrNotFound) {
		m.removals.Set(reference, struct{}{})
		return true, nil
	}
	return false, err
}
