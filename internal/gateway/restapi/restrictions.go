package restapi

import (
	"net/http"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/gateway/httpio"
)

func (s *Server) getRestrictions(writer http.ResponseWriter, request *http.Request, id string) error {
	stored, err := s.Videos.GetRestrictions(request.Context(), id)
	if err != nil {
		return err
	}
	return httpio.WriteJSON(writer, http.StatusOK, stored)
}

func (s *Server) postRestrictions(writer http.ResponseWriter, request *http.Request, id string) error {
	var body api.Restrictions
	if err := httpio.ReadLimitedJSON(writer, request, maxPatternsBodyBytes, &body); err != nil {
		return err
	}
	result, err := s.Videos.AddRestrictions(request.Context(), id, &body)
	if err != nil {
		return err
	}
	return httpio.WriteJSON(writer, http.StatusOK, result)
}
