package playback

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"mime"
	"net/http"
	"path"
	"slices"
	"strings"
	"time"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/format/hls"
	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/gateway/response"
	"github.com/sovira/vodstore/internal/gateway/signing"
	"github.com/sovira/vodstore/internal/gateway/takedown"
	"github.com/sovira/vodstore/internal/gateway/versions"
)

// A direct link serves one file without starting a stream. It is not admitted, so it reads in the
// class of downloads. Its path is /play/<id>/<type>/<token>/<name>, and its signature covers
// "<id>/<type>/<name>", so no token is valid for another type of path.
const (
	mp4Suffix = ".mp4"
	// A shared cache asks again within the time that a takedown may take.
	sharedCacheSeconds  = 8
	privateCacheSeconds = 300
	// nginxCacheSeconds leaves the rest of that time to end a response that nginx begins from its cache.
	nginxCacheSeconds      = 1
	imagesTokenFormatLevel = 5
	// openResponseHeader has the entity tag of a file link's response that a proxy is still sending.
	openResponseHeader = "Vodstore-Open-Response"
	// openResponseReadTimeout is below the 1.5 s that the nginx example waits for such a check.
	openResponseReadTimeout = 750 * time.Millisecond
)

var thumbnailTrackExtensions = []string{".vtt", ".webvtt", ".json"}

// noExpiry makes a link the same each time that it is issued.
var noExpiry = time.Date(9999, time.January, 1, 0, 0, 0, 0, time.UTC)

type directLink struct {
	id          string
	linkType    api.LinkType
	token, name string
}

func parseDirectLink(urlPath string) (link directLink, found bool) {
	id, rest, _ := strings.Cut(strings.TrimPrefix(urlPath, PathPrefix), "/")
	linkType, rest, _ := strings.Cut(rest, "/")
	link.id, link.linkType = id, api.LinkType(linkType)
	link.token, link.name, _ = strings.Cut(rest, "/")
	return link, link.linkType == api.LinkMP4 || link.linkType == api.LinkFile
}

func (l *directLink) getSignedReference() video.Reference {
	return video.Reference{ID: l.id + "/" + string(l.linkType) + "/" + l.name}
}

// getImagesReference is signed by the second token of a thumbnail track's link, because the relative URIs of its sprites have the track's tokens.
func (l *directLink) getImagesReference(trackToken string) video.Reference {
	return video.Reference{ID: l.id + "/images/" + trackToken}
}

func (s *Server) signDirectLink(record *video.Record, linkType api.LinkType, name string, terms linkTerms) string {
	link := directLink{id: record.ID, linkType: linkType, name: name}
	token := s.signVideoToken(record, link.getSignedReference(), terms)
	if slices.Contains(thumbnailTrackExtensions, strings.ToLower(path.Ext(name))) && s.Catalog.GetFormatLevel() >= imagesTokenFormatLevel {
		token += "." + s.signVideoToken(record, link.getImagesReference(token), terms)
	}
	return fmt.Sprintf("%s%s/%s/%s/%s", PathPrefix, record.ID, linkType, token, hls.EscapePath(name))
}

// signMP4Path names the version: a player requests many ranges, which must be of one file.
func (s *Server) signMP4Path(record *video.Record, terms linkTerms) string {
	return s.signDirectLink(record, api.LinkMP4, record.Version.String()+mp4Suffix, terms)
}

// signFilePath returns a path that follows overwrites. A zero expiresAt means no expiry.
func (s *Server) signFilePath(record *video.Record, filePath string, terms linkTerms) string {
	terms.expiresAt = cmp.Or(terms.expiresAt, noExpiry)
	return s.signDirectLink(record, api.LinkFile, filePath, terms)
}

// IsDirectLink reports whether urlPath has the form of an MP4 link or a file link.
func IsDirectLink(urlPath string) bool {
	_, found := parseDirectLink(urlPath)
	return found
}

// verifyDirectLink is verifyPath for a direct link.
func (s *Server) verifyDirectLink(link *directLink, now time.Time) (signing.Claims, error) {
	var claims signing.Claims
	var err error
	token, imagesToken, isOfTrack := strings.Cut(link.token, ".")
	if isOfTrack {
		claims, err = s.GetAcceptedKeys().Verify(imagesToken, link.getImagesReference(token), now)
	}
	if isSprite := isOfTrack && link.linkType == api.LinkFile && strings.HasPrefix(mime.TypeByExtension(path.Ext(link.name)), "image/"); err == nil && !isSprite {
		claims, err = s.GetAcceptedKeys().Verify(token, link.getSignedReference(), now)
	}
	if err != nil {
		return claims, newTokenProblem(err)
	}
	claims.ID = link.id
	return claims, nil
}

