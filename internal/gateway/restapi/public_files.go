package restapi

import (
	"net/http"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/gateway/httpio"
)

func (s *Server) postHiddenFiles(writer http.ResponseWriter, request *http.Request, id string, precondition video.Precondition) error {
	var body api.PublicPatterns
	if _, err := readPatterns(writer, request, &body, &body.Patterns, video.ParsePublicFiles); err != nil {
		return err
	}
	result, err := s.Videos.HideFiles(request.Context(), id, precondition, body.Patterns)
	if err != nil {
		return err
	}
	return httpio.WriteJSON(writer, http.StatusOK, result)
}

// maxPatternsBodyBytes holds the JSON of 100,000 patterns of the greatest length.
const maxPatternsBodyBytes = 40 << 20

func (s *Server) getPublicFiles(writer http.ResponseWriter, request *http.Request, id string) error {
	list, err := s.Videos.ListPublicFiles(request.Context(), id)
	if err != nil {
		return err
	}
	return httpio.WriteJSON(writer, http.StatusOK, list)
}

// readPatterns decodes the request into body, of which patterns is a field.
func readPatterns(writer http.ResponseWriter, request *http.Request, body any, patterns *[]string, parse func([]string) (*video.PublicFiles, error)) (*video.PublicFiles, error) {
	if err := httpio.ReadLimitedJSON(writer, request, maxPatternsBodyBytes, body); err != nil {
		return nil, err
	}
	if *patterns == nil {
		return nil, api.NewProblem(http.StatusBadRequest, "patterns is missing, expected a list, which may be empty")
	}
	selected, err := parse(*patterns)
	if err != nil {
		return nil, api.NewProblem(http.StatusBadRequest, "%s", err)
	}
	return selected, nil
}

func (s *Server) putPublicFiles(writer http.ResponseWriter, request *http.Request, id string, precondition video.Precondition) error {
	var update api.PublicFilesUpdate
	selected, err := readPatterns(writer, request, &update, &update.Patterns, video.ParseLongPublicFiles)
	if err != nil {
		return err
	}
	if err := s.Videos.UpdatePublicFiles(request.Context(), id, precondition, &update, selected); err != nil {
		return err
	}
	writer.WriteHeader(http.StatusNoContent)
	return nil
}
