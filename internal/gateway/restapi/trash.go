package restapi

import (
	"cmp"
	"net/http"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/gateway/httpio"
	"github.com/sovira/vodstore/internal/gateway/service"
	"github.com/sovira/vodstore/internal/metadata/catalog"
)

func (s *Server) listTrash(writer http.ResponseWriter, request *http.Request) error {
	query := request.URL.Query()
	limit, limitErr := httpio.ParseListLimit(request)
	id, idErr := parseIDParameter(query)
	since, sinceErr := parseTimeParameter(query, "since")
	until, err := parseTimeParameter(query, "until")
	if err := cmp.Or(limitErr, idErr, sinceErr, err); err != nil {
		return err
	}
	records, err := s.Catalog.ListTrash(request.Context(), catalog.TrashQuery{After: query.Get("after"), ID: id, TokenName: query.Get("deleted_by"), Since: since, Until: until}, limit)
	if err != nil {
		return err
	}
	list := api.TrashList{Videos: make([]api.DeletedVideo, len(records)), RetentionSeconds: s.Catalog.GetTrashRetention().Seconds()}
	for index, record := range records {
		version, deletion := service.DescribeVersion(record), record.Deletion
		list.Videos[index] = api.DeletedVideo{
			ID: record.ID, Version: version.Version, Size: version.Size, SHA256: version.SHA256, DurationSeconds: version.DurationSeconds,
			DeletedAt: deletion.DeletedAt.UTC(), DeletedBy: deletion.Actor.TokenName, Address: deletion.Actor.Address, ExpiresAt: version.ExpiresAt,
			DeletedAgainAt: deletion.RepeatedAt.UTC(), AlsoDeletedBy: deletion.OtherActor.TokenName,
		}
	}
	if len(records) == limit {
		list.Cursor = catalog.FormatTrashCursor(records[limit-1])
	}
	return httpio.WriteJSON(writer, http.StatusOK, list)
}

func (s *Server) undeleteVideo(writer http.ResponseWriter, request *http.Request, id string) error {
	var version *video.Version
	if query := request.URL.Query(); query.Has("version") {
		parsed, err := video.ParseVersion(query.Get("version"))
		if err != nil {
			return api.NewProblem(http.StatusBadRequest, "%s", err)
		}
		version = &parsed
	}
	restored, err := s.Catalog.UndeleteVideo(request.Context(), id, version)
	if err != nil {
		return err
	}
	return writeRecord(writer, http.StatusOK, s.getCaller(request).redactRecord(s.Videos.DescribeVideo(restored)))
}

// eraseVideo is idempotent, like deleteVideo.
func (s *Server) eraseVideo(writer http.ResponseWriter, request *http.Request, id string) error {
	var expectedEntries []video.Version
	for _, text := range request.URL.Query()["if_entry"] {
		version, err := video.ParseVersion(text)
		if err != nil {
			return api.NewProblem(http.StatusBadRequest, "if_entry: %s", err)
		}
		expectedEntries = append(expectedEntries, version)
	}
	purge, err := s.Catalog.EraseTrash(request.Context(), id, expectedEntries...)
	if err != nil {
		return err
	}
	return writePurge(writer, id, purge)
}

// eraseVersion is idempotent, like deleteVideo.
func (s *Server) eraseVersion(writer http.ResponseWriter, request *http.Request, id string) error {
	version, err := parsePathVersion(request)
	if err != nil {
		return err
	}
	purge, err := s.Catalog.EraseTrashedVersion(request.Context(), id, version)
	if err != nil {
		return err
	}
	return writePurge(writer, id, purge)
}
