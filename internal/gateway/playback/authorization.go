package playback

import (
	"net/http"
	"net/url"
	"strings"

	"github.com/sovira/vodstore/api"
)

// Authorize lets a caching proxy check the path in X-Original-URI before it serves a
// resource that it shares among viewers.
func (s *Server) Authorize(writer http.ResponseWriter, request *http.Request) error {
	return s.authorize(writer, request, false)
}

func (s *Server) authorize(writer http.ResponseWriter, request *http.Request, isForwarded bool) error {
	original, err := url.ParseRequestURI(request.Header.Get("X-Original-Uri"))
	// A proxy that resolves dot segments would serve another resource than the one signed for.
	if err != nil || strings.Contains(original.Path+"/", "/../") {
		return api.NewProblem(http.StatusForbidden, "X-Original-URI is not a playback path")
	}
	claims, resourcePath, err := s.verifyPath(original.Path)
	if err != nil {
		return err
	}
	if resourcePath != "" && (isForwarded || !s.Versions.IsOpen(claims.Version)) {
		if isLocal, err := s.routeToOwner(writer, request, claims, isForwarded); !isLocal {
			return err
		}
	}
	if resourcePath != "" {
		// During a rebuild, only the versions that are open are known not to have been deleted.
		if isRemoved, err := s.Versions.Takedowns.IsRemoved(request.Context(), claims.Reference); err != nil && !s.Versions.IsOpen(claims.Version) {
			return err
		} else if isRemoved {
			return api.NewProblem(http.StatusForbidden, "version %s of video %q has been deleted", claims.Version, claims.ID)
		}
	}
	if err := s.files.authorize(request.Context(), claims.Reference, resourcePath); err != nil {
		return err
	}
	writer.WriteHeader(http.StatusNoContent)
	return nil
}
