package gateway

import (
	"context"
	"crypto/tls"
	"net"
	"net/http"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/gateway/adminapi"
	"github.com/sovira/vodstore/internal/gateway/s3api"
	"github.com/sovira/vodstore/internal/gateway/staging"
)

// stagingMemoryDivisor gives the memory of staged S3 objects from that of uploads.
const stagingMemoryDivisor = 4

func (g *gateway) newStagingStore(ctx context.Context) *staging.Store {
	return staging.New(ctx, staging.Config{
		Videos: g.videos, CheckReady: g.checkStagingReady, MemoryBytes: divideMemory(&g.config).uploads / stagingMemoryDivisor,
		CheckWritable: g.rest.Site.CheckWritable,
	})
}

func (g *gateway) checkStagingReady(ctx context.Context) error {
	if !g.wasCatalogComplete.Load() {
		ctx, cancel := context.WithTimeout(ctx, adminapi.RebuildCheckTimeout)
		defer cancel()
		if err := g.checkCatalog(ctx); err != nil {
			return err
		}
	}
	if !g.waitForClock(ctx) {
		return api.NewProblem(http.StatusServiceUnavailable, "the gateway is starting, and has yet to check its clock")
	}
	return nil
}

// serveS3 returns at once without --s3-listen.
func (g *gateway) serveS3(ctx context.Context, store *staging.Store) error {
	if g.config.S3Listen == "" {
		return nil
	}
	go store.Run(ctx)
	return s3api.Serve(ctx, g.config.S3Listen, s3api.Config{Store: store, Secrets: g.secrets, Logger: g.node.Logger, WrapListener: func(listener net.Listener) net.Listener {
		if g.config.TLSCertificate == "" {
			return listener
		}
		return tls.NewListener(listener, g.newTLSConfig())
	}})
}
