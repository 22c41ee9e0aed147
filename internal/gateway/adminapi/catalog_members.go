package adminapi

import (
	"net/http"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/gateway/httpio"
	"github.com/sovira/vodstore/internal/metadata/membership"
)

func (s *Server) newMemberEditor() membership.Editor {
	return membership.Editor{Catalog: s.Catalog, Client: s.Node.Client, Credentials: s.Node.Credentials}
}

// GetCatalogMembers returns the metadata members, and the progress of a change.
func (s *Server) GetCatalogMembers(writer http.ResponseWriter, request *http.Request) error {
	members, err := s.newMemberEditor().GetMembers(request.Context())
	if err != nil {
		return err
	}
	return httpio.WriteJSON(writer, http.StatusOK, members)
}

// ChangeCatalogMembers stores a change, which the members then carry out.
func (s *Server) ChangeCatalogMembers(writer http.ResponseWriter, request *http.Request) error {
	var change api.CatalogMembersChange
	if err := httpio.ReadJSON(writer, request, &change); err != nil {
		return err
	}
	_, err := s.newMemberEditor().ChangeMembers(request.Context(), change)
	if err == nil {
		writer.WriteHeader(http.StatusAccepted)
	}
	return err
}
