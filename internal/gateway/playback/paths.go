package playback

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"time"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/gateway/signing"
	"github.com/sovira/vodstore/internal/metadata/kv"
)

// A playback path is /play/<id>/<token>.m3u8. The resources of the stream that it starts are
// /play/<id>/<version>/<stream token>/<resource>. The token of a converted video or a title starts with the
// version of its files and a dot, so the rest of the path, which caches use as their key, is unchanged.
const (
	PathPrefix     = "/play/"
	playbackSuffix = ".m3u8"
)

// linkTerms are the claims that the issuer of a link chooses.
type linkTerms struct {
	expiresAt time.Time
	isPreview bool
}

// SignPlaybackPath returns a path with the default lifetime.
func (s *Server) SignPlaybackPath(record *video.Record) (path string, expiresAt time.Time) {
	expiresAt = s.Catalog.Now().Add(s.PlaybackPathLifetime)
	return s.signPlaybackLink(record, linkTerms{expiresAt: expiresAt}), expiresAt
}

func (s *Server) signPlaybackLink(record *video.Record, terms linkTerms) string {
	return PathPrefix + record.ID + "/" + s.signVideoToken(record, video.Reference{ID: record.ID}, terms) + playbackSuffix
}

// signVideoToken returns a token for getSignedVideo, whose signature covers signed.
func (s *Server) signVideoToken(record *video.Record, signed video.Reference, terms linkTerms) string {
	return s.GetSigningKeys().Sign(signing.Claims{Reference: signed, StreamID: uint64(record.CreatedAt.UnixNano()), ExpiresAt: terms.expiresAt, IsPreview: terms.isPreview, AreDeletesRecorded: true})
}

// getAvailableVideo is getSignedVideo for a video that claims may play now.
func (s *Server) getAvailableVideo(ctx context.Context, claims signing.Claims) (*video.Placement, error) {
	placement, err := s.getSignedVideo(ctx, claims)
	if err != nil {
		return nil, err
	}
	return placement, s.checkAvailability(claims, placement.Availability)
}

// getSignedVideo returns the current version of the video for which a path was issued. It follows overwrites, but no delete.
func (s *Server) getSignedVideo(ctx context.Context, claims signing.Claims) (*video.Placement, error) {
	if claims.StreamID == 0 {
		return nil, api.NewProblem(http.StatusForbidden, "v0.4.0 or earlier issued the path, which identifies only the ID %q; request a new one", claims.ID)
	}
	createdAt := time.Unix(0, int64(claims.StreamID))
	placement, err := s.Catalog.GetVideoSince(ctx, claims.ID, createdAt)
	if err != nil || claims.AreDeletesRecorded || !placement.FirstCreatedAt.IsZero() || placement.CreatedAt.Equal(createdAt) {
		return placement, err
	}
	// v0.4.0 recorded no deletes, so only the token's own version shows that the current one is an overwrite.
	_, retained, err := s.Catalog.ListVersions(ctx, claims.ID)
	if err == nil && !slices.ContainsFunc(retained, func(record video.Record) bool { return record.CreatedAt.Equal(createdAt) }) {
		err = fmt.Errorf("the version of video %q for which an earlier release issued the path: %w", claims.ID, kv.ErrNotFound)
	}
	return placement, err
}

// signStream returns a new stream's URI prefix, relative to the playback path of start. An edge that checks
// only the token applies the end of the period through its expiry.
func (s *Server) signStream(start signing.Claims, streamID uint64, record *video.Record, urlVersion video.Version) (uriPrefix string) {
	claims := signing.Claims{Reference: record.Reference(), StreamID: streamID, IsPreview: start.IsPreview}
	claims.ExpiresAt = limitToPeriod(s.Catalog.Now().Add(s.StreamLifetime), start, record.Availability.Period)
	uriPrefix = urlVersion.String() + "/"
	if urlVersion != record.Version {
		claims.Reference, uriPrefix = bindOrigin(record.ID, urlVersion, record.Version), uriPrefix+record.Version.String()+"."
	}
	return uriPrefix + s.GetSigningKeys().Sign(claims) + "/"
}

// bindOrigin returns a reference whose signature covers both versions. No video ID contains a slash.
func bindOrigin(id string, origin, version video.Version) video.Reference {
	return video.Reference{ID: id + "/" + origin.String(), Version: version}
}

// verifyToken returns claims whose version is that of the files.
func (s *Server) verifyToken(token string, reference video.Reference, now time.Time) (signing.Claims, error) {
	signed := reference
	if versionText, rest, isConverted := strings.Cut(token, "."); isConverted {
		version, _ := video.ParseVersion(versionText)
		if versionText != version.String() {
			return signing.Claims{}, signing.ErrInvalid
		}
		token, signed = rest, bindOrigin(reference.ID, reference.Version, version)
	}
	claims, err := s.GetAcceptedKeys().Verify(token, signed, now)
	claims.ID = reference.ID
	return claims, err
}

// verifyPath returns what path grants at now. At the zero time no token has expired. resourcePath is empty for a playback path.
func (s *Server) verifyPath(path string, now time.Time) (claims signing.Claims, resourcePath string, err error) {
	reference, token, resourcePath, valid := splitPath(path)
	if err = signing.ErrInvalid; valid {
		claims, err = s.verifyToken(token, reference, now)
	}
	if err != nil {
		return claims, "", newTokenProblem(err)
	}
	return claims, resourcePath, nil
}

// newTokenProblem lets a player repeat its request on another gateway if this one has no key.
func newTokenProblem(err error) error {
	if errors.Is(err, signing.ErrNoKey) {
		return api.NewProblem(http.StatusServiceUnavailable, "%s", err)
	}
	return api.NewProblem(http.StatusForbidden, "%s", err)
}

// checkUnambiguous refuses a path that a cache could divide into token and resource differently than the gateway,
// depending on whether it decodes the path and resolves dot segments.
func checkUnambiguous(target *url.URL) error {
	const prefixSegmentCount = 5 // "", "play", the ID, the version or link type, and the token
	// RawPath is set if it has an escaped slash. EscapedPath would ignore it beside a byte that lacks its escape.
	segments := strings.SplitN(target.RawPath, "/", prefixSegmentCount+1)
	prefix := strings.Join(segments[:min(len(segments), prefixSegmentCount)], "/")
	if strings.Contains(strings.ToUpper(prefix), "%2F") || strings.Contains(target.Path+"/", "/../") {
		return api.NewProblem(http.StatusForbidden, "the path has a dot segment, or an escaped slash before its resource")
	}
	return nil
}

func splitPath(path string) (reference video.Reference, token, resourcePath string, valid bool) {
	rest, hasPrefix := strings.CutPrefix(path, PathPrefix)
	reference.ID, rest, _ = strings.Cut(rest, "/")
	versionText, streamPath, isStream := strings.Cut(rest, "/")
	if !isStream {
		if token, valid = strings.CutSuffix(rest, playbackSuffix); !valid {
			token, valid = strings.CutSuffix(rest, dashSuffix)
		}
		return reference, token, "", valid && hasPrefix
	}
	token, resourcePath, _ = strings.Cut(streamPath, "/")
	reference.Version, _ = video.ParseVersion(versionText)
	// The zero version, which is also the result of a parse error, belongs to playback tokens.
	valid = hasPrefix && resourcePath != "" && reference.Version != video.Version{} && versionText == strings.ToLower(versionText)
	return reference, token, resourcePath, valid
}
