// Package s3api serves the S3 endpoint. versitygw handles the protocol and the signatures, and package staging the objects.
package s3api

import (
	"context"
	"crypto/rand"
	"crypto/tls"
	"errors"
	"io"
	"log/slog"
	"net"
	"net/http"
	"os"
	"reflect"
	"slices"
	"time"

	"github.com/gofiber/fiber/v3"
	"github.com/valyala/fasthttp"
	"github.com/versity/versitygw/backend"
	"github.com/versity/versitygw/s3api"
	"github.com/versity/versitygw/s3api/middlewares"
	"github.com/versity/versitygw/s3err"

	"github.com/sovira/vodstore/internal/gateway/descriptors"
	"github.com/sovira/vodstore/internal/gateway/secrets"
	"github.com/sovira/vodstore/internal/gateway/staging"
	"github.com/sovira/vodstore/internal/rpc/node"
)

const (
	region             = "us-east-1"
	ownerName          = "vodstore"
	maxConnectionCount = 8192
	headerTimeout      = 30 * time.Second
)

// Config has the parts of the gateway that the endpoint uses.
type Config struct {
	Store   *staging.Store
	Secrets *secrets.Store
	Logger  *slog.Logger
	// ReadClock waits for the cluster's time.
	ReadClock func(context.Context) (time.Time, error)
	// Connections is shared with the gateway's other port.
	Connections *descriptors.Pool
	// Barrier is that of the store.
	Barrier *Barrier
	// TLS is nil for plain HTTP.
	TLS *tls.Config
}

// server implements the supported calls. The others get NotImplemented.
type server struct {
	backend.BackendUnsupported
	Config
	// ctx does not end at a shutdown, which calls in progress may outlast.
	ctx context.Context
}

// Serve accepts connections until ctx ends. Beyond its limit it leaves them in the kernel's queue, because an encoder would ignore a refusal.
func Serve(ctx context.Context, socket net.Listener, config Config) error {
	app, err := (&server{Config: config, ctx: context.WithoutCancel(ctx)}).newApp()
	if err != nil {
		return err
	}
	own := descriptors.NewFixedPool(getMaxConnectionCount(descriptors.GetUsage().Limit))
	limited := descriptors.LimitConnections(ctx, socket, own, config.Connections)
	ordered := &listener{Listener: limited, reportUnreadWrites: func(lastPath string) {
		if ctx.Err() != nil { // Otherwise the input may be only the end of a TLS connection.
			config.Store.ReportUnreadWrites(lastPath)
		}
	}}
	config.Barrier.listener.Store(ordered)
	var accepted net.Listener = ordered
	if config.TLS != nil {
		accepted = tls.NewListener(accepted, config.TLS)
	}
	protocol := app.Server()
	protocol.ReadTimeout, protocol.IdleTimeout, protocol.ErrorHandler = headerTimeout, idleTimeout, writeUnreadableRequest
	protocol.NoDefaultDate = true // fasthttp can send only the wall clock's, which SDKs adopt for their signatures.
	protocol.ConnState = func(connection net.Conn, state fasthttp.ConnState) {
		limited.RecordState(connection, http.ConnState(state)) // Both packages number the states alike.
	}
	return node.RunHTTPServer(ctx, stoppableServer{protocol}, func() error {
		return app.Listener(accepted, fiber.ListenConfig{DisableStartupMessage: true})
	})
}

// getMaxConnectionCount leaves half of fileLimit to viewers. Each of the first maxSpoolFileCount writes also takes
// a spool file, and those must fit in the tenth that connections leave free.
func getMaxConnectionCount(fileLimit int) int {
	const maxSpoolFileCount = 512
	if spareCount := fileLimit / 16; spareCount < maxSpoolFileCount {
		return max(spareCount, 1)
	}
	return min(fileLimit/2, maxConnectionCount)
}

func (s *server) newApp() (*fiber.App, error) {
	unusedRoot := middlewares.RootUserConfig{Access: rand.Text(), Secret: rand.Text()}
	protocol, err := s3api.New(s, unusedRoot, region, &accounts{secrets: s.Secrets}, nil, nil, nil, nil,
		s3api.WithQuiet(), s3api.WithKeepAlive(), s3api.WithAllowAnyRegion(), s3api.WithDisableACL(),
		s3api.WithConcurrencyLimiter(2*maxConnectionCount, 2*maxConnectionCount), // These refuse, so they must not be reached.
		s3api.WithMiddleware("/", prepareBody), s3api.WithMiddleware("/", s.auditWrite),
		s3api.WithMiddleware("/", s.servePlainRequest), s3api.WithMiddleware("/", correctListingEncoding))
	if err != nil {
		return nil, err
	}
	// versitygw has no option for a listener, timeouts, the states of connections or a later middleware.
	field := reflect.ValueOf(protocol).Elem().FieldByName("app")
	app := reflect.NewAt(field.Type().Elem(), field.UnsafePointer()).Interface().(*fiber.App)
	for _, routes := range app.Stack() {
		decoding := routes[2] // It follows the middlewares above, resets the account and decodes the path.
		decoding.Handlers = append(slices.Clip(decoding.Handlers), s.applyClusterTime)
	}
	return app, nil
}

type stoppableServer struct{ *fasthttp.Server }

func (s stoppableServer) Shutdown(ctx context.Context) error { return s.ShutdownWithContext(ctx) }

// Close leaves the remaining connections to the end of the process.
func (stoppableServer) Close() error { return nil }

// writeUnreadableRequest replaces fiber's handler, which would run the middlewares, and so a plain write, without the body.
func writeUnreadableRequest(request *fasthttp.RequestCtx, err error) {
	var failure s3err.S3Error = s3err.GetAPIError(s3err.ErrCannotParseHTTPRequest)
	if _, isTooLarge := errors.AsType[*fasthttp.ErrSmallBuffer](err); isTooLarge {
		failure = s3err.GetRequestHeaderSectionTooLargeErr(8 << 10)
	} else if errors.Is(err, io.ErrUnexpectedEOF) {
		failure = s3err.GetAPIError(s3err.ErrIncompleteBody)
	} else if errors.Is(err, os.ErrDeadlineExceeded) {
		failure = s3err.APIError{Code: "RequestTimeout", HTTPStatusCode: http.StatusBadRequest, Description: "the request has not arrived within " + headerTimeout.String()}
	}
	writeFailure(request, failure, "", "")
}
