package export

import (
	"context"
	"errors"
	"fmt"
	"net/http"

	"github.com/sovira/vodstore/client"
)

const deletedIDsPerPage = 1000

// exportDeletedIDs records the deletes and hides of the IDs that the bucket has no record of, and whose entries in the change log were missed.
func (e *exporter) exportDeletedIDs(ctx context.Context) error {
	for after := ""; ; {
		page, err := e.client.ListDeletedIDs(ctx, after, deletedIDsPerPage)
		if client.HasStatus(err, http.StatusNotFound) {
			e.progress.ClusterID = "" // The gateway runs v0.8.0, so the next run must compare again.
			return nil
		} else if err != nil {
			return fmt.Errorf("list the deleted videos: %w", err)
		} else if err := e.processIDs(ctx, page.IDs, e.exportDeletedID); err != nil || page.NextAfter == "" {
			return err
		}
		after = page.NextAfter
	}
}

func (e *exporter) exportDeletedID(ctx context.Context, id string) (outcome, error) {
	if exported, err := e.archive.readRecord(ctx, id); exported != nil || errors.Is(err, errInvalidObject) {
		return "", nil // findDeletedVideos has compared it.
	} else if err != nil {
		return outcomeFailed, err
	}
	stored, err := e.client.GetRestrictions(ctx, id)
	if err != nil {
		return outcomeFailed, err
	} else if !stored.IsDeleted {
		if len(stored.Versions) > 0 || len(stored.Hides) == 0 {
			return "", nil
		}
		// The hides have outlasted the record of the delete, whose order an existing deletion must keep.
		if deletion, err := readJSON[record](ctx, e.archive, formatDeletionName(id)); deletion != nil {
			return "", nil
		} else if err != nil && !errors.Is(err, errInvalidObject) {
			return outcomeFailed, err
		}
	}
	return e.updateDeletion(ctx, id, &stored)
}
