package gateway

import (
	"context"
	"errors"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/sovira/vodstore/internal/gateway/descriptors"
	"github.com/sovira/vodstore/internal/gateway/fallback"
	"github.com/sovira/vodstore/internal/gateway/locator"
	"github.com/sovira/vodstore/internal/gateway/markerquorum"
	"github.com/sovira/vodstore/internal/gateway/readiness"
	"github.com/sovira/vodstore/internal/gateway/tus"
	"github.com/sovira/vodstore/internal/metadata/kv"
	"github.com/sovira/vodstore/internal/metadata/schema"
	"github.com/sovira/vodstore/internal/model/cluster"
)

const (
	// staleStartDelay is how long a starting gateway waits for silent members.
	staleStartDelay      = 2 * time.Second
	staleRegistryTimeout = 5 * time.Second
	// fallbackCacheDivisor gives the size of the fallback's cache from that of the open versions.
	fallbackCacheDivisor = 4
)

// outageState is what a gateway needs to serve without a majority of the metadata members, and to notice faults of its own.
type outageState struct {
	prover    markerquorum.Prover
	fallback  *fallback.Reader
	readiness *readiness.Monitor
	// listener is that of the public port. connections also has those of the S3 port.
	listener    *readiness.Listener
	connections atomic.Pointer[descriptors.Pool]
	// hasExcessLoad makes each playback response close its connection.
	hasExcessLoad atomic.Bool
}

// setExcessLoad returns requests to the load balancer without ending any that is in progress.
func (s *outageState) setExcessLoad(hasExcessLoad bool) {
	if s.hasExcessLoad.Swap(hasExcessLoad) != hasExcessLoad {
		s.listener.SetOverloaded(hasExcessLoad)
	}
}

// setStarved makes clients fail over at once, in a way that needs no further CPU time (journal/readiness.md).
func (s *outageState) setStarved(isStarved bool) {
	if connections := s.connections.Load(); connections != nil {
		connections.SetShuttingDown(isStarved)
		defer connections.ContinueShutdown(nil)
	}
	s.listener.SetSuspended(isStarved)
}

// prepareOutages must precede every read of the catalog.
func (g *gateway) prepareOutages(versionBytes int64, metrics prometheus.Registerer) {
	g.catalog.MonitorMajorities()
	g.outage.prover.Nodes, g.outage.prover.Now = markerquorum.Connections{SendQuery: g.reader.Query, Client: g.node.Client}, g.catalog.Now
	g.outage.fallback = fallback.NewReader(fallback.Config{
		Markers: &g.outage.prover, GetIncarnation: g.versions.Takedowns.GetIncarnation, CacheBytes: versionBytes / fallbackCacheDivisor, Metrics: metrics,
	})
	g.versions.LocateCopies = (&locator.Locator{SendQuery: g.reader.Query, ListNodes: g.listRegisteredNodes, AddNodes: g.reader.AddNodes}).LocateCopies
	g.versions.Fallback, g.outage.readiness = g.outage.fallback, g.newReadinessMonitor(metrics)
}

func (g *gateway) pollMarkers(ctx context.Context) {
	g.versions.Takedowns.PollMarkers(ctx, g.outage.prover.Nodes, g.listRegisteredNodes)
}

// addOutageHandling lets playback read its video without a majority, and makes every other request fail promptly.
func (g *gateway) addOutageHandling(next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		g.outage.readiness.CheckStarvation(request.Context())
		if strings.HasPrefix(request.URL.Path, tus.BasePath) {
			defer g.forwarder.BeginStickyRequest()()
		}
		ctx := kv.WithEarlyFailure(request.Context())
		if isSafe := request.Method == http.MethodGet || request.Method == http.MethodHead; isSafe && isNeededForPlayback(request.URL.Path) {
			ctx = kv.WithFallback(ctx, g.outage.fallback)
		}
		next.ServeHTTP(writer, request.WithContext(ctx))
	})
}

// isNeededForPlayback includes the two requests that give an application a playback path.
func isNeededForPlayback(path string) bool {
	id, isOfVideo := strings.CutPrefix(path, "/v1/videos/")
	return !strings.HasPrefix(path, "/v1/") || isOfVideo && !strings.Contains(strings.TrimSuffix(id, "/link"), "/")
}

// loadStaleRegistry lets a gateway start while shard 0 has no majority. It reports whether it has loaded the registry.
func (g *gateway) loadStaleRegistry(ctx context.Context) bool {
	for g.registry.Load() == nil {
		fenceContext, cancel := context.WithTimeout(kv.WithEarlyFailure(ctx), staleStartDelay)
		_, err := g.catalog.GetFence(fenceContext)
		cancel()
		if (errors.Is(err, kv.ErrUnavailable) || errors.Is(err, context.DeadlineExceeded)) && g.readStaleRegistry(ctx) {
			g.node.Logger.Warn("starting without a majority of the metadata members, from the registry of one")
			return true
		}
		select {
		case <-ctx.Done():
			return false
		case <-g.registry.Loaded():
		case <-time.After(rebuildPollInterval):
		}
	}
	return false
}

func (g *gateway) readStaleRegistry(ctx context.Context) (isLoaded bool) {
	ctx, cancel := context.WithTimeout(ctx, staleRegistryTimeout)
	defer cancel()
	ctx, view := kv.WithStaleReads(ctx)
	control, err := g.catalog.Shards[0].ReadKeys(ctx, schema.ReconcileKey, schema.ShardCountKey, schema.FenceKey)
	var fence cluster.Fence
	if isComplete := err == nil && control[schema.ReconcileKey] == nil && control[schema.ShardCountKey] != nil; !isComplete || control.DecodeValue(schema.FenceKey, &fence) != nil {
		return false
	} else if g.rest.Site.Refresh(ctx) != nil { // Playback needs the site's role, and this member may fail next.
		return false
	}
	return g.nodeWatcher.LoadFirst(ctx, func(nodes []cluster.Node) bool {
		hasStorage := slices.ContainsFunc(nodes, func(node cluster.Node) bool { return node.Role == cluster.RoleStorage })
		if hasStorage {
			g.versions.Takedowns.SetRegistryTime(view.GetPosition().CurrentAt)
			g.fence.InitializeStale(fence)   // The leader keeps planning through an outage.
			g.wasCatalogComplete.Store(true) // Each read of a video checks its own shard.
		}
		return hasStorage
	})
}
