// Package versions holds the manifests and placements of the versions that a gateway reads.
package versions

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"github.com/maypok86/otter/v2"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/sync/singleflight"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/fragment/fetch"
	"github.com/sovira/vodstore/internal/gateway/deadline"
	"github.com/sovira/vodstore/internal/gateway/takedown"
	"github.com/sovira/vodstore/internal/metadata/catalog"
	"github.com/sovira/vodstore/internal/metadata/kv"
	"github.com/sovira/vodstore/internal/metadata/registry"
)

const (
	// versionOverheadBytes covers a placement, its index and the entries of the caches.
	versionOverheadBytes = 4096
	// refreshInterval bounds the age of a placement in use if the controller's notice is lost.
	refreshInterval      = 5 * time.Minute
	refreshRetryInterval = 2 * time.Second
	// pollInterval separates the refreshes of a version whose reads lack healthy copies.
	pollInterval = time.Second
	// maxOpeningLookupAge is the age up to which the lookup that opens a version needs no other evidence.
	maxOpeningLookupAge = time.Second
	// readTimeout is how long past its deadline a read is still attempted.
	readTimeout = 15 * time.Second
)

var processStartTime = time.Now()

// getMonotonicNanoseconds returns a number that no step of the wall clock changes.
func getMonotonicNanoseconds(value time.Time) int64 { return int64(value.Sub(processStartTime)) }

// Version is what a gateway needs to serve a version without metadata.
type Version struct {
	table       *Table
	Layout      *fetch.Layout
	EntityTag   []string
	memoryBytes int64
	// owner is the entry of the table whose manifest this version shares. It is nil for such an entry.
	owner     *Version
	holdCount atomic.Int32 // of the downloads and responses in progress
	// lookedUpAt precedes the lookup with which the version was opened.
	lookedUpAt time.Time
	usedAt     atomic.Int64 // Unix seconds
	placement  atomic.Pointer[video.Placement]
	refreshAt  atomic.Int64 // monotonic nanoseconds; the first use after it reloads the placement
	pollAt     atomic.Int64 // monotonic nanoseconds; the same for PollPlacement
	mutex      sync.Mutex   // orders updates of placement
}

// GetPlacement returns the newest known placement.
func (v *Version) GetPlacement() *video.Placement { return v.placement.Load() }

func (v *Version) updatePlacement(placement *video.Placement) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if known := v.GetPlacement(); placement.Generation > known.Generation || placement.GetVideoOrder() > known.GetVideoOrder() {
		v.placement.Store(placement)
	}
}

// PollPlacement implements fetch.PlacementSource. The read does not wait for metadata, which may be down.
func (v *Version) PollPlacement() *video.Placement {
	if due, now := v.pollAt.Load(), time.Now(); getMonotonicNanoseconds(now) >= due && v.pollAt.CompareAndSwap(due, getMonotonicNanoseconds(now.Add(pollInterval))) {
		go v.table.reloadPlacement(context.Background(), v) //nolint:errcheck // The next poll tries again.
	}
	return v.GetPlacement()
}

// Table caches the placements and manifests of the versions in use.
type Table struct {
	catalog   *catalog.Catalog
	reader    *fetch.Reader
	versions  *otter.Cache[video.Version, *Version]
	Takedowns *takedown.Monitor
	// evicted has versions without a Layout, whose streams may resume during an outage. Takedowns follows them like open ones.
	evicted *lru.Cache[video.Version, *Version]
	// downloads has the manifests that were read for anything but playback. No stream may use their placements.
	downloads     *otter.Cache[video.Version, *Version]
	downloadLoads singleflight.Group
	readManifest  func(context.Context, *video.Placement, fetch.Priority) (*fetch.Layout, error)
	// Lender may be nil. It must be set before the first version is opened.
	Lender Lender
	// Fallback, unless nil, answers lookups without a majority. It must be set before the first one.
	Fallback kv.Fallback
	// LocateCopies, unless nil, finds the copies that a placement lacks without metadata. It must be set before the first read.
	LocateCopies func(context.Context, *video.Placement) []video.Copy
	maxBytes     int64
	// siblings has the local names of the versions that another site has signed.
	siblings *lru.Cache[video.Version, video.Version]

	CatalogLookups, manifestReads prometheus.Counter

	evictionMutex  sync.Mutex
	estimatedBytes int64        // at least the memory of the open versions
	evictionBytes  int64        // the value of estimatedBytes that causes the next eviction
	playingBytes   atomic.Int64 // at least the memory of the versions of running streams
}

