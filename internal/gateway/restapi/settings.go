package restapi

import (
	"net/http"

	"github.com/sovira/vodstore/internal/gateway/httpio"
)

func (s *Server) getSettings(writer http.ResponseWriter, request *http.Request, id string) error {
	isSet := func(name string) bool {
		value := getBooleanParameter(request.URL.Query(), name)
		return value != nil && *value
	}
	if isSet("if_readable") || isSet("read_all") {
		if err := s.Videos.CheckReadable(request.Context(), id, isSet("read_all")); err != nil {
			return err
		}
	}
	settings, err := s.Videos.GetSettings(request.Context(), id)
	if err != nil {
		return err
	}
	return httpio.WriteJSON(writer, http.StatusOK, settings)
}
