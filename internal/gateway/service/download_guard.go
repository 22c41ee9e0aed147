package service

import (
	"net/http"
	"time"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/gateway/response"
	"github.com/sovira/vodstore/internal/gateway/takedown"
)

// GuardDownload returns a writer that a takedown of placement ends. The lookup of placement began at startedAt.
func (s *Service) GuardDownload(writer http.ResponseWriter, request *http.Request, placement *video.Placement, startedAt time.Time) *response.Guard {
	lease := takedown.Lease{TrackedAt: startedAt}
	lease.SetPlacement(placement)
	return response.NewGuard(writer, request, startedAt, func() error {
		return deferRevocation(startedAt, s.Versions.Takedowns.RenewLease(request.Context(), &lease))
	})
}

// deferRevocation lets a short download complete. Any delete has followed its lookup, so the takedown is still in time.
func deferRevocation(startedAt time.Time, revocation error) error {
	if time.Since(startedAt) < takedown.MaxEvidenceAge {
		return nil
	}
	return revocation
}
