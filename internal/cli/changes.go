package cli

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"os"
	"time"

	"github.com/sovira/vodstore/client"
	"github.com/sovira/vodstore/internal/cli/command"
	"github.com/sovira/vodstore/internal/platform/wait"
)

const changePollInterval = time.Second

// ChangesCommand is `vodstore changes`.
type ChangesCommand struct {
	ID                 string   `arg:"" optional:"" type:"nonempty" help:"Video ID. Default: all videos."`
	Operations         []string `name:"operation" env:"-" help:"Select these operations, such as delete or upload."`
	ChangedBy          string   `env:"-" type:"nonempty" placeholder:"TOKEN" help:"Select the writes of the API token with this name."`
	Since              PastTime `env:"-" placeholder:"TIME" help:"Select the writes from this RFC 3339 time on, or of this last duration, such as 90m."`
	After              string   `env:"-" placeholder:"CURSOR" help:"Continue after this cursor, or after 'now'. Default: the oldest entry."`
	Follow             bool     `env:"-" help:"Keep printing new writes."`
	command.Connection `embed:""`
}

// Run prints one line for each entry or, with --json, for each page with its cursor.
func (c *ChangesCommand) Run(ctx context.Context, connection *client.Client) error {
	options := client.ChangeOptions{After: c.After, ID: c.ID, Token: c.ChangedBy, Operations: c.Operations, Since: c.Since.Time}
	for {
		page, err := connection.ListChanges(ctx, options)
		if err != nil {
			return err
		}
		isLast := !page.HasMore && !c.Follow
		if c.JSON && (len(page.Changes)+len(page.PurgesAfterExpiry) > 0 || isLast) {
			err = json.NewEncoder(os.Stdout).Encode(page)
		}
		for index := 0; index < len(page.Changes) && !c.JSON && err == nil; index++ {
			change := page.Changes[index]
			_, err = fmt.Printf("%s  %-12s  %s  %s  %s  %s\n", change.Time.Local().Format(time.RFC3339), change.Operation, change.ID,
				cmp.Or(change.Version, "-"), cmp.Or(change.Token, "-"), command.EscapeControls(cmp.Or(change.Address, "-")))
		}
		if options.After = page.Cursor; err != nil || isLast || !page.HasMore && !wait.Sleep(ctx, changePollInterval) {
			return err
		}
	}
}
