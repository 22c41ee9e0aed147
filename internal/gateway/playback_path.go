package gateway

import (
	"context"
	"math/rand/v2"
	"net/http"
	"net/url"
	"strings"
	"time"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/gateway/signing"
)

// A playback path is /play/<id>/<token>.m3u8. The resources of the stream that it starts are
// /play/<id>/<version>/<stream token>/<resource>.
const (
	playPrefix     = "/play/"
	playbackSuffix = ".m3u8"
)

func (g *gateway) signPlaybackPath(record *video.Record) string {
	claims := signing.Claims{
		Reference: video.Reference{ID: record.ID}, StreamID: uint64(record.CreatedAt.UnixNano()),
		ExpiresAt: time.Now().Add(g.config.PlaybackPathLifetime),
	}
	return playPrefix + record.ID + "/" + g.secrets.Load().signingKeys.Sign(claims) + playbackSuffix
}

// getSignedVideo returns the current version of the video for which a playback path was issued.
func (g *gateway) getSignedVideo(ctx context.Context, claims signing.Claims) (*video.Placement, error) {
	createdAt := time.Unix(0, int64(claims.StreamID))
	if claims.StreamID == 0 { // A v0.4.0 gateway issued the path, no later than this.
		createdAt = claims.ExpiresAt.Add(time.Second - g.config.PlaybackPathLifetime)
	}
	return g.catalog.GetVideoSince(ctx, claims.ID, createdAt)
}

// signStream returns a new stream's ID and its URI prefix, relative to the playback path.
func (g *gateway) signStream(reference video.Reference, now time.Time) (streamID uint64, uriPrefix string) {
	claims := signing.Claims{Reference: reference, StreamID: rand.Uint64(), ExpiresAt: now.Add(g.config.StreamLifetime)}
	return claims.StreamID, reference.Version.String() + "/" + g.secrets.Load().signingKeys.Sign(claims) + "/"
}

// verifyPath returns what path grants. resourcePath is empty for a playback path.
func (g *gateway) verifyPath(path string, now time.Time) (claims signing.Claims, resourcePath string, err error) {
	reference, token, resourcePath, valid := splitPath(path)
	if err = signing.ErrInvalid; valid {
		claims, err = g.secrets.Load().signingKeys.Verify(token, reference, now)
	}
	if err != nil {
		return claims, "", api.NewProblem(http.StatusForbidden, "%s", err)
	}
	return claims, resourcePath, nil
}

func splitPath(path string) (reference video.Reference, token, resourcePath string, valid bool) {
	rest, hasPrefix := strings.CutPrefix(path, playPrefix)
	reference.ID, rest, _ = strings.Cut(rest, "/")
	versionText, streamPath, isStream := strings.Cut(rest, "/")
	if !isStream {
		token, valid = strings.CutSuffix(rest, playbackSuffix)
		return reference, token, "", valid && hasPrefix
	}
	token, resourcePath, _ = strings.Cut(streamPath, "/")
	reference.Version, _ = video.ParseVersion(versionText)
	// The zero version, which is also the result of a parse error, belongs to playback tokens.
	valid = hasPrefix && resourcePath != "" && reference.Version != video.Version{} && versionText == strings.ToLower(versionText)
	return reference, token, resourcePath, valid
}

// authorizePlayback lets a caching proxy check the path in X-Original-URI before it serves a
// resource that it shares among viewers.
func (g *gateway) authorizePlayback(writer http.ResponseWriter, request *http.Request) error {
	original, err := url.ParseRequestURI(request.Header.Get("X-Original-Uri"))
	// A proxy that resolves dot segments would serve another resource than the one signed for.
	if err != nil || strings.Contains(original.Path+"/", "/../") {
		return api.NewProblem(http.StatusForbidden, "X-Original-URI is not a playback path")
	}
	claims, resourcePath, err := g.verifyPath(original.Path, time.Now())
	if err != nil {
		return err
	}
	if resourcePath != "" && g.versions.takedowns.IsRemoved(request.Context(), claims.Reference) {
		return api.NewProblem(http.StatusForbidden, "version %s of video %q has been deleted", claims.Version, claims.ID)
	}
	if err := g.files.authorize(request.Context(), claims.Reference, resourcePath); err != nil {
		return err
	}
	writer.WriteHeader(http.StatusNoContent)
	return nil
}
