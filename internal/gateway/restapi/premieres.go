package restapi

import (
	"net/http"
	"time"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/gateway/httpio"
	"github.com/sovira/vodstore/internal/gateway/service"
)

const (
	maxRamp    = 7 * 24 * time.Hour
	maxViewers = 1_000_000_000
	// maxPremiereYear is the last that RFC 3339, and therefore the catalog, can represent.
	maxPremiereYear = 9999
	// maxPremiereAge is the time after its ramp for which a premiere is accepted, for clock skew and retries.
	maxPremiereAge = time.Minute
)

func (s *Server) putPremiere(writer http.ResponseWriter, request *http.Request, id string, precondition video.Precondition) error {
	var premiere api.Premiere
	if err := httpio.ReadJSON(writer, request, &premiere); err != nil {
		return err
	}
	ramp := time.Duration(premiere.RampSeconds * float64(time.Second))
	switch {
	case premiere.VideoID != "" && premiere.VideoID != id:
		return api.NewProblem(http.StatusBadRequest, "video_id is %.200q, expected none or the path's ID %q", premiere.VideoID, id)
	case premiere.StartsAt.IsZero():
		return api.NewProblem(http.StatusBadRequest, "starts_at is missing, expected an RFC 3339 time")
	case premiere.StartsAt.UTC().Year() > maxPremiereYear:
		return api.NewProblem(http.StatusBadRequest, "starts_at is in the year %d in UTC, expected at most %d", premiere.StartsAt.UTC().Year(), maxPremiereYear)
	case premiere.RampSeconds < 0 || premiere.RampSeconds > maxRamp.Seconds():
		return api.NewProblem(http.StatusBadRequest, "ramp_seconds is %g, expected 0 to %.0f", premiere.RampSeconds, maxRamp.Seconds())
	case premiere.ExpectedViewers < 1 || premiere.ExpectedViewers > maxViewers:
		return api.NewProblem(http.StatusBadRequest, "expected_viewers is %d, expected 1 to %d", premiere.ExpectedViewers, maxViewers)
	case s.Catalog.Now().Sub(premiere.StartsAt.Add(ramp)) > maxPremiereAge:
		return api.NewProblem(http.StatusBadRequest, "starts_at plus ramp_seconds is %s, expected a time after the present, %s",
			premiere.StartsAt.Add(ramp).UTC().Format(time.RFC3339), s.Catalog.Now().UTC().Format(time.RFC3339))
	}
	placement, err := s.Catalog.GetVideo(request.Context(), id)
	if err != nil {
		return err
	}
	premiere.VideoID = id
	service.SetStoredBody(request.Context(), premiere)
	err = s.Catalog.PutPremiereIf(request.Context(), video.Premiere{
		VideoID:         id,
		StartsAt:        premiere.StartsAt,
		Ramp:            ramp,
		ExpectedViewers: premiere.ExpectedViewers,
		VideoCreatedAt:  placement.CreatedAt,
	}, precondition)
	if err != nil {
		return err
	}
	return httpio.WriteJSON(writer, http.StatusOK, premiere)
}

func (s *Server) deletePremiere(writer http.ResponseWriter, request *http.Request, id string, precondition video.Precondition) error {
	if err := s.Catalog.DeletePremiereIf(request.Context(), id, precondition); err != nil {
		return err
	}
	writer.WriteHeader(http.StatusNoContent)
	return nil
}

func describePremiere(premiere video.Premiere) api.Premiere {
	return api.Premiere{VideoID: premiere.VideoID, StartsAt: premiere.StartsAt, RampSeconds: premiere.Ramp.Seconds(), ExpectedViewers: premiere.ExpectedViewers}
}

func (s *Server) getPremiere(writer http.ResponseWriter, request *http.Request, id string) error {
	premiere, err := s.Catalog.GetPremiere(request.Context(), id)
	if err != nil {
		return err
	}
	writer.Header().Set("ETag", premiere.FormatEntityTag())
	return httpio.WriteJSON(writer, http.StatusOK, describePremiere(premiere))
}

func (s *Server) listPremieres(writer http.ResponseWriter, request *http.Request) error {
	limit, err := httpio.ParseListLimit(request)
	if err != nil {
		return err
	}
	premieres, err := s.Catalog.ListPremieres(request.Context(), request.URL.Query().Get("after"), limit, s.Catalog.Now().Add(-maxPremiereAge))
	if err != nil {
		return err
	}
	list := api.PremiereList{Premieres: make([]api.Premiere, len(premieres))}
	for index, premiere := range premieres {
		list.Premieres[index] = describePremiere(premiere)
	}
	return httpio.WriteJSON(writer, http.StatusOK, list)
}
