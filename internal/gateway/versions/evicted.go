package versions

import (
	"context"

	"github.com/maypok86/otter/v2"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/gateway/takedown"
)

// The placements of evicted versions take at most 1/evictedDivisor of a Table's memory.
const evictedDivisor = 4

// evictVersion frees a manifest of cache. It keeps the placement of a stream's version, and returns the memory that this adds.
func (t *Table) evictVersion(cache *versionCache, key video.Version) (addedBytes int64) {
	previousCount := t.evicted.Len()
	cache.ComputeIfPresent(key, func(version *Version) (*Version, otter.ComputeOp) { // closeVersion runs before this or after it.
		if cache == t.versions {
			evicted := t.newVersion(version.GetPlacement())
			evicted.lookedUpAt = version.lookedUpAt
			evicted.refreshAt.Store(version.refreshAt.Load())
			t.evicted.Add(key, evicted)
		}
		return nil, otter.InvalidateOp
	})
	return int64(t.evicted.Len()-previousCount) * versionOverheadBytes
}

// reopenVersion needs no lookup. It leaves the entry of t.evicted, because a concurrent listReferences could otherwise miss the version.
func (t *Table) reopenVersion(ctx context.Context, evicted *Version) (*Version, error) {
	placement := evicted.GetPlacement()
	version, err := t.load(ctx, placement.Reference(), evicted.lookedUpAt, func(context.Context) (*video.Placement, error) { return placement, nil })
	if err != nil {
		return nil, err
	}
	version.refreshAt.Store(evicted.refreshAt.Load())
	return version, t.CheckEvidence(ctx, version, takedown.MaxEvidenceAge)
}

// closeVersion forgets a version that may have been taken down.
func (t *Table) closeVersion(reference video.Reference) {
	t.versions.Invalidate(reference.Version)
	t.evicted.Remove(reference.Version)
}

// listReferences yields the open versions first, so it misses none that is being evicted.
func (t *Table) listReferences(yield func(video.Reference) bool) {
	for version := range t.versions.Values() {
		if !yield(version.GetPlacement().Reference()) {
			return
		}
	}
	for _, version := range t.evicted.Values() {
		if !yield(version.GetPlacement().Reference()) {
			return
		}
	}
}

// findTracked returns an open or evicted version, which can be served without metadata, or nil.
func (t *Table) findTracked(key video.Version) *Version {
	if version := t.FindOpen(key); version != nil {
		return version
	} else if local, isSibling := t.siblings.Peek(key); isSibling {
		key = local
	}
	evicted, _ := t.evicted.Peek(key)
	return evicted
}
