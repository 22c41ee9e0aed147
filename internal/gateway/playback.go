package gateway

import (
	"net/http"
	"time"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/format/hls"
	"github.com/sovira/vodstore/internal/format/manifest"
	"github.com/sovira/vodstore/internal/gateway/signing"
)

// Header values that every playback response shares. The CORS headers do not depend on Origin, so
// a cache may give one response to all viewers.
var (
	anyOrigin       = []string{"*"}
	exposedHeaders  = []string{"Retry-After, Content-Range, ETag"}
	immutable       = []string{"public, max-age=86400, immutable"}
	noSniff         = []string{"nosniff"}
	sandboxDocument = []string{"sandbox"}
)

func (g *gateway) servePlayback(writer http.ResponseWriter, request *http.Request) error {
	if err := g.waitForConnections(request.Context()); err != nil {
		return err
	}
	stream, err := g.routePlayback(writer, request)
	if stream == nil {
		return err
	}
	return stream.serve(writer)
}

// routePlayback answers a start itself. For a request of a running stream it sets the headers, and
// returns what to serve.
func (g *gateway) routePlayback(writer http.ResponseWriter, request *http.Request) (*streamRequest, error) {
	header := writer.Header()
	header["Access-Control-Allow-Origin"], header["Access-Control-Expose-Headers"] = anyOrigin, exposedHeaders
	if request.Method != http.MethodGet && request.Method != http.MethodHead {
		header.Set("Allow", "GET, HEAD, OPTIONS")
		return nil, api.NewProblem(http.StatusMethodNotAllowed, "playback does not support the method %s", request.Method)
	}
	if isDirectLink(request.URL.Path) {
		return nil, g.serveDirectLink(writer, request)
	}
	now := time.Now()
	claims, resourcePath, err := g.verifyPath(request.URL.Path, now)
	if err != nil {
		return nil, err
	}
	if resourcePath == "" {
		return nil, g.startStream(writer, request, claims, now)
	}
	version, err := g.versions.openReference(request.Context(), claims.Reference, now)
	if err != nil {
		return nil, err
	}
	resource, err := g.files.resolve(request.Context(), version, resourcePath)
	if err != nil {
		return nil, err
	}
	header["Content-Type"], header["Etag"], header["Cache-Control"] = []string{resource.ContentType}, version.entityTag, immutable
	if version.layout.Manifest.Package != nil {
		// A package may contain any file, and shares its origin with the console.
		header["X-Content-Type-Options"], header["Content-Security-Policy"] = noSniff, sandboxDocument
	}
	if version.layout.Manifest.Format == manifest.FormatTitle {
		setTitleCacheHeaders(header, resourcePath)
	}
	return &streamRequest{
		body: body{gateway: g}, request: request, version: version, resource: resource,
		streamID: claims.StreamID, startedAt: claims.ExpiresAt.Add(-g.config.StreamLifetime), arrivedAt: now,
	}, nil
}

// startStream is the only request that admission may refuse.
func (g *gateway) startStream(writer http.ResponseWriter, request *http.Request, claims signing.Claims, now time.Time) error {
	placement, err := g.getSignedVideo(request.Context(), claims)
	if err != nil {
		return err
	}
	header := writer.Header()
	header.Set("Content-Type", hls.PlaylistContentType)
	if isDASHStart(request) {
		header.Set("Content-Type", hls.MPDContentType)
	}
	header.Set("Cache-Control", "no-store")
	if request.Method == http.MethodHead { // Link checkers and previews are not viewers.
		return nil
	}
	g.metrics.lookupSeconds.Observe(time.Since(now).Seconds())
	if err := g.admitStart(request.Context(), header, placement); err != nil {
		return err
	}
	version, err := g.versions.openPlacement(request.Context(), placement)
	if err != nil {
		return err
	}
	streamID, uriPrefix := g.signStream(&placement.Record, version.getURLVersion(), now)
	contentType, pieces, err := g.files.renderStart(request, version, uriPrefix)
	if err != nil {
		return err
	}
	g.streams.RecordStart(streamID, now)
	g.metrics.starts.Inc()

	response := body{gateway: g}
	for _, piece := range pieces {
		response.appendBytes(piece)
	}
	header.Set("Content-Type", contentType)
	if negotiateGzip(header, request, int64(response.size)) {
		response.compress(header)
	}
	response.send(writer, request)
	return nil
}
