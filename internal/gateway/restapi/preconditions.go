package restapi

import (
	"net/http"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/gateway/httpio"
	"github.com/sovira/vodstore/internal/gateway/ingest"
)

// withPrecondition is withVideoID for a write that enforces If-Match and If-None-Match.
func withPrecondition(handler func(http.ResponseWriter, *http.Request, string, video.Precondition) error) httpio.HandlerFunc {
	return withVideoID(func(writer http.ResponseWriter, request *http.Request, id string) error {
		precondition, problem := ingest.ParsePrecondition(request.Header)
		if problem != nil {
			return problem
		}
		return handler(writer, request, id, precondition)
	})
}

// withVideoID validates the path's {id}.
func withVideoID(handler func(http.ResponseWriter, *http.Request, string) error) httpio.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) error {
		id := request.PathValue("id")
		if err := video.ValidateID(id); err != nil {
			return api.NewProblem(http.StatusBadRequest, "%s", err)
		}
		return handler(writer, request, id)
	}
}

// parseUploadRequest validates a PUT before its body is read.
func (s *Server) parseUploadRequest(request *http.Request, id string, precondition video.Precondition) (upload ingest.Request, err error) {
	upload = ingest.Request{ID: id, Precondition: precondition, PublicPatterns: request.URL.Query()["public"], SourceName: request.URL.Query().Get("source_name")}
	if upload.SegmentBytes, err = httpio.ParsePositiveParameter(request, "segment_bytes", 0); err != nil {
		return upload, err
	}
	if problem := upload.ParsePeriod(request.URL.Query().Get("available_from"), request.URL.Query().Get("available_until")); problem != nil {
		return upload, problem
	}
	if _, err := video.ParsePublicFiles(upload.PublicPatterns); err != nil {
		return upload, api.NewProblem(http.StatusBadRequest, "%s", err)
	} else if err := video.CheckNewPatterns(upload.PublicPatterns, nil); err != nil {
		return upload, api.NewProblem(http.StatusBadRequest, "%s", err)
	}
	if problem := s.Videos.CheckPrecondition(request.Context(), id, precondition); problem != nil {
		return upload, problem
	}
	return upload, nil
}
