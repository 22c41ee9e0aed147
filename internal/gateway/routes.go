package gateway

import (
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"path"
	"path/filepath"
	"strings"
	"time"

	"github.com/rs/cors"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/gateway/console"
	"github.com/sovira/vodstore/internal/gateway/playback"
	"github.com/sovira/vodstore/internal/gateway/response"
	"github.com/sovira/vodstore/internal/gateway/tus"
	"github.com/sovira/vodstore/internal/gateway/versions"
	"github.com/sovira/vodstore/internal/rpc/node"
)

const tusHeaders = "Location, Upload-Offset, Upload-Length, Upload-Metadata, Upload-Expires, Tus-Resumable, Tus-Version, Tus-Extension, Tus-Max-Size"

func (g *gateway) servePublic(ctx context.Context, listener net.Listener) error {
	handler, err := g.newHandler(ctx)
	if err != nil {
		return err
	}
	server := g.node.NewHTTPServer(response.AddDeadlines(handler))
	// The deadline of a stream has no effect while its connection is blocked.
	server.HTTP2 = &http.HTTP2Config{WriteByteTimeout: time.Minute}
	server.ConnContext = response.AddConnection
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

func (g *gateway) getResumableDirectory() string {
	return filepath.Join(string(g.config.SpoolDir), "resumable")
}

func (g *gateway) newHandler(ctx context.Context) (http.Handler, error) {
	resumable, err := tus.New(ctx, tus.Config{
		Directory:      g.getResumableDirectory(),
		Logger:         g.node.Logger,
		MaxUploadBytes: int64(g.config.MaxUploadBytes),
		Ingest:         g.ingestResumable,
		ReadClock:      g.readClock,
		CheckSpace:     g.checkSpoolSpace,

		CheckPrecondition: g.checkResumablePrecondition,
	})
	if err != nil {
		return nil, err
	}
	apiMux := g.newAPIMux()
	apiMux.Handle(tus.BasePath, g.addResumableAttempt(resumable))

	mux := http.NewServeMux()
	authorization := g.addRebuildGate(g.adapt(g.playback.Authorize))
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
	apiHandler := crossOrigin.Handler(g.authorizeAPI(apiMux))
	otherHandler := crossOrigin.Handler(mux)
	playbackHandler := g.addRebuildGate(g.adapt(g.servePlayback))
	return addUploadSlash(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		// A ServeMux would redirect a path with dot segments, which these prefixes must refuse.
		switch path := request.URL.Path; {
		case strings.HasPrefix(path, playback.PathPrefix) && request.Method != http.MethodOptions:
			playbackHandler.ServeHTTP(writer, request)
		case strings.HasPrefix(path, "/v1/"):
			apiHandler.ServeHTTP(writer, request)
		default:
			otherHandler.ServeHTTP(writer, request)
		}
	})), nil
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

