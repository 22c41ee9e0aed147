package gateway

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/maypok86/otter/v2"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/fragment/fetch"
	"github.com/sovira/vodstore/internal/gateway/deadline"
	"github.com/sovira/vodstore/internal/gateway/takedown"
	"github.com/sovira/vodstore/internal/metadata/catalog"
	"github.com/sovira/vodstore/internal/platform/buffer"
)

const (
	versionOverheadBytes = 1024
	// refreshInterval bounds the age of a placement in use if the controller's notice is lost.
	refreshInterval      = 5 * time.Minute
	refreshRetryInterval = 2 * time.Second
	// pollInterval separates the refreshes of a version whose reads lack healthy copies.
	pollInterval = time.Second
	// readTimeout is how long past its deadline a read is still attempted.
	readTimeout = 15 * time.Second
)

// openVersion is what a gateway needs to serve a version without metadata.
type openVersion struct {
	table       *versionTable
	layout      *fetch.Layout
	entityTag   []string
	memoryBytes int64
	usedAt      atomic.Int64 // Unix seconds
	placement   atomic.Pointer[video.Placement]
	refreshAt   atomic.Int64 // Unix nanoseconds; the first use after it reloads the placement
	pollAt      atomic.Int64 // Unix nanoseconds; the same for PollPlacement
	mutex       sync.Mutex   // orders updates of placement
}

func (v *openVersion) updatePlacement(placement *video.Placement) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if placement.Generation > v.placement.Load().Generation {
		v.placement.Store(placement)
	}
}

// PollPlacement implements fetch.PlacementSource. The read does not wait for metadata, which may be down.
func (v *openVersion) PollPlacement() *video.Placement {
	if due, now := v.pollAt.Load(), time.Now(); now.UnixNano() >= due && v.pollAt.CompareAndSwap(due, now.Add(pollInterval).UnixNano()) {
		go v.table.refresh(context.Background(), v) //nolint:errcheck // The next poll tries again.
	}
	return v.placement.Load()
}

// versionTable caches the placements and manifests of the versions in use.
type versionTable struct {
	catalog   *catalog.Catalog
	reader    *fetch.Reader
	versions  *otter.Cache[video.Version, *openVersion]
	takedowns *takedown.Monitor
	maxBytes  int64

	evictionMutex  sync.Mutex
	estimatedBytes int64 // at least the memory of the open versions
}

func newVersionTable(store *catalog.Catalog, reader *fetch.Reader, maxBytes int64) *versionTable {
	table := &versionTable{catalog: store, reader: reader, maxBytes: maxBytes, versions: otter.Must(&otter.Options[video.Version, *openVersion]{})}
	table.takedowns = takedown.NewMonitor(store, table.listReferences, func(reference video.Reference) { table.versions.Invalidate(reference.Version) })
	return table
}

func (t *versionTable) listReferences(yield func(video.Reference) bool) {
	t.versions.Values()(func(version *openVersion) bool { return yield(version.placement.Load().Reference()) })
}

// openPlacement opens the version of a placement that was just read from the catalog.
func (t *versionTable) openPlacement(ctx context.Context, placement *video.Placement) (*openVersion, error) {
	version, err := t.load(ctx, placement.Reference(), func(context.Context) (*video.Placement, error) { return placement, nil })
	if err == nil {
		version.updatePlacement(placement)
	}
	return version, err
}

// openReference opens the version of a running stream.
func (t *versionTable) openReference(ctx context.Context, reference video.Reference, now time.Time) (*openVersion, error) {
	version, found := t.versions.GetIfPresent(reference.Version)
	if !found {
		return t.load(ctx, reference, func(ctx context.Context) (*video.Placement, error) { return t.catalog.GetVersion(ctx, reference) })
	}
	if version.usedAt.Load() != now.Unix() {
		version.usedAt.Store(now.Unix())
	}
	// The next time is set before the catalog is read, so a change during the read is not lost.
	if due := version.refreshAt.Load(); now.UnixNano() >= due && version.refreshAt.CompareAndSwap(due, now.Add(refreshInterval).UnixNano()) {
		go func() {
			if t.refresh(context.Background(), version) != nil {
				version.refreshAt.Store(time.Now().Add(refreshRetryInterval).UnixNano())
			}
		}()
	}
	return version, nil
}

