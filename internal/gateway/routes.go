package gateway

import (
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"strings"
	"time"

	"github.com/rs/cors"
	"golang.org/x/sync/errgroup"

	"github.com/sovira/vodstore/internal/gateway/console"
	"github.com/sovira/vodstore/internal/gateway/descriptors"
	"github.com/sovira/vodstore/internal/gateway/playback"
	"github.com/sovira/vodstore/internal/gateway/response"
	"github.com/sovira/vodstore/internal/gateway/s3api"
	"github.com/sovira/vodstore/internal/gateway/tus"
	"github.com/sovira/vodstore/internal/rpc/node"
)

const tusHeaders = "Location, Upload-Offset, Upload-Length, Upload-Metadata, Upload-Expires, Tus-Resumable, Tus-Version, Tus-Extension, Tus-Max-Size"

func (g *gateway) servePublic(ctx context.Context, listener net.Listener) error {
	// The store serves the requests that a shutdown lets finish.
	storeContext, stopStore := context.WithCancel(context.WithoutCancel(ctx))
	defer stopStore()
	barrier := &s3api.Barrier{}
	g.rest.Staging = g.newStagingStore(storeContext, barrier)
	g.outage.connections.Store(descriptors.NewPool(ctx))
	handler, err := g.newHandler(ctx)
	if err != nil {
		return err
	}
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return g.serveS3(ctx, g.rest.Staging, barrier) })
	group.Go(func() error { return g.serveHTTP(ctx, listener, handler) })
	return group.Wait()
}

func (g *gateway) serveHTTP(ctx context.Context, listener net.Listener, handler http.Handler) error {
	server := g.node.NewHTTPServer(shareTrailer(response.AddDeadlines(handler)))
	// The deadline of a stream has no effect while its connection is blocked.
	server.HTTP2 = &http.HTTP2Config{WriteByteTimeout: time.Minute}
	server.ConnContext = response.AddConnection
	limited := descriptors.LimitConnections(ctx, listener, g.outage.connections.Load())
	server.ConnState = limited.RecordState
	return node.RunHTTPServer(ctx, server, func() error {
		if g.config.TLSCertificate == "" {
			return server.Serve(limited)
		}
		server.TLSConfig = g.newTLSConfig()
		return server.ServeTLS(limited, "", "")
	})
}

// shareTrailer must precede every copy of a request. net/http gives an unannounced trailer only to the original, unless they share a map.
func shareTrailer(next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.Trailer == nil && len(request.TransferEncoding) > 0 {
			request.Trailer = http.Header{}
		}
		next.ServeHTTP(writer, request)
	})
}

func (g *gateway) newTLSConfig() *tls.Config {
	return &tls.Config{GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return &g.secrets.Load().Certificate, nil }}
}

func (g *gateway) newHandler(ctx context.Context) (http.Handler, error) {
	restHandler, err := g.rest.NewHandler(ctx)
	if err != nil {
		return nil, err
	}
	mux := http.NewServeMux()
	authorization := g.addRebuildGate(g.rest.Site.AddLeaseGate(g.responder.Adapt(g.playback.Authorize)))
	mux.Handle("GET "+playback.AuthorizationPath, authorization)
	mux.Handle("GET "+playback.OpenAuthorizationPath, authorization)
	mux.Handle("/", console.Handler())
	g.node.HandleHealth(mux)

	// Tokens travel in paths and headers, never in cookies, so any origin may call.
	crossOrigin := cors.New(cors.Options{
		AllowedMethods: []string{http.MethodGet, http.MethodHead, http.MethodPut, http.MethodPost, http.MethodPatch, http.MethodDelete},
		AllowedHeaders: []string{"*"},
		ExposedHeaders: strings.Split(playback.ExposedHeaders+", "+tusHeaders, ", "),
		MaxAge:         86400,
	})
	apiHandler := crossOrigin.Handler(restHandler)
	otherHandler := crossOrigin.Handler(mux)
	playbackHandler := g.addRebuildGate(g.rest.Site.AddLeaseGate(g.responder.Adapt(g.servePlayback)))
	return g.addOutageHandling(addUploadSlash(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		// A ServeMux would redirect a path with dot segments, which these prefixes must refuse.
		switch path := request.URL.Path; {
		case strings.HasPrefix(path, playback.PathPrefix) && request.Method != http.MethodOptions:
			playbackHandler.ServeHTTP(writer, request)
		case strings.HasPrefix(path, "/v1/"):
			apiHandler.ServeHTTP(writer, request)
		default:
			otherHandler.ServeHTTP(writer, request)
		}
	}))), nil
}

// addUploadSlash serves tus.BasePath without its final slash, because tus clients do not follow a redirect.
func addUploadSlash(next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Path == strings.TrimSuffix(tus.BasePath, "/") {
			request.URL.Path, request.URL.RawPath = tus.BasePath, ""
		}
		next.ServeHTTP(writer, request)
	})
}
