package export

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/client"
	"github.com/sovira/vodstore/internal/cli/command"
	"github.com/sovira/vodstore/internal/cli/discovery"
	"github.com/sovira/vodstore/internal/cli/s3bucket"
	"github.com/sovira/vodstore/internal/format/media"
	"github.com/sovira/vodstore/internal/format/video"
)

const resumableBytes = 64 << 20

// Restore stores the videos of an export in a cluster.
type Restore struct {
	Client                 *client.Client
	Bucket                 *s3bucket.Bucket
	Parallel               int
	ShardIndex, ShardCount uint64
	WorkDirectory          string
	IsDryRun, IsJSON       bool
	// Replaces allows replacing other content. IncludesDeleted also stores the videos that the cluster or the export records as deleted.
	Replaces, IncludesDeleted bool
}

// IsExport reports whether `vodstore mirror` writes to bucket.
func IsExport(ctx context.Context, bucket *s3bucket.Bucket) (bool, error) {
	for file, err := range bucket.ListFiles(ctx, discovery.ExportMarkerName, false) {
		return file.Name == discovery.ExportMarkerName, err
	}
	return false, nil
}

// Run continues after a video that fails. It can be repeated.
func (r *Restore) Run(ctx context.Context) error {
	source, results := archive{r.Bucket}, newReport(r.IsJSON)
	if _, err := source.readMarker(ctx); err != nil {
		return err
	}
	fmt.Fprintf(os.Stderr, "restoring the export in %s; objects without a record are ignored\n", source.FormatURL(""))
	restoreAll := func(directory string, read func(context.Context, string) (*record, error)) error {
		return results.processVideos(ctx, source.listIDs(ctx, directory), r.Parallel, func(ctx context.Context, id string) (outcome, error) {
			if !discovery.IsInShard(id, r.ShardIndex, r.ShardCount) {
				return "", nil
			}
			exported, err := read(ctx, id)
			if err != nil {
				return outcomeFailed, err
			} else if exported == nil {
				return "", nil
			}
			return r.restoreVideo(ctx, exported)
		}, nil)
	}
	err := restoreAll(recordsDirectory, source.readRecord)
	if err == nil {
		err = restoreAll(deletionsDirectory, source.readDeletion)
	}
	if err != nil {
		return err
	}
	return errors.Join(results.finish(results.counts[outcomeFailed]), source.checkComplete(ctx))
}

// restoreVideo keeps the restrictions of both the export and the cluster, because their order is unknown.
func (r *Restore) restoreVideo(ctx context.Context, exported *record) (outcome, error) {
	stored, err := r.Client.GetVideo(ctx, exported.ID)
	if err != nil && !client.HasStatus(err, http.StatusNotFound) {
		return outcomeFailed, err
	}
	isDeleted, hasContent := !exported.DeletedAt.IsZero() || command.WasDeleted(err), stored != nil && stored.SHA256 == exported.SHA256
	isOmitted := isDeleted && (!r.IncludesDeleted || exported.Size == 0)
	exported.restrictAvailability(video.Availability{IsWithdrawn: isDeleted && (hasContent || !isOmitted)})
	switch {
	case isOmitted:
		return r.omitDeletedVideo(ctx, exported, stored)
	case hasContent && !isRestoring(stored):
		return r.updateVideo(ctx, exported, stored)
	case stored != nil && !hasContent && !r.Replaces:
		return outcomeFailed, fmt.Errorf("video %q already exists with other content and was kept: pass --replace to replace it", exported.ID)
	case r.IsDryRun:
		return outcomeNew, nil
	case hasContent:
		return outcomeUpdated, r.applySettings(ctx, exported, stored, nil)
	}
	options := client.UploadOptions{Precondition: client.Precondition{IfAbsent: true, IfNotDeleted: !r.IncludesDeleted}, SegmentBytes: exported.SegmentBytes, SourceName: exported.SourceName}
	if stored != nil {
		options.Precondition = client.Precondition{IfVersion: stored.Version}
	}
	if exported.isRestricted() || len(exported.PublicPatterns) > 0 {
		options.Period = api.RestoringPeriod
	}
	uploaded, err := r.uploadSource(ctx, exported, options)
	if isRefused := client.HasStatus(err, http.StatusUnsupportedMediaType) || client.HasStatus(err, http.StatusUnprocessableEntity); isRefused && options.Period.From.IsZero() {
		options.Period = api.RestoringPeriod // An earlier release may have accepted the source.
		uploaded, err = r.uploadSource(ctx, exported, options)
	}
	if err != nil || options.Period.From.IsZero() {
		return outcomeCopied, err
	}
	return outcomeCopied, r.applySettings(ctx, exported, uploaded, stored)
}

