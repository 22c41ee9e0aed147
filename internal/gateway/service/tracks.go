package service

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

// TrackEdit stores a title again with one part added, replaced or removed, or with other attributes of a track (journal/titles.md).
type TrackEdit struct {
	ID, Name                          string
	HasContent, IsRemoval, MayReplace bool
	// Attributes apply to a track of the part if SetsAttributes.
	Attributes     media.TrackAttributes
	SetsAttributes bool
	// replaced is set by buildArchive if it omits a part whose content differs.
	replaced     *api.TrackFile
	Precondition video.Precondition
	// current is nil if the edit creates the video.
	current *versions.Version
	// Content is set once the body of an edit that HasContent has arrived.
	Content *io.SectionReader
	// defaultPart is set by openArchive if the default audio of current needs defaultAttributes to remain so.
	defaultPart       string
	defaultAttributes media.TrackAttributes
	// streamChange is set by detectStreamChange if the stored settings do not suit the tracks of the replaced part.
	streamChange *media.StreamChange
}

var singlePartNames = map[manifest.Format]string{manifest.FormatMP4: "main.mp4", manifest.FormatMatroska: "main.mkv"}

// listParts treats a video from one file as a title of one part.
func (s *Service) listParts(ctx context.Context, version *versions.Version) (parts []manifest.Part, err error) {
	placement, m := version.GetPlacement(), version.Layout.Manifest
	if m.Format == manifest.FormatTitle {
		return m.Package.Parts, nil
	}
	name, isPart := singlePartNames[m.Format]
	if m.Format == manifest.FormatMP4 {
		if isPart, err = s.Playback.HasMP4Source(ctx, version); err != nil {
			return nil, err
		}
	}
	if !isPart {
		return nil, api.NewProblem(http.StatusConflict, "video %q has no separate tracks, because it was not uploaded as MP4 or Matroska files", placement.ID)
	}
	return []manifest.Part{{Path: name, Size: int(placement.Size)}}, nil
}

func (s *Service) openCurrentVersion(ctx context.Context, id string) (version *versions.Version, err error) {
	err = versions.RepeatAfterRemoval(func() error {
		placement, err := s.Catalog.GetVideo(ctx, id)
		if err == nil {
			version, err = s.Versions.OpenForDownload(ctx, placement)
		}
		return err
	})
	return version, err
}

// DescribeTracks lists the parts and the renditions of the current version.
func (s *Service) DescribeTracks(ctx context.Context, id string) (*api.TrackList, error) {
	version, err := s.openCurrentVersion(ctx, id)
	if err != nil {
		return nil, err
	}
	parts, err := s.listParts(ctx, version)
	if err != nil {
		return nil, err
	}
	list := &api.TrackList{VideoID: id, Version: version.GetPlacement().GetPublicVersion().String()}
	for _, part := range parts {
		list.Tracks = append(list.Tracks, api.TrackFile{Name: part.Path, Size: int64(part.Size)})
	}
	if list.Renditions, err = describeRenditions(version.Layout.Manifest); err != nil {
		return nil, err
	}
	return list, nil
}

// LoadEditedVersion sets edit.current, and checks that the edit applies to it. No edit creates a deleted ID again.
func (s *Service) LoadEditedVersion(ctx context.Context, edit *TrackEdit) (err error) {
	mayCreate := edit.HasContent && edit.current == nil
	if edit.current, err = s.openCurrentVersion(ctx, edit.ID); errors.Is(err, kv.ErrNotFound) && mayCreate {
		if isDeleted, lookupErr := s.Catalog.WasDeleted(ctx, edit.ID); lookupErr != nil {
			return lookupErr
		} else if isDeleted {
			problem := api.NewProblem(http.StatusNotFound, "video %q was deleted: undelete it, or upload it again, before you add a track", edit.ID)
			problem.Deleted = true
			return problem
		}
		return edit.Precondition.Check(nil)
	} else if err != nil {
		return err
	}
	parts, err := s.listParts(ctx, edit.current)
	switch index := slices.IndexFunc(parts, func(part manifest.Part) bool { return part.Path == edit.Name }); {
	case err != nil:
		return err
	case !edit.HasContent && index < 0:
		return api.NewProblem(http.StatusNotFound, "video %q has no track %.200q", edit.ID, edit.Name)
	case edit.IsRemoval && len(parts) == 1:
		return api.NewProblem(http.StatusConflict, "%q is the only track of video %q; delete the video instead", edit.Name, edit.ID)
	case edit.Content != nil && !edit.MayReplace && index >= 0 && int64(parts[index].Size) != edit.Content.Size():
		err = edit.newReplacementProblem()
	}
	return cmp.Or(edit.Precondition.Check(&edit.current.GetPlacement().Record), err)
}

// ApplyTrackEdit runs this gateway's edits of a video one at a time, because only one of them could commit.
func (s *Service) ApplyTrackEdit(ctx context.Context, edit *TrackEdit) (*api.Video, error) {
	unlock, err := s.trackEdits.lock(ctx, edit.ID)
	if err != nil {
		return nil, err
	}
	defer unlock()
	ticket := s.Catalog.NewEditTicket(edit.ID)
	defer ticket.Release()
	for range maxEditAttemptCount {
		if err := ticket.WaitForPredecessors(ctx); err != nil {
			return nil, err
		}
		if err := s.LoadEditedVersion(ctx, edit); err != nil {
			return nil, err
		}
		if record, err := s.storeTrackEdit(ctx, edit); err == nil {
			record.ReplacedTrack = edit.replaced
			return record, nil
		} else if ToProblem(err).Status != http.StatusPreconditionFailed && !errors.Is(err, catalog.ErrVersionNotFound) {
			return nil, err
		}
		ticket.Enqueue()
	}
	return nil, api.NewProblem(http.StatusServiceUnavailable, "other writes changed video %q during each of %d attempts of the edit; try again", edit.ID, maxEditAttemptCount)
}

// storeTrackEdit commits only over the version that it has read, so no concurrent write is lost.
func (s *Service) storeTrackEdit(ctx context.Context, edit *TrackEdit) (*api.Video, error) {
	upload := ingest.Request{ID: edit.ID, Precondition: video.Precondition{IfNoneMatch: "*", IfNotDeleted: true}}
	var size int64
	if edit.current != nil {
		upload.Precondition, upload.KeepsPublicPatterns = video.Precondition{IfMatch: edit.current.EntityTag[0]}, true
		size = edit.current.GetPlacement().Size
	}
	if edit.Content != nil {
		if size += edit.Content.Size(); size < 0 || size > int64(s.MaxUploadBytes) {
			return nil, s.NewTooLargeProblem()
		}
	}
	store := func(stored *spool.File) (*api.Video, error) {
		edit.defaultPart, edit.streamChange = "", nil
		for { // errDefaultDisplaced and errStreamsChanged each occur at most once.
			archive, err := edit.buildArchive(stored)
			if err != nil {
				return nil, err
			}
			SetStoredResponse(ctx, StoredResponse{ReplacedTrack: edit.replaced})
			var openErr error
			record, err := s.ingestAsset(ctx, upload, archive, archive.Size(), func(source io.ReaderAt) (asset *media.Asset, _ error) {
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
	return s.spoolVersion(ctx, edit.current, store)
}
