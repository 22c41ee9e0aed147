package cli

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/client"
	"github.com/sovira/vodstore/internal/cli/command"
)

// PremiereCommand is `vodstore premiere`.
type PremiereCommand struct {
	ID                 string        `arg:"" help:"Video ID."`
	Viewers            int           `required:"" xor:"action" placeholder:"N" help:"Expected number of viewers."`
	Cancel             bool          `required:"" xor:"action" help:"Withdraw the announcement."`
	At                 time.Time     `xor:"start" placeholder:"TIME" help:"Start, in RFC 3339 such as 2030-01-31T20:00:00Z."`
	In                 time.Duration `xor:"start" placeholder:"DURATION" help:"Start, relative to now, such as 30m. Default: now."`
	Ramp               time.Duration `default:"10m" help:"Time within which the viewers arrive."`
	command.Connection `embed:""`
}

// Run announces the premiere.
func (c *PremiereCommand) Run(ctx context.Context, connection *client.Client) error {
	if c.Cancel {
		if err := connection.CancelPremiere(ctx, c.ID); err != nil {
			return err
		}
		return c.PrintAction("id", c.ID, "premiere cancelled")
	}
	premiere := api.Premiere{StartsAt: c.At, RampSeconds: c.Ramp.Seconds(), ExpectedViewers: c.Viewers}
	if c.At.IsZero() {
		premiere.StartsAt = time.Now().Add(c.In).Truncate(time.Second)
	}
	if err := connection.AnnouncePremiere(ctx, c.ID, premiere); err != nil {
		return err
	}
	return c.PrintResult(premiere, func(output command.Table) {
		output.AddRow(fmt.Sprintf("%s: expecting %d viewers within %s from %s", c.ID, c.Viewers, c.Ramp, premiere.StartsAt.Format(time.RFC3339)))
	})
}

// PremieresCommand is `vodstore premieres`.
type PremieresCommand struct {
	command.Connection `embed:""`
}

// Run lists the premieres whose ramp has not ended, the earliest first.
func (c *PremieresCommand) Run(ctx context.Context, connection *client.Client) error {
	premieres, err := connection.ListPremieres(ctx)
	if err != nil {
		return err
	}
	slices.SortStableFunc(premieres, func(a, b api.Premiere) int { return a.StartsAt.Compare(b.StartsAt) })
	return c.PrintResult(api.PremiereList{Premieres: premieres}, func(output command.Table) {
		output.AddRow("ID", "START", "RAMP", "VIEWERS")
		for _, premiere := range premieres {
			output.AddRow(premiere.VideoID, premiere.StartsAt.Format(time.RFC3339), command.FormatSeconds(premiere.RampSeconds), premiere.ExpectedViewers)
		}
	})
}
