package restapi

import (
	"net/http"
	"time"

	"github.com/sovira/vodstore/internal/gateway/response"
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
	guard := s.Videos.GuardDownload(writer, request, placement, startedAt)
	defer guard.Finish(&err)
	return response.ServeRange(guard, request, placement.Size, func(writer http.ResponseWriter, offset, length int64) error {
		return s.Videos.Downloads.Copy(request.Context(), response.TimeoutWriter{Response: writer}, version.NewDownloadSource(), offset, length)
	})
}
