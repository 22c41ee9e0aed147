package adminapi

import (
	"fmt"
	"net/http"
	"time"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/gateway/httpio"
	"github.com/sovira/vodstore/internal/metadata/catalog"
	"github.com/sovira/vodstore/internal/rpc/control"
)

const (
	MaxViewCountsBodyBytes = 256 * api.MaxViewCounts
	maxBitrateShares       = 64
	// maxListedValue keeps the controller's sums finite.
	maxListedValue = 1e15
	// viewCountsTimeout exceeds the minute in which the controller saves a full table.
	viewCountsTimeout = 3 * time.Minute
)

func (s *Server) PutViewCounts(writer http.ResponseWriter, request *http.Request) error {
	var counts api.ViewCounts
	if err := httpio.ReadLimitedJSON(writer, request, MaxViewCountsBodyBytes, &counts); err != nil {
		return err
	}
	if err := validateViewCounts(&counts); err != nil {
		return api.NewProblem(http.StatusBadRequest, "%s", err)
	}
	attempt := catalog.GetAttempt(request.Context())
	load := &control.ViewCountsRequest{ViewCounts: counts, RequestID: attempt.GetRequestID()}
	if _, err := callLeader(request.Context(), s, control.LoadViewCounts, load, viewCountsTimeout); err != nil {
		return err
	} else if attempt != nil {
		if err := s.Catalog.RecordResponse(request.Context(), catalog.SettingsID); err != nil {
			return err
		}
	}
	writer.WriteHeader(http.StatusNoContent)
	return nil
}

func validateViewCounts(counts *api.ViewCounts) error {
	switch {
	case counts.PeriodSeconds < 1:
		return fmt.Errorf("period_seconds is %g, expected at least 1", counts.PeriodSeconds)
	case len(counts.Views) > api.MaxViewCounts:
		return fmt.Errorf("views has %d entries, expected at most %d in one request", len(counts.Views), api.MaxViewCounts)
	case len(counts.BitrateShares) > maxBitrateShares:
		return fmt.Errorf("bitrate_shares has %d entries, expected at most %d", len(counts.BitrateShares), maxBitrateShares)
	}
	for _, listed := range counts.Views {
		if err := video.ValidateID(listed.ID); err != nil {
			return err
		}
		if listed.Views < 0 || listed.Views > maxListedValue {
			return fmt.Errorf("video %q has %g views, expected 0 to %g", listed.ID, listed.Views, maxListedValue)
		}
	}
	for _, listed := range counts.BitrateShares {
		if listed.Bitrate < 1 || listed.Share <= 0 || listed.Share > maxListedValue {
			return fmt.Errorf("bitrate_shares has bitrate %g with share %g, expected at least 1 bit/s and a share above 0 and up to %g", listed.Bitrate, listed.Share, maxListedValue)
		}
	}
	return nil
}