// newAPIMux has the routes. Each accepts only the input that api/openapi.yaml declares for it.
func (g *gateway) newAPIMux() *http.ServeMux {
	mux := http.NewServeMux()
	for pattern, handler := range map[string]handlerFunc{
		"GET /v1/videos":                  g.listVideos,
		"PUT /v1/videos/{id}":             g.writeVideoOnce(http.StatusCreated, withPrecondition(g.putVideo)),
		"GET /v1/videos/{id}":             withVideoID(g.getVideo),
		"DELETE /v1/videos/{id}":          g.writeVideoOnce(http.StatusNoContent, withPrecondition(g.deleteVideo)),
		"GET /v1/videos/{id}/link":        repeatAfterRemoval(withVideoID(g.getLink)),
		"GET /v1/videos/{id}/source":      repeatAfterRemoval(withVideoID(g.getSource)),
		"GET /v1/premieres":               g.listPremieres,
		"GET /v1/videos/{id}/premiere":    withVideoID(g.getPremiere),
		"PUT /v1/videos/{id}/premiere":    g.writeSettingOnce(http.StatusOK, withPrecondition(g.putPremiere)),
		"DELETE /v1/videos/{id}/premiere": g.writeSettingOnce(http.StatusNoContent, withPrecondition(g.deletePremiere)),
		"GET /v1/videos/{id}/schedule":    withVideoID(g.getSchedule),
		"POST /v1/videos/{id}/verify":     withVideoID(g.verifyVideo),
		"PUT /v1/view-counts":             g.limitBodyMemory(maxViewCountsBodyBytes, g.putViewCounts),
		"GET /v1/health":                  g.getHealth,
		"GET /v1/search":                  g.searchVideos,
		"GET /v1/videos-at-risk":          g.listVideosAtRisk,
		"GET /v1/status":                  g.getStatus,
		"GET /v1/nodes":                   g.listNodes,
		"DELETE /v1/nodes/{name}":         g.writeSettingOnce(http.StatusNoContent, g.removeNode),
		"GET /v1/nodes/{name}/drain":      g.getDrainAssessment,
		"POST /v1/nodes/{name}/drain":     g.writeSettingOnce(http.StatusAccepted, g.drainNode),
		"DELETE /v1/nodes/{name}/drain":   g.writeSettingOnce(http.StatusNoContent, g.undrainNode),
		"PUT /v1/nodes/{name}/injection":  g.writeSettingOnce(http.StatusOK, g.putInjection),

		"PUT /v1/nodes/{name}/maintenance":    g.writeSettingOnce(http.StatusOK, g.startMaintenance),
		"DELETE /v1/nodes/{name}/maintenance": g.writeSettingOnce(http.StatusNoContent, g.endMaintenance),
		"PUT /v1/zones/{zone}/maintenance":    g.writeSettingOnce(http.StatusOK, g.startMaintenance),
		"DELETE /v1/zones/{zone}/maintenance": g.writeSettingOnce(http.StatusNoContent, g.endMaintenance),

		"GET /v1/origins":                                  g.listOrigins,
		"PUT /v1/origins":                                  g.putOrigin,
		"GET /v1/derived-id":                               getDerivedID,
		"GET /v1/retained-versions":                        g.getRetention,
		"GET /v1/videos/{id}/versions":                     withVideoID(g.listVersions),
		"DELETE /v1/videos/{id}/versions":                  g.writeVideoOnce(http.StatusOK, withPrecondition(g.purgeVersions)),
		"DELETE /v1/videos/{id}/versions/{version}":        g.writeVideoOnce(http.StatusOK, withVideoID(g.purgeVersion)),
		"POST /v1/videos/{id}/versions/{version}/rollback": g.writeVideoOnce(http.StatusOK, withPrecondition(g.rollBackVideo)),
		"GET /v1/videos/{id}/public-files":                 withVideoID(g.getPublicFiles),
		"POST /v1/videos/{id}/hidden-files":                g.writeVideoOnce(http.StatusOK, g.limitBodyMemory(maxPatternsBodyBytes, withPrecondition(g.postHiddenFiles))),
		"PUT /v1/videos/{id}/public-files":                 g.writeVideoOnce(http.StatusNoContent, g.limitBodyMemory(maxPatternsBodyBytes, withPrecondition(g.putPublicFiles))),

		"GET /v1/videos/{id}/tracks":           withVideoID(g.listTracks),
		"PUT /v1/videos/{id}/tracks/{name}":    g.writeVideoOnce(http.StatusOK, withPrecondition(g.editTrack)),
		"PATCH /v1/videos/{id}/tracks/{name}":  g.writeVideoOnce(http.StatusOK, withPrecondition(g.editTrack)),
		"DELETE /v1/videos/{id}/tracks/{name}": g.writeVideoOnce(http.StatusOK, withPrecondition(g.editTrack)),
	} {
		mux.Handle(pattern, g.adapt(handler))
	}
	return mux
}

// repeatAfterRemoval is for a handler that reads a video's current version.
func repeatAfterRemoval(handler handlerFunc) handlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) error {
		return versions.RepeatAfterRemoval(func() error { return handler(writer, request) })
	}
}

// describeRoutingErrors replaces the mux's plain text 404 and 405 responses by problems, and refuses undeclared input.
func describeRoutingErrors(mux *http.ServeMux) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		handler, pattern := mux.Handler(request)
		if err := validatePathID(request, pattern); err != nil {
			api.NewProblem(http.StatusBadRequest, "%s", err).Write(writer)
			return
		}
		// The mux would redirect the request to another operation, such as the delete of a track's video.
		if escaped := request.URL.EscapedPath(); path.Clean(escaped) != strings.TrimSuffix(escaped, "/") {
			api.NewProblem(http.StatusBadRequest, "the path %.200q has an empty segment or a dot segment", request.URL.Path).Write(writer)
			return
		}
		if pattern != "" {
			if err := refuseUndeclaredInput(writer, request, pattern); err != nil {
				toProblem(err).Write(writer)
			} else {
				mux.ServeHTTP(writer, request)
			}
			return
		}
		recorder := &response.StatusRecorder{ResponseWriter: writer}
		handler.ServeHTTP(recorder, request)
		api.NewProblem(recorder.Status, "the API has no operation %s %.200q", request.Method, request.URL.Path).Write(writer)
	})
}

// validatePathID finds the invalid video IDs that do not reach a handler: an empty one, a dot
// segment, and one with a slash in an upload.
func validatePathID(request *http.Request, pattern string) error {
	id, found := strings.CutPrefix(request.URL.Path, "/v1/videos/")
	if !found {
		return nil
	}
	if pattern != "" || request.Method != http.MethodPut {
		id, _, _ = strings.Cut(id, "/")
	}
	return video.ValidateID(id)
}
