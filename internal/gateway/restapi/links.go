package restapi

import (
	"cmp"
	"net/http"
	"time"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/gateway/httpio"
)

const maxLinkLifetimeSeconds = 10 * 366 * 24 * 3600

// getLink signs a path with a lifetime of its own.
func (s *Server) getLink(writer http.ResponseWriter, request *http.Request, id string) error {
	ctx, query := request.Context(), request.URL.Query()
	linkType, filePath := cmp.Or(api.LinkType(query.Get("type")), api.LinkHLS), query.Get("file")
	seconds, err := httpio.ParsePositiveParameter(request, "lifetime_seconds", 0)
	switch {
	case err != nil:
		return err
	case seconds > maxLinkLifetimeSeconds:
		return api.NewProblem(http.StatusBadRequest, "lifetime_seconds is %d, expected at most %d", seconds, maxLinkLifetimeSeconds)
	case (linkType == api.LinkFile) != (filePath != ""):
		return api.NewProblem(http.StatusBadRequest, "type is %.40q and file is %.200q, expected a file with the type \"file\" and with no other", linkType, filePath)
	}
	isPreview := *cmp.Or(getBooleanParameter(query, "preview"), new(false))
	if err := s.getCaller(request).checkPreviewAccess(); isPreview && err != nil {
		return err
	}
	placement, err := s.Catalog.GetVideo(ctx, id)
	if err != nil {
		return err
	}
	link, err := s.Videos.Playback.IssueLink(ctx, placement, linkType, filePath, time.Duration(seconds)*time.Second, isPreview)
	if err != nil {
		return err
	}
	return httpio.WriteJSON(writer, http.StatusOK, link)
}
