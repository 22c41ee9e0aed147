// Package gateway wires the stateless process that serves the HTTP API and playback.
package gateway

import (
	"context"
	"errors"
	"fmt"
	"net/url"
	"os"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/sovira/vodstore/internal/fragment/fetch"
	"github.com/sovira/vodstore/internal/fragment/markers"
	"github.com/sovira/vodstore/internal/gateway/adminapi"
	"github.com/sovira/vodstore/internal/gateway/download"
	"github.com/sovira/vodstore/internal/gateway/forwarding"
	"github.com/sovira/vodstore/internal/gateway/httpio"
	"github.com/sovira/vodstore/internal/gateway/ingest"
	"github.com/sovira/vodstore/internal/gateway/membership"
	"github.com/sovira/vodstore/internal/gateway/playback"
	"github.com/sovira/vodstore/internal/gateway/readiness"
	"github.com/sovira/vodstore/internal/gateway/response"
	"github.com/sovira/vodstore/internal/gateway/restapi"
	"github.com/sovira/vodstore/internal/gateway/secrets"
	"github.com/sovira/vodstore/internal/gateway/segmentcache"
	"github.com/sovira/vodstore/internal/gateway/service"
	"github.com/sovira/vodstore/internal/gateway/signing"
	"github.com/sovira/vodstore/internal/gateway/spool"
	"github.com/sovira/vodstore/internal/gateway/takedown"
	"github.com/sovira/vodstore/internal/gateway/versions"
	"github.com/sovira/vodstore/internal/metadata/catalog"
	"github.com/sovira/vodstore/internal/metadata/registry"
	"github.com/sovira/vodstore/internal/model"
	"github.com/sovira/vodstore/internal/model/cluster"
	"github.com/sovira/vodstore/internal/model/policy"
	"github.com/sovira/vodstore/internal/platform/bytesize"
	"github.com/sovira/vodstore/internal/platform/pause"
	"github.com/sovira/vodstore/internal/rpc/clustertime"
	"github.com/sovira/vodstore/internal/rpc/control"
	"github.com/sovira/vodstore/internal/rpc/node"
)

// Config holds the flags of a gateway.
type Config struct {
	node.Config `embed:""`

	HTTPListen           string          `name:"http-listen" required:"" help:"host:port for players and API clients."`
	S3Listen             string          `name:"s3-listen" env:"VODSTORE_S3_LISTEN" help:"host:port for S3 clients and encoders. By default there is no S3 endpoint."`
	TLSCertificate       string          `name:"tls-certificate" type:"existingfile" and:"tls" help:"PEM certificate chain; serves HTTPS on --http-listen and --s3-listen. Reread every second."`
	TLSKey               string          `name:"tls-key" type:"existingfile" and:"tls" help:"PEM private key of --tls-certificate."`
	SpoolDir             spool.Directory `required:"" type:"path" help:"Directory for uploads in progress and for responses to slow viewers."`
	MemoryBytes          bytesize.Size   `help:"Memory budget, from which all limits are derived (default: 75% of the machine's or cgroup's memory)."`
	CacheBytes           *bytesize.Size  `help:"Cap on cached video bytes; 0 disables the cache (default: half of --memory-bytes)."`
	MaxUploadBytes       bytesize.Size   `default:"256GiB" help:"Largest accepted upload."`
	PlaybackPathLifetime time.Duration   `default:"24h" help:"How long a playback_path can start streams."`
	StreamLifetime       time.Duration   `default:"24h" help:"How long a stream lasts, and therefore the least time for which a replaced version is kept. Use one value on all gateways."`
	TrashRetention       time.Duration   `default:"168h" help:"How long a delete can be undone, and the least time for which a replaced version is kept; 0 frees a deleted video's space at once. Use one value on all gateways."`
	PurgeURL             string          `name:"purge-url" placeholder:"URL" help:"Receives a POST for each takedown until it answers 2xx, so that a CDN can be purged. Use one value on all gateways."`
	Policy               policy.Policy   `default:"full" help:"Read and placement policy; values other than full are for benchmarks."`
	// PlaintextReads saves the CPU of encrypting fragments. It is off because it exposes video
	// bytes on the cluster network; enable it on a trusted network (journal/fragment-transport.md).
	PlaintextReads bool `help:"Authenticate fragment reads with mutual TLS, but do not encrypt them."`
}

// Validate is called by the flag parser.
func (c *Config) Validate() error {
	if min(c.PlaybackPathLifetime, c.StreamLifetime) < time.Second || max(c.PlaybackPathLifetime, c.StreamLifetime) > maxLifetime {
		return fmt.Errorf("--playback-path-lifetime is %s and --stream-lifetime is %s, expected at least 1s and at most %s", c.PlaybackPathLifetime, c.StreamLifetime, maxLifetime)
	}
	if c.TrashRetention < 0 || c.TrashRetention > catalog.MaxTrashRetention {
		return fmt.Errorf("--trash-retention is %s, expected 0 to %s", c.TrashRetention, catalog.MaxTrashRetention)
	}
	// The password cannot be located in an invalid URL, so the error omits the value.
	if parsed, err := url.Parse(c.PurgeURL); c.PurgeURL != "" && (err != nil || parsed.Host == "" || parsed.Scheme != "http" && parsed.Scheme != "https") {
		return errors.New("--purge-url is invalid, expected an http:// or https:// URL in which special characters of a password are percent-encoded")
	}
	return nil
}

