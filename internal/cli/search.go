package cli

import (
	"context"
	"fmt"
	"os"
	"strings"
	"unicode"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/client"
	"github.com/sovira/vodstore/internal/cli/command"
)

// SearchCommand is `vodstore search`.
type SearchCommand struct {
	Words              []string `arg:"" help:"Words that the ID must contain, in any order and case."`
	After              string   `placeholder:"ID" help:"Start after this ID."`
	Limit              uint     `default:"1000" help:"Maximum number of videos; 0 lists all."`
	command.Connection `embed:""`
}

// Run scans the IDs until it has found Limit videos.
func (c *SearchCommand) Run(ctx context.Context, connection *client.Client) error {
	total := api.SearchResult{Videos: []api.Video{}, NextAfter: c.After}
	for {
		page, err := connection.SearchVideos(ctx, strings.Join(c.Words, " "), total.NextAfter, command.GetPageSize(c.Limit, len(total.Videos)))
		if err != nil {
			return err
		}
		total = api.SearchResult{Videos: append(total.Videos, page.Videos...), ScannedCount: total.ScannedCount + page.ScannedCount, NextAfter: page.NextAfter}
		if total.NextAfter == "" || command.GetPageSize(c.Limit, len(total.Videos)) == 0 {
			break
		}
	}
	if total.NextAfter != "" {
		defer fmt.Fprintf(os.Stderr, "stopped after %d IDs: pass --after %s, or --limit 0\n", total.ScannedCount, command.EscapeControls(total.NextAfter))
	}
	isDroppedLetter := func(character rune) bool { return character > unicode.MaxASCII && unicode.IsLetter(character) }
	if len(total.Videos) == 0 && strings.ContainsFunc(strings.Join(c.Words, ""), isDroppedLetter) {
		defer fmt.Fprintln(os.Stderr, "if a video was uploaded without its name, search for the whole file name")
	}
	return c.PrintResult(total, func(output command.Table) { addVideoRows(output, total.Videos) })
}
