package restapi

import (
	"cmp"
	"io"
	"net/http"
	"net/url"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/format/media"
	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/gateway/httpio"
	"github.com/sovira/vodstore/internal/gateway/service"
)

// waitForLastByte returns when all of a source that is still arriving has been received.
func waitForLastByte(source io.ReaderAt, size int64) error {
	_, err := io.Copy(io.Discard, io.NewSectionReader(source, max(size-1, 0), min(size, 1)))
	return err
}

// parseTrackQuery sets MayReplace and the attributes.
func parseTrackQuery(edit *service.TrackEdit, query url.Values) error {
	for name, text := range map[string]**string{"label": &edit.Attributes.Label, "language": &edit.Attributes.Language, "role": &edit.Attributes.Role} {
		if query.Has(name) {
			*text = new(query.Get(name))
		}
	}
	edit.Attributes.Default, edit.Attributes.Forced = getBooleanParameter(query, "default"), getBooleanParameter(query, "forced")
	edit.SetsAttributes = edit.Attributes != media.TrackAttributes{}
	edit.Attributes.Stream, edit.MayReplace = query.Get("stream"), *cmp.Or(getBooleanParameter(query, "replace"), new(true))
	if err := edit.Attributes.Validate(); err != nil {
		return api.NewProblem(http.StatusBadRequest, "%s", err)
	} else if !edit.SetsAttributes && !edit.HasContent && !edit.IsRemoval {
		return api.NewProblem(http.StatusBadRequest, "no attribute is given, expected label, language, role, default or forced")
	}
	return nil
}

func (s *Server) listTracks(writer http.ResponseWriter, request *http.Request, id string) error {
	list, err := s.Videos.DescribeTracks(request.Context(), id)
	if err != nil {
		return err
	}
	return httpio.WriteJSON(writer, http.StatusOK, list)
}

// editTrack handles PUT, PATCH and DELETE.
func (s *Server) editTrack(writer http.ResponseWriter, request *http.Request, id string, precondition video.Precondition) error {
	edit := &service.TrackEdit{ID: id, Name: request.PathValue("name"), HasContent: request.Method == http.MethodPut, IsRemoval: request.Method == http.MethodDelete, Precondition: precondition}
	if err := media.ValidatePartName(edit.Name); err != nil {
		return api.NewProblem(http.StatusBadRequest, "%s", err)
	}
	err := parseTrackQuery(edit, request.URL.Query())
	if err != nil {
		return err
	}
	if err := s.Videos.LoadEditedVersion(request.Context(), edit); err != nil {
		return err
	}
	release, err := s.Videos.AcquireUploadSlot()
	if err != nil {
		return err
	}
	defer release()
	var record *api.Video
	if !edit.HasContent {
		record, err = s.Videos.ApplyTrackEdit(request.Context(), edit)
	} else {
		record, err = s.receiveBody(writer, request, func(source io.ReaderAt, size int64) (*api.Video, error) {
			edit.Content = io.NewSectionReader(source, 0, size)
			// This waits for the end of the body, so that a slow client delays no other edit.
			if err := waitForLastByte(source, size); err != nil {
				return nil, err
			}
			return s.Videos.ApplyTrackEdit(request.Context(), edit)
		})
	}
	if err != nil {
		return err
	}
	return writeRecord(writer, http.StatusOK, record)
}
