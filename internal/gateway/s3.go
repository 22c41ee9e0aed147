package gateway

import (
	"context"
	"net"
	"net/http"
	"path/filepath"
	"time"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/gateway/adminapi"
	"github.com/sovira/vodstore/internal/gateway/s3api"
	"github.com/sovira/vodstore/internal/gateway/staging"
	"github.com/sovira/vodstore/internal/rpc/control"
)

// stagingMemoryDivisor gives the memory of staged S3 objects from that of uploads.
const stagingMemoryDivisor = 4

func (g *gateway) newStagingStore(ctx context.Context, barrier *s3api.Barrier) *staging.Store {
	store := staging.New(ctx, staging.Config{
		Videos: g.videos, CheckReady: g.checkStagingReady, MemoryBytes: divideMemory(&g.config).uploads / stagingMemoryDivisor,
		CheckWritable: g.rest.Site.CheckWritable, Pauses: &g.pauses,
		WaitForRequests: barrier.WaitForRequests, SettlePeerWrites: g.settlePeerWrites, HasPeerPendingFile: g.hasPeerPendingFile, ServesS3: g.config.S3Listen != "",
		IntentDirectory: filepath.Join(string(g.config.SpoolDir), "s3-writes-"+g.node.Name),
	})
	g.handleSettleRequests(store)
	control.ReplayPacks.Handle(g.node.Mux, store.ReplayPacks)
	control.ListDeletedEntries.Handle(g.node.Mux, store.ListDeletedEntries)
	return store
}

func (g *gateway) checkStagingReady(ctx context.Context) error {
	if !g.wasCatalogComplete.Load() {
		ctx, cancel := context.WithTimeout(ctx, adminapi.RebuildCheckTimeout)
		defer cancel()
		if err := g.checkCatalog(ctx); err != nil {
			return err
		}
	}
	_, err := g.waitForTime(ctx)
	return err
}

func (g *gateway) waitForTime(ctx context.Context) (time.Time, error) {
	if !g.waitForClock(ctx) {
		return time.Time{}, api.NewProblem(http.StatusServiceUnavailable, "the gateway is starting, and has yet to check its clock")
	}
	return g.clock.Now(), nil
}

// serveS3 returns at once without --s3-listen.
func (g *gateway) serveS3(ctx context.Context, store *staging.Store, barrier *s3api.Barrier) error {
	if g.config.S3Listen == "" {
		return nil
	}
	listener, err := net.Listen("tcp", g.config.S3Listen)
	if err != nil {
		return err
	}
	config := s3api.Config{Store: store, Barrier: barrier, Secrets: g.secrets, Logger: g.node.Logger, ReadClock: g.waitForTime, Connections: g.outage.connections.Load()}
	if g.config.TLSCertificate != "" {
		config.TLS = g.newTLSConfig()
	}
	go store.Run(ctx)
	return s3api.Serve(ctx, listener, config)
}
