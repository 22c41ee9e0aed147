package playback

import (
	"cmp"
	"context"
	"net/http"
	"time"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/format/hls"
	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/gateway/versions"
)

// IssueLink signs a path. A lifetime of 0 is the default of its type.
func (s *Server) IssueLink(ctx context.Context, placement *video.Placement, linkType api.LinkType, filePath string, lifetime time.Duration, isPreview bool) (link api.Link, err error) {
	// A token's expiry is in whole seconds, so it is rounded up.
	link.ExpiresAt = s.Catalog.Now().UTC().Add(cmp.Or(lifetime, s.PlaybackPathLifetime) + time.Second - 1).Truncate(time.Second)
	if linkType == api.LinkFile && lifetime == 0 && !isPreview {
		link.ExpiresAt = time.Time{}
	}
	terms := linkTerms{link.ExpiresAt, isPreview}
	switch linkType {
	case api.LinkHLS:
		link.Path = s.signPlaybackLink(&placement.Record, terms)
	case api.LinkDASH:
		link.Path, err = formatDASHPath(s.signPlaybackLink(&placement.Record, terms)), s.checkMPD(ctx, placement)
	case api.LinkMP4:
		link.Path, err = s.signMP4Path(&placement.Record, terms), s.checkMP4Source(ctx, placement)
	case api.LinkFile:
		link.Path = s.signFilePath(&placement.Record, filePath, terms)
		if err = s.checkFileIsPublic(ctx, placement, filePath); err == nil {
			_, _, err = s.openPackageFile(ctx, placement, filePath)
		}
	default:
		err = api.NewProblem(http.StatusBadRequest, "type is %.40q, expected hls, dash, mp4 or file", linkType)
	}
	return link, err
}

func (s *Server) checkMP4Source(ctx context.Context, placement *video.Placement) error {
	version, err := s.Versions.OpenForDownload(ctx, placement)
	if err != nil {
		return err
	}
	isMP4, err := s.HasMP4Source(ctx, version)
	if err == nil && !isMP4 {
		err = api.NewProblem(http.StatusConflict, "video %q was not uploaded as an MP4 or MOV file, so it has no MP4 link", placement.ID)
	}
	return err
}

func (s *Server) checkFileIsPublic(ctx context.Context, placement *video.Placement, filePath string) error {
	public, err := s.Catalog.GetServedFiles(ctx, placement.Reference())
	if err == nil && !public.Contains(filePath) {
		err = api.NewProblem(http.StatusNotFound, "video %q has no public file %.200q", placement.ID, filePath)
	}
	return err
}

func (s *Server) openPackageFile(ctx context.Context, placement *video.Placement, filePath string) (*versions.Version, hls.Resource, error) {
	version, err := s.Versions.OpenForDownload(ctx, placement)
	if err != nil {
		return nil, hls.Resource{}, err
	}
	resource, found := hls.Resolve(version.Layout.Manifest, filePath)
	if !found || resource.Kind != hls.KindOther {
		err = api.NewProblem(http.StatusNotFound, "video %q has no file %.200q besides its playlists and segments", placement.ID, filePath)
	} else {
		err = s.checkReferencedFile(ctx, version, filePath)
	}
	return version, resource, err
}

// checkUnopenedFile is checkReferencedFile for a caller without an open version. A file that has passed once needs no disk.
func (s *Server) checkUnopenedFile(ctx context.Context, placement *video.Placement, filePath string) error {
	if unreferenced, _ := s.files.unreferenced.GetIfPresent(placement.Version); unreferenced[filePath] {
		return nil
	}
	public, err := s.Catalog.GetServedFiles(ctx, placement.Reference())
	if err == nil && !public.HasLiteral(filePath) {
		_, _, err = s.openPackageFile(ctx, placement, filePath)
	}
	return err
}

// checkReferencedFile refuses a file that a playlist references, which may be a key, unless a pattern is its exact path.
func (s *Server) checkReferencedFile(ctx context.Context, version *versions.Version, filePath string) error {
	unreferenced, err := s.files.loadUnreferenced(ctx, version)
	if err != nil || unreferenced[filePath] {
		return err
	}
	reference := version.GetPlacement().Reference()
	public, err := s.Catalog.GetServedFiles(ctx, reference)
	if err == nil && !public.HasLiteral(filePath) {
		err = api.NewProblem(http.StatusNotFound, "video %q has no public file %.200q: a playlist references it, so only its exact path publishes it", reference.ID, filePath)
	}
	return err
}
