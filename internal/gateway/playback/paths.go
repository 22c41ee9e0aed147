package playback

import (
	"context"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"time"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/gateway/signing"
	"github.com/sovira/vodstore/internal/metadata/catalog"
)

// A playback path is /play/<id>/<token>.m3u8. The resources of the stream that it starts are
// /play/<id>/<version>/<stream token>/<resource>. The token of a converted video or a title starts with the
// version of its files and a dot, so the rest of the path, which caches use as their key, is unchanged.
const (
	PathPrefix     = "/play/"
	playbackSuffix = ".m3u8"
)

// SignPlaybackPath returns a path with the default lifetime.
func (s *Server) SignPlaybackPath(record *video.Record) (path string, expiresAt time.Time) {
	expiresAt = s.Catalog.Now().Add(s.PlaybackPathLifetime)
	return s.signPlaybackPathUntil(record, expiresAt), expiresAt
}

func (s *Server) signPlaybackPathUntil(record *video.Record, expiresAt time.Time) string {
	claims := signing.Claims{Reference: video.Reference{ID: record.ID}, StreamID: uint64(record.CreatedAt.UnixNano()), ExpiresAt: expiresAt}
	return PathPrefix + record.ID + "/" + s.GetSigningKeys().Sign(claims) + playbackSuffix
}

// getSignedVideo returns the current version of the video for which a playback path was issued.
func (s *Server) getSignedVideo(ctx context.Context, claims signing.Claims) (*video.Placement, error) {
	if createdAt := time.Unix(0, int64(claims.StreamID)); claims.NeedsOverwriteProof {
		return s.getVideoWithProof(ctx, claims.ID, createdAt, func(record video.Record) bool { return !record.CreatedAt.After(createdAt) })
	} else if claims.StreamID != 0 {
		return s.Catalog.GetVideoSince(ctx, claims.ID, createdAt)
	}
	issuedAt := claims.ExpiresAt.Add(time.Second - s.PlaybackPathLifetime) // A v0.4.0 gateway issued the path, no later than this.
	return s.getVideoWithProof(ctx, claims.ID, issuedAt, func(record video.Record) bool {
		if record.Generation == record.GetCommitOrder() && record.Origin == (video.Version{}) { // A later release committed it.
			return !record.CreatedAt.After(issuedAt.Add(-time.Second))
		}
		return !record.CreatedAt.After(issuedAt) // The response to an upload has a path of the same second.
	})
}

// getVideoWithProof is Catalog.GetVideoSince, but returns catalog.ErrNotFound unless precedesPath holds for a current or retained version.
func (s *Server) getVideoWithProof(ctx context.Context, id string, since time.Time, precedesPath func(video.Record) bool) (*video.Placement, error) {
	placement, err := s.Catalog.GetVideoSince(ctx, id, since)
	if err != nil || precedesPath(placement.Record) {
		return placement, err
	}
	// v0.4.0 recorded no deletions, so only a retained version shows that the later one is an overwrite.
	_, retained, err := s.Catalog.ListVersions(ctx, id)
	if err == nil && !slices.ContainsFunc(retained, precedesPath) {
		err = fmt.Errorf("video %q: %w", id, catalog.ErrNotFound)
	}
	return placement, err
}

// signStream returns a new stream's URI prefix, relative to the playback path.
func (s *Server) signStream(streamID uint64, record *video.Record, urlVersion video.Version) (uriPrefix string) {
	claims := signing.Claims{Reference: record.Reference(), StreamID: streamID, ExpiresAt: s.Catalog.Now().Add(s.StreamLifetime)}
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
func (s *Server) verifyToken(token string, reference video.Reference) (signing.Claims, error) {
	signed := reference
	if versionText, rest, isConverted := strings.Cut(token, "."); isConverted {
		version, _ := video.ParseVersion(versionText)
		if versionText != version.String() {
			return signing.Claims{}, signing.ErrInvalid
		}
		token, signed = rest, bindOrigin(reference.ID, reference.Version, version)
	}
	claims, err := s.GetSigningKeys().Verify(token, signed, s.Catalog.Now())
	claims.ID = reference.ID
	return claims, err
}

// verifyPath returns what path grants. resourcePath is empty for a playback path.
func (s *Server) verifyPath(path string) (claims signing.Claims, resourcePath string, err error) {
	reference, token, resourcePath, valid := splitPath(path)
	if err = signing.ErrInvalid; valid {
		claims, err = s.verifyToken(token, reference)
	}
	if err != nil {
		return claims, "", api.NewProblem(http.StatusForbidden, "%s", err)
	}
	return claims, resourcePath, nil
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
