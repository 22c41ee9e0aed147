package cli

import (
	"cmp"
	"context"
	"path/filepath"
	"strconv"
	"strings"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/client"
	"github.com/sovira/vodstore/internal/cli/command"
	"github.com/sovira/vodstore/internal/cli/upload"
)

// TracksCommand is `vodstore tracks`.
type TracksCommand struct {
	List   tracksListCommand   `cmd:"" help:"List the files from which a video is made, and its audio and subtitle tracks."`
	Add    tracksAddCommand    `cmd:"" help:"Add or replace a rendition, an audio file or subtitles."`
	Set    tracksSetCommand    `cmd:"" help:"Set the label, language, role or selection of an audio or subtitle track."`
	Remove tracksRemoveCommand `cmd:"" help:"Remove one of the files."`
}

// Help returns the examples of the command's help.
func (c *TracksCommand) Help() string {
	return `Examples:

	vodstore tracks add pilot 720p.mp4
	vodstore tracks add pilot pilot.de.srt --label Deutsch
	vodstore tracks set pilot main.mkv --stream subtitles:0 --forced
	vodstore tracks remove pilot pilot.de.srt`
}

type trackTarget struct {
	ID                 string `arg:"" help:"Video ID."`
	command.Connection `embed:""`
}

func (t *trackTarget) printEdit(action string, record *api.Video, err error) error {
	if err != nil {
		return err
	}
	return t.PrintResult(record, func(output command.Table) {
		output.AddRow(action + "; " + record.ID + " is now version " + record.Version)
		for _, warning := range record.Warnings {
			output.AddRow("warning: " + warning)
		}
	})
}

type tracksListCommand struct {
	Target trackTarget `embed:""`
}

func (c *tracksListCommand) Run(ctx context.Context, connection *client.Client) error {
	list, err := connection.ListTracks(ctx, c.Target.ID)
	if err != nil {
		return err
	}
	return c.Target.PrintResult(list, func(output command.Table) {
		output.AddRow("NAME", "BYTES")
		for _, file := range list.Tracks {
			output.AddRow(file.Name, strconv.FormatInt(file.Size, 10))
		}
		for index, r := range list.Renditions {
			if index == 0 {
				output.AddRow()
				output.AddRow("TYPE", "LABEL", "LANGUAGE", "DEFAULT", "FORCED", "ROLES")
			}
			output.AddRow(r.Type, r.Label, r.Language, r.Default, r.Forced, strings.Join(r.Roles, ","))
		}
	})
}

// attributeFlags converts to client.TrackAttributes.
type attributeFlags struct {
	Stream   string `help:"The track of a file that has several, such as audio:0 or subtitles:1."`
	Label    string `help:"The name in a player's menu."`
	Language string `help:"A language tag such as de or pt-BR."`
	Role     string `help:"none, caption, commentary, description, dub, easyreader or enhanced-audio-intelligibility."`
	Default  *bool  `negatable:"" help:"Play the track unless the viewer prefers another."`
	Forced   *bool  `negatable:"" help:"Show the subtitles even if subtitles are off."`
}

type tracksSetCommand struct {
	Target     trackTarget    `embed:""`
	Name       string         `arg:"" help:"A file name that 'tracks list' prints."`
	Attributes attributeFlags `embed:""`
}

func (c *tracksSetCommand) Run(ctx context.Context, connection *client.Client) error {
	record, err := connection.SetTrackAttributes(ctx, c.Target.ID, c.Name, client.TrackAttributes(c.Attributes), client.Precondition{})
	return c.Target.printEdit("changed "+c.Name, record, err)
}

type tracksAddCommand struct {
	Target     trackTarget    `embed:""`
	Path       string         `arg:"" type:"existingfile" help:"An MP4, Matroska, SRT or WebVTT file. A name such as pilot.de.srt sets the language."`
	Name       string         `help:"The file name in the video. Default: that of the path."`
	Replace    bool           `help:"Replace a track of the same name that has other content."`
	Attributes attributeFlags `embed:""`
}

func (c *tracksAddCommand) Run(ctx context.Context, connection *client.Client) error {
	file, err := upload.OpenSource(c.Path)
	if err != nil {
		return err
	}
	defer file.Close() //nolint:errcheck // The file is only read.
	if err := file.WaitForWriter(ctx); err != nil {
		return err
	}
	name := cmp.Or(c.Name, filepath.Base(c.Path))
	options := client.TrackOptions{Attributes: client.TrackAttributes(c.Attributes), Replace: c.Replace, OnProgress: file.RecordProgress}
	record, err := connection.UploadTrack(ctx, c.Target.ID, name, file, file.Size, options)
	if err == nil {
		err = file.CheckAfterCommit(record)
	}
	action := "added "
	if err == nil && record.ReplacedTrack != nil {
		action = "replaced "
	}
	return c.Target.printEdit(action+name, record, err)
}

type tracksRemoveCommand struct {
	Target trackTarget `embed:""`
	Name   string      `arg:"" help:"A name that 'tracks list' prints."`
}

func (c *tracksRemoveCommand) Run(ctx context.Context, connection *client.Client) error {
	record, err := connection.DeleteTrack(ctx, c.Target.ID, c.Name, client.Precondition{})
	return c.Target.printEdit("removed "+c.Name, record, err)
}
