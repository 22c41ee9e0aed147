package command

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"

	"golang.org/x/sync/errgroup"

	"github.com/sovira/vodstore/client"
)

// ForEachVideo calls visit concurrently for ids or, without any, for the videos that options select.
// It stops at the first error.
func ForEachVideo(ctx context.Context, connection *client.Client, ids []string, options client.ListOptions, parallel uint8, visit func(context.Context, string) error) error {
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

// IsBatchError reports whether the remaining requests of a batch would fail alike.
func IsBatchError(err error) bool {
	return client.HasStatus(err, http.StatusUnauthorized) || client.HasStatus(err, http.StatusForbidden) || errors.Is(err, client.ErrUnreachable)
}

// PrintSummary ends a batch. After any failure, the summary is the command's error.
func PrintSummary(output io.Writer, failureCount int, summary string) error {
	if failureCount > 0 {
		return errors.New(summary)
	}
	_, err := fmt.Fprintln(output, summary)
	return err
}

// CheckWorkerFlags validates --parallel, --shard-index and --shard-count.
func CheckWorkerFlags(parallel int, shardIndex, shardCount uint64) error {
	if parallel < 1 {
		return fmt.Errorf("--parallel is %d, expected at least 1", parallel)
	} else if shardIndex >= shardCount {
		return fmt.Errorf("--shard-index is %d, expected less than --shard-count, %d", shardIndex, shardCount)
	}
	return nil
}
