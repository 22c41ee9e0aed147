package restapi

import (
	"context"
	"net/http"
	"path"
	"path/filepath"
	"strings"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/gateway/adminapi"
	"github.com/sovira/vodstore/internal/gateway/httpio"
	"github.com/sovira/vodstore/internal/gateway/response"
	"github.com/sovira/vodstore/internal/gateway/service"
	"github.com/sovira/vodstore/internal/gateway/tus"
	"github.com/sovira/vodstore/internal/gateway/versions"
)

func (s *Server) getResumableDirectory() string {
	return filepath.Join(string(s.Videos.SpoolDir), "resumable")
}

// NewHandler returns the handler of /v1/. Resumable uploads expire until ctx ends.
func (s *Server) NewHandler(ctx context.Context) (http.Handler, error) {
	resumable, err := tus.New(ctx, tus.Config{
		Directory:      s.getResumableDirectory(),
		Logger:         s.Node.Logger,
		MaxUploadBytes: int64(s.Videos.MaxUploadBytes),
		Ingest:         s.Videos.IngestResumable,
		ReadClock:      s.ReadClock,
		CheckSpace:     s.Videos.CheckSpoolSpace,

		CheckPrecondition: s.Videos.CheckResumablePrecondition,
	})
	if err != nil {
		return nil, err
	}
	s.Admin.ListSiteConditions = s.Site.ListConditions
	go s.Site.Run(ctx)
	apiMux := s.newAPIMux()
	apiMux.Handle(tus.BasePath, s.addResumableAttempt(resumable))

	return s.authorizeAPI(apiMux), nil
}

