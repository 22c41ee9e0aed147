package restapi

import (
	"net/http"
	"time"

	"github.com/sovira/vodstore/internal/gateway/response"
	"github.com/sovira/vodstore/internal/gateway/takedown"
)

func (s *Server) getSource(writer http.ResponseWriter, request *http.Request, id string) (err error) {
	startedAt := time.Now()
	placement, err := s.Catalog.GetVideo(request.Context(), id)
	if err != nil {
		return err
	}
	version, err := s.Videos.Versions.OpenForDownload(request.Context(), placement)
	if err != nil {
		return err
	}
	header := writer.Header()
	header.Set("Content-Type", "application/octet-stream")
	header.Set("X-Content-Type-Options", "nosniff")
	header.Set("Etag", version.EntityTag[0])
	lease := takedown.NewLease(&placement.Record, startedAt)
	guard := response.NewGuard(writer, request, startedAt, func() error {
		return deferRevocation(startedAt, s.Videos.Versions.Takedowns.RenewLease(request.Context(), &lease))
	})
	defer guard.Finish(&err)
	return response.ServeRange(guard, request, placement.Size, func(writer http.ResponseWriter, offset, length int64) error {
		return s.Videos.Downloads.Copy(request.Context(), response.TimeoutWriter{Response: writer}, version.NewDownloadSource(), offset, length)
	})
}

// deferRevocation lets a short download complete. Any delete has followed its lookup, so the takedown is still in time.
func deferRevocation(startedAt time.Time, revocation error) error {
	if time.Since(startedAt) < takedown.MaxEvidenceAge {
		return nil
	}
	return revocation
}