// NewTable returns a Table whose versions take about maxBytes at most, unless those in use need its Lender.
func NewTable(store *catalog.Catalog, reader *fetch.Reader, maxBytes int64, metrics prometheus.Registerer) *Table {
	table := &Table{catalog: store, reader: reader, maxBytes: maxBytes, versions: otter.Must(&otter.Options[video.Version, *Version]{})}
	table.downloads, table.readManifest = otter.Must(&otter.Options[video.Version, *Version]{}), reader.ReadManifest
	table.siblings, _ = lru.New[video.Version, video.Version](maxSiblingCount) // The size is positive.
	table.evicted, _ = lru.New[video.Version, *Version](int(max(1, maxBytes/evictedDivisor/versionOverheadBytes)))
	table.Takedowns = takedown.NewMonitor(store, table.listReferences, table.closeVersion)
	table.Takedowns.OnLookup = func(placement *video.Placement) {
		if version := table.findTracked(placement.Version); version != nil {
			version.updatePlacement(placement)
		}
	}
	table.Takedowns.OnExtension = func(reference video.Reference) {
		if version := table.findTracked(reference.Version); version != nil {
			go table.refreshOrPostpone(version)
		}
	}
	table.CatalogLookups = promauto.With(metrics).NewCounter(prometheus.CounterOpts{Name: "catalog_lookups_total", Help: "Catalog reads for starts and running streams."})
	table.manifestReads = promauto.With(metrics).NewCounter(prometheus.CounterOpts{Name: "manifest_reads_total", Help: "Manifests read from storage nodes."})
	return table
}

// IsOpen reports whether a version's manifest and placement are in memory.
func (t *Table) IsOpen(key video.Version) bool { return t.FindOpen(key) != nil }

// FindOpen returns an open version, or nil. It does not count as a use.
func (t *Table) FindOpen(key video.Version) *Version {
	if entry, found := t.versions.GetEntryQuietly(key); found {
		return entry.Value
	}
	return t.findOpenSibling(key)
}

// OpenPlacement opens the version of a placement that was read from the catalog after lookupStartedAt.
func (t *Table) OpenPlacement(ctx context.Context, placement *video.Placement, lookupStartedAt time.Time) (*Version, error) {
	t.Takedowns.PrepareEvidence(placement.ID)
	version, err := t.load(ctx, placement.Reference(), lookupStartedAt, func(context.Context) (*video.Placement, error) { return placement, nil })
	if err == nil {
		version.updatePlacement(placement)
	}
	return version, err
}

// OpenReference opens the version of a running stream, unless it may have been taken down.
func (t *Table) OpenReference(ctx context.Context, reference video.Reference, now time.Time) (*Version, error) {
	version, found := t.versions.GetIfPresent(reference.Version)
	if !found {
		return t.openUnopened(ctx, reference, now)
	}
	if version.usedAt.Load() != now.Unix() {
		version.usedAt.Store(now.Unix())
	}
	// The next time is set before the catalog is read, so a change during the read is not lost.
	if due := version.refreshAt.Load(); getMonotonicNanoseconds(now) >= due && version.refreshAt.CompareAndSwap(due, getMonotonicNanoseconds(now.Add(refreshInterval))) {
		go t.refreshOrPostpone(version)
	}
	return version, t.CheckEvidence(ctx, version, takedown.MaxEvidenceAge)
}

// refreshOrPostpone leaves a failed refresh to a later use of the version.
func (t *Table) refreshOrPostpone(version *Version) {
	if t.Refresh(context.Background(), version) != nil {
		version.refreshAt.Store(getMonotonicNanoseconds(time.Now().Add(refreshRetryInterval)))
	}
}

// CheckEvidence returns nil if the version's placement reflects every takedown and change of availability that is older than maxAge.
func (t *Table) CheckEvidence(ctx context.Context, version *Version, maxAge time.Duration) error {
	checkPlacement := func() error {
		placement := version.GetPlacement()
		return t.Takedowns.CheckLookup(ctx, placement.Reference(), placement.GetVideoOrder(), maxAge)
	}
	if err := checkPlacement(); !errors.Is(err, takedown.ErrOutdated) {
		return err
	} else if err := t.Refresh(ctx, version); err != nil {
		return err
	}
	return checkPlacement()
}

// OpenWithLookupTimeout is OpenReference with a limit on the wait for metadata, but not for the disks.
func (t *Table) OpenWithLookupTimeout(ctx context.Context, reference video.Reference, now time.Time, timeout time.Duration) (*Version, error) {
	if t.findTracked(reference.Version) != nil {
		return t.OpenReference(ctx, reference, now)
	}
	lookupContext, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	placement, err := t.lookUpVersion(lookupContext, reference)
	if err != nil {
		return nil, err
	}
	return t.OpenPlacement(ctx, placement, now)
}

