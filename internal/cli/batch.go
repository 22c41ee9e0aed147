package cli

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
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
	err = command.ForEachVideo(ctx, connection, selection.IDs, client.ListOptions{Prefix: selection.Prefix}, selection.Parallel, func(ctx context.Context, id string) error {
		result, err := process(ctx, id)
		if ctx.Err() != nil || command.IsBatchError(err) || client.HasStatus(err, http.StatusConflict) || (len(selection.IDs) == 0 && client.HasStatus(err, http.StatusNotFound)) {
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
	})
	return videoCount, failureCount, errors.Join(err, ctx.Err())
}
