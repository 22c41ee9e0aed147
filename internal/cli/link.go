package cli

import (
	"context"
	"errors"
	"time"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/client"
	"github.com/sovira/vodstore/internal/cli/command"
)

// LinkCommand is `vodstore link`.
type LinkCommand struct {
	ID                 string        `arg:"" help:"Video ID."`
	DASH               bool          `name:"dash" xor:"type" help:"Link to the MPD instead of the HLS playlist."`
	MP4                bool          `name:"mp4" env:"VODSTORE_MP4,VODSTORE_MP_4" xor:"type" help:"Link to the uploaded MP4 file instead of the HLS playlist."`
	File               *string       `xor:"type" placeholder:"PATH" help:"Link to a public file of a package, such as poster.jpg."`
	Lifetime           time.Duration `placeholder:"DURATION" help:"How long the link works. Default: the gateway's --playback-path-lifetime, or no limit with --file."`
	Preview            bool          `help:"Let the link work while the video is withdrawn or outside its period."`
	command.Connection `embed:""`
}

// Run prints a signed URL.
func (c *LinkCommand) Run(ctx context.Context, connection *client.Client) error {
	options := client.LinkOptions{Lifetime: c.Lifetime, Preview: c.Preview}
	switch {
	case c.DASH:
		options.Type = api.LinkDASH
	case c.MP4:
		options.Type = api.LinkMP4
	case c.File != nil:
		if *c.File == "" {
			return errors.New("--file is empty: expected the path of a public file, such as poster.jpg")
		}
		options.Type, options.File = api.LinkFile, *c.File
	}
	link, err := connection.GetLink(ctx, c.ID, options)
	if err != nil {
		return err
	}
	return c.PrintResult(link, func(output command.Table) { output.AddRow(connection.Gateway() + link.Path) })
}
