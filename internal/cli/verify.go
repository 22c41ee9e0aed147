package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/client"
	"github.com/sovira/vodstore/internal/format/video"
)

// VerifyCommand is `vodstore verify`.
type VerifyCommand struct {
	IDs        []string `arg:"" optional:"" name:"id" help:"Video IDs. Default: every video."`
	Parallel   uint8    `default:"4" help:"Number of concurrent verifications."`
	Connection `embed:""`
}

// Run checks every block of every copy, and fails if any is not healthy.
func (c *VerifyCommand) Run(ctx context.Context, connection *client.Client) error {
	var mutex sync.Mutex
	var videoCount, damagedCount int
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(max(int(c.Parallel), 1))
	startVerification := func(id string) {
		group.Go(func() error {
			verification, err := connection.VerifyVideo(ctx, id)
			if len(c.IDs) == 0 && client.HasStatus(err, http.StatusNotFound) {
				return nil // It was deleted after it was listed.
			}
			if err != nil {
				return fmt.Errorf("verify %s: %w", id, err)
			}
			damaged := slices.DeleteFunc(slices.Clone(verification.Copies), func(entry api.VerifiedCopy) bool { return entry.State == api.CopyHealthy })
			mutex.Lock()
			defer mutex.Unlock()
			if videoCount++; len(damaged) > 0 {
				damagedCount++
			}
			return c.printResult(verification, func(output table) {
				output.addRow(fmt.Sprintf("%s: %d of %d fragments healthy", id, verification.HealthyFragments, video.TotalFragments))
				for _, entry := range damaged {
					output.addRow("", fmt.Sprint("fragment ", entry.Fragment), entry.Node, formatCopyKind(entry.Extra), entry.State, entry.Detail)
				}
			})
		})
	}
	for _, id := range c.IDs {
		startVerification(id)
	}
	if len(c.IDs) == 0 {
		for record, err := range connection.ListVideos(ctx, client.ListOptions{}) {
			if err != nil || ctx.Err() != nil {
				group.Go(func() error { return cmp.Or(err, context.Cause(ctx)) })
				break
			}
			startVerification(record.ID)
		}
	}
	if err := group.Wait(); err != nil {
		return err
	}
	summary := fmt.Sprintf("%d verified, %d with damaged or unreachable copies", videoCount, damagedCount)
	if damagedCount > 0 {
		return errors.New(summary)
	}
	fmt.Fprintln(os.Stderr, summary)
	return nil
}
