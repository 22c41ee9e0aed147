package gateway

import (
	"bytes"
	"cmp"
	"context"
	"net/http"
	"time"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/format/hls"
	"github.com/sovira/vodstore/internal/format/manifest"
	"github.com/sovira/vodstore/internal/format/video"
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
	// A token's expiry is in whole seconds, so it is rounded up.
	lifetime := cmp.Or(time.Duration(seconds)*time.Second, g.config.PlaybackPathLifetime)
	link := api.Link{ExpiresAt: time.Now().UTC().Add(lifetime + time.Second - 1).Truncate(time.Second)}
	switch linkType {
	case api.LinkHLS:
		link.Path = g.signPlaybackPathUntil(&placement.Record, link.ExpiresAt)
	case api.LinkDASH:
		link.Path, err = formatDASHPath(g.signPlaybackPathUntil(&placement.Record, link.ExpiresAt)), g.checkMPD(ctx, placement)
	case api.LinkMP4:
		link.Path, err = g.signMP4Path(&placement.Record, link.ExpiresAt), g.checkMP4Source(ctx, placement)
	case api.LinkFile:
		if seconds == 0 {
			link.ExpiresAt = time.Time{}
		}
		link.Path = g.signFilePath(&placement.Record, filePath, link.ExpiresAt)
		if err = g.checkFileIsPublic(ctx, placement, filePath); err == nil {
			_, _, err = g.openPackageFile(ctx, placement, filePath)
		}
	default:
		err = api.NewProblem(http.StatusBadRequest, "type is %.40q, expected hls, dash, mp4 or file", linkType)
	}
	if err != nil {
		return err
	}
	return writeJSON(writer, http.StatusOK, link)
}

// checkMP4Source reads the first box, because FormatMP4 also describes a remuxed transport stream.
func (g *gateway) checkMP4Source(ctx context.Context, placement *video.Placement) error {
	const boxHeaderBytes = 8
	var header bytes.Buffer
	version, err := g.versions.openForDownload(ctx, placement)
	if err == nil && version.layout.Manifest.Format == manifest.FormatMP4 {
		err = g.copySource(ctx, &header, version, 0, boxHeaderBytes)
	}
	if err == nil && !bytes.HasSuffix(header.Bytes(), []byte("ftyp")) {
		err = api.NewProblem(http.StatusConflict, "video %q was not uploaded as an MP4 or MOV file, so it has no MP4 link", placement.ID)
	}
	return err
}

func (g *gateway) checkFileIsPublic(ctx context.Context, placement *video.Placement, filePath string) error {
	public, err := g.files.loadPublicFiles(ctx, placement.Reference())
	if err == nil && !public.Contains(filePath) {
		err = api.NewProblem(http.StatusNotFound, "video %q has no public file %.200q", placement.ID, filePath)
	}
	return err
}

func (g *gateway) openPackageFile(ctx context.Context, placement *video.Placement, filePath string) (*openVersion, hls.Resource, error) {
	version, err := g.versions.openForDownload(ctx, placement)
	if err != nil {
		return nil, hls.Resource{}, err
	}
	resource, found := hls.Resolve(version.layout.Manifest, filePath)
	if !found || resource.Kind != hls.KindOther {
		err = api.NewProblem(http.StatusNotFound, "video %q has no file %.200q besides its playlists and segments", placement.ID, filePath)
	}
	return version, resource, err
}
