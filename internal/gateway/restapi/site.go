package restapi

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/gateway/httpio"
	"github.com/sovira/vodstore/internal/gateway/markerquorum"
	"github.com/sovira/vodstore/internal/gateway/signing"
	"github.com/sovira/vodstore/internal/gateway/site"
	"github.com/sovira/vodstore/internal/gateway/tus"
	"github.com/sovira/vodstore/internal/metadata/catalog"
)

// standbyPatterns are the writes below /v1/videos/ that a standby accepts, because its mirror does not copy their effects.
var standbyPatterns = []string{
	"PUT /v1/videos/{id}/premiere", "DELETE /v1/videos/{id}/premiere", "POST /v1/videos/{id}/verify",
	"DELETE /v1/videos/{id}/versions", "DELETE /v1/videos/{id}/versions/{version}",
}

// unauditedPatterns are sent several times a second. The change log has their effects.
var unauditedPatterns = []string{"PUT /v1/mirror/progress", "POST /v1/mirror/snapshots"}

// NewSiteServer returns the value for Site, which must be set before NewHandler.
func (s *Server) NewSiteServer() *site.Server {
	metrics := prometheus.WrapRegistererWithPrefix("vodstore_gateway_", s.Node.Metrics)
	monitor := site.NewMonitor(s.Catalog, s.Node.Credentials.ClusterID, metrics)
	monitor.FindSiteList = func(ctx context.Context) (*video.DenyList, error) {
		nodes, err := s.Catalog.ListNodes(ctx) // The gateway's table may lack those that have just registered.
		if err != nil {
			return nil, err
		}
		return markerquorum.FindSiteList(ctx, s.Node.Client, nodes)
	}
	return &site.Server{Monitor: monitor, Videos: s.Videos, GetSigningKeys: func() signing.Keys { return s.Secrets.Load().SigningKeys }}
}

func (s *Server) addSiteRoutes(mux *http.ServeMux) {
	for pattern, handler := range map[string]httpio.HandlerFunc{
		"GET /v1/site": func(writer http.ResponseWriter, request *http.Request) error {
			return s.Site.GetSite(writer, request, *cmp.Or(getBooleanParameter(request.URL.Query(), "with_mirrors"), new(false)))
		},
		"POST /v1/site/promote":      s.Site.Promote,
		"POST /v1/site/demote":       s.Site.Demote,
		"GET /v1/videos/{id}/mirror": withVideoID(s.Site.GetMirrorState),
		"PUT /v1/mirror/progress":    s.Site.PutProgress,
		"DELETE /v1/mirror/progress": s.Site.DeleteProgress,
		"GET /v1/mirror/deleted-ids": s.Site.ListDeletedIDs,
		"GET /v1/mirror/snapshots":   s.Site.GetSnapshots,
		"POST /v1/mirror/snapshots":  s.limitBodyMemory(site.MaxSnapshotListBytes, s.Site.ApplySnapshots),
		"GET /v1/mirror/videos/{id}": withVideoID(s.Site.GetStoredVersion),
		"PUT /v1/mirror/videos/{id}": withVideoID(s.Site.PutStoredVersion),
	} {
		mux.Handle(pattern, s.Responder.Adapt(handler))
	}
}

// checkSiteRole refuses a write of a video on a standby.
func (s *Server) checkSiteRole(request *http.Request, pattern string) error {
	if isOfVideo := strings.Contains(pattern, " /v1/videos/") || pattern == tus.BasePath; !isOfVideo || slices.Contains(standbyPatterns, pattern) {
		return nil
	}
	err := s.Site.CheckWritable(request.Context())
	if errors.Is(err, catalog.ErrStandby) && request.Header.Get(api.IdempotencyAgeHeader) != "" { // A primary may have applied an earlier attempt.
		return fmt.Errorf("%w; %w", err, catalog.ErrOutcomeUnknown)
	}
	return err
}
