package site

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/sync/singleflight"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/metadata/catalog"
	"github.com/sovira/vodstore/internal/metadata/kv"
	"github.com/sovira/vodstore/internal/metadata/registry"
	"github.com/sovira/vodstore/internal/platform/wait"
)

const (
	pollInterval = time.Second
	pollTimeout  = time.Second
	// progressInterval separates the reads of the checkpoints, which can be large, unless a lease is about to end.
	progressInterval = 10 * time.Second
	// firstPollTimeout bounds the wait of a request for a gateway that has just started.
	firstPollTimeout = 3 * time.Second
	// Health warns beyond these lags.
	maxTakedownLag, maxMirrorLag = time.Minute, 15 * time.Minute
)

// Monitor follows the role of the cluster, and the lease of a standby. It keeps the last state while the catalog is unavailable.
type Monitor struct {
	// FindSiteList returns the latest deny list with a video.Site that the storage nodes have, or nil. CheckWritable needs it.
	FindSiteList  func(context.Context) (*video.DenyList, error)
	siteListReads singleflight.Group

	catalog   *catalog.Catalog
	clusterID string
	known     atomic.Pointer[knownState]
	loaded    chan struct{} // closed after the first success

	mutex sync.Mutex
	// leaseContext ends with the lease, and is replaced when that is renewed.
	leaseContext context.Context //nolint:containedctx // It is the lifetime of a lease, not of a call.
	endLease     context.CancelFunc

	// Only Run uses the other fields.
	fencedRevision                     int64
	isStandby, leaseEnd                prometheus.Gauge
	caughtUpAt, pendingCount, failures *prometheus.GaugeVec
}

type knownState struct {
	catalog.SiteState
	leaseEnd, readAt time.Time
	// mirrors has the one that runs for each target.
	mirrors             map[string]mirror
	mayPeerAcceptWrites bool
}

// NewMonitor returns a Monitor that knows nothing before Run.
func NewMonitor(store *catalog.Catalog, clusterID string, metrics prometheus.Registerer) *Monitor {
	factory, labels := promauto.With(metrics), []string{"target"}
	monitor := &Monitor{
		catalog: store, clusterID: clusterID, loaded: make(chan struct{}),
		isStandby:    factory.NewGauge(prometheus.GaugeOpts{Name: "standby", Help: "1 if the cluster is a standby."}),
		leaseEnd:     factory.NewGauge(prometheus.GaugeOpts{Name: "standby_lease_end_seconds", Help: "Unix time from which a standby refuses playback, or 0."}),
		caughtUpAt:   factory.NewGaugeVec(prometheus.GaugeOpts{Name: "mirror_caught_up_seconds", Help: "Unix time before which a standby has every write, or 0."}, labels),
		pendingCount: factory.NewGaugeVec(prometheus.GaugeOpts{Name: "mirror_pending_videos", Help: "Videos that are being copied to a standby."}, labels),
		failures:     factory.NewGaugeVec(prometheus.GaugeOpts{Name: "mirror_failed_videos", Help: "Videos whose last attempt to mirror them has failed."}, labels),
	}
	monitor.leaseContext, monitor.endLease = context.WithCancel(context.Background())
	return monitor
}

// Run polls the catalog until ctx ends.
func (m *Monitor) Run(ctx context.Context) {
	wait.Repeat(ctx, pollInterval, func() {
		if m.Refresh(ctx) != nil && m.known.Load() == nil { // One member's state is older, so its lease is no longer.
			staleContext, _ := kv.WithStaleReads(ctx)
			_ = m.Refresh(staleContext) // The next poll tries again.
		}
		known := m.known.Load()
		m.updateLease(known)
		if known != nil && known.Revision != m.fencedRevision {
			ctx, cancel := context.WithTimeout(ctx, pollTimeout)
			defer cancel()
			if m.catalog.FenceShards(ctx) == nil {
				m.fencedRevision = known.Revision
			}
		}
	})
}

// Refresh reads the role and the lease.
func (m *Monitor) Refresh(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, pollTimeout)
	defer cancel()
	state, err := m.catalog.GetSite(ctx)
	if err != nil {
		return err
	}
	if known := m.known.Load(); known != nil && known.Revision == state.Revision && time.Since(known.readAt) < progressInterval && !known.mayPeerAcceptWrites && (!known.IsStandby || known.leaseEnd.Sub(m.catalog.Now()) > 2*progressInterval) {
		return nil
	}
	list, err := listProgress(ctx, m.catalog)
	if err != nil {
		return err
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	previous := m.known.Load()
	if previous != nil && previous.Revision > state.Revision {
		return nil
	}
	known := &knownState{
		SiteState: state, readAt: time.Now(), leaseEnd: getLeaseEnd(list, m.clusterID, &state),
		mirrors: selectActiveMirrors(list, m.clusterID, &state), mayPeerAcceptWrites: mayPeerAcceptWrites(list, &state),
	}
	if m.known.Store(known); previous == nil {
		close(m.loaded)
	}
	m.updateMetrics(known)
	return nil
}

