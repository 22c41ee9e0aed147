package export

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/client"
	"github.com/sovira/vodstore/internal/cli/command"
	"github.com/sovira/vodstore/internal/cli/discovery"
	"github.com/sovira/vodstore/internal/platform/wait"
)

const (
	// videosPerWorker sizes the part of a comparison between two reads of the change log, and so between two checkpoints.
	videosPerWorker = 16
	pollInterval    = time.Second
	// idleCheckpointInterval bounds the age of progress.CaughtUpAt without changes.
	idleCheckpointInterval = time.Minute
	retryInterval          = time.Minute
	expiryInterval         = time.Hour
	maxFailureCount        = 1000
)

// exporter is one run of `vodstore mirror`.
type exporter struct {
	*runCommand
	client    *client.Client
	archive   archive
	report    *report
	progress  *progress
	clusterID string

	uploadWarning                 sync.Once
	savedAt, retriedAt, expiredAt time.Time
}

func (e *exporter) isInShard(id string) bool {
	return discovery.IsInShard(id, e.ShardIndex, e.ShardCount)
}

func (e *exporter) getProgressName() string {
	return fmt.Sprintf(progressNameFormat, e.ShardIndex, e.ShardCount)
}

// open disregards the checkpoint of a former owner. One of v0.8.0 needs a comparison, because that release omits takedowns.
func (e *exporter) open(ctx context.Context) (err error) {
	if err := e.claimExport(ctx); err != nil {
		return err
	}
	if e.progress, err = readJSON[progress](ctx, e.archive, e.getProgressName()); err != nil && !errors.Is(err, errInvalidObject) {
		return err
	} else if e.progress == nil || cmp.Or(e.progress.ClusterID, e.clusterID) != e.clusterID {
		e.progress = &progress{}
	} else if e.progress.ClusterID != "" && !e.Compare {
		return nil
	}
	e.progress.ClusterID = e.clusterID
	return e.startComparison(ctx)
}

// startComparison takes the cursor first, so each change is in the listing or in the log.
func (e *exporter) startComparison(ctx context.Context) error {
	page, err := e.client.ListChanges(ctx, client.ChangeOptions{After: api.CursorNow})
	if err == nil {
		e.progress.Cursor, e.progress.IsComparing, e.progress.ComparedID = page.Cursor, true, ""
	}
	return err
}

// run returns once the export has caught up, or with Follow when ctx ends.
func (e *exporter) run(ctx context.Context) error {
	for {
		isCaughtUp, err := e.runStep(ctx)
		switch {
		case !e.Follow && (err != nil || isCaughtUp):
			return err
		case errors.Is(err, errTakenOver) || client.HasStatus(err, http.StatusUnauthorized) || client.HasStatus(err, http.StatusForbidden):
			return err
		case err != nil && ctx.Err() == nil:
			fmt.Fprintln(os.Stderr, command.EscapeControls("retrying: "+err.Error()))
		}
		if (err != nil || isCaughtUp) && !wait.Sleep(ctx, pollInterval) {
			return nil
		}
	}
}

// runStep exports a page of changes and, if that was the last, a part of the comparison.
func (e *exporter) runStep(ctx context.Context) (isCaughtUp bool, _ error) {
	startedAt := time.Now()
	page, err := e.client.ListChanges(ctx, client.ChangeOptions{After: e.progress.Cursor})
	if client.HasStatus(err, http.StatusGone) {
		fmt.Fprintln(os.Stderr, "the change log has expired or was rebuilt, so all videos are compared")
		return false, e.startComparison(ctx)
	} else if err != nil {
		return false, err
	}
	ids := listChangedIDs(slices.Concat(page.Changes, page.PurgesAfterExpiry))
	if time.Since(e.retriedAt) >= retryInterval {
		if err := e.repairConflicts(ctx); err != nil {
			return false, err
		}
		ids, e.retriedAt = slices.AppendSeq(ids, maps.Keys(e.progress.Failures)), startedAt
	}
	if err := e.processIDs(ctx, ids, e.exportVideo); err != nil {
		return false, err
	}
	hasProgressed := len(ids) > 0 || e.progress.IsComparing
	if e.progress.Cursor = page.Cursor; !page.HasMore && e.progress.IsComparing {
		err = e.compareNextVideos(ctx)
	} else if isCaughtUp = !page.HasMore; isCaughtUp {
		e.progress.CaughtUpAt = startedAt.UTC()
	}
	if err == nil && (hasProgressed || time.Since(e.savedAt) >= idleCheckpointInterval || !e.Follow) {
		if err = e.checkOwnership(ctx); err == nil {
			err, e.savedAt = e.archive.writeJSON(ctx, e.getProgressName(), e.progress), time.Now()
		}
	}
	if err == nil && isCaughtUp && time.Since(e.expiredAt) >= expiryInterval {
		err, e.expiredAt = e.removeExpiredFiles(ctx), time.Now()
	}
	return isCaughtUp, err
}

