package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"slices"
	"strings"
	"sync"

	"github.com/sovira/vodstore/client"
	"github.com/sovira/vodstore/internal/cli/command"
)

// processVideos calls process concurrently for the selected videos, and report for one result at a
// time. It continues after a video that fails.
func processVideos[T any](ctx context.Context, connection *client.Client, selection *packageSelection, process func(context.Context, string) (T, error), report func(T) error) (videoCount, failureCount int, err error) {
	if len(selection.IDs) > 0 && selection.Prefix != "" {
		return 0, 0, errors.New("--prefix cannot be combined with video IDs")
	}
	var mutex sync.Mutex
	visit := func(ctx context.Context, id string) error {
		result, err := process(ctx, id)
		if ctx.Err() != nil || command.IsBatchError(err) || (len(selection.IDs) == 0 && client.HasStatus(err, http.StatusNotFound)) {
			return err
		}
		mutex.Lock()
		defer mutex.Unlock()
		if videoCount++; err != nil {
			failureCount++
			fmt.Fprintln(os.Stderr, command.EscapeControls("failed "+id+": "+err.Error()))
			return nil
		}
		return report(result)
	}
	if selection.includesTrash && len(selection.IDs) == 0 {
		err = forEachStoredVideo(ctx, connection, selection, visit)
	} else {
		err = command.ForEachVideo(ctx, connection, selection.IDs, client.ListOptions{Prefix: selection.Prefix}, selection.Parallel, visit)
	}
	return videoCount, failureCount, errors.Join(err, ctx.Err())
}

// forEachStoredVideo also visits the videos in the trash. It lists that before and after the others, so that no delete or undelete makes it miss one.
func forEachStoredVideo(ctx context.Context, connection *client.Client, selection *packageSelection, visit func(context.Context, string) error) error {
	var deletedIDs []string
	listTrash := func() error {
		for deleted, err := range connection.ListTrash(ctx, client.TrashOptions{}) {
			if err != nil {
				return fmt.Errorf("the videos in the trash were omitted, because it cannot be listed: %w", err)
			} else if strings.HasPrefix(deleted.ID, selection.Prefix) {
				deletedIDs = append(deletedIDs, deleted.ID)
			}
		}
		return nil
	}
	firstErr := listTrash()
	if err := command.ForEachVideo(ctx, connection, nil, client.ListOptions{Prefix: selection.Prefix}, selection.Parallel, visit); err != nil {
		return err
	} else if err := cmp.Or(firstErr, listTrash()); err != nil || len(deletedIDs) == 0 {
		return err
	}
	slices.Sort(deletedIDs)
	return command.ForEachVideo(ctx, connection, slices.Compact(deletedIDs), client.ListOptions{}, selection.Parallel, func(ctx context.Context, id string) error {
		if err := visit(ctx, id); !client.HasStatus(err, http.StatusNotFound) { // It may have expired.
			return err
		}
		return nil
	})
}

// describeRemainingIDs returns the error of a batch that has ended before it sent a request for ids, or nil if there are none.
func describeRemainingIDs(ctx context.Context, ids []string) error {
	if len(ids) == 0 {
		return nil
	}
	return errors.Join(context.Cause(ctx), fmt.Errorf("stopped before %d videos, which are unchanged: %s", len(ids), strings.Join(ids, " ")))
}
