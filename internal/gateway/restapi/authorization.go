package restapi

import (
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/gateway/secrets"
	"github.com/sovira/vodstore/internal/gateway/tus"
	"github.com/sovira/vodstore/internal/metadata/catalog"
	"github.com/sovira/vodstore/internal/rpc/credentials"
)

// commonPatterns are allowed by every scope.
var commonPatterns = []string{"GET /v1/videos/{id}", "GET /v1/videos/{id}/availability", "GET /v1/videos/{id}/mirror"}

// patternsByScope lists the route patterns that each scope allows. An entry without a method allows
// every method of that route. A route that is not listed needs a token with full access.
var patternsByScope = map[credentials.Scope][]string{
	credentials.ScopeLinks: {"/v1/videos/{id}/link"},
	credentials.ScopeUpload: {
		"GET /v1/videos", "/v1/search", "PUT /v1/videos/{id}", tus.BasePath, "/v1/derived-id", "/v1/origins",
		"GET /v1/videos/{id}/versions", "/v1/videos/{id}/versions/{version}/rollback", "/v1/videos/{id}/public-files",
		"/v1/videos/{id}/hidden-files", "/v1/videos/{id}/tracks", "/v1/videos/{id}/tracks/{name}", "/v1/videos/{id}/settings",
		"/v1/videos/{id}/availability", "/v1/videos/{id}/withdraw", "/v1/videos/{id}/publish", "/v1/videos/{id}/restrictions",
		"/v1/buckets", "/v1/buckets/{bucket}/staged", "/v1/buckets/{bucket}/commit",
	},
	credentials.ScopeDownload: {
		"GET /v1/videos", "/v1/buckets", "/v1/search", "/v1/videos/{id}/source", "/v1/videos/{id}/settings", "GET /v1/videos/{id}/restrictions",
		"/v1/changes", "/v1/mirror/deleted-ids",
	},
	credentials.ScopeDelete: {
		"GET /v1/videos", "/v1/search", "DELETE /v1/videos/{id}", "/v1/videos/{id}/withdraw",
		"GET /v1/videos/{id}/versions", "/v1/retained-versions", "/v1/trash", "/v1/videos/{id}/undelete", "/v1/changes", "/v1/buckets",
	},
	credentials.ScopeErase: {
		"GET /v1/videos", "/v1/search",
		"/v1/videos/{id}/versions", "/v1/videos/{id}/versions/{version}", "/v1/retained-versions", "/v1/trash", "/v1/trash/{id}", "/v1/trash/{id}/versions/{version}", "/v1/changes",
	},
	credentials.ScopeOperate: {
		"GET /v1/videos", "/v1/search", "GET /v1/videos/{id}/versions", "/v1/retained-versions",
		"/v1/videos/{id}/premiere", "/v1/videos/{id}/schedule", "/v1/videos/{id}/verify",
		"/v1/buckets", "GET /v1/buckets/{bucket}/staged",
		"/v1/health", "/v1/premieres", "/v1/status", "/v1/nodes", "/v1/nodes/{name}", "/v1/nodes/{name}/drain", "/v1/nodes/{name}/disk-drain", "/v1/nodes/{name}/injection",
		"/v1/nodes/{name}/maintenance", "/v1/zones/{zone}/maintenance", "/v1/videos-at-risk", "/v1/delays", "/v1/view-counts", "/v1/trash", "/v1/changes",
		"/v1/site", "/v1/site/promote", "/v1/site/demote", "DELETE /v1/mirror/progress", "GET /v1/catalog/members",
	},
	credentials.ScopeMirror: {
		"GET /v1/videos", "/v1/changes", "/v1/site", "/v1/site/demote", "/v1/mirror/progress", "/v1/mirror/snapshots", "/v1/mirror/videos/{id}",
		"/v1/mirror/deleted-ids", "/v1/videos-at-risk",
	},
}

// principal decides what the holder of an API token may do.
type principal secrets.TokenHolder

func (p principal) isAllowed(pattern string) bool {
	_, route, _ := strings.Cut(pattern, " ")
	return p.HasFullAccess || slices.ContainsFunc(p.Scopes, func(scope credentials.Scope) bool {
		return slices.Contains(commonPatterns, pattern) || slices.Contains(patternsByScope[scope], pattern) || slices.Contains(patternsByScope[scope], route)
	})
}

// redactRecord removes what the scopes of p do not grant. A token that can edit a track gets a playback path anyway.
func (p principal) redactRecord(record *api.Video) *api.Video {
	if !p.isAllowed("GET /v1/videos") {
		record.Warnings = nil // They name hidden files.
	}
	if !slices.ContainsFunc([]string{"GET /v1/videos/{id}/link", "GET /v1/videos/{id}/source", "PUT /v1/videos/{id}"}, p.isAllowed) {
		record.PlaybackPath, record.DASHPath, record.PlaybackExpiresAt = "", "", time.Time{}
	}
	return record
}

// getCaller returns the principal of an authorized request.
func (s *Server) getCaller(request *http.Request) principal {
	caller, _ := s.findPrincipal(request.Header.Get("Authorization")) // A revoked token has no scopes.
	return caller
}

func (s *Server) findPrincipal(authorization string) (caller principal, found bool) {
	scheme, token, _ := strings.Cut(authorization, " ")
	holder, found := s.Secrets.Load().FindHolder(strings.TrimSpace(token))
	if s.Catalog.GetTrashRetention() == 0 && slices.Contains(holder.Scopes, credentials.ScopeDelete) { // A delete erases too.
		holder.Scopes = append(slices.Clip(holder.Scopes), credentials.ScopeErase)
	}
	return principal(holder), found && strings.EqualFold(scheme, "Bearer")
}

// authorizeAPI serves the routes of mux that the request's token allows, and audits each write.
func (s *Server) authorizeAPI(mux *http.ServeMux) http.Handler {
	next := s.AddRebuildGate(describeRoutingErrors(mux))
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		writer.Header().Set("Cache-Control", "no-store")
		authorization := request.Header.Get("Authorization")
		caller, found := s.findPrincipal(authorization)
		if !found {
			writer.Header().Set("WWW-Authenticate", "Bearer")
			api.NewProblem(http.StatusUnauthorized, "the API token is missing or wrong; send Authorization: Bearer <token>").Write(writer)
			return
		}
		_, pattern := mux.Handler(request)
		isWrite := isWriteMethod(request.Method)
		if isWrite {
			request = request.WithContext(catalog.WithActor(request.Context(), findActor(request, caller)))
		}
		if isWrite && (!slices.Contains(unauditedPatterns, pattern) || !caller.isAllowed(pattern)) {
			audited := &auditedWriter{ResponseWriter: writer, logger: s.Node.Logger, tokenName: caller.Name, videoID: s.findVideoID(request), request: request}
			defer audited.logOnce(0) // The handler aborted without a response.
			writer = audited
		}
		if pattern != "" && !caller.isAllowed(pattern) {
			api.NewProblem(http.StatusForbidden, "token %q has the scopes %v, which do not allow %s", caller.Name, caller.Scopes, pattern).Write(writer)
			return
		}
		if isWrite && !s.WaitForClock(request.Context()) {
			s.Responder.WriteError(writer, request, api.NewProblem(http.StatusServiceUnavailable, "the gateway is starting and has reached too few metadata members and other nodes to check its clock"))
			return
		}
		if isWrite {
			if err := s.checkSiteRole(request, pattern); err != nil {
				s.Responder.WriteError(writer, request, err)
				return
			}
		}
		s.serveUntilRevocation(writer, request, pattern, next)
	})
}
