package restapi

import (
	"errors"
	"net/http"
	"strconv"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/gateway/httpio"
	"github.com/sovira/vodstore/internal/gateway/service"
	"github.com/sovira/vodstore/internal/metadata/kv"
)

func writeRecord(writer http.ResponseWriter, status int, record *api.Video) error {
	writer.Header().Set("Etag", strconv.Quote(record.Version))
	writer.Header().Set("Cache-Control", "no-store") // The playback path and the fragments change within a version.
	return httpio.WriteJSON(writer, status, record)
}

func (s *Server) getVideo(writer http.ResponseWriter, request *http.Request, id string) error {
	placement, err := s.Catalog.GetVideo(request.Context(), id)
	if errors.Is(err, kv.ErrNotFound) {
		problem := service.ToProblem(err)
		if problem.Deleted, err = s.Catalog.WasDeleted(request.Context(), id); err == nil {
			return problem
		}
	}
	if err != nil {
		return err
	}
	record := s.Videos.DescribeVideo(placement)
	s.Videos.ReadManifestFields(request.Context(), placement, record)
	return writeRecord(writer, http.StatusOK, s.getCaller(request).redactRecord(record))
}

func (s *Server) deleteVideo(writer http.ResponseWriter, request *http.Request, id string, precondition video.Precondition) error {
	runDelete := s.Catalog.DeleteVideoIf
	if s.Staging.MayAwaitFirstFile(request.Context(), id) {
		runDelete = s.Catalog.DeleteVideoAndRecord
	}
	if err := runDelete(request.Context(), id, precondition); err != nil && !errors.Is(err, kv.ErrNotFound) {
		return err
	}
	writer.WriteHeader(http.StatusNoContent)
	return nil
}

func (s *Server) listVideos(writer http.ResponseWriter, request *http.Request) error {
	query := request.URL.Query()
	limit, err := httpio.ParseListLimit(request)
	if err != nil {
		return err
	}
	listMatches, prefix := s.Catalog.ListVideos, query.Get("prefix")
	if search := query.Get("search"); search != "" && prefix != "" {
		return api.NewProblem(http.StatusBadRequest, "both search and prefix are set, expected at most one")
	} else if search != "" {
		listMatches, prefix = s.Catalog.SearchVideos, video.DeriveID("", search, true)
	}
	placements, err := listMatches(request.Context(), query.Get("after"), prefix, limit)
	if err != nil {
		return err
	}
	list := api.VideoList{Videos: make([]api.Video, len(placements))}
	if isSet := getBooleanParameter(query, "with_cluster_id"); isSet != nil && *isSet {
		list.ClusterID = s.Node.Credentials.ClusterID
	}
	caller := s.getCaller(request)
	for index, placement := range placements {
		list.Videos[index] = *caller.redactRecord(s.Videos.DescribeVideo(placement))
	}
	return httpio.WriteJSON(writer, http.StatusOK, list)
}

func getDerivedID(writer http.ResponseWriter, request *http.Request) error {
	name := request.URL.Query().Get("name")
	if name == "" {
		return api.NewProblem(http.StatusBadRequest, "name is missing, expected a file name")
	}
	return httpio.WriteJSON(writer, http.StatusOK, map[string]string{"id": video.DeriveID("", name, false)})
}
