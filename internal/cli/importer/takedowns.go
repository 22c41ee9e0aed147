package importer

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"time"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/client"
	"github.com/sovira/vodstore/internal/cli/importer/importplan"
	"github.com/sovira/vodstore/internal/cli/upload"
)

const periodRestriction = "limited to a period"

// describeRestriction returns "" if record is available now and stays so.
func describeRestriction(record *api.Video) string {
	switch availability := record.Availability; {
	case availability == nil || availability.State == api.StateAvailable && availability.Until.IsZero():
		return ""
	case availability.State == api.StateWithdrawn:
		return "withdrawn"
	}
	return periodRestriction
}

// checkOwners returns why the title is omitted, if it has files of a video that was taken down: after the plan was derived
// or, for a mapped title, at any time. committed is nil before the upload.
func (t *titleImport) checkOwners(ctx context.Context, committed *api.Video) (reason string, _ error) {
	if isMapped := t.entry.SourceName == ""; t.DryRun && !t.isPlanSaved && !isMapped || t.isReimport || t.stored != nil && t.previous == nil {
		return "", nil
	}
	entry, finder := *t.entry, newOwnerFinder(t.importer, t.entry.Source, t.newIDDeriver())
	if finder.omitsGuesses = true; committed != nil {
		finder.committedAt = time.Now()
		_, _ = finder.states.GetOrLoad(committed.ID, func() (videoState, error) { return videoState{video: committed}, nil })
	}
	refused, err := finder.checkTitle(ctx, &entry, t.title, t.previous)
	if refused != nil && refused.action == importplan.Omit {
		return refused.reason, nil
	}
	return "", err
}

// checkSuperseded returns why the title is omitted, if storing it would undo a takedown in a video that it contains.
func (t *titleImport) checkSuperseded(ctx context.Context) (reason string, _ error) {
	for id, sha256 := range t.entry.Supersedes {
		if t.isReimport {
			break
		}
		switch record, err := t.getVideo(ctx, id); {
		case client.HasStatus(err, http.StatusNotFound) || err == nil && record.SHA256 != sha256:
			return fmt.Sprintf("it has the files of video %q, which was deleted or changed; to store it, set its action to reimport in a plan", id), nil
		case err != nil:
			return "", err
		case describeRestriction(record) != "":
			return fmt.Sprintf("it has the files of video %q, which was %s; to store it, set its action to reimport in a plan", id, describeRestriction(record)), nil
		case len(t.entry.Public) == 0:
			continue
		}
		files, err := fetchWhileBusy(ctx, t.importer, id, func() (*api.PublicFiles, error) { return t.client.GetPublicFiles(ctx, id) })
		if err != nil {
			return "", err
		} else if slices.ContainsFunc(files.Unreferenced, func(file api.UnreferencedFile) bool { return file.Denied || !file.Public && upload.MayHaveHides(files) }) {
			return fmt.Sprintf("--public could publish a file that is hidden in video %q, which it contains; import it without --public", id), nil
		}
	}
	return "", nil
}

// undoAfterTakedown follows the commit of record, which can have no condition on another ID.
func (t *titleImport) undoAfterTakedown(ctx context.Context, record *api.Video) (reason string, err error) {
	if reason, err = t.checkSuperseded(ctx); reason == "" && err == nil {
		reason, err = t.checkOwners(ctx, record)
	}
	if reason == "" {
		return "", err
	}
	writeContext, precondition := client.WithIdempotencyKey(ctx), client.Precondition{IfVersion: record.Version}
	err = t.retryWhileBusy(ctx, record.ID, func() (err error) {
		if t.stored == nil {
			return t.client.DeleteVideoIf(writeContext, record.ID, precondition)
		}
		_, err = t.client.RollBack(writeContext, record.ID, t.stored.Version, precondition)
		return err
	})
	if err != nil {
		return "", fmt.Errorf("video %q must be deleted or rolled back, which has failed: %w; %s", record.ID, err, reason)
	}
	return reason, nil
}
