package cli

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"strings"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/client"
	"github.com/sovira/vodstore/internal/cli/command"
)

// DelaysCommand is `vodstore delays`.
type DelaysCommand struct {
	ID                 string   `arg:"" optional:"" help:"Select the requests for this video."`
	Session            string   `env:"-" type:"nonempty" help:"Select a player's CMCD session ID (sid)."`
	Stream             string   `env:"-" type:"nonempty" help:"Select the stream of a listed request, for a player without CMCD."`
	Kind               string   `env:"-" enum:",stall,slow,reported,start" default:"" help:"Select one kind: stall, slow (the buffer covered it), reported (only the player saw a stall) or start."`
	Since              PastTime `env:"-" placeholder:"TIME" help:"Select the requests from this RFC 3339 time on, or of this last duration, such as 10m."`
	Until              PastTime `env:"-" placeholder:"TIME" help:"Select the requests before this time."`
	Limit              uint16   `env:"-" default:"100" help:"Number of the newest requests to list, at most 1000."`
	command.Connection `embed:""`
}

// Run lists the requests, the newest first.
func (c *DelaysCommand) Run(ctx context.Context, connection *client.Client) error {
	if c.Limit == 0 || c.Limit > api.MaxDelays {
		return fmt.Errorf("--limit is %d, expected 1 to %d", c.Limit, api.MaxDelays)
	}
	list, err := connection.ListDelays(ctx, api.DelayFilter{
		Session: c.Session, Stream: c.Stream, VideoID: c.ID, Kind: api.DelayKind(c.Kind), Since: c.Since.Time, Until: c.Until.Time, Limit: int(c.Limit),
	})
	if err != nil {
		return err
	}
	defer c.printOmissions(list)
	return c.PrintResult(list, func(output command.Table) {
		output.AddRow("TIME", "KIND", "VIDEO", "RESOURCE", "SESSION OR STREAM", "GATEWAY", "TOOK", "BUFFER", "CAUSE")
		for _, delay := range list.Delays {
			output.AddRow(command.FormatTime(delay.Time), delay.Kind, delay.VideoID, cmp.Or(delay.Resource, "-"), cmp.Or(delay.Session, delay.Stream, "-"),
				delay.Gateway, fmt.Sprintf("%.1f s", delay.Seconds), fmt.Sprintf("%.1f s", delay.BufferSeconds), delay.Cause)
		}
	})
}

func (c *DelaysCommand) printOmissions(list *api.DelayList) {
	if list.MatchCount > len(list.Delays) {
		fmt.Fprintf(os.Stderr, "these are the newest %d of %d: narrow the selection, or raise --limit\n", len(list.Delays), list.MatchCount)
	}
	if c.Since.Before(list.CompleteSince) {
		fmt.Fprintf(os.Stderr, "the record is complete from %s\n", command.FormatTime(list.CompleteSince))
	}
	if len(list.UnreachableGateways) > 0 {
		fmt.Fprintf(os.Stderr, "warning: no answer from %s\n", strings.Join(list.UnreachableGateways, ", "))
	}
}
