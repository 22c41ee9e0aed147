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
	return func(writer http.ResponseWriter, request *http.Request) error {
		id, err := parseVideoRequest(request)
		if err != nil {
			return err
		}
		precondition, problem := ingest.ParsePrecondition(request.Header)
		if problem != nil {
			return problem
		}
		return handler(writer, request, id, precondition)
	}
}

// withVideoID validates the path's {id} and the headers of an unconditional write.
func withVideoID(handler func(http.ResponseWriter, *http.Request, string) error) httpio.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) error {
		id, err := parseVideoRequest(request)
		if err != nil {
			return err
		}
		if err := refuseWriteHeaders(request, "this operation is unconditional", "If-Match", "If-None-Match"); err != nil {
			return err
		}
		return handler(writer, request, id)
	}
}

func parseVideoRequest(request *http.Request) (id string, err error) {
	id = request.PathValue("id")
	if err := video.ValidateID(id); err != nil {
		return "", api.NewProblem(http.StatusBadRequest, "%s", err)
	}
	if err := refuseWriteHeaders(request, "use If-Match with the version", "If-Unmodified-Since"); err != nil {
		return "", err
	}
	return id, refuseWriteHeaders(request, "writes are whole, and /v1/uploads/ resumes an upload", "Content-Range", "Upload-Concat", "Upload-Offset")
}

// refuseWriteHeaders refuses a write with one of the named headers. Ignoring it would replace or
// delete something that the client meant to keep (RFC 9110, sections 13.1 and 14.5).
func refuseWriteHeaders(request *http.Request, reason string, names ...string) error {
	if request.Method != http.MethodPut && request.Method != http.MethodDelete {
		return nil
	}
	for _, name := range names {
		if request.Header.Get(name) != "" {
			return api.NewProblem(http.StatusBadRequest, "%s does not support the header %s: %s", request.Method, name, reason)
		}
	}
	return nil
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