func (s *Server) serveDirectLink(writer http.ResponseWriter, request *http.Request) (err error) {
	startedAt := time.Now()
	link, _ := parseDirectLink(request.URL.Path)
	if entityTag := request.Header.Get(openResponseHeader); entityTag != "" && request.Method == http.MethodHead && link.linkType == api.LinkFile {
		writer.Header().Set("Cache-Control", "no-store")
		if err = s.checkOpenResponse(request.Context(), &link, entityTag); err == nil {
			writer.WriteHeader(http.StatusNoContent)
		}
		return err
	}
	claims, err := s.verifyDirectLink(&link, s.Catalog.Now())
	if err != nil {
		return err
	}
	writer.Header()["X-Content-Type-Options"] = noSniff
	if link.linkType == api.LinkFile {
		return versions.RepeatAfterRemoval(func() error { return s.servePublicFile(writer, request, claims, link.name) })
	}
	if claims.Version, err = video.ParseVersion(strings.TrimSuffix(link.name, mp4Suffix)); err != nil {
		return err
	}
	placement, err := s.Catalog.GetVersion(request.Context(), claims.Reference)
	if err == nil {
		err = s.checkAvailability(claims, placement.Availability)
	}
	if err != nil {
		return err
	}
	version, err := s.Versions.OpenForDownload(request.Context(), placement)
	if err != nil {
		return err
	}
	header := writer.Header()
	header["Content-Type"], header["Etag"], header["Cache-Control"] = []string{"video/mp4"}, version.EntityTag, []string{"private"}
	access := &grant{server: s, request: request, lease: takedown.NewLease(&placement.Record, startedAt)}
	guard := access.newGuard(writer)
	defer guard.Finish(&err)
	return response.ServeRange(guard, request, placement.Size, func(writer http.ResponseWriter, offset, length int64) error {
		return s.Downloads.Copy(request.Context(), response.TimeoutWriter{Response: writer}, version.NewDownloadSource(), offset, length)
	})
}

// checkOpenResponse applies only takedowns, as grant.checkAccess does: a response outlasts an overwrite and the expiry of its link.
func (s *Server) checkOpenResponse(ctx context.Context, link *directLink, entityTag string) error {
	claims, err := s.verifyDirectLink(link, time.Time{})
	if err != nil {
		return err
	}
	placement, err := s.getAvailableVideo(ctx, claims)
	if err != nil {
		return err
	}
	hasEntityTag := func(record video.Record) bool { return record.GetPublicVersion().FormatEntityTag() == entityTag }
	if !hasEntityTag(placement.Record) {
		_, retained, err := s.Catalog.ListVersions(ctx, link.id)
		if err != nil {
			return err
		}
		index := slices.IndexFunc(retained, hasEntityTag)
		if index < 0 {
			return api.NewProblem(http.StatusNotFound, "video %q has no version with the entity tag %.80s", link.id, entityTag)
		}
		placement = &video.Placement{Record: retained[index]}
	}
	if err := s.checkFileIsPublic(ctx, placement, link.name); err != nil {
		return err
	}
	// A slow read outlasts the request, so that the next check finds its result.
	result := make(chan error, 1)
	go func() {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), time.Minute)
		defer cancel()
		result <- s.checkUnopenedFile(ctx, placement, link.name)
	}()
	select {
	case err = <-result:
	case <-time.After(openResponseReadTimeout):
		err = context.DeadlineExceeded
	}
	if _, isProblem := errors.AsType[*api.Problem](err); err == nil || isProblem {
		return err
	}
	return api.NewProblem(http.StatusServiceUnavailable, "the playlists of video %q, which may reference the file %.200q, are unavailable", link.id, link.name)
}

// setFileCacheControl lets no cache keep a response beyond remaining, the lifetime of its link and period.
func setFileCacheControl(header http.Header, request *http.Request, remaining time.Duration) {
	seconds := max(int64(remaining/time.Second), 0)
	header.Set("Cache-Control", fmt.Sprintf("public, max-age=%d, s-maxage=%d", min(seconds, privateCacheSeconds), min(seconds, sharedCacheSeconds)))
	header.Set("X-Accel-Expires", fmt.Sprint(min(seconds, nginxCacheSeconds)))
	if seconds == 0 { // After a 304 without a lifetime, nginx would apply that of the stored response again.
		request.Header.Del("If-None-Match")
	}
}

func (s *Server) servePublicFile(writer http.ResponseWriter, request *http.Request, claims signing.Claims, filePath string) (err error) {
	ctx, header, startedAt := request.Context(), writer.Header(), time.Now()
	placement, err := s.getAvailableVideo(ctx, claims)
	if err != nil {
		return err
	}
	if err := s.checkFileIsPublic(ctx, placement, filePath); err != nil {
		return err
	}
	entityTag, cacheableUntil := placement.GetPublicVersion().FormatEntityTag(), limitToPeriod(claims.ExpiresAt, claims, placement.Availability.Period)
	if request.Header.Get("If-None-Match") == entityTag { // A cache's revalidation does not open the file.
		if err := s.checkUnopenedFile(ctx, placement, filePath); err != nil {
			return err
		}
	}
	header["Etag"], header["Content-Security-Policy"] = []string{entityTag}, sandboxDocument
	setFileCacheControl(header, request, cacheableUntil.Sub(s.Catalog.Now()))
	if request.Header.Get("If-None-Match") == entityTag {
		writer.WriteHeader(http.StatusNotModified)
		return nil
	}
	version, resource, err := s.openPackageFile(ctx, placement, filePath)
	if err != nil {
		return err
	}
	header.Set("Content-Type", resource.ContentType)
	setFileCacheControl(header, request, cacheableUntil.Sub(s.Catalog.Now())) // Opening the version may have been slow.
	access := &grant{server: s, request: request, lease: takedown.NewLease(&placement.Record, startedAt)}
	access.requirePublicFile(func(ctx context.Context) error {
		return cmp.Or(s.checkFileIsPublic(ctx, placement, filePath), s.checkReferencedFile(ctx, version, filePath))
	})
	guard := access.newGuard(writer)
	defer guard.Finish(&err)
	return response.ServeRange(guard, request, resource.Size(), func(writer http.ResponseWriter, offset, length int64) error {
		selected, destination := resource.SelectRange(offset, length), response.TimeoutWriter{Response: writer}
		if _, err := bytes.NewReader(selected.Body).WriteTo(destination); err != nil {
			return err
		}
		return s.Downloads.CopySlices(ctx, destination, version.NewDownloadSource(), selected.Slices)
	})
}
