package gateway

import (
	"cmp"
	"net/http"
	"time"

	"github.com/sovira/vodstore/api"
)

const maxLinkLifetimeSeconds = 10 * 366 * 24 * 3600

// getLink signs a path with a lifetime of its own.
func (g *gateway) getLink(writer http.ResponseWriter, request *http.Request, id string) error {
	ctx, query := request.Context(), request.URL.Query()
	linkType, filePath := cmp.Or(api.LinkType(query.Get("type")), api.LinkHLS), query.Get("file")
	seconds, err := parsePositiveParameter(request, "lifetime_seconds", 0)
	switch {
	case err != nil:
		return err
	case seconds > maxLinkLifetimeSeconds:
		return api.NewProblem(http.StatusBadRequest, "lifetime_seconds is %d, expected at most %d", seconds, maxLinkLifetimeSeconds)
	case (linkType == api.LinkFile) != (filePath != ""):
		return api.NewProblem(http.StatusBadRequest, "type is %.40q and file is %.200q, expected a file with the type \"file\" and with no other", linkType, filePath)
	}
	placement, err := g.catalog.GetVideo(ctx, id)
	if err != nil {
		return err
	}
	link, err := g.playback.IssueLink(ctx, placement, linkType, filePath, time.Duration(seconds)*time.Second)
	if err != nil {
		return err
	}
	return writeJSON(writer, http.StatusOK, link)
}
