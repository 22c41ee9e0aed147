package playback

import (
	"context"
	"errors"
	"net/http"
	"net/url"
	"time"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/gateway/forwarding"
	"github.com/sovira/vodstore/internal/gateway/signing"
	"github.com/sovira/vodstore/internal/gateway/takedown"
	"github.com/sovira/vodstore/internal/metadata/kv"
)

// authorizationTimeout is below the 1.5 s after which the nginx example takes a gateway for down,
// and may serve from its cache without an answer.
const authorizationTimeout = 1250 * time.Millisecond

// maxAuthorizationEvidenceAge leaves the nginx example two failed checks of an open response within the 10 s of a takedown.
const maxAuthorizationEvidenceAge = 4500 * time.Millisecond

// Authorize lets a caching proxy check the path in X-Original-URI before it serves a resource that it
// shares among viewers. It allows only what this gateway or the stream's owner would serve itself.
func (s *Server) Authorize(writer http.ResponseWriter, request *http.Request) error {
	return s.authorize(writer, request, false)
}

func (s *Server) authorize(writer http.ResponseWriter, request *http.Request, isForwarded bool) error {
	original, err := url.ParseRequestURI(request.Header.Get("X-Original-Uri"))
	if err != nil || checkUnambiguous(original) != nil {
		return api.NewProblem(http.StatusForbidden, "X-Original-URI is not a playback path")
	}
	now := s.Catalog.Now()
	if request.URL.Path == OpenAuthorizationPath {
		now = time.Time{}
	}
	claims, resourcePath, err := s.verifyPath(original.Path, now)
	if err != nil {
		return err
	}
	if resourcePath == "" {
		return s.authorizeStart(writer, request, claims)
	}
	if err = s.authorizeResource(writer, request, claims, resourcePath, isForwarded); errors.Is(err, kv.ErrNotFound) {
		return api.NewProblem(http.StatusForbidden, "version %s of video %q has been deleted", claims.Version, claims.ID)
	}
	return err
}

func (s *Server) authorizeStart(writer http.ResponseWriter, request *http.Request, claims signing.Claims) error {
	ctx, cancel := context.WithTimeout(request.Context(), authorizationTimeout)
	defer cancel()
	_, err := s.getAvailableVideo(ctx, claims)
	if errors.Is(err, kv.ErrNotFound) {
		return api.NewProblem(http.StatusForbidden, "video %q has been deleted", claims.ID)
	} else if err == nil {
		writer.WriteHeader(http.StatusNoContent)
	}
	return err
}

func (s *Server) authorizeResource(writer http.ResponseWriter, request *http.Request, claims signing.Claims, resourcePath string, isForwarded bool) (err error) {
	timeout := authorizationTimeout
	if isForwarded {
		timeout /= 2 // The sender needs the other half if the owner declines.
	}
	ctx, cancel := context.WithTimeout(request.Context(), timeout)
	defer cancel()
	version := s.Versions.FindOpen(claims.Version)
	if isForwarded || version == nil {
		if isLocal, err := s.routeToOwner(writer, request.WithContext(ctx), claims, resourcePath, &takedown.Lease{}, isForwarded); !isLocal {
			return err
		}
	}
	var placement *video.Placement
	check := func() (err error) {
		placement, err = s.checkResource(ctx, claims, resourcePath)
		return err
	}
	if version != nil && !s.files.mayBeHidden(version, resourcePath) {
		err = check()
	} else {
		// Shared reads ignore ctx, so the next request finds the version open.
		result := make(chan error, 1)
		go func() { result <- check() }()
		select {
		case err = <-result:
		case <-ctx.Done():
			err = api.NewProblem(http.StatusServiceUnavailable, "a takedown of video %q could not be ruled out within %s", claims.ID, timeout)
		}
	}
	if err == nil {
		if setPeriodEnd(writer.Header(), placement.Availability.Period); isForwarded {
			forwarding.SetVideoOrder(writer.Header(), request, placement.GetVideoOrder())
		}
		writer.WriteHeader(http.StatusNoContent)
	}
	return err
}

// checkResource fails for a removed or unavailable version, and for a hidden file, which a proxy may have cached while it was public.
func (s *Server) checkResource(ctx context.Context, claims signing.Claims, resourcePath string) (placement *video.Placement, err error) {
	version, err := s.Versions.OpenReference(ctx, claims.Reference, time.Now())
	if err == nil {
		err = s.Versions.CheckEvidence(ctx, version, maxAuthorizationEvidenceAge)
	}
	if err == nil {
		placement, err = s.checkOpenVersion(ctx, claims, version)
	}
	if err == nil && version.Layout.Manifest.Package != nil {
		_, err = s.files.resolve(ctx, version, resourcePath)
	}
	return placement, err
}
