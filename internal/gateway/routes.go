package gateway

import (
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"path/filepath"
	"strings"

	"github.com/rs/cors"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/console"
	"github.com/sovira/vodstore/internal/node"
	"github.com/sovira/vodstore/internal/tus"
)

func (g *gateway) servePublic(ctx context.Context, listener net.Listener) error {
	handler, err := g.newHandler(ctx)
	if err != nil {
		return err
	}
	server := g.node.NewHTTPServer(handler)
	context.AfterFunc(ctx, func() { g.node.Ready.Store(false) })
	return node.RunHTTPServer(ctx, server, func() error {
		if g.config.TLSCertificate == "" {
			return server.Serve(listener)
		}
		server.TLSConfig = &tls.Config{GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) {
			return &g.secrets.Load().certificate, nil
		}}
		return server.ServeTLS(listener, "", "")
	})
}

func (g *gateway) newHandler(ctx context.Context) (http.Handler, error) {
	resumable, err := tus.New(ctx, tus.Config{
		Directory:      filepath.Join(g.config.SpoolDir, "resumable"),
		MaxUploadBytes: int64(g.config.MaxUploadBytes),
		Ingest:         g.ingest,
	})
	if err != nil {
		return nil, err
	}
	apiMux := g.newAPIMux()
	apiMux.Handle(tus.BasePath, resumable)

	mux := http.NewServeMux()
	mux.Handle("/v1/", g.requireToken(describeRoutingErrors(apiMux)))
	mux.Handle("GET /play-authorization", g.adapt(g.authorizePlayback))
	mux.Handle("/", console.Handler())
	g.node.HandleHealth(mux)

	// Tokens travel in paths and headers, never in cookies, so any origin may call.
	withCORS := cors.New(cors.Options{
		AllowedMethods: []string{http.MethodGet, http.MethodHead, http.MethodPut, http.MethodPost, http.MethodPatch, http.MethodDelete},
		AllowedHeaders: []string{"*"},
		ExposedHeaders: strings.Split(exposedHeaders[0]+", Location, Upload-Offset, Upload-Length, Tus-Resumable", ", "),
		MaxAge:         86400,
	}).Handler(mux)
	playback := g.adapt(g.servePlayback)
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		// Playback bypasses the mux, which would redirect a tampered path instead of refusing it.
		if strings.HasPrefix(request.URL.Path, playPrefix) && request.Method != http.MethodOptions {
			playback.ServeHTTP(writer, request)
			return
		}
		withCORS.ServeHTTP(writer, request)
	}), nil
}

func (g *gateway) newAPIMux() *http.ServeMux {
	mux := http.NewServeMux()
	for pattern, handler := range map[string]handlerFunc{
		"GET /v1/videos":                  g.listVideos,
		"PUT /v1/videos/{id}":             withVideoID(g.putVideo),
		"GET /v1/videos/{id}":             withVideoID(g.getVideo),
		"DELETE /v1/videos/{id}":          withVideoID(g.deleteVideo),
		"GET /v1/videos/{id}/source":      withVideoID(g.getSource),
		"PUT /v1/videos/{id}/premiere":    withVideoID(g.putPremiere),
		"DELETE /v1/videos/{id}/premiere": withVideoID(g.deletePremiere),
		"GET /v1/videos/{id}/schedule":    withVideoID(g.getSchedule),
		"POST /v1/videos/{id}/verify":     withVideoID(g.verifyVideo),
		"GET /v1/status":                  g.getStatus,
		"GET /v1/nodes":                   g.listNodes,
		"DELETE /v1/nodes/{name}":         g.removeNode,
		"POST /v1/nodes/{name}/drain":     g.drainNode,
		"DELETE /v1/nodes/{name}/drain":   g.undrainNode,
		"PUT /v1/nodes/{name}/injection":  g.putInjection,
	} {
		mux.Handle(pattern, g.adapt(handler))
	}
	return mux
}

// describeRoutingErrors replaces the mux's plain text 404 and 405 responses by problems.
func describeRoutingErrors(mux *http.ServeMux) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		handler, pattern := mux.Handler(request)
		if pattern != "" {
			mux.ServeHTTP(writer, request)
			return
		}
		recorder := &statusRecorder{ResponseWriter: writer}
		handler.ServeHTTP(recorder, request)
		api.NewProblem(recorder.status, "the API has no operation %s %.200q", request.Method, request.URL.Path).Write(writer)
	})
}

// statusRecorder keeps the status and the headers of a response, and discards its body.
type statusRecorder struct {
	http.ResponseWriter
	status int
}

func (r *statusRecorder) WriteHeader(status int)         { r.status = status }
func (r *statusRecorder) Write(data []byte) (int, error) { return len(data), nil }
