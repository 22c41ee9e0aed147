package gateway

import (
	"cmp"
	"context"
	"errors"
	"io"
	"net/http"
	"slices"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/format/manifest"
	"github.com/sovira/vodstore/internal/format/media"
	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/gateway/ingest"
	"github.com/sovira/vodstore/internal/gateway/spool"
	"github.com/sovira/vodstore/internal/gateway/versions"
	"github.com/sovira/vodstore/internal/metadata/catalog"
	"github.com/sovira/vodstore/internal/metadata/kv"
)

// maxEditAttemptCount bounds how often an edit starts again because another write has committed first.
const maxEditAttemptCount = 16

// trackEdit stores a title again with one part added, replaced or removed, or with other attributes of a track (journal/titles.md).
type trackEdit struct {
	id, name                          string
	hasContent, isRemoval, mayReplace bool
	// attributes apply to a track of the part if setsAttributes.
	attributes     media.TrackAttributes
	setsAttributes bool
	// replaced is set by buildArchive if it omits a part whose content differs.
	replaced     *api.TrackFile
	precondition video.Precondition
	// current is nil if the edit creates the video.
	current *versions.Version
	// content is set once the body of an edit that hasContent has arrived.
	content *io.SectionReader
	// defaultPart is set by openArchive if the default audio of current needs defaultAttributes to remain so.
	defaultPart       string
	defaultAttributes media.TrackAttributes
	// streamChange is set by detectStreamChange if the stored settings do not suit the tracks of the replaced part.
	streamChange *media.StreamChange
}

var singlePartNames = map[manifest.Format]string{manifest.FormatMP4: "main.mp4", manifest.FormatMatroska: "main.mkv"}

// listParts treats a video from one file as a title of one part.
func (g *gateway) listParts(ctx context.Context, version *versions.Version) (parts []manifest.Part, err error) {
	placement, m := version.GetPlacement(), version.Layout.Manifest
	if m.Format == manifest.FormatTitle {
		return m.Package.Parts, nil
	}
	name, isPart := singlePartNames[m.Format]
	if m.Format == manifest.FormatMP4 {
		if isPart, err = g.playback.HasMP4Source(ctx, version); err != nil {
			return nil, err
		}
	}
	if !isPart {
		return nil, api.NewProblem(http.StatusConflict, "video %q has no separate tracks, because it was not uploaded as MP4 or Matroska files", placement.ID)
	}
	return []manifest.Part{{Path: name, Size: int(placement.Size)}}, nil
}

func (g *gateway) openCurrentVersion(ctx context.Context, id string) (version *versions.Version, err error) {
	err = versions.RepeatAfterRemoval(func() error {
		placement, err := g.catalog.GetVideo(ctx, id)
		if err == nil {
			version, err = g.versions.OpenForDownload(ctx, placement)
		}
		return err
	})
	return version, err
}

func (g *gateway) listTracks(writer http.ResponseWriter, request *http.Request, id string) error {
	version, err := g.openCurrentVersion(request.Context(), id)
	if err != nil {
		return err
	}
	parts, err := g.listParts(request.Context(), version)
	if err != nil {
		return err
	}
	list := api.TrackList{VideoID: id, Version: version.GetPlacement().GetPublicVersion().String()}
	for _, part := range parts {
		list.Tracks = append(list.Tracks, api.TrackFile{Name: part.Path, Size: int64(part.Size)})
	}
	if list.Renditions, err = describeRenditions(version.Layout.Manifest); err != nil {
		return err
	}
	return writeJSON(writer, http.StatusOK, list)
}

// editTrack handles PUT, PATCH and DELETE.
func (g *gateway) editTrack(writer http.ResponseWriter, request *http.Request, id string, precondition video.Precondition) error {
	edit := &trackEdit{id: id, name: request.PathValue("name"), hasContent: request.Method == http.MethodPut, isRemoval: request.Method == http.MethodDelete, precondition: precondition}
	if err := media.ValidatePartName(edit.name); err != nil {
		return api.NewProblem(http.StatusBadRequest, "%s", err)
	}
	err := edit.parseQuery(request.URL.Query())
	if err != nil {
		return err
	}
	if err := g.loadEditedVersion(request.Context(), edit); err != nil {
		return err
	}
	if !g.uploadSlots.TryAcquire(1) {
		return newUploadLimitProblem()
	}
	defer g.uploadSlots.Release(1)
	var record *api.Video
	if !edit.hasContent {
		record, err = g.applyTrackEdit(request.Context(), edit)
	} else {
		record, err = g.receiveBody(writer, request, func(source io.ReaderAt, size int64) (*api.Video, error) {
			edit.content = io.NewSectionReader(source, 0, size)
			// This waits for the end of the body, so that a slow client delays no other edit.
			if err := waitForLastByte(source, size); err != nil {
				return nil, err
			}
			return g.applyTrackEdit(request.Context(), edit)
		})
	}
	if err != nil {
		return err
	}
	return writeRecord(writer, http.StatusOK, record)
}