// newAPIMux has the routes. Each accepts only the input that api/openapi.yaml declares for it.
func (s *Server) newAPIMux() *http.ServeMux {
	mux := http.NewServeMux()
	for pattern, handler := range map[string]httpio.HandlerFunc{
		"GET /v1/videos":                  s.listVideos,
		"PUT /v1/videos/{id}":             withDigestSuffix(s.writeVideoOnce(http.StatusCreated, withPrecondition(s.putVideo))),
		"GET /v1/videos/{id}":             withVideoID(s.getVideo),
		"DELETE /v1/videos/{id}":          s.writeVideoOnce(http.StatusNoContent, withPrecondition(s.deleteVideo)),
		"GET /v1/videos/{id}/link":        repeatAfterRemoval(withVideoID(s.getLink)),
		"GET /v1/videos/{id}/source":      repeatAfterRemoval(withVideoID(s.getSource)),
		"GET /v1/premieres":               s.listPremieres,
		"GET /v1/videos/{id}/premiere":    withVideoID(s.getPremiere),
		"PUT /v1/videos/{id}/premiere":    s.writeSettingOnce(http.StatusOK, withPrecondition(s.putPremiere)),
		"DELETE /v1/videos/{id}/premiere": s.writeSettingOnce(http.StatusNoContent, withPrecondition(s.deletePremiere)),
		"GET /v1/videos/{id}/schedule":    withVideoID(s.Admin.GetSchedule),
		"POST /v1/videos/{id}/verify":     withVideoID(s.Admin.VerifyVideo),
		"PUT /v1/view-counts":             s.writeSettingOnce(http.StatusNoContent, s.limitBodyMemory(adminapi.MaxViewCountsBodyBytes, s.Admin.PutViewCounts)),
		"GET /v1/health":                  s.Admin.GetHealth,
		"GET /v1/search":                  s.searchVideos,
		"GET /v1/videos-at-risk":          s.Admin.ListVideosAtRisk,
		"GET /v1/delays":                  s.Admin.ListDelays,
		"GET /v1/status":                  s.Admin.GetStatus,
		"GET /v1/nodes":                   s.Admin.ListNodes,
		"DELETE /v1/nodes/{name}":         s.writeSettingOnce(http.StatusNoContent, s.Admin.RemoveNode),
		"GET /v1/nodes/{name}/drain":      s.Admin.GetDrainAssessment,
		"POST /v1/nodes/{name}/drain":     s.writeSettingOnce(http.StatusAccepted, s.Admin.DrainNode),
		"DELETE /v1/nodes/{name}/drain":   s.writeSettingOnce(http.StatusNoContent, s.Admin.UndrainNode),
		"PUT /v1/nodes/{name}/injection":  s.writeSettingOnce(http.StatusOK, s.Admin.PutInjection),

		"POST /v1/nodes/{name}/disk-drain":    s.writeSettingOnce(http.StatusAccepted, s.Admin.DrainDisk),
		"DELETE /v1/nodes/{name}/disk-drain":  s.writeSettingOnce(http.StatusNoContent, s.Admin.UndrainDisk),
		"PUT /v1/nodes/{name}/maintenance":    s.writeSettingOnce(http.StatusOK, s.Admin.StartMaintenance),
		"DELETE /v1/nodes/{name}/maintenance": s.writeSettingOnce(http.StatusNoContent, s.Admin.EndMaintenance),
		"PUT /v1/zones/{zone}/maintenance":    s.writeSettingOnce(http.StatusOK, s.Admin.StartMaintenance),
		"DELETE /v1/zones/{zone}/maintenance": s.writeSettingOnce(http.StatusNoContent, s.Admin.EndMaintenance),

		"GET /v1/catalog/members":   s.Admin.GetCatalogMembers,
		"PATCH /v1/catalog/members": s.writeSettingOnce(http.StatusAccepted, s.Admin.ChangeCatalogMembers),

		"GET /v1/origins":                                  s.listOrigins,
		"PUT /v1/origins":                                  s.putOrigin,
		"GET /v1/derived-id":                               getDerivedID,
		"GET /v1/retained-versions":                        s.getRetention,
		"GET /v1/videos/{id}/versions":                     withVideoID(s.listVersions),
		"DELETE /v1/videos/{id}/versions":                  s.writeVideoOnce(http.StatusOK, withPrecondition(s.purgeVersions)),
		"DELETE /v1/videos/{id}/versions/{version}":        s.writeVideoOnce(http.StatusOK, withVideoID(s.purgeVersion)),
		"POST /v1/videos/{id}/versions/{version}/rollback": s.writeVideoOnce(http.StatusOK, withPrecondition(s.rollBackVideo)),
		"GET /v1/videos/{id}/public-files":                 withVideoID(s.getPublicFiles),
		"POST /v1/videos/{id}/hidden-files":                s.writeVideoOnce(http.StatusOK, s.limitBodyMemory(maxPatternsBodyBytes, withPrecondition(s.postHiddenFiles))),
		"PUT /v1/videos/{id}/public-files":                 s.writeVideoOnce(http.StatusNoContent, s.limitBodyMemory(maxPatternsBodyBytes, withPrecondition(s.putPublicFiles))),

		"GET /v1/buckets":                    s.listBuckets,
		"PUT /v1/buckets/{bucket}":           s.writeBucketOnce(http.StatusOK, s.putBucket),
		"DELETE /v1/buckets/{bucket}":        s.writeBucketOnce(http.StatusNoContent, s.deleteBucket),
		"GET /v1/buckets/{bucket}/staged":    s.listStaged,
		"DELETE /v1/buckets/{bucket}/staged": s.discardStaged,
		"POST /v1/buckets/{bucket}/commit":   s.commitPrefix,

		"GET /v1/changes":               s.listChanges,
		"GET /v1/trash":                 s.listTrash,
		"DELETE /v1/trash/{id}":         s.writeVideoOnce(http.StatusOK, withVideoID(s.eraseVideo)),
		"POST /v1/videos/{id}/undelete": s.writeVideoOnce(http.StatusOK, withVideoID(s.undeleteVideo)),

		"DELETE /v1/trash/{id}/versions/{version}": s.writeVideoOnce(http.StatusOK, withVideoID(s.eraseVersion)),

		"GET /v1/videos/{id}/settings":      repeatAfterRemoval(withVideoID(s.getSettings)),
		"GET /v1/videos/{id}/restrictions":  withVideoID(s.getRestrictions),
		"POST /v1/videos/{id}/restrictions": s.writeVideoOnce(http.StatusOK, s.limitBodyMemory(maxPatternsBodyBytes, withVideoID(s.postRestrictions))),
		"GET /v1/videos/{id}/availability":  withVideoID(s.getAvailability),
		"PUT /v1/videos/{id}/availability":  s.writeVideoOnce(http.StatusOK, withPrecondition(s.putAvailability)),
		"POST /v1/videos/{id}/withdraw":     s.writeVideoOnce(http.StatusOK, withPrecondition(s.withdrawVideo)),
		"POST /v1/videos/{id}/publish":      s.writeVideoOnce(http.StatusOK, withPrecondition(s.publishVideo)),

		"GET /v1/videos/{id}/tracks":           withVideoID(s.listTracks),
		"PUT /v1/videos/{id}/tracks/{name}":    s.writeVideoOnce(http.StatusOK, withPrecondition(s.editTrack)),
		"PATCH /v1/videos/{id}/tracks/{name}":  s.writeVideoOnce(http.StatusOK, withPrecondition(s.editTrack)),
		"DELETE /v1/videos/{id}/tracks/{name}": s.writeVideoOnce(http.StatusOK, withPrecondition(s.editTrack)),
	} {
		mux.Handle(pattern, s.Responder.Adapt(handler))
	}
	s.addSiteRoutes(mux)
	return mux
}

// repeatAfterRemoval is for a handler that reads a video's current version.
func repeatAfterRemoval(handler httpio.HandlerFunc) httpio.HandlerFunc {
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
				service.ToProblem(err).Write(writer)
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
