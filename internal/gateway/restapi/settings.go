package restapi

import (
	"net/http"

	"github.com/sovira/vodstore/internal/gateway/httpio"
)

func (s *Server) getSettings(writer http.ResponseWriter, request *http.Request, id string) error {
	if isSet := getBooleanParameter(request.URL.Query(), "if_readable"); isSet != nil && *isSet {
		if err := s.Videos.CheckReadable(request.Context(), id); err != nil {
			return err
		}
	}
	settings, err := s.Videos.GetSettings(request.Context(), id)
	if err != nil {
		return err
	}
	return httpio.WriteJSON(writer, http.StatusOK, settings)
}