// maxLifetime keeps an expiry before the year 2262, the last that a record can store.
const maxLifetime = 1_500_000 * time.Hour

// clockSkewAllowance keeps a replaced version for streams that a gateway with a fast clock signed.
const clockSkewAllowance = time.Minute

type gateway struct {
	config     Config
	node       *node.Node
	catalog    *catalog.Catalog
	clock      *clustertime.Clock
	pauses     pause.Clock
	spoolHangs spool.HangDetector
	reader     *fetch.Reader
	versions   *versions.Table
	metrics    *metrics
	playback   *playback.Server
	forwarder  *forwarding.Forwarder
	videos     *service.Service
	rest       *restapi.Server
	responder  *httpio.Responder
	badCopies  badCopyQueue

	secrets        *secrets.Store
	registry       *membership.Table
	plan           atomic.Pointer[model.Plan]
	nodesConnected chan struct{} // closed when the first dials to the storage nodes have ended

	nodeWatcher *registry.NodeWatcher
	planTime    atomic.Pointer[time.Time] // of the arrival of plan
	fence       membership.Fence
	outage      outageState

	markers *markers.Writer

	wasCatalogComplete atomic.Bool
	spillQuota         spool.Quota // bounds what slow clients hold in the spool
}

// Run serves until ctx ends.
func Run(ctx context.Context, config Config) error {
	if err := os.MkdirAll(string(config.SpoolDir), 0o700); err != nil {
		return err
	}
	spoolBytes, err := config.SpoolDir.GetAvailableBytes()
	if err != nil {
		return err
	}
	process, err := node.New(cluster.RoleGateway, config.Config)
	if err != nil {
		return err
	}
	store, err := catalog.Open(process.Credentials)
	if err != nil {
		return err
	}
	defer store.Close()
	g := newGateway(config, process, store)
	defer g.reader.Close()
	g.spillQuota.MaxBytes = max(min(spoolBytes/4, maxSpillBytes), divideMemory(&config).sending.SlowMemoryBytes)
	if err := g.secrets.Initialize(); err != nil {
		return err
	}
	if g.outage.listener, err = readiness.Listen(config.HTTPListen); err != nil {
		return err
	}
	process.Server.ConnContext = response.AddConnection
	g.forwarder.Handle(process.Mux, process.Ready.Load, g.serveForwarded)
	g.forwarder.ServeReads(process, g.reader)
	control.HandleGatewayPolls(process.Mux, g.handlePoll)
	control.ListDelays.Handle(process.Mux, g.playback.ListDelays)
	control.NotifyGateway.Handle(process.Mux, g.handleNotification)

	group, ctx := errgroup.WithContext(ctx)
	if config.PurgeURL != "" {
		hook := takedown.NewPurgeHook(store, config.PurgeURL, process.Logger, g.metrics.purgeFailures.Inc)
		g.rest.Admin.ListPurgeConditions = hook.ListConditions
		g.metrics.purgeHook.Store(hook)
		group.Go(func() error {
			g.runPurgeHook(ctx, hook)
			return nil
		})
	}
	group.Go(func() error { return process.Serve(ctx) })
	group.Go(func() error { return g.servePublic(ctx, g.outage.listener) })
	group.Go(func() error { return g.register(ctx) })
	go g.clock.Run(ctx)
	go g.pauses.Run(ctx)
	go g.versions.RunEviction(ctx)
	go g.playback.SampleBacklog(ctx)
	go g.playback.SampleDescriptors(ctx)
	group.Go(func() error {
		g.nodeWatcher.Run(ctx)
		return nil
	})
	group.Go(func() error {
		g.waitForCompleteCatalog(ctx)
		g.connectNodes(ctx)
		return nil
	})
	group.Go(func() error {
		g.versions.Takedowns.Run(ctx)
		return nil
	})
	group.Go(func() error {
		g.pollMarkers(ctx)
		return nil
	})
	group.Go(func() error {
		g.outage.fallback.RenewReads(ctx, g.catalog)
		return nil
	})
	group.Go(func() error {
		g.playback.Sender.MonitorProcessors(ctx, g.playback.Cache.ThrottleReads)
		return nil
	})
	group.Go(func() error {
		g.secrets.Run(ctx)
		return nil
	})
	return group.Wait()
}

// runPurgeHook waits for the cluster's time, by which notices are due.
func (g *gateway) runPurgeHook(ctx context.Context, hook *takedown.PurgeHook) {
	if g.clock.WaitUntilSynchronized(ctx) {
		hook.Run(ctx)
	}
}

