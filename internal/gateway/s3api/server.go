// Package s3api serves the S3 endpoint. versitygw handles the protocol and the signatures, and package staging the objects.
package s3api

import (
	"context"
	"crypto/rand"
	"log/slog"
	"net"

	"github.com/versity/versitygw/backend"
	"github.com/versity/versitygw/s3api"
	"github.com/versity/versitygw/s3api/middlewares"

	"github.com/sovira/vodstore/internal/gateway/secrets"
	"github.com/sovira/vodstore/internal/gateway/staging"
)

const (
	region             = "us-east-1"
	ownerName          = "vodstore"
	maxConnectionCount = 8192
)

// Config has the parts of the gateway that the endpoint uses.
type Config struct {
	Store   *staging.Store
	Secrets *secrets.Store
	Logger  *slog.Logger
	// WrapListener may add TLS.
	WrapListener func(net.Listener) net.Listener
}

// server implements the supported calls. The others get NotImplemented.
type server struct {
	backend.BackendUnsupported
	Config
	ctx context.Context
}

// Serve listens on address until ctx ends.
func Serve(ctx context.Context, address string, config Config) error {
	s := &server{Config: config, ctx: ctx}
	unusedRoot := middlewares.RootUserConfig{Access: rand.Text(), Secret: rand.Text()}
	protocol, err := s3api.New(s, unusedRoot, region, &accounts{secrets: config.Secrets}, nil, nil, nil, nil,
		s3api.WithQuiet(), s3api.WithKeepAlive(), s3api.WithAllowAnyRegion(), s3api.WithDisableACL(),
		s3api.WithConcurrencyLimiter(maxConnectionCount, maxConnectionCount),
		s3api.WithMiddleware("/", s.auditWrite), s3api.WithMiddleware("/", s.servePlainRequest),
		s3api.WithWrapListener(func(inner net.Listener) net.Listener { return config.WrapListener(&listener{Listener: inner}) }))
	if err != nil {
		return err
	}
	result := make(chan error, 1)
	go func() { result <- protocol.ServeMultiPort([]string{address}) }()
	select {
	case err := <-result:
		return err
	case <-ctx.Done():
		_ = protocol.ShutDown() // It fails only for requests that outlast it.
		return nil
	}
}
