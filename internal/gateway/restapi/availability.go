package restapi

import (
	"encoding/json"
	"fmt"
	"net/http"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/gateway/httpio"
)

func (s *Server) getAvailability(writer http.ResponseWriter, request *http.Request, id string) error {
	placement, err := s.Catalog.GetVideo(request.Context(), id)
	if err != nil {
		return err
	}
	return httpio.WriteJSON(writer, http.StatusOK, s.Videos.DescribeAvailability(placement.Availability))
}

func (s *Server) putAvailability(writer http.ResponseWriter, request *http.Request, id string, precondition video.Precondition) error {
	var body *struct {
		From  *string `json:"from"`
		Until *string `json:"until"`
	}
	if err := httpio.ReadJSON(writer, request, &body); err != nil {
		return err
	} else if body == nil {
		return api.NewProblem(http.StatusBadRequest, "the body is null, expected an object with the optional fields from and until")
	}
	var bounds [2]string
	for index, bound := range []*string{body.From, body.Until} {
		if bound != nil && *bound == "" {
			return api.NewProblem(http.StatusBadRequest, "a bound is empty: omit from or until to remove it")
		} else if bound != nil {
			bounds[index] = *bound
		}
	}
	period, err := video.ParsePeriod(bounds[0], bounds[1])
	if err != nil {
		return api.NewProblem(http.StatusBadRequest, "%s", err)
	}
	return s.editAvailability(writer, request, id, precondition, func(availability *video.Availability) { availability.Period = period })
}

func (s *Server) withdrawVideo(writer http.ResponseWriter, request *http.Request, id string, precondition video.Precondition) error {
	return s.editAvailability(writer, request, id, precondition, func(availability *video.Availability) { availability.IsWithdrawn = true })
}

func (s *Server) publishVideo(writer http.ResponseWriter, request *http.Request, id string, precondition video.Precondition) error {
	return s.editAvailability(writer, request, id, precondition, func(availability *video.Availability) { availability.Publish(s.Catalog.Now()) })
}

func (s *Server) editAvailability(writer http.ResponseWriter, request *http.Request, id string, precondition video.Precondition, edit func(*video.Availability)) error {
	expected, err := parseExpectedAvailability(request.Header)
	if err != nil {
		return err
	}
	result, err := s.Videos.EditAvailability(request.Context(), id, precondition, func(availability *video.Availability) error {
		if expected != nil && !availability.Equal(*expected) {
			return fmt.Errorf("%w: the availability of video %q differs from %s", video.ErrPreconditionFailed, id, api.IfAvailabilityHeader)
		}
		edit(availability)
		return nil
	})
	if err != nil {
		return err
	}
	return httpio.WriteJSON(writer, http.StatusOK, result)
}

// parseExpectedAvailability returns nil without the header. Of the states, only a withdrawal counts, because the others follow from the time.
func parseExpectedAvailability(header http.Header) (*video.Availability, error) {
	values := header.Values(api.IfAvailabilityHeader)
	if len(values) == 0 {
		return nil, nil
	}
	var expected api.Availability
	if err := json.Unmarshal([]byte(values[0]), &expected); err != nil || expected.State == "" || len(values) > 1 {
		return nil, api.NewProblem(http.StatusBadRequest, "%s is %.200q, expected the JSON of one availability", api.IfAvailabilityHeader, values)
	}
	return &video.Availability{Period: video.Period(expected.Period), IsWithdrawn: expected.State == api.StateWithdrawn}, nil
}

// checkPreviewAccess keeps a token that only issues links from bypassing a period.
func (p principal) checkPreviewAccess() error {
	if !p.isAllowed("GET /v1/videos/{id}/source") && !p.isAllowed("PUT /v1/videos/{id}/availability") {
		return api.NewProblem(http.StatusForbidden, "token %q has the scopes %v, but a preview also needs upload or download", p.Name, p.Scopes)
	}
	return nil
}
