package cli

import (
	"context"
	"fmt"
	"os"
	"slices"
	"sync"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/client"
	"github.com/sovira/vodstore/internal/cli/command"
	"github.com/sovira/vodstore/internal/format/video"
)

// VerifyCommand is `vodstore verify`.
type VerifyCommand struct {
	IDs                []string `arg:"" optional:"" name:"id" help:"Video IDs. Default: every video."`
	Parallel           uint8    `default:"4" help:"Number of concurrent verifications."`
	command.Connection `embed:""`
}

// Run checks every block of every copy, and fails if any is not healthy.
func (c *VerifyCommand) Run(ctx context.Context, connection *client.Client) error {
	var mutex sync.Mutex
	var videoCount, damagedCount int
	err := command.ForEachVideo(ctx, connection, c.IDs, client.ListOptions{}, c.Parallel, func(ctx context.Context, id string) error {
		verification, err := connection.VerifyVideo(ctx, id)
		if err != nil {
			return fmt.Errorf("verify %s: %w", id, err)
		}
		damaged := slices.DeleteFunc(slices.Clone(verification.Copies), func(entry api.VerifiedCopy) bool { return entry.State == api.CopyHealthy })
		mutex.Lock()
		defer mutex.Unlock()
		if videoCount++; len(damaged) > 0 {
			damagedCount++
		}
		return c.PrintResult(verification, func(output command.Table) {
			output.AddRow(fmt.Sprintf("%s: %d of %d fragments healthy", id, verification.HealthyFragments, video.TotalFragments))
			for _, entry := range damaged {
				content := fmt.Sprint("fragment ", entry.Fragment)
				if entry.Replica {
					content = "read replica"
				}
				output.AddRow("", content, entry.Node, formatCopyKind(entry.Extra), entry.State, entry.Detail)
			}
		})
	})
	if err != nil {
		return err
	}
	return command.PrintSummary(os.Stderr, damagedCount, fmt.Sprintf("%d verified, %d with damaged or unreachable copies", videoCount, damagedCount))
}
