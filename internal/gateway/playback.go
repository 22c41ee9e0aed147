package gateway

import (
	"fmt"
	"net/http"
	"strconv"
	"time"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/buffer"
	"github.com/sovira/vodstore/internal/cmcd"
	"github.com/sovira/vodstore/internal/hls"
	"github.com/sovira/vodstore/internal/manifest"
	"github.com/sovira/vodstore/internal/model"
	"github.com/sovira/vodstore/internal/segmentcache"
	"github.com/sovira/vodstore/internal/signing"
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
	header := writer.Header()
	header["Access-Control-Allow-Origin"], header["Access-Control-Expose-Headers"] = anyOrigin, exposedHeaders
	if request.Method != http.MethodGet && request.Method != http.MethodHead {
		header.Set("Allow", "GET, HEAD, OPTIONS")
		return api.NewProblem(http.StatusMethodNotAllowed, "playback does not support the method %s", request.Method)
	}
	now := time.Now()
	claims, resourcePath, err := g.verifyPath(request.URL.Path, now)
	if err != nil {
		return err
	}
	if resourcePath == "" {
		return g.startStream(writer, request, claims.ID, now)
	}
	return g.serveResource(writer, request, claims, resourcePath, now)
}

// startStream is the only request that admission may refuse.
func (g *gateway) startStream(writer http.ResponseWriter, request *http.Request, id string, now time.Time) error {
	placement, err := g.catalog.GetVideo(request.Context(), id)
	if err != nil {
		return err
	}
	g.metrics.lookupSeconds.Observe(time.Since(now).Seconds())
	if admitted, retryAfter := g.admission.Admit(placement); !admitted {
		g.metrics.refusals.Inc()
		writer.Header().Set("Retry-After", strconv.Itoa(max(1, int(retryAfter.Seconds()))))
		return api.NewProblem(http.StatusServiceUnavailable, "the storage nodes of video %q have no capacity for another stream", id)
	}
	version, err := g.versions.openPlacement(request.Context(), placement)
	if err != nil {
		return err
	}
	streamID, uriPrefix := g.signStream(placement.Reference(), now)
	g.streams.recordStart(streamID, now)
	g.metrics.starts.Inc()

	writer.Header().Set("Content-Type", hls.PlaylistContentType)
	writer.Header().Set("Cache-Control", "no-store")
	response := body{gateway: g}
	response.appendBytes(hls.RenderMultivariant(version.layout.Manifest, uriPrefix))
	response.send(writer, request)
	return nil
}

func (g *gateway) serveResource(writer http.ResponseWriter, request *http.Request, claims signing.Claims, resourcePath string, now time.Time) error {
	version, err := g.versions.openReference(request.Context(), claims.Reference, now)
	if err != nil {
		return err
	}
	resource, found := hls.Resolve(version.layout.Manifest, resourcePath)
	if !found {
		return api.NewProblem(http.StatusForbidden, "the path's signature covers no resource %.200q of video %q", resourcePath, claims.ID)
	}
	header := writer.Header()
	header["Content-Type"], header["Etag"], header["Cache-Control"] = []string{resource.ContentType}, version.entityTag, immutable
	if version.layout.Manifest.Package != nil {
		// A package may contain any file, and shares its origin with the console.
		header["X-Content-Type-Options"], header["Content-Security-Policy"] = noSniff, sandboxDocument
	}
	stream := streamRequest{gateway: g, request: request, version: version, streamID: claims.StreamID, arrivedAt: now}
	if len(resource.Slices) > 1 || request.Method == http.MethodHead || len(request.Header["If-None-Match"]) > 0 {
		// These may need only some of the resource's objects, or none.
		return streamContent(writer, request, &resourceReader{stream: stream, resource: resource})
	}
	response := body{gateway: g}
	defer response.release()
	if err := stream.load(resource, &response); err != nil {
		return err
	}
	response.send(writer, request)
	return nil
}

// streamRequest is one request of a running stream.
type streamRequest struct {
	gateway   *gateway
	request   *http.Request
	version   *openVersion
	streamID  uint64
	arrivedAt time.Time
}

// load appends the verified bytes of resource to response.
func (s *streamRequest) load(resource hls.Resource, response *body) error {
	timing := segmentTiming{deadline: s.arrivedAt.Add(urgentSlack)}
	if resource.Kind == hls.KindSegment {
		timing = s.gateway.streams.recordSegment(s.streamID, resource.Start, resource.Duration, cmcd.Read(s.request), s.arrivedAt)
	}
	response.appendBytes(resource.Body)
	for _, slice := range resource.Slices {
		entry, err := s.getObject(slice, timing)
		if err != nil {
			return err
		}
		response.appendSlice(entry, slice.Offset, slice.Length)
	}
	if resource.Kind == hls.KindSegment {
		s.gateway.recordSegment(timing, s.arrivedAt, resource.Duration, response.size)
	}
	return nil
}

func (s *streamRequest) getObject(slice manifest.Slice, timing segmentTiming) (*segmentcache.Entry, error) {
	g, placement, deadline := s.gateway, s.version.placement.Load(), timing.deadline
	size := int(s.version.layout.Manifest.Objects[slice.Object].Size)
	if slice.Offset+slice.Length > size {
		return nil, fmt.Errorf("slice %+v exceeds its object of %d bytes", slice, size)
	}
	g.demand.RecordRequest(placement)
	key := segmentcache.Key{Version: placement.Version, Index: slice.Object}
	entry, outcome, err := g.cache.Get(s.request.Context(), key, size, deadline, func() (*buffer.Buffer, error) {
		g.demand.RecordRead(placement, slice.Object, timing.playedAt)
		object, err := g.versions.readObject(s.request.Context(), s.version, slice.Object, deadline)
		if now := time.Now(); err == nil && now.After(timing.playedAt) && now.Sub(s.arrivedAt).Seconds() > model.StartupSeconds {
			g.demand.RecordDelayedRead()
		}
		return object, err
	})
	if outcome == segmentcache.Queued {
		// Admission must not count on sharing that ends with the backlog.
		g.demand.RecordRead(placement, slice.Object, timing.playedAt)
		outcome = segmentcache.Coalesced
	}
	g.metrics.cacheOutcomes[outcome].Inc()
	return entry, err
}
