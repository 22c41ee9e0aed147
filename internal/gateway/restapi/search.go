package restapi

import (
	"net/http"
	"time"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/gateway/httpio"
	"github.com/sovira/vodstore/internal/metadata/catalog"
)

// The bounds of one search request (journal/search.md).
const (
	defaultSearchLimit = 100
	maxSearchLimit     = 1000
	maxSearchedIDs     = 1_000_000
	maxSearchDuration  = time.Second
)

func (s *Server) searchVideos(writer http.ResponseWriter, request *http.Request) error {
	query, err := video.ParseQuery(request.URL.Query().Get("text"))
	if err != nil {
		return api.NewProblem(http.StatusBadRequest, "%s", err)
	}
	limit, err := httpio.ParsePositiveParameter(request, "limit", defaultSearchLimit)
	if err != nil {
		return err
	}
	limits := catalog.FilterLimits{MatchCount: min(limit, maxSearchLimit), ScannedCount: maxSearchedIDs, Duration: maxSearchDuration}
	found, err := s.Catalog.FilterVideos(request.Context(), request.URL.Query().Get("after"), query.MatchesVideo, limits)
	if err != nil {
		return err
	}
	result := api.SearchResult{Videos: make([]api.Video, len(found.Matches)), ScannedCount: found.ScannedCount, NextAfter: found.NextAfter}
	caller := s.getCaller(request)
	for index, placement := range found.Matches {
		result.Videos[index] = *caller.redactRecord(s.Videos.DescribeVideo(placement))
	}
	return httpio.WriteJSON(writer, http.StatusOK, result)
}
