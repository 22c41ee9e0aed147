package playback

import (
	"net/http"
	"time"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/format/manifest"
	"github.com/sovira/vodstore/internal/gateway/versions"
)

// ExposedHeaders are the response headers that players on other origins may read.
const ExposedHeaders = "Retry-After, Content-Range, ETag"

// Header values that every playback response shares. The CORS headers do not depend on Origin, so
// a cache may give one response to all viewers.
var (
	anyOrigin       = []string{"*"}
	exposedHeaders  = []string{ExposedHeaders}
	immutable       = []string{"public, max-age=86400, immutable"}
	noSniff         = []string{"nosniff"}
	sandboxDocument = []string{"sandbox"}
)

// Serve answers a request under PathPrefix, or returns the error that is to become the response.
func (s *Server) Serve(writer http.ResponseWriter, request *http.Request) error {
	return s.serve(writer, request, false)
}

func (s *Server) serve(writer http.ResponseWriter, request *http.Request, isForwarded bool) error {
	stream, err := s.routePlayback(writer, request, isForwarded)
	if stream == nil {
		return err
	}
	return stream.serve(writer)
}

// routePlayback answers a start itself. For a request of a running stream it sets the headers, and
// returns what to serve.
func (s *Server) routePlayback(writer http.ResponseWriter, request *http.Request, isForwarded bool) (*streamRequest, error) {
	header := writer.Header()
	header["Access-Control-Allow-Origin"], header["Access-Control-Expose-Headers"] = anyOrigin, exposedHeaders
	if request.Method != http.MethodGet && request.Method != http.MethodHead {
		header.Set("Allow", "GET, HEAD, OPTIONS")
		return nil, api.NewProblem(http.StatusMethodNotAllowed, "playback does not support the method %s", request.Method)
	}
	if err := checkUnambiguous(request.URL); err != nil {
		return nil, err
	}
	if IsDirectLink(request.URL.Path) {
		return nil, s.serveDirectLink(writer, request)
	}
	now := time.Now()
	claims, resourcePath, err := s.verifyPath(request.URL.Path)
	if err != nil {
		return nil, err
	}
	if resourcePath == "" {
		return nil, versions.RepeatAfterRemoval(func() error { return s.startStream(writer, request, claims, now) })
	}
	if isLocal, err := s.routeToOwner(writer, request, claims, resourcePath, isForwarded); !isLocal {
		return nil, err
	}
	openVersion := s.Versions.OpenReference
	if isForwarded {
		openVersion = s.openForwarded
	}
	version, err := openVersion(request.Context(), claims.Reference, now)
	if err != nil {
		return nil, err
	}
	resource, err := s.files.resolve(request.Context(), version, resourcePath)
	if err != nil {
		return nil, err
	}
	header["Content-Type"], header["Etag"], header["Cache-Control"] = []string{resource.ContentType}, version.EntityTag, immutable
	if version.Layout.Manifest.Package != nil {
		// A package may contain any file, and shares its origin with the console.
		header["X-Content-Type-Options"], header["Content-Security-Policy"] = noSniff, sandboxDocument
	}
	if version.Layout.Manifest.Format == manifest.FormatTitle {
		setTitleCacheHeaders(header, resourcePath)
	}
	return &streamRequest{
		server: s, body: s.Sender.NewBody(), request: request, version: version, resource: resource,
		streamID: claims.StreamID, startedAt: now.Add(claims.ExpiresAt.Sub(s.Catalog.Now()) - s.StreamLifetime), arrivedAt: now, isForwarded: isForwarded,
	}, nil
}
