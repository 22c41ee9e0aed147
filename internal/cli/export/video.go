package export

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"reflect"
	"strings"
	"time"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/client"
	"github.com/sovira/vodstore/internal/cli/command"
	"github.com/sovira/vodstore/internal/cli/s3bucket"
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
func (e *exporter) exportVideo(ctx context.Context, id string) (outcome, error) {
	return e.retryExport(ctx, id, false)
}

// retryExport copies the files again if mayLackFiles.
func (e *exporter) retryExport(ctx context.Context, id string, mayLackFiles bool) (result outcome, err error) {
	for range maxAttemptCount {
		if result, err = e.exportCurrentVersion(ctx, id, mayLackFiles); !errors.Is(err, client.ErrVersionChanged) && !client.HasStatus(err, http.StatusNotFound) {
			break
		}
	}
	return result, err
}

func (e *exporter) exportCurrentVersion(ctx context.Context, id string, mayLackFiles bool) (outcome, error) {
	previous, err := e.archive.readRecord(ctx, id)
	if err != nil && !errors.Is(err, errInvalidObject) {
		return outcomeFailed, err
	}
	settings, err := e.client.GetSettings(ctx, id)
	switch {
	case client.HasStatus(err, http.StatusNotFound):
		return e.recordDelete(ctx, id, previous)
	case command.IsBatchError(err):
		return outcomeFailed, err
	case err != nil:
		return outcomeFailed, errors.Join(err, e.restrictRecord(ctx, previous))
	case settings.Period.From.Equal(api.RestoringPeriod.From):
		return outcomeOmitted, cmp.Or[error](e.adoptRecord(ctx, id, e.archive.readRecord, e.writeRecord),
			omission("its restore is incomplete, so it lacks its settings: run vodstore import again"))
	}
	next, err := e.buildRecord(ctx, settings, previous)
	if err != nil {
		return outcomeFailed, err
	}
	if previous == nil || previous.Directory != next.Directory || !previous.DeletedAt.IsZero() || mayLackFiles {
		if err := e.restrictRecord(ctx, previous); err != nil {
			return outcomeFailed, err
		}
		return outcomeCopied, e.copyVideo(ctx, next, previous)
	} else if next.Files = previous.Files; reflect.DeepEqual(next, previous) {
		return outcomeUnchanged, nil
	}
	return outcomeUpdated, e.writeRecord(ctx, next)
}

// buildRecord returns a record without Files. previous may be nil.
func (e *exporter) buildRecord(ctx context.Context, settings *api.VideoSettings, previous *record) (*record, error) {
	stored, err := readRestrictions(ctx, e.client, settings.ID)
	if err == nil && previous == nil {
		previous, err = readJSON[record](ctx, e.archive, formatDeletionName(settings.ID))
	}
	if err != nil && !errors.Is(err, errInvalidObject) {
		return nil, err
	}
	previous.keepOrders(&stored)
	next := &record{VideoSettings: *settings, Directory: formatDirectory(settings), Orders: stored.Orders, ClusterID: e.clusterID}
	next.inheritHistory(previous, &stored)
	return next, nil
}

// restrictRecord applies the takedowns of the ID to previous, which may be nil, because the copy of a new version may take long or fail.
func (e *exporter) restrictRecord(ctx context.Context, previous *record) error {
	if previous == nil {
		return nil
	}
	stored, err := e.client.GetRestrictions(ctx, previous.ID)
	restricted := *previous
	restricted.addRestrictions(&stored)
	restricted.Orders.Delete = previous.Orders.Delete // The record's content has not followed a later delete.
	if err != nil || reflect.DeepEqual(&restricted, previous) {
		return err
	}
	return e.writeRecord(ctx, &restricted)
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
		err = e.writeRecord(ctx, next)
	}
	for _, file := range next.Files { // MinIO lists the uploads only of an exact name.
		if err == nil && file.Size > s3bucket.PartBytes {
			err = e.abortUploads(ctx, next.Directory+file.Path)
		}
	}
	if err != nil {
		return err
	}
	return e.archive.RemoveObject(ctx, formatExpiryName(next.Directory))
}

