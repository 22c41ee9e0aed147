package restapi

import (
	"cmp"
	"net"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"time"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/gateway/httpio"
	"github.com/sovira/vodstore/internal/metadata/changelog"
	"github.com/sovira/vodstore/internal/metadata/videostate"
)

// maxForwardedBytes bounds what the change log keeps of X-Forwarded-For.
const maxForwardedBytes = 64

// findActor includes the addresses that proxies or the client claim.
func findActor(request *http.Request, caller principal) video.Actor {
	address, _, _ := net.SplitHostPort(request.RemoteAddr)
	if forwarded := request.Header.Get("X-Forwarded-For"); forwarded != "" {
		address = strings.ToValidUTF8(forwarded[max(0, len(forwarded)-maxForwardedBytes):], "") + " via " + address
	}
	return video.Actor{TokenName: caller.Name, Address: address}
}

func (s *Server) listChanges(writer http.ResponseWriter, request *http.Request) error {
	query := request.URL.Query()
	limit, limitErr := httpio.ParseListLimit(request)
	id, idErr := parseIDParameter(query)
	since, err := parseTimeParameter(query, "since")
	if err := cmp.Or(limitErr, idErr, err); err != nil {
		return err
	}
	filter := changelog.Filter{ID: id, TokenName: query.Get("token"), Since: since}
	for _, name := range query["operation"] {
		if filter.Operations = append(filter.Operations, videostate.Operation(name)); !slices.Contains(videostate.AllOperations, videostate.Operation(name)) {
			return api.NewProblem(http.StatusBadRequest, "operation is %.40q, expected one of %v", name, videostate.AllOperations)
		}
	}
	page, err := s.Catalog.ListChanges(request.Context(), query.Get("after"), filter, limit)
	if err != nil {
		return err
	}
	list := api.ChangeList{Changes: describeChanges(page.Changes), PurgesAfterExpiry: describeChanges(page.PurgesAfterExpiry), Cursor: page.Cursor, HasMore: page.HasMore}
	return httpio.WriteJSON(writer, http.StatusOK, list)
}

func describeChanges(changes []videostate.Change) []api.Change {
	described := make([]api.Change, len(changes))
	for index, change := range changes {
		described[index] = api.Change{
			ID: change.ID, Operation: string(change.Operation), Time: time.UnixMicro(change.UnixMicro).UTC(), Token: change.Actor.TokenName, Address: change.Actor.Address,
		}
		if change.Version != (video.Version{}) {
			described[index].Version = change.Version.String()
		}
	}
	return described
}

// parseIDParameter returns "" for an absent parameter.
func parseIDParameter(query url.Values) (string, error) {
	if err := video.ValidateID(query.Get("id")); err != nil && query.Has("id") {
		return "", api.NewProblem(http.StatusBadRequest, "%s", err)
	}
	return query.Get("id"), nil
}

// parseTimeParameter returns the zero time for an absent parameter.
func parseTimeParameter(query url.Values, name string) (time.Time, error) {
	value, err := time.Parse(time.RFC3339, query.Get(name))
	if err != nil && query.Has(name) {
		return value, api.NewProblem(http.StatusBadRequest, "%s is %.40q, expected an RFC 3339 time such as 2030-01-31T20:00:00Z", name, query.Get(name))
	}
	return value, nil
}
