package export

import (
	"context"
	"errors"
	"net/http"
	"os"
	"reflect"
	"slices"
	"strings"
	"time"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/client"
	"github.com/sovira/vodstore/internal/cli/command"
	"github.com/sovira/vodstore/internal/format/video"
)

// outcome is what a command has done for one video.
type outcome string

const (
	outcomeUnchanged outcome = "unchanged"
	outcomeCopied    outcome = "copied"
	outcomeUpdated   outcome = "updated" // only its settings
	outcomeDeleted   outcome = "deleted"
	outcomeOmitted   outcome = "omitted"
	outcomeNew       outcome = "new" // in a dry run
	outcomeVerified  outcome = "verified"
	outcomeFailed    outcome = "failed"
)

// maxAttemptCount bounds the attempts for a video that is replaced or deleted during its download.
const maxAttemptCount = 4

// exportVideo makes the export equal to the present state of a video, whichever changes have led to it.
func (e *exporter) exportVideo(ctx context.Context, id string) (result outcome, err error) {
	for range maxAttemptCount {
		if result, err = e.exportCurrentVersion(ctx, id); !errors.Is(err, client.ErrVersionChanged) && !client.HasStatus(err, http.StatusNotFound) {
			break
		}
	}
	return result, err
}

func (e *exporter) exportCurrentVersion(ctx context.Context, id string) (outcome, error) {
	previous, err := e.archive.readRecord(ctx, id)
	if err != nil && !errors.Is(err, errInvalidObject) {
		return outcomeFailed, err
	}
	settings, err := e.client.GetSettings(ctx, id)
	if client.HasStatus(err, http.StatusNotFound) {
		return e.recordDelete(ctx, id, previous)
	} else if err != nil {
		return outcomeFailed, err
	} else if settings.Period.From.Equal(restoringPeriod.From) {
		return outcomeOmitted, omission("its restore is incomplete, so it lacks its settings: run vodstore import again")
	}
	next := &record{VideoSettings: *settings, Directory: formatDirectory(settings)}
	if previous == nil || previous.Directory != next.Directory || !previous.DeletedAt.IsZero() {
		if err := e.restrictRecord(ctx, previous, settings); err != nil {
			return outcomeFailed, err
		}
		return outcomeCopied, e.copyVideo(ctx, next, previous)
	} else if next.Files = previous.Files; reflect.DeepEqual(next, previous) {
		return outcomeUnchanged, nil
	}
	return outcomeUpdated, e.archive.writeJSON(ctx, formatRecordName(id), next)
}

// restrictRecord applies the takedowns of a new version to previous, which may be nil, because the copy may take long or fail.
func (e *exporter) restrictRecord(ctx context.Context, previous *record, settings *api.VideoSettings) error {
	if previous == nil {
		return nil
	}
	restricted := *previous
	availability := video.Availability{Period: video.Period(previous.Period), IsWithdrawn: previous.IsWithdrawn}.Intersect(video.Availability{Period: video.Period(settings.Period), IsWithdrawn: settings.IsWithdrawn})
	if restricted.Period, restricted.IsWithdrawn = api.Period(availability.Period), availability.IsWithdrawn; !availability.Until.IsZero() && !availability.Until.After(availability.From) {
		restricted.Period, restricted.IsWithdrawn = settings.Period, true
	}
	if slices.ContainsFunc(settings.HiddenPatterns, func(pattern string) bool { return !slices.Contains(previous.HiddenPatterns, pattern) }) {
		restricted.PublicPatterns = nil // Only the cluster knows which of its files they hide.
	}
	if reflect.DeepEqual(&restricted, previous) {
		return nil
	}
	return e.archive.writeJSON(ctx, formatRecordName(previous.ID), &restricted)
}

// copyVideo leaves an expiry for each directory that no record may name after a crash. previous may be nil.
func (e *exporter) copyVideo(ctx context.Context, next, previous *record) error {
	err := withStagingFile(e.WorkDir, func(source *os.File) (err error) {
		expected := &api.Video{ID: next.ID, Version: next.Version, Size: next.Size, SHA256: next.SHA256}
		if err := e.client.Download(ctx, expected, source, client.DownloadOptions{}); err != nil {
			return err
		} else if next.Files, err = listFiles(&next.VideoSettings, source); err != nil {
			return err
		} else if err := e.scheduleExpiry(ctx, next); err != nil {
			return err
		}
		return e.archive.putFiles(ctx, next, source)
	})
	if err == nil && previous != nil && previous.DeletedAt.IsZero() && previous.Directory != next.Directory {
		err = e.scheduleExpiry(ctx, previous)
	}
	if err == nil {
		err = e.archive.writeJSON(ctx, formatRecordName(next.ID), next)
	}
	if err != nil {
		return err
	}
	return e.archive.RemoveObject(ctx, formatExpiryName(next.Directory))
}

// recordDelete changes nothing unless the cluster has a record of the delete: an emptied cluster must not empty its export.
func (e *exporter) recordDelete(ctx context.Context, id string, previous *record) (outcome, error) {
	if previous == nil || !previous.DeletedAt.IsZero() {
		return outcomeUnchanged, nil
	}
	if _, err := e.client.GetVideo(ctx, id); err == nil || client.HasStatus(err, http.StatusNotFound) && !command.WasDeleted(err) {
		return outcomeUnchanged, nil // If the video exists again, the change log has an entry for it.
	} else if !command.WasDeleted(err) {
		return outcomeFailed, err
	} else if err := e.scheduleExpiry(ctx, previous); err != nil {
		return outcomeFailed, err
	}
	previous.DeletedAt = time.Now().UTC().Truncate(time.Second)
	return outcomeDeleted, e.archive.writeJSON(ctx, formatRecordName(id), previous)
}

func (e *exporter) scheduleExpiry(ctx context.Context, exported *record) error {
	return e.archive.PutBytes(ctx, formatExpiryName(exported.Directory), nil, "")
}

// removeExpiredFiles must not run beside exportVideo.
func (e *exporter) removeExpiredFiles(ctx context.Context) error {
	for expiry, err := range e.archive.ListFiles(ctx, expiryDirectory, true) {
		if err != nil {
			return err
		}
		name := strings.TrimPrefix(expiry.Name, expiryDirectory)
		id, contentKey, _ := strings.Cut(name, "/")
		if len(contentKey) != contentKeySize || !e.isInShard(id) || time.Since(expiry.ModifiedAt) < e.Retention {
			continue
		}
		if err := e.removeUnusedDirectory(ctx, id, videosDirectory+name+"/"); errors.Is(err, errInvalidObject) {
			continue // The record may name the directory.
		} else if err != nil {
			return err
		} else if err := e.archive.RemoveObject(ctx, expiry.Name); err != nil {
			return err
		}
	}
	return nil
}

func (e *exporter) removeUnusedDirectory(ctx context.Context, id, directory string) error {
	current, err := e.archive.readRecord(ctx, id)
	isNamed := current != nil && current.Directory == directory
	if err != nil || isNamed && current.DeletedAt.IsZero() {
		return err
	} else if isNamed {
		if err := e.archive.RemoveObject(ctx, formatRecordName(id)); err != nil {
			return err
		}
	}
	return e.archive.RemoveDirectory(ctx, directory)
}
