package restapi

import (
	"cmp"
	"fmt"
	"net/http"
	"strings"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/gateway/httpio"
	"github.com/sovira/vodstore/internal/metadata/catalog"
)

const (
	maxOriginBodyBytes = 16 << 10
	originPageSize     = 200
)

func validateOriginDirectory(directory string) error {
	if !strings.HasSuffix(directory, "/") {
		return fmt.Errorf("directory is %.200q, expected a URL that ends with a slash", directory)
	}
	return nil
}

func (s *Server) putOrigin(writer http.ResponseWriter, request *http.Request) error {
	var origin api.Origin
	if err := httpio.ReadLimitedJSON(writer, request, maxOriginBodyBytes, &origin); err != nil {
		return err
	} else if err := cmp.Or(video.ValidateID(origin.ID), validateOriginDirectory(origin.Directory)); err != nil {
		return api.NewProblem(http.StatusBadRequest, "%s", err)
	} else if err := s.Catalog.PutOrigin(request.Context(), origin.Directory, catalog.Origin{ID: origin.ID, Entries: origin.Entries, Files: origin.Files}); err != nil {
		return err
	}
	writer.WriteHeader(http.StatusNoContent)
	return nil
}

func (s *Server) listOrigins(writer http.ResponseWriter, request *http.Request) error {
	directory := request.URL.Query().Get("directory")
	if err := validateOriginDirectory(directory); err != nil {
		return api.NewProblem(http.StatusBadRequest, "%s", err)
	}
	origins, err := s.Catalog.ListOrigins(request.Context(), directory, request.URL.Query().Get("after"), originPageSize)
	if err != nil {
		return err
	}
	page := api.OriginList{Origins: []api.Origin{}}
	for _, origin := range origins {
		page.Origins = append(page.Origins, api.Origin{ID: origin.ID, Directory: directory, Entries: append([]string{}, origin.Entries...), Files: append([]string{}, origin.Files...)})
	}
	if len(origins) == originPageSize {
		page.NextAfter = origins[len(origins)-1].ID
	}
	return httpio.WriteJSON(writer, http.StatusOK, page)
}
