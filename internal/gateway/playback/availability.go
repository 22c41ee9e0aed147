package playback

import (
	"context"
	"fmt"
	"net/http"
	"strconv"
	"time"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/gateway/signing"
	"github.com/sovira/vodstore/internal/gateway/versions"
)

const (
	immutableLifetime = 24 * time.Hour
	// periodEndHeader tells a relaying gateway or a caching proxy when the video's period ends, in Unix milliseconds.
	periodEndHeader = "Vodstore-Period-End"
	// availabilityLookupTimeout bounds the delay of a refusal without metadata. It is within half of authorizationTimeout.
	availabilityLookupTimeout = 500 * time.Millisecond
)

var (
	immutable   = []string{fmt.Sprintf("public, max-age=%.0f, immutable", immutableLifetime.Seconds())}
	uncacheable = []string{"private, no-store"}
)

// checkAvailability returns 403 unless the video can be played now, or claims are those of a preview.
func (s *Server) checkAvailability(claims signing.Claims, availability video.Availability) error {
	if claims.IsPreview || availability.IsZero() {
		return nil
	}
	now := s.Catalog.Now()
	if availability.Allows(now) {
		return nil
	}
	s.unavailableRefusals.Inc()
	// The time of a premiere may be confidential, so no message names a bound.
	if !availability.IsWithdrawn && now.Before(availability.From) {
		return api.NewProblem(http.StatusForbidden, "video %q is not available yet", claims.ID)
	}
	return api.NewProblem(http.StatusForbidden, "video %q is no longer available", claims.ID)
}

// checkOpenVersion is checkAvailability for a running stream. It confirms a refusal by a lookup, because the
// video may just have been published. It returns the placement that it has checked.
func (s *Server) checkOpenVersion(ctx context.Context, claims signing.Claims, version *versions.Version) (*video.Placement, error) {
	if placement := version.GetPlacement(); s.isAvailable(claims, placement.Availability) {
		return placement, nil
	}
	<-s.availabilityLookups.DoChan(claims.Version.String(), func() (any, error) {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), availabilityLookupTimeout)
		defer cancel()
		return nil, s.Versions.Refresh(ctx, version) // After a failure, the known period applies.
	})
	placement := version.GetPlacement()
	return placement, s.checkAvailability(claims, placement.Availability)
}

func (s *Server) isAvailable(claims signing.Claims, availability video.Availability) bool {
	return claims.IsPreview || availability.IsZero() || availability.Allows(s.Catalog.Now())
}

// limitToPeriod returns the earlier of expiresAt and the end of the period, unless claims are those of a preview.
func limitToPeriod(expiresAt time.Time, claims signing.Claims, period video.Period) time.Time {
	if !claims.IsPreview && !period.Until.IsZero() && period.Until.Before(expiresAt) {
		return period.Until
	}
	return expiresAt
}

// formatStreamCacheControl lets no cache keep a preview, or a resource beyond the end of its period.
func (s *Server) formatStreamCacheControl(claims signing.Claims, period video.Period) []string {
	if claims.IsPreview {
		return uncacheable
	} else if period.Until.IsZero() {
		return immutable
	}
	lifetime := min(period.Until.Sub(s.Catalog.Now()), immutableLifetime)
	return []string{fmt.Sprintf("public, max-age=%d, immutable", max(0, lifetime/time.Second))}
}

func setPeriodEnd(header http.Header, period video.Period) {
	if !period.Until.IsZero() {
		header.Set(periodEndHeader, strconv.FormatInt(period.Until.UnixMilli(), 10))
	}
}

// applyRelayedPeriod takes the end of the period from the owner's response, because a relaying gateway has read no record.
func (g *grant) applyRelayedPeriod(header http.Header) {
	if milliseconds, err := strconv.ParseInt(header.Get(periodEndHeader), 10, 64); err == nil {
		g.lease.Availability.Until = time.UnixMilli(milliseconds)
		header.Del(periodEndHeader)
	}
}