func newGateway(config Config, process *node.Node, store *catalog.Catalog) *gateway {
	limits := divideMemory(&config)
	cache, registerer := segmentcache.New(int64(*config.CacheBytes), limits.reading), prometheus.WrapRegistererWithPrefix("vodstore_gateway_", process.Metrics)
	g := &gateway{
		config:         config,
		node:           process,
		catalog:        store,
		spoolHangs:     spool.HangDetector{Directory: config.SpoolDir},
		pauses:         pause.Clock{MaxTickGap: restapi.MinRequestPause},
		registry:       membership.NewTable(),
		secrets:        &secrets.Store{Credentials: process.Credentials, Logger: process.Logger, TLSCertificate: config.TLSCertificate, TLSKey: config.TLSKey},
		nodesConnected: make(chan struct{}),
	}
	g.reader = fetch.NewReader(fetch.Config{
		Credentials:   process.Credentials,
		Policy:        config.Policy,
		Plaintext:     config.PlaintextReads,
		Metrics:       process.Metrics,
		OnCongestion:  cache.ThrottleReads,
		OnBadCopy:     g.reportBadCopy,
		OnMissingCopy: g.reportBadCopy,
	})
	g.clock = process.NewClusterClock(g.listRegisteredNodes)
	store.SetClock(g.clock.Now)
	store.SetTrashRetention(config.TrashRetention)
	g.nodeWatcher = store.NewNodeWatcher(g.setNodes)
	store.SetNodeRefresher(g.nodeWatcher.Refresh)
	g.versions = versions.NewTable(store, g.reader, limits.versions, registerer)
	g.versions.Lender = cache
	g.markers = markers.Attach(store, process.Client)
	downloads := download.NewPool(limits.downloads, config.SpoolDir, &g.spillQuota)
	uploader := &ingest.Uploader{
		Memory:            ingest.NewMemory(limits.uploads),
		Catalog:           store,
		Client:            process.Client,
		Logger:            process.Logger,
		ListServers:       g.listUploadServers,
		RetainReplacedFor: max(config.StreamLifetime+clockSkewAllowance, config.TrashRetention),
	}
	sender := response.NewSender(limits.sending, config.SpoolDir, &g.spillQuota, registerer)
	g.forwarder = forwarding.New(forwarding.Config{Name: process.Name, Client: process.Client, Cache: cache, Sender: sender, Metrics: registerer, SetExcessLoad: g.outage.setExcessLoad})
	g.playback = playback.NewServer(playback.Config{
		PlaybackPathLifetime: config.PlaybackPathLifetime, StreamLifetime: config.StreamLifetime, Policy: config.Policy,
		Catalog: store, Reader: g.reader, Versions: g.versions, Cache: cache, Downloads: downloads, Metrics: registerer, MPDMemoryBytes: limits.mpds,
		Sender: sender, Forwarder: g.forwarder,
		GetSigningKeys:  func() signing.Keys { return g.secrets.Load().SigningKeys },
		GetAcceptedKeys: func() signing.Keys { return g.secrets.Load().AcceptedKeys },
	})
	g.metrics, g.responder = newMetrics(registerer), httpio.NewResponder(g.registry, process.Logger, registerer)
	g.videos = service.New(service.Config{
		Catalog: store, Nodes: g.registry, Reader: g.reader, Versions: g.versions, Playback: g.playback, Uploader: uploader, Downloads: downloads,
		SpoolDir: config.SpoolDir, MaxUploadBytes: config.MaxUploadBytes, Logger: process.Logger, Metrics: registerer,
	})
	g.rest = &restapi.Server{
		Node: process, Catalog: store, Videos: g.videos, Secrets: g.secrets, Responder: g.responder, Pauses: &g.pauses, BodyMemoryBytes: limits.bodies,
		Admin:          &adminapi.Server{Node: process, Catalog: store, Nodes: g.registry, Fence: &g.fence, Reader: g.reader, Videos: g.videos},
		AddRebuildGate: g.addRebuildGate, WaitForClock: g.waitForClock, ReadClock: g.readClock,
	}
	g.rest.Site = g.rest.NewSiteServer()
	g.prepareOutages(limits.versions, registerer)
	return g
}

// register makes the gateway known to the controller, retrying while metadata is unavailable.
func (g *gateway) register(ctx context.Context) error {
	self := cluster.Node{Name: g.node.Name, Role: cluster.RoleGateway, Address: g.node.Address, Retention: g.videos.Uploader.RetainReplacedFor}
	self, fence, err := g.catalog.JoinCluster(ctx, self, g.node.Logger)
	if err == nil {
		g.fence.Initialize(fence)
		go g.catalog.KeepRegistration(ctx, self, fence, g.node.Logger)
	} else if ctx.Err() != nil {
		return nil
	}
	return err
}
