package cli

import (
	"context"
	"fmt"
	"os"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/client"
)

// ConvertCommand is `vodstore convert`. Without IDs it examines every video.
type ConvertCommand struct {
	Selection packageSelection `embed:""`
}

// Run converts the selected videos, and continues after one that fails.
func (c *ConvertCommand) Run(ctx context.Context, connection *client.Client) error {
	convertedCount := 0
	videoCount, failureCount, err := processVideos(ctx, connection, &c.Selection, connection.ConvertVideo, func(conversion *api.Conversion) error {
		if !conversion.Converted {
			return nil
		}
		convertedCount++
		return c.Selection.printResult(conversion, func(output table) { output.addRow("converted " + conversion.VideoID) })
	})
	if err != nil {
		return err
	}
	return printSummary(os.Stderr, failureCount, fmt.Sprintf("%d videos examined, %d converted, %d failed", videoCount, convertedCount, failureCount))
}
