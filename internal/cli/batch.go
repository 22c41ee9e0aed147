package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/sovira/vodstore/client"
)

// forEachVideo calls visit concurrently for ids or, without any, for the videos that options select.
// It stops at the first error.
func forEachVideo(ctx context.Context, connection *client.Client, ids []string, options client.ListOptions, parallel uint8, visit func(context.Context, string) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(max(int(parallel), 1))
	for _, id := range ids {
		group.Go(func() error { return visit(ctx, id) })
	}
	if len(ids) > 0 {
		return group.Wait()
	}
	for record, err := range connection.ListVideos(ctx, options) {
		if err != nil || ctx.Err() != nil {
			group.Go(func() error { return cmp.Or(err, context.Cause(ctx)) })
			break
		}
		group.Go(func() error {
			if err := visit(ctx, record.ID); !client.HasStatus(err, http.StatusNotFound) {
				return err
			}
			return nil // It was deleted after it was listed.
		})
	}
	return group.Wait()
}

// processVideos calls process concurrently for the selected videos, and report for one result at a
// time. It continues after a video that fails.
func processVideos[T any](ctx context.Context, connection *client.Client, selection *packageSelection, process func(context.Context, string) (T, error), report func(T) error) (videoCount, failureCount int, err error) {
	if len(selection.IDs) > 0 && selection.Prefix != "" {
		return 0, 0, errors.New("--prefix cannot be combined with video IDs")
	}
	var mutex sync.Mutex
	err = forEachVideo(ctx, connection, selection.IDs, client.ListOptions{Prefix: selection.Prefix}, selection.Parallel, func(ctx context.Context, id string) error {
		result, err := process(ctx, id)
		if ctx.Err() != nil || isBatchError(err) || client.HasStatus(err, http.StatusConflict) || (len(selection.IDs) == 0 && client.HasStatus(err, http.StatusNotFound)) {
			return err
		}
		mutex.Lock()
		defer mutex.Unlock()
		if videoCount++; err != nil {
			failureCount++
			fmt.Fprintln(os.Stderr, EscapeControls("failed "+id+": "+err.Error()))
			return nil
		}
		return report(result)
	})
	return videoCount, failureCount, errors.Join(err, ctx.Err())
}

// isBatchError reports whether the remaining requests of a batch would fail alike.
func isBatchError(err error) bool {
	return client.HasStatus(err, http.StatusUnauthorized) || client.HasStatus(err, http.StatusForbidden) || errors.Is(err, client.ErrUnreachable)
}

// transferTotals counts the results of a batch of uploads.
type transferTotals struct {
	mutex                                                  sync.Mutex
	uploadCount, skipCount, failureCount, replacementCount int
}

// addResult counts and prints one result at a time. It returns the errors that end the batch.
func (t *transferTotals) addResult(ctx context.Context, result transferResult, err error, printResult func(transferResult) error) error {
	if err != nil && (ctx.Err() != nil || isBatchError(err)) {
		return err
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	switch {
	case err != nil:
		result.Error, t.failureCount = err.Error(), t.failureCount+1
	case result.Skipped:
		t.skipCount++
	default:
		if t.uploadCount++; result.Replaced != nil {
			t.replacementCount++
		}
	}
	return printResult(result)
}

func (t *transferTotals) formatSummary() string {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	summary := fmt.Sprintf("%d uploaded, %d already stored, %d failed", t.uploadCount, t.skipCount, t.failureCount)
	if t.replacementCount > 0 {
		summary += fmt.Sprintf("; %d replaced an earlier version", t.replacementCount)
	}
	return summary
}

// printSummary ends a batch. After any failure, the summary is the command's error.
func printSummary(output io.Writer, failureCount int, summary string) error {
	if failureCount > 0 {
		return errors.New(summary)
	}
	_, err := fmt.Fprintln(output, summary)
	return err
}
