package restapi

import (
	"cmp"
	"errors"
	"net/http"
	"slices"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/gateway/httpio"
	"github.com/sovira/vodstore/internal/gateway/service"
	"github.com/sovira/vodstore/internal/metadata/catalog"
)

func addRetained(space *api.RetainedSpace, records ...video.Record) {
	for index := range records {
		space.RetainedCount++
		space.RetainedBytes += service.MeasureStoredBytes(&records[index])
	}
}

// findVersions is catalog.ListVersions for a video that must have a version.
func (s *Server) findVersions(request *http.Request, id string) (current *video.Record, retained []video.Record, err error) {
	current, retained, err = s.Catalog.ListVersions(request.Context(), id)
	if err == nil && current == nil && len(retained) == 0 {
		err = api.NewProblem(http.StatusNotFound, "video %q: not found", id)
	}
	return current, retained, err
}

func (s *Server) listVersions(writer http.ResponseWriter, request *http.Request, id string) error {
	limit, err := httpio.ParseListLimit(request)
	if err != nil {
		return err
	}
	current, retained, err := s.findVersions(request, id)
	if err != nil {
		return err
	}
	list := api.VersionList{VideoID: id}
	addRetained(&list.RetainedSpace, retained...)
	if current != nil {
		list.Versions = append(list.Versions, *service.DescribeVersion(current))
	}
	for index := range min(limit, len(retained)) {
		list.Versions = append(list.Versions, *service.DescribeVersion(&retained[index]))
	}
	return httpio.WriteJSON(writer, http.StatusOK, list)
}

func parsePathVersion(request *http.Request) (video.Version, error) {
	version, err := video.ParseVersion(request.PathValue("version"))
	if err != nil {
		return version, api.NewProblem(http.StatusBadRequest, "%s", err)
	}
	return version, nil
}

// findLayouts returns the records of the path's version, a conversion before its origin.
func (s *Server) findLayouts(request *http.Request, id string) ([]video.Record, error) {
	version, err := parsePathVersion(request)
	if err != nil {
		return nil, err
	}
	current, records, err := s.Catalog.ListVersions(request.Context(), id)
	if current != nil {
		records = append(records, *current)
	}
	records = slices.DeleteFunc(records, func(record video.Record) bool { return record.GetPublicVersion() != version })
	slices.SortFunc(records, func(x, y video.Record) int { return cmp.Compare(y.GetCommitOrder(), x.GetCommitOrder()) })
	return records, err
}

func (s *Server) rollBackVideo(writer http.ResponseWriter, request *http.Request, id string, precondition video.Precondition) error {
	layouts, err := s.findLayouts(request, id)
	if err != nil {
		return err
	} else if len(layouts) == 0 {
		return api.NewProblem(http.StatusNotFound, "version %s of video %q: not found", request.PathValue("version"), id)
	}
	restored, replaced, err := s.Catalog.RollBack(request.Context(), layouts[0].Reference(), precondition, s.Videos.Uploader.RetainReplacedFor)
	if err != nil {
		return err
	}
	record := s.Videos.DescribeVideo(restored)
	record.Replaced = service.DescribeVersion(replaced)
	return writeRecord(writer, http.StatusOK, record)
}

// purgeVersion is idempotent, like deleteVideo. Of a current version, it purges only an earlier layout.
func (s *Server) purgeVersion(writer http.ResponseWriter, request *http.Request, id string) error {
	version, err := parsePathVersion(request)
	if err != nil {
		return err
	}
	purge, err := s.Catalog.PurgeRetainedVersions(request.Context(), id, &version, video.Precondition{})
	if errors.Is(err, catalog.ErrVersionCurrent) {
		return api.NewProblem(http.StatusConflict, "%s: roll back or delete the video instead", err)
	} else if err != nil {
		return err
	}
	return writePurge(writer, id, purge)
}

func (s *Server) purgeVersions(writer http.ResponseWriter, request *http.Request, id string, precondition video.Precondition) error {
	purge, err := s.Catalog.PurgeRetainedVersions(request.Context(), id, nil, precondition)
	if err != nil {
		return err
	}
	return writePurge(writer, id, purge)
}

func writePurge(writer http.ResponseWriter, id string, purge *catalog.Purge) error {
	return httpio.WriteJSON(writer, http.StatusOK, api.Purge{VideoID: id, PurgedCount: purge.Count, FreedBytes: video.TotalFragments * purge.FragmentBytes})
}

// getRetention scans the retained records only: those of recent overwrites and deletes.
func (s *Server) getRetention(writer http.ResponseWriter, request *http.Request) error {
	limit, err := httpio.ParseListLimit(request)
	if err != nil {
		return err
	}
	report := api.RetentionReport{Videos: []api.RetainedVideo{}}
	keepLargest := func() {
		slices.SortFunc(report.Videos, func(x, y api.RetainedVideo) int {
			return cmp.Or(cmp.Compare(y.RetainedBytes, x.RetainedBytes), cmp.Compare(x.VideoID, y.VideoID))
		})
		report.Videos = report.Videos[:min(limit, len(report.Videos))]
	}
	previousID := ""
	addRecord := func(record *video.Record, isTrashed bool) error {
		if isTrashed {
			report.TrashCount, report.TrashBytes = report.TrashCount+1, report.TrashBytes+service.MeasureStoredBytes(record)
			return nil
		}
		if record.ID != previousID { // The records of one video are adjacent.
			if previousID = record.ID; len(report.Videos) == 2*limit {
				keepLargest()
			}
			report.Videos = append(report.Videos, api.RetainedVideo{VideoID: record.ID})
		}
		addRetained(&report.Videos[len(report.Videos)-1].RetainedSpace, *record)
		addRetained(&report.RetainedSpace, *record)
		return nil
	}
	for shardIndex := range s.Catalog.ShardCount() {
		if err := s.Catalog.ScanPublishedReplaced(request.Context(), shardIndex, addRecord); err != nil {
			return err
		}
	}
	keepLargest()
	return httpio.WriteJSON(writer, http.StatusOK, report)
}