// load shares one manifest read among concurrent callers, so it outlives each caller's ctx.
func (t *Table) load(ctx context.Context, reference video.Reference, lookupStartedAt time.Time, getPlacement func(context.Context) (*video.Placement, error)) (*Version, error) {
	var version *Version
	result := make(chan error, 1)
	go func() {
		var err error
		version, err = t.loadShared(context.WithoutCancel(ctx), reference, lookupStartedAt, getPlacement)
		result <- err
	}()
	select {
	case err := <-result:
		return version, err
	case <-ctx.Done():
		return nil, fmt.Errorf("read the manifest of video %q: %w", reference.ID, ctx.Err())
	}
}

func (t *Table) loadShared(ctx context.Context, reference video.Reference, lookupStartedAt time.Time, getPlacement func(context.Context) (*video.Placement, error)) (*Version, error) {
	version, err := t.versions.Get(ctx, reference.Version, otter.LoaderFunc[video.Version, *Version](func(ctx context.Context, _ video.Version) (*Version, error) {
		ctx, cancel := context.WithTimeout(ctx, readTimeout)
		defer cancel()
		placement, err := getPlacement(ctx)
		if err != nil {
			return nil, err
		}
		version, err := t.readVersion(ctx, placement, fetch.Priority{Deadline: time.Now().Add(deadline.StartSlack)})
		if err == nil {
			version.lookedUpAt = lookupStartedAt
			t.addVersionBytes(version.memoryBytes, true)
		}
		return version, err
	}))
	if errors.Is(err, kv.ErrNotFound) || errors.Is(err, errSibling) { // Track may still know the removal as pending.
		return nil, err
	} else if err := t.Takedowns.Track(reference, lookupStartedAt); err != nil {
		return nil, err
	}
	return version, err
}

// newVersion returns a version without a Layout.
func (t *Table) newVersion(placement *video.Placement) *Version {
	version := &Version{table: t, EntityTag: []string{placement.GetPublicVersion().FormatEntityTag()}}
	version.placement.Store(placement)
	version.refreshAt.Store(getMonotonicNanoseconds(time.Now().Add(refreshInterval)))
	return version
}

func (t *Table) readVersion(ctx context.Context, placement *video.Placement, priority fetch.Priority) (_ *Version, err error) {
	version := t.newVersion(placement)
	priority.Source = version
	t.manifestReads.Inc()
	version.Layout, err = readWithRefresh(ctx, t, version, func(placement *video.Placement) (*fetch.Layout, error) {
		return t.readManifest(ctx, placement, priority)
	})
	if err != nil {
		return nil, fmt.Errorf("read the manifest of video %q: %w", placement.ID, err)
	}
	version.Layout.Encoded = nil
	version.memoryBytes = int64(version.Layout.Manifest.EstimateMemory() + 8*len(version.Layout.Offsets) + versionOverheadBytes)
	version.usedAt.Store(time.Now().Unix())
	return version, nil
}

func (t *Table) lookUpVersion(ctx context.Context, reference video.Reference) (*video.Placement, error) {
	// A removal that was pending at the last poll may have been published since.
	removalErr := t.Takedowns.CheckRemovals(reference)
	if errors.Is(removalErr, kv.ErrNotFound) {
		if placement := t.findLaterCopy(ctx, reference); placement != nil {
			return placement, nil
		}
		return nil, removalErr
	}
	t.CatalogLookups.Inc()
	placement, err := t.catalog.GetVersion(kv.WithFallback(ctx, t.Fallback), reference)
	if removalErr != nil && errors.Is(err, registry.ErrRebuilding) && t.catalog.HasPublishedTakedown(ctx, reference.ID) {
		return nil, fmt.Errorf("version %s of video %q: %w", reference.Version, reference.ID, catalog.ErrVersionNotFound)
	}
	t.recordSibling(reference.Version, placement)
	return placement, err
}

// Refresh looks the version up, and closes it if it is gone or in the trash.
func (t *Table) Refresh(ctx context.Context, version *Version) error {
	reference := version.GetPlacement().Reference()
	placement, err := t.lookUpVersion(ctx, reference)
	if err == nil && placement.Version != reference.Version {
		err = catalog.ErrVersionNotFound
	}
	switch {
	case err == nil:
		version.updatePlacement(placement)
	case errors.Is(err, kv.ErrNotFound):
		t.closeVersion(reference)
	}
	return err
}

// MarkStale makes the next use of a version reload its placement, if that is older than generation.
func (t *Table) MarkStale(key video.Version, generation uint64) {
	if version := t.findTracked(key); version != nil && version.GetPlacement().Generation < generation {
		version.refreshAt.Store(0)
	}
}
