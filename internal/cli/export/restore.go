package export

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"slices"
	"time"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/client"
	"github.com/sovira/vodstore/internal/cli/command"
	"github.com/sovira/vodstore/internal/cli/discovery"
	"github.com/sovira/vodstore/internal/cli/s3bucket"
	"github.com/sovira/vodstore/internal/format/media"
	"github.com/sovira/vodstore/internal/format/video"
)

const (
	resumableBytes  = 64 << 20
	hidesPerRequest = 200
)

// restoringPeriod keeps a video from playing until its takedowns are in place, and tells a later run that they may not be.
// It has both bounds, because an upload would keep the end of a video that it replaces.
var restoringPeriod = api.Period{From: time.Date(2261, time.December, 31, 23, 59, 59, 1, time.UTC), Until: time.Date(2261, time.December, 31, 23, 59, 59, 2, time.UTC)}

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
	err := results.processVideos(ctx, source.listIDs(ctx), r.Parallel, func(ctx context.Context, id string) (outcome, error) {
		if !discovery.IsInShard(id, r.ShardIndex, r.ShardCount) {
			return "", nil
		}
		exported, err := source.readRecord(ctx, id)
		if exported == nil {
			return outcomeUnchanged, err
		}
		return r.restoreVideo(ctx, exported)
	}, nil)
	if err != nil {
		return err
	}
	return errors.Join(results.finish(results.counts[outcomeFailed]), source.checkComplete(ctx))
}

// restoreVideo changes no setting of a video that has the content already, unless its restore was interrupted.
func (r *Restore) restoreVideo(ctx context.Context, exported *record) (outcome, error) {
	stored, err := r.Client.GetVideo(ctx, exported.ID)
	exported.IsWithdrawn = exported.IsWithdrawn || !exported.DeletedAt.IsZero() // The record may lack the takedowns that preceded the delete.
	precondition := client.Precondition{IfAbsent: true, IfNotDeleted: !r.IncludesDeleted}
	switch {
	case err != nil && !client.HasStatus(err, http.StatusNotFound):
		return outcomeFailed, err
	case stored != nil && stored.SHA256 == exported.SHA256 && (stored.Availability == nil || !stored.Availability.From.Equal(restoringPeriod.From)):
		return outcomeUnchanged, nil
	case (!exported.DeletedAt.IsZero() || command.WasDeleted(err)) && !r.IncludesDeleted:
		return outcomeOmitted, omission("it was deleted; pass --reimport to store it again")
	case stored != nil && stored.SHA256 != exported.SHA256 && !r.Replaces:
		return outcomeFailed, fmt.Errorf("video %q already exists with other content and was kept: pass --replace to replace it", exported.ID)
	case r.IsDryRun:
		return outcomeNew, nil
	case stored != nil && stored.SHA256 == exported.SHA256:
		return outcomeUpdated, r.applySettings(ctx, &exported.VideoSettings, stored.Version)
	case stored != nil:
		precondition = client.Precondition{IfVersion: stored.Version}
	}
	options := client.UploadOptions{Precondition: precondition, SegmentBytes: exported.SegmentBytes, SourceName: exported.SourceName, Period: exported.Period}
	hasMoreSettings := exported.IsWithdrawn || len(exported.PublicPatterns)+len(exported.HiddenPatterns) > 0
	if hasMoreSettings {
		options.Period = restoringPeriod
	}
	if stored, err = r.uploadSource(ctx, exported, options); err != nil || !hasMoreSettings {
		return outcomeCopied, err
	}
	return outcomeCopied, r.applySettings(ctx, &exported.VideoSettings, stored.Version)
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

// applySettings ends restoringPeriod with its last request.
func (r *Restore) applySettings(ctx context.Context, settings *api.VideoSettings, version string) error {
	if err := r.restoreHides(ctx, settings); err != nil {
		return err
	}
	if len(settings.PublicPatterns) > 0 {
		update := api.PublicFilesUpdate{Patterns: settings.PublicPatterns, Additive: true, KeepHidden: true}
		if err := r.Client.UpdatePublicFiles(ctx, settings.ID, update, client.Precondition{IfVersion: version}); err != nil {
			return err
		}
	}
	if settings.IsWithdrawn {
		if _, err := r.Client.WithdrawVideo(ctx, settings.ID); err != nil {
			return err
		}
	}
	_, err := r.Client.SetPeriod(ctx, settings.ID, settings.Period)
	return err
}

// restoreHides repeats each pattern that selects only hidden files, because one may have had exceptions, and then hides the other files by name.
func (r *Restore) restoreHides(ctx context.Context, settings *api.VideoSettings) error {
	if len(settings.HiddenFiles) == 0 {
		return nil
	}
	files, err := r.Client.GetPublicFiles(ctx, settings.ID)
	if err != nil {
		return err
	}
	isHidden, matcher := map[string]bool{}, video.NewPatternMatcher(settings.HiddenPatterns)
	for _, filePath := range settings.HiddenFiles {
		isHidden[filePath] = true
	}
	isUsable := map[int]bool{}
	for _, file := range files.Unreferenced {
		for index := range matcher.FindEntries(file.Path) {
			wasUsable, isKnown := isUsable[index]
			isUsable[index] = isHidden[file.Path] && (wasUsable || !isKnown)
		}
	}
	var patterns []string
	for index, pattern := range settings.HiddenPatterns {
		if isUsable[index] && video.CheckNewPatterns([]string{pattern}, nil) == nil {
			patterns = append(patterns, pattern)
		}
	}
	matcher = video.NewPatternMatcher(patterns)
	for _, filePath := range slices.DeleteFunc(slices.Clone(settings.HiddenFiles), matcher.Hides) {
		patterns = append(patterns, api.EscapePattern(filePath))
	}
	for batch := range slices.Chunk(patterns, hidesPerRequest) {
		if _, err := r.Client.HideFiles(ctx, settings.ID, batch); err != nil {
			return err
		}
	}
	return nil
}