// listChangedIDs puts the changes that copy no bytes first, so that no takedown waits for an upload of its page.
func listChangedIDs(changes []api.Change) []string {
	var settings, copies []string
	for _, change := range changes {
		if slices.Contains([]string{"delete", "availability", "public_files"}, change.Operation) {
			settings = append(settings, change.ID)
		} else {
			copies = append(copies, change.ID)
		}
	}
	return append(settings, copies...)
}

func (e *exporter) compareNextVideos(ctx context.Context) error {
	var ids []string
	for listed, err := range e.client.ListVideos(ctx, client.ListOptions{After: e.progress.ComparedID, Limit: videosPerWorker * e.Parallel * int(e.ShardCount)}) {
		if err != nil {
			return err
		}
		ids = append(ids, listed.ID)
	}
	if len(ids) == 0 {
		err := e.findDeletedVideos(ctx)
		if err == nil {
			err = e.adoptDeletions(ctx)
		}
		if err == nil {
			err = e.exportDeletedIDs(ctx)
		}
		e.progress.IsComparing = err != nil
		return err
	}
	err := e.processIDs(ctx, ids, e.exportVideo)
	if err == nil {
		e.progress.ComparedID = ids[len(ids)-1]
	}
	return err
}

// findDeletedVideos applies the deletes whose entries in the change log were missed.
func (e *exporter) findDeletedVideos(ctx context.Context) error {
	return e.report.processVideos(ctx, e.archive.listIDs(ctx, recordsDirectory), e.Parallel, func(ctx context.Context, id string) (outcome, error) {
		if !e.isInShard(id) {
			return "", nil
		} else if _, err := e.client.GetVideo(ctx, id); client.HasStatus(err, http.StatusNotFound) && !command.WasDeleted(err) {
			return outcomeOmitted, cmp.Or[error](e.adoptRecord(ctx, id, e.archive.readRecord, e.writeRecord),
				omission("the cluster has neither the video nor a record of its delete, so the export keeps it"))
		} else if err == nil {
			return "", nil
		}
		result, err := e.exportVideo(ctx, id)
		if err != nil {
			return result, err
		}
		return result, e.adoptRecord(ctx, id, e.archive.readRecord, e.writeRecord)
	}, e.recordResult)
}

// processIDs calls process once for each ID of the shard. It returns the errors that concern more than one video.
func (e *exporter) processIDs(ctx context.Context, ids []string, process func(context.Context, string) (outcome, error)) error {
	isListed := map[string]bool{}
	return e.report.processVideos(ctx, func(yield func(string, error) bool) {
		for _, id := range ids {
			if isNew := !isListed[id] && e.isInShard(id); isNew && !yield(id, nil) {
				return
			}
			isListed[id] = true
		}
	}, e.Parallel, process, e.recordResult)
}

func (e *exporter) recordResult(id string, failure error) error {
	if failure == nil {
		delete(e.progress.Failures, id)
		return nil
	} else if errors.Is(failure, errTakenOver) {
		return failure
	} else if _, isKnown := e.progress.Failures[id]; !isKnown && len(e.progress.Failures) >= maxFailureCount {
		return fmt.Errorf("%d videos have failed, the last with: %w", maxFailureCount, failure)
	} else if e.progress.Failures == nil {
		e.progress.Failures = map[string]string{}
	}
	e.progress.Failures[id] = failure.Error()
	return nil
}
