package playback

import (
	"context"
	"net/http"
	"time"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/format/hls"
	"github.com/sovira/vodstore/internal/format/manifest"
	"github.com/sovira/vodstore/internal/format/trickplay"
	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/gateway/forwarding"
	"github.com/sovira/vodstore/internal/gateway/response"
	"github.com/sovira/vodstore/internal/gateway/shedding"
	"github.com/sovira/vodstore/internal/gateway/signing"
	"github.com/sovira/vodstore/internal/gateway/takedown"
	"github.com/sovira/vodstore/internal/gateway/versions"
)

// ExposedHeaders are the response headers that players on other origins may read.
const ExposedHeaders = "Retry-After, Content-Range, ETag, CMSD-Dynamic"

// Header values that every playback response shares. The CORS headers do not depend on Origin, so
// a cache may give one response to all viewers.
var (
	anyOrigin       = []string{"*"}
	exposedHeaders  = []string{ExposedHeaders}
	noSniff         = []string{"nosniff"}
	sandboxDocument = []string{"sandbox"}
)

// Serve answers a request under PathPrefix, or returns the error that is to become the response.
func (s *Server) Serve(writer http.ResponseWriter, request *http.Request) error {
	return s.serve(writer, request, false)
}

func (s *Server) serve(writer http.ResponseWriter, request *http.Request, isForwarded bool) (err error) {
	var paced *shedding.Writer
	if !isForwarded {
		paced = shedding.NewWriter(writer)
		writer = paced
	}
	arrivedAt := time.Now()
	access := &grant{server: s, request: request, lease: takedown.Lease{CommitOrder: takedown.UnknownCommitOrder, TrackedAt: arrivedAt}}
	guard := access.newGuard(writer)
	defer guard.Finish(&err)
	if paced != nil {
		guard.OnStart = func() { access.applyRelayedPeriod(guard.Header()) }
		defer paced.Finish(request.Context()) // It runs first, so that guard can end the hold.
	}
	if !isForwarded && request.Header.Get("Prefer") == excessSlotPreference && !IsDirectLink(request.URL.Path) {
		access.request = guard.LimitWait(slowReadTimeout, errSlowRead)
	}
	stream, err := s.routePlayback(guard, access, isForwarded)
	if stream == nil {
		if !isForwarded {
			s.recordRouting(access.request, arrivedAt, err)
		}
		return err
	}
	return stream.serve(guard)
}

// routePlayback answers a start itself. For a request of a running stream it sets the headers, completes
// access, and returns what to serve.
func (s *Server) routePlayback(guard *response.Guard, access *grant, isForwarded bool) (*streamRequest, error) {
	writer, request, now := guard.Unwrap(), access.request, access.lease.TrackedAt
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
	claims, resourcePath, err := s.verifyPath(request.URL.Path, s.Catalog.Now())
	if err != nil {
		return nil, err
	}
	if resourcePath == "" {
		return nil, s.routeStart(writer, request, claims, now, isForwarded)
	}
	access.lease.Reference = claims.Reference
	if isLocal, err := s.routeToOwner(guard, request, claims, resourcePath, &access.lease, isForwarded); !isLocal {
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
	placement, err := s.checkOpenVersion(request.Context(), claims, version)
	if err != nil {
		return nil, err
	}
	resource, err := s.resolveResource(access, version, resourcePath, isForwarded)
	if err != nil {
		return nil, err
	}
	header["Content-Type"], header["Etag"], header["Cache-Control"] = []string{resource.ContentType}, version.EntityTag, s.formatStreamCacheControl(claims, placement.Availability.Period)
	if isForwarded {
		setPeriodEnd(header, placement.Availability.Period)
		forwarding.SetVideoOrder(header, request, placement.GetVideoOrder())
	}
	if version.Layout.Manifest.Package != nil {
		// A package may contain any file, and shares its origin with the console.
		header["X-Content-Type-Options"], header["Content-Security-Policy"] = noSniff, sandboxDocument
	}
	if version.Layout.Manifest.Format == manifest.FormatTitle {
		setTitleCacheHeaders(header, resourcePath)
	}
	return &streamRequest{
		server: s, body: s.Sender.NewBody(), request: request, version: version, resourcePath: resourcePath, resource: resource,
		streamID: claims.StreamID, startedAt: s.getStartTime(claims, version.GetPlacement().Availability.Period, now), arrivedAt: now, isForwarded: isForwarded,
		isTrickPlay: trickplay.IsDerivedPath(version.Layout.Manifest, resourcePath),
	}, nil
}

// getStartTime infers when a stream has started from its expiry, unless the end of the period has limited that.
func (s *Server) getStartTime(claims signing.Claims, period video.Period, now time.Time) time.Time {
	if claims.ExpiresAt.Unix() == period.Until.Unix() {
		return s.streams.GetStartTime(claims.StreamID)
	}
	return now.Add(claims.ExpiresAt.Sub(s.Catalog.Now()) - s.StreamLifetime)
}

// resolveResource adds to access what the resource depends on.
func (s *Server) resolveResource(access *grant, version *versions.Version, resourcePath string, isForwarded bool) (hls.Resource, error) {
	ctx := access.request.Context()
	if isForwarded && s.files.mayBeHidden(version, resourcePath) {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, forwardedLookupTimeout)
		defer cancel()
	}
	access.lease.SetPlacement(version.GetPlacement())
	resource, err := s.files.resolve(ctx, version, resourcePath)
	if err == nil && resource.Kind == hls.KindOther && s.files.mayBeHidden(version, resourcePath) {
		if isForwarded {
			return resource, forwarding.ErrDeclined // The sender must end its response if the file is hidden.
		}
		access.requirePublicFile(func(ctx context.Context) error {
			_, err := s.files.resolve(ctx, version, resourcePath)
			return err
		})
	}
	return resource, err
}