// omitDeletedVideo deletes what an earlier restore has stored, unless that had the delete too. Other content gets only the hides.
func (r *Restore) omitDeletedVideo(ctx context.Context, exported *record, stored *api.Video) (outcome, error) {
	hasContent := stored != nil && stored.SHA256 == exported.SHA256
	if stored != nil && !hasContent {
		exported.IsWithdrawn, exported.Period = false, api.Period{}
	}
	result, err := r.addRestrictions(ctx, exported, stored)
	switch {
	case err != nil:
		return outcomeFailed, err
	case !hasContent && exported.Size == 0:
		return "", nil
	case !hasContent:
		return outcomeOmitted, omission("it was deleted; pass --reimport to store it again")
	case result.IsRepeated:
		return outcomeUnchanged, nil
	case r.IsDryRun:
		return outcomeDeleted, nil
	}
	err = r.Client.DeleteVideoIf(ctx, exported.ID, client.Precondition{IfVersion: stored.Version})
	if client.HasStatus(err, http.StatusForbidden) {
		err = errors.New("the export records its delete, but the token lacks the scope delete, so it is only withdrawn")
	}
	return outcomeDeleted, err
}

// updateVideo takes a video that has the content already.
func (r *Restore) updateVideo(ctx context.Context, exported *record, stored *api.Video) (outcome, error) {
	result, err := r.addRestrictions(ctx, exported, stored)
	if err != nil || result.IsChanged {
		return outcomeUpdated, err
	} else if getStoredAvailability(stored).Restricts(exported.getAvailability()) {
		return outcomeOmitted, omission("the cluster has it with a withdrawal or a period that the export lacks, which is kept")
	}
	return outcomeUnchanged, nil
}

// addRestrictions takes the video of the cluster, or nil.
func (r *Restore) addRestrictions(ctx context.Context, exported *record, stored *api.Video) (result api.AddedRestrictions, err error) {
	if r.IsDryRun || !exported.isRestricted() {
		return result, nil
	}
	files := &api.PublicFiles{}
	if exported.lacksExceptions() && stored != nil && stored.SHA256 == exported.SHA256 {
		if files, err = r.Client.GetPublicFiles(ctx, exported.ID); err != nil {
			return result, err
		}
	}
	return r.Client.AddRestrictions(ctx, exported.ID, exported.getRestrictions(files.Unreferenced))
}

func (r *Restore) uploadSource(ctx context.Context, exported *record, options client.UploadOptions) (stored *api.Video, err error) {
	err = withStagingFile(r.WorkDirectory, func(source *os.File) (err error) {
		if err := (archive{r.Bucket}).assembleSource(ctx, exported, source); err != nil {
			return err
		}
		if options.EntryPath = media.FindEntry(source, exported.Size, exported.Playlists); exported.Size < resumableBytes {
			stored, err = r.Client.Upload(ctx, exported.ID, source, exported.Size, options)
		} else {
			stored, err = r.Client.UploadResumable(ctx, exported.ID, source, exported.Size, client.ResumableOptions{UploadOptions: options})
		}
		return err
	})
	return stored, err
}

// applySettings ends api.RestoringPeriod with its last request. It keeps the period of replaced, which may be nil.
func (r *Restore) applySettings(ctx context.Context, exported *record, stored, replaced *api.Video) error {
	exported.restrictAvailability(getStoredAvailability(replaced))
	if _, err := r.addRestrictions(ctx, exported, stored); err != nil {
		return err
	}
	if len(exported.PublicPatterns) > 0 {
		update := api.PublicFilesUpdate{Patterns: exported.PublicPatterns, Additive: true, KeepHidden: true}
		if err := r.Client.UpdatePublicFiles(ctx, exported.ID, update, client.Precondition{IfVersion: stored.Version}); err != nil {
			return err
		}
	}
	_, err := r.Client.SetPeriod(ctx, exported.ID, exported.Period)
	return err
}
