package playback

import (
	"context"
	"net/http"
	"time"

	"github.com/sovira/vodstore/internal/gateway/response"
	"github.com/sovira/vodstore/internal/gateway/signing"
	"github.com/sovira/vodstore/internal/gateway/takedown"
)

const (
	publicFileCheckInterval = 3 * time.Second
	// minPublicFileCheckTimeout is for a response that has waited for the disks until its evidence was old.
	minPublicFileCheckTimeout = time.Second
)

// grant is what allowed a response: its signing key, its version, its availability and, for some files, the public patterns.
type grant struct {
	server  *Server
	request *http.Request
	lease   takedown.Lease
	// checkFile is nil unless the resource can be hidden. publicAt is the start of its last call.
	checkFile func(context.Context) error
	publicAt  time.Time
}

func (g *grant) newGuard(writer http.ResponseWriter) *response.Guard {
	return response.NewGuard(writer, g.request, g.lease.TrackedAt, g.checkAccess)
}

func (g *grant) requirePublicFile(checkFile func(context.Context) error) {
	g.checkFile, g.publicAt = checkFile, g.lease.TrackedAt
}

func (g *grant) checkAccess() error {
	ctx := g.request.Context()
	claims, err := g.checkSigningKey()
	if err != nil {
		return err
	}
	if err := g.server.Versions.Takedowns.RenewLease(ctx, &g.lease); err != nil {
		return err
	} else if !g.server.isAvailable(claims, g.lease.Availability) { // The period may have been extended.
		lookupContext, cancel := context.WithTimeout(ctx, availabilityLookupTimeout)
		defer cancel()
		_ = g.server.Versions.Takedowns.RefreshLease(lookupContext, &g.lease) // After a failure, the known period applies.
	}
	if err := g.server.checkAvailability(claims, g.lease.Availability); err != nil || g.checkFile == nil || time.Since(g.publicAt) < publicFileCheckInterval {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, max(takedown.MaxEvidenceAge-time.Since(g.publicAt), minPublicFileCheckTimeout))
	defer cancel()
	g.publicAt = time.Now()
	return g.checkFile(ctx)
}

// checkSigningKey lets a response outlast the expiry of its token.
func (g *grant) checkSigningKey() (claims signing.Claims, err error) {
	if link, isDirect := parseDirectLink(g.request.URL.Path); isDirect {
		claims, err = g.server.verifyDirectLink(&link, time.Time{})
	} else {
		claims, _, err = g.server.verifyPath(g.request.URL.Path, time.Time{})
	}
	return claims, err
}
