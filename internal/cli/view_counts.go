package cli

import (
	"context"
	"fmt"
	"os"
	"time"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/client"
	"github.com/sovira/vodstore/internal/cli/command"
)

// ViewCountsCommand is `vodstore view-counts`.
type ViewCountsCommand struct {
	File               *os.File            `arg:"" help:"CSV file with a video ID and its views in each row, or - for standard input."`
	Period             time.Duration       `default:"168h" help:"Time in which the views occurred."`
	IDColumn           []string            `default:"video_id,id,video" placeholder:"NAME" help:"Names of the column of video IDs; the first that exists is used. Default: ${default}."`
	ViewsColumn        []string            `default:"views,view_count,plays,starts,count" placeholder:"NAME" help:"Names of the column of views. Default: ${default}."`
	BitrateShares      map[float64]float64 `mapsep:"," placeholder:"MBPS=SHARE,..." help:"Watch time by bitrate in Mbit/s, such as 1.5=20,3=30,5=50."`
	command.Connection `embed:""`
}

// Run reads the whole file before it sends anything.
func (c *ViewCountsCommand) Run(ctx context.Context, connection *client.Client) error {
	defer c.File.Close()
	views, err := parseViewCounts(c.File, viewColumnNames{c.IDColumn, c.ViewsColumn})
	if err != nil {
		return fmt.Errorf("read %s: %w", c.File.Name(), err)
	}
	counts := api.ViewCounts{PeriodSeconds: c.Period.Seconds(), Views: views}
	for megabits, share := range c.BitrateShares {
		counts.BitrateShares = append(counts.BitrateShares, api.BitrateShare{Bitrate: 1e6 * megabits, Share: share})
	}
	if err := connection.LoadViewCounts(ctx, counts); err != nil {
		return err
	}
	total := sumViews(views)
	return c.PrintResult(map[string]float64{"videos": float64(len(views)), "views": total}, func(output command.Table) {
		output.AddRow(fmt.Sprintf("Loaded %.0f views of %d videos. `vodstore status` shows the progress of their read replicas.", total, len(views)))
	})
}