func (m *Monitor) updateMetrics(known *knownState) {
	m.isStandby.Set(0)
	if m.leaseEnd.Set(0); known.IsStandby {
		m.isStandby.Set(1)
		m.leaseEnd.Set(float64(known.leaseEnd.Unix()))
	}
	for _, gauges := range []*prometheus.GaugeVec{m.caughtUpAt, m.pendingCount, m.failures} {
		gauges.Reset()
	}
	for target, processes := range known.mirrors {
		m.caughtUpAt.WithLabelValues(target).Set(float64(max(0, findLatestTime([]mirror{processes}, getCaughtUpTime).Unix())))
		for _, progress := range processes {
			m.pendingCount.WithLabelValues(target).Add(float64(len(progress.Pending)))
			m.failures.WithLabelValues(target).Add(float64(len(progress.Failures)))
		}
	}
}

// ListConditions returns what an operator should know about the role and the mirrors.
func (m *Monitor) ListConditions() (conditions []api.Condition) {
	known, now := m.known.Load(), m.catalog.Now()
	addCondition := func(level api.HealthLevel, format string, arguments ...any) {
		conditions = append(conditions, api.Condition{Level: level, Message: fmt.Sprintf(format, arguments...)})
	}
	switch {
	case known == nil:
		return nil
	case m.isExpired(known):
		addCondition(api.HealthCritical, "this standby refuses viewers, because its mirror has not renewed its lease")
	case known.IsStandby && known.Lease-known.leaseEnd.Sub(now) > maxTakedownLag:
		addCondition(api.HealthWarning, "this standby gets no news of takedowns, and refuses viewers in %s", known.leaseEnd.Sub(now).Round(time.Minute))
	}
	if known.NeedsMerge {
		addCondition(api.HealthWarning, "this former primary awaits its failback")
	}
	if known.mayPeerAcceptWrites {
		addCondition(api.HealthWarning, "the former primary %s may still accept writes and miss takedowns: mirror this cluster to it, or run vodstore site forget", known.PeerID)
	}
	for _, target := range slices.Sorted(maps.Keys(known.mirrors)) {
		processes := known.mirrors[target]
		if now.Sub(findLatestTime([]mirror{processes}, getCaughtUpTime)) > maxMirrorLag {
			addCondition(api.HealthWarning, "the standby %s has not caught up within %s: see vodstore site", target, maxMirrorLag)
		}
	}
	return conditions
}

func (m *Monitor) isExpired(known *knownState) bool {
	return known != nil && known.IsStandby && !m.catalog.Now().Before(known.leaseEnd)
}

// updateLease returns the context of the present lease.
func (m *Monitor) updateLease(known *knownState) context.Context {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.isExpired(known) {
		m.endLease()
	} else if m.leaseContext.Err() != nil {
		m.leaseContext, m.endLease = context.WithCancel(context.Background())
	}
	return m.leaseContext
}

// CheckWritable refuses a write that the catalog would refuse later. During a rebuild, in which the catalog
// accepts every takedown, it applies the last role that the gateway has read, or else the later of those of the backup and of the markers.
func (m *Monitor) CheckWritable(ctx context.Context) error {
	known := m.known.Load()
	if known != nil && !known.IsStandby {
		return nil
	}
	var isStandby bool
	switch err := m.Refresh(ctx); {
	case err == nil:
		isStandby = m.known.Load().IsStandby
	case !errors.Is(err, registry.ErrRebuilding): // The write has its own check.
	case known != nil:
		isStandby = true
	default:
		recovered, err := m.findRecoveredSite(ctx)
		if isStandby = recovered.IsStandby; err != nil {
			return err
		}
	}
	if isStandby {
		return catalog.ErrStandby
	}
	return nil
}

// findRecoveredSite returns the role that the rebuild will find, as far as the storage nodes answer.
func (m *Monitor) findRecoveredSite(ctx context.Context) (video.Site, error) {
	restored, err := m.catalog.GetRestoredSite(ctx)
	if err != nil {
		return video.Site{}, err
	}
	shared, err, _ := m.siteListReads.Do("", func() (any, error) { return m.FindSiteList(context.WithoutCancel(ctx)) })
	if list, _ := shared.(*video.DenyList); list != nil && list.Sequence > restored.Revision {
		return *list.Site, nil
	}
	return restored.Site, err
}

// AddLeaseGate refuses the requests of viewers, and ends their responses, while a standby's lease has ended.
func (m *Monitor) AddLeaseGate(next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		known, err := m.waitForState(request.Context())
		if err == nil && !known.IsStandby {
			next.ServeHTTP(writer, request)
			return
		} else if err == nil && m.isExpired(known) {
			err = errors.New("this standby has had no news of takedowns for too long: restore its mirror, or run vodstore site promote")
		}
		if err != nil {
			writer.Header().Set("Access-Control-Allow-Origin", "*")
			writer.Header().Set("Cache-Control", "no-store")
			writer.Header().Set("Retry-After", "1")
			api.NewProblem(http.StatusServiceUnavailable, "%s", err).Write(writer)
			return
		}
		ctx, cancel := context.WithCancel(request.Context())
		defer cancel()
		defer context.AfterFunc(m.updateLease(known), cancel)()
		next.ServeHTTP(writer, request.WithContext(ctx))
	})
}

func (m *Monitor) waitForState(ctx context.Context) (*knownState, error) {
	if known := m.known.Load(); known != nil {
		return known, nil
	}
	ctx, cancel := context.WithTimeout(ctx, firstPollTimeout)
	defer cancel()
	if m.Refresh(ctx) != nil {
		select {
		case <-m.loaded:
		case <-ctx.Done():
			return nil, errors.New("the gateway has not read the site's role yet")
		}
	}
	return m.known.Load(), nil
}