// load shares one manifest read among concurrent callers, so it outlives each caller's ctx.
func (t *versionTable) load(ctx context.Context, reference video.Reference, getPlacement func(context.Context) (*video.Placement, error)) (*openVersion, error) {
	version, err := t.versions.Get(ctx, reference.Version, otter.LoaderFunc[video.Version, *openVersion](func(ctx context.Context, _ video.Version) (*openVersion, error) {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), readTimeout)
		defer cancel()
		placement, err := getPlacement(ctx)
		if err != nil {
			return nil, err
		}
		version, err := t.readVersion(ctx, placement, fetch.Priority{Deadline: time.Now().Add(deadline.StartSlack)})
		if err == nil {
			version.memoryBytes = int64(version.layout.Manifest.EstimateMemory() + 8*len(version.layout.Offsets) + versionOverheadBytes)
			version.usedAt.Store(time.Now().Unix())
			t.addVersionBytes(version.memoryBytes)
		}
		return version, err
	}))
	if t.takedowns.WasRecentlyRemoved(reference) {
		t.versions.Invalidate(reference.Version)
		return nil, fmt.Errorf("version %s of video %q: %w", reference.Version, reference.ID, catalog.ErrNotFound)
	}
	return version, err
}

func (t *versionTable) readVersion(ctx context.Context, placement *video.Placement, priority fetch.Priority) (_ *openVersion, err error) {
	version := &openVersion{table: t, entityTag: []string{placement.GetPublicVersion().FormatEntityTag()}}
	version.placement.Store(placement)
	version.refreshAt.Store(time.Now().Add(refreshInterval).UnixNano())
	priority.Source = version
	version.layout, err = readWithRefresh(ctx, t, version, func(placement *video.Placement) (*fetch.Layout, error) {
		return t.reader.ReadManifest(ctx, placement, priority)
	})
	if err != nil {
		return nil, fmt.Errorf("read the manifest of video %q: %w", placement.ID, err)
	}
	version.layout.Encoded = nil
	return version, nil
}

func (t *versionTable) refresh(ctx context.Context, version *openVersion) error {
	reference := version.placement.Load().Reference()
	placement, err := t.catalog.GetVersion(ctx, reference)
	switch {
	case err == nil:
		version.updatePlacement(placement)
	case errors.Is(err, catalog.ErrNotFound):
		t.versions.Invalidate(reference.Version)
	}
	return err
}

// markStale makes the next use of a version reload its placement, if that is older than generation.
func (t *versionTable) markStale(key video.Version, generation uint64) {
	if entry, found := t.versions.GetEntryQuietly(key); found && entry.Value.placement.Load().Generation < generation {
		entry.Value.refreshAt.Store(0)
	}
}

func (t *versionTable) readObject(ctx context.Context, version *openVersion, index int, priority fetch.Priority) (*buffer.Buffer, error) {
	ctx, cancel := context.WithDeadline(ctx, priority.Deadline.Add(readTimeout))
	defer cancel()
	priority.Source = version
	object, err := readWithRefresh(ctx, t, version, func(placement *video.Placement) (*buffer.Buffer, error) {
		return t.reader.ReadObject(ctx, placement, version.layout, index, priority)
	})
	if err != nil {
		return nil, fmt.Errorf("read object %d of video %q: %w", index, version.placement.Load().ID, err)
	}
	return object, nil
}

// readWithRefresh repeats a read that found too few fragments for as long as the catalog has a
// newer placement, so no sequence of moves can fail it.
func readWithRefresh[T any](ctx context.Context, table *versionTable, version *openVersion, read func(*video.Placement) (T, error)) (T, error) {
	for {
		placement := version.placement.Load()
		result, err := read(placement)
		if !errors.Is(err, fetch.ErrUnavailable) {
			return result, err
		}
		if refreshErr := table.refresh(ctx, version); errors.Is(refreshErr, catalog.ErrNotFound) {
			return result, refreshErr
		}
		if version.placement.Load() == placement {
			return result, err
		}
	}
}
