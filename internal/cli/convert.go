package cli

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"sync"

	"github.com/sovira/vodstore/client"
)

// ConvertCommand is `vodstore convert`.
type ConvertCommand struct {
	IDs        []string `arg:"" optional:"" name:"id" help:"Video IDs. Default: every video."`
	Prefix     string   `help:"Select the videos whose IDs start with this."`
	Parallel   uint8    `default:"4" help:"Number of concurrent conversions."`
	Connection `embed:""`
}

// Run converts the selected videos, and continues after one that fails.
func (c *ConvertCommand) Run(ctx context.Context, connection *client.Client) error {
	if len(c.IDs) > 0 && c.Prefix != "" {
		return errors.New("--prefix cannot be combined with video IDs")
	}
	var mutex sync.Mutex
	var videoCount, convertedCount, failureCount int
	err := forEachVideo(ctx, connection, c.IDs, client.ListOptions{Prefix: c.Prefix}, c.Parallel, func(ctx context.Context, id string) error {
		conversion, err := connection.ConvertVideo(ctx, id)
		if ctx.Err() != nil || isBatchError(err) || client.HasStatus(err, http.StatusConflict) || (len(c.IDs) == 0 && client.HasStatus(err, http.StatusNotFound)) {
			return err
		}
		mutex.Lock()
		defer mutex.Unlock()
		if videoCount++; err != nil {
			failureCount++
			fmt.Fprintln(os.Stderr, EscapeControls("failed "+id+": "+err.Error()))
			return nil
		} else if !conversion.Converted {
			return nil
		}
		convertedCount++
		return c.printResult(conversion, func(output table) { output.addRow("converted " + id) })
	})
	if err = errors.Join(err, ctx.Err()); err != nil {
		return err
	}
	return printSummary(os.Stderr, failureCount, fmt.Sprintf("%d videos examined, %d converted, %d failed", videoCount, convertedCount, failureCount))
}