// abortUploads removes the parts that a killed run has left.
func (e *exporter) abortUploads(ctx context.Context, prefix string) error {
	err := e.archive.AbortUploads(ctx, prefix)
	if !errors.Is(err, s3bucket.ErrUploadsUnlisted) {
		return err
	}
	e.uploadWarning.Do(func() {
		fmt.Fprintln(os.Stderr, command.EscapeControls("warning: "+err.Error()+"; allow s3:ListBucketMultipartUploads, or give the bucket a lifecycle rule that aborts them"))
	})
	return nil
}

// recordDelete changes nothing unless the cluster has a record of the delete: an emptied cluster must not empty its export.
func (e *exporter) recordDelete(ctx context.Context, id string, previous *record) (outcome, error) {
	stored, err := e.client.GetRestrictions(ctx, id)
	if err != nil || !stored.IsDeleted {
		return outcomeUnchanged, err // If the video exists again, the change log has an entry for it.
	} else if previous == nil {
		return e.updateDeletion(ctx, id, &stored)
	} else if stored.IsDeleteRestored && previous.DeletedAt.IsZero() && previous.Orders.Delete == stored.Restored.DeleteOrder {
		return outcomeFailed, errors.New("a restore has deleted it, but the export has a later video, which is kept: run vodstore import again")
	} else if order := stored.MirroredOrders.Delete; previous.DeletedAt.IsZero() && order > 0 && previous.Orders.Delete == order && previous.Orders.Availability > order {
		return outcomeOmitted, cmp.Or[error](e.adoptRecord(ctx, id, e.archive.readRecord, e.writeRecord),
			omission("the other site has stored it again since the delete that this cluster has, so the export keeps it"))
	}
	next := *previous
	if next.addRestrictions(&stored); !next.DeletedAt.IsZero() {
		if reflect.DeepEqual(&next, previous) {
			return outcomeUnchanged, nil
		}
		return outcomeUpdated, e.writeRecord(ctx, &next)
	} else if err := e.scheduleExpiry(ctx, &next); err != nil {
		return outcomeFailed, err
	}
	next.DeletedAt = time.Now().UTC().Truncate(time.Second)
	return outcomeDeleted, e.writeRecord(ctx, &next)
}

// updateDeletion takes the restrictions of a deleted video that has no record.
func (e *exporter) updateDeletion(ctx context.Context, id string, restrictions *api.StoredRestrictions) (outcome, error) {
	previous, err := readJSON[record](ctx, e.archive, formatDeletionName(id))
	if err != nil && !errors.Is(err, errInvalidObject) {
		return outcomeFailed, err
	}
	next := *cmp.Or(previous, &record{VideoSettings: api.VideoSettings{ID: id}, DeletedAt: time.Now().UTC().Truncate(time.Second)})
	previous.keepOrders(restrictions)
	next.Orders = restrictions.Orders
	if next.IsWithdrawn, next.Period, next.Hides = restrictions.IsWithdrawn, restrictions.Period, restrictions.Hides; reflect.DeepEqual(&next, previous) {
		return outcomeUnchanged, nil
	}
	return outcomeDeleted, e.writeDeletion(ctx, &next)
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
		if err := e.changeVideo(ctx, id, func() error { return e.removeUnusedDirectory(ctx, id, videosDirectory+name+"/") }); errors.Is(err, errInvalidObject) {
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
	} else if isNamed { // A later restore must still find the delete and the hides.
		settings := api.VideoSettings{ID: id, SHA256: current.SHA256, IsWithdrawn: current.IsWithdrawn, Period: current.Period, Hides: current.getRestrictions(nil).Hides}
		if err = e.archive.writeJSON(ctx, formatDeletionName(id), &record{VideoSettings: settings, DeletedAt: current.DeletedAt, Orders: current.Orders, History: current.History, ClusterID: e.clusterID}); err == nil {
			err = e.archive.RemoveObject(ctx, formatRecordName(id))
		}
	}
	if err == nil {
		err = e.abortUploads(ctx, directory)
	}
	if err != nil {
		return err
	}
	return e.archive.RemoveDirectory(ctx, directory)
}