// loadEditedVersion sets edit.current, and checks that the edit applies to it. An edit that has seen
// the video does not create it again after a delete.
func (g *gateway) loadEditedVersion(ctx context.Context, edit *trackEdit) (err error) {
	mayCreate := edit.hasContent && edit.current == nil
	if edit.current, err = g.openCurrentVersion(ctx, edit.id); errors.Is(err, kv.ErrNotFound) && mayCreate {
		return edit.precondition.Check(nil)
	} else if err != nil {
		return err
	}
	parts, err := g.listParts(ctx, edit.current)
	switch index := slices.IndexFunc(parts, func(part manifest.Part) bool { return part.Path == edit.name }); {
	case err != nil:
		return err
	case !edit.hasContent && index < 0:
		return api.NewProblem(http.StatusNotFound, "video %q has no track %.200q", edit.id, edit.name)
	case edit.isRemoval && len(parts) == 1:
		return api.NewProblem(http.StatusConflict, "%q is the only track of video %q; delete the video instead", edit.name, edit.id)
	case edit.content != nil && !edit.mayReplace && index >= 0 && int64(parts[index].Size) != edit.content.Size():
		err = edit.newReplacementProblem()
	}
	return cmp.Or(edit.precondition.Check(&edit.current.GetPlacement().Record), err)
}

// applyTrackEdit runs this gateway's edits of a video one at a time, because only one of them could commit.
func (g *gateway) applyTrackEdit(ctx context.Context, edit *trackEdit) (*api.Video, error) {
	unlock, err := g.trackEdits.lock(ctx, edit.id)
	if err != nil {
		return nil, err
	}
	defer unlock()
	ticket := g.catalog.NewEditTicket(edit.id)
	defer ticket.Release()
	for range maxEditAttemptCount {
		if err := ticket.WaitForPredecessors(ctx); err != nil {
			return nil, err
		}
		if err := g.loadEditedVersion(ctx, edit); err != nil {
			return nil, err
		}
		if record, err := g.storeTrackEdit(ctx, edit); err == nil {
			record.ReplacedTrack = edit.replaced
			return record, nil
		} else if toProblem(err).Status != http.StatusPreconditionFailed && !errors.Is(err, catalog.ErrVersionNotFound) {
			return nil, err
		}
		ticket.Enqueue()
	}
	return nil, api.NewProblem(http.StatusServiceUnavailable, "other writes changed video %q during each of %d attempts of the edit; try again", edit.id, maxEditAttemptCount)
}

// storeTrackEdit commits only over the version that it has read, so no concurrent write is lost.
func (g *gateway) storeTrackEdit(ctx context.Context, edit *trackEdit) (*api.Video, error) {
	upload := ingest.Request{ID: edit.id, Precondition: video.Precondition{IfNoneMatch: "*"}}
	var size int64
	if edit.current != nil {
		upload.Precondition, upload.KeepsPublicPatterns = video.Precondition{IfMatch: edit.current.EntityTag[0]}, true
		size = edit.current.GetPlacement().Size
	}
	if edit.content != nil {
		if size += edit.content.Size(); size < 0 || size > int64(g.config.MaxUploadBytes) {
			return nil, g.newTooLargeProblem()
		}
	}
	store := func(stored *spool.Transfer) (*api.Video, error) {
		edit.defaultPart, edit.streamChange = "", nil
		for { // errDefaultDisplaced and errStreamsChanged each occur at most once.
			archive, err := edit.buildArchive(stored)
			if err != nil {
				return nil, err
			}
			setStoredResponse(ctx, storedResponse{ReplacedTrack: edit.replaced})
			var openErr error
			record, err := g.ingestAsset(ctx, upload, archive, archive.Size(), func(source io.ReaderAt) (asset *media.Asset, _ error) {
				asset, openErr = edit.openArchive(source, archive)
				openErr = edit.detectStreamChange(openErr, stored, source)
				return asset, openErr
			})
			if !errors.Is(openErr, errDefaultDisplaced) && !errors.Is(openErr, errStreamsChanged) {
				return record, err
			}
		}
	}
	if edit.current == nil {
		return store(nil)
	}
	return g.spoolVersion(ctx, edit.current, store)
}
