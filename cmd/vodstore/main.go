// Command vodstore runs the nodes of a vodstore cluster and the commands that use it.
package main

import (
	"context"
	"fmt"
	"os"
	"os/signal"
	"runtime"
	"runtime/debug"
	"syscall"

	"github.com/alecthomas/kong"
	"github.com/willabides/kongplete"

	"github.com/sovira/vodstore/internal/cli"
	"github.com/sovira/vodstore/internal/cli/admin"
	"github.com/sovira/vodstore/internal/cli/command"
	"github.com/sovira/vodstore/internal/cli/export"
	"github.com/sovira/vodstore/internal/cli/importer"
	"github.com/sovira/vodstore/internal/cli/standby"
	"github.com/sovira/vodstore/internal/cli/upload"
)

// commandLine lists the commands. Their Run methods may take a context.Context.
type commandLine struct {
	Version kong.VersionFlag `env:"-" help:"Print the version."`

	Cluster clusterCommands `embed:""`

	Upload    upload.Command       `cmd:"" group:"Videos" help:"Store a file, a packaged HLS directory or a directory of videos."`
	Import    importer.Command     `cmd:"" group:"Videos" help:"Store the videos and packages of an S3 bucket."`
	Mirror    export.Command       `cmd:"" group:"Videos" help:"Copy all videos to a standby cluster, or to an S3 bucket as plain files that import restores."`
	Download  cli.DownloadCommand  `cmd:"" group:"Videos" help:"Fetch the uploaded bytes of a video."`
	List      cli.ListCommand      `cmd:"" group:"Videos" help:"List videos."`
	Search    cli.SearchCommand    `cmd:"" group:"Videos" help:"Find the videos whose IDs contain some words."`
	Info      cli.InfoCommand      `cmd:"" group:"Videos" help:"Show a video's URLs, servers, read probabilities and stall bounds."`
	Link      cli.LinkCommand      `cmd:"" group:"Videos" help:"Print a signed URL of a video's playlist, MP4 file or poster."`
	Delete    cli.DeleteCommand    `cmd:"" group:"Videos" help:"Take videos down, and move them to the trash."`
	Undelete  cli.UndeleteCommand  `cmd:"" group:"Videos" help:"Restore deleted videos, by ID or by token and time."`
	Trash     cli.TrashCommand     `cmd:"" group:"Videos" help:"List or erase deleted videos."`
	Changes   cli.ChangesCommand   `cmd:"" group:"Videos" help:"Print the log of writes, with their times and tokens."`
	Versions  cli.VersionsCommand  `cmd:"" group:"Videos" help:"List the versions that uploads have replaced, and the space that they hold."`
	Rollback  cli.RollbackCommand  `cmd:"" group:"Videos" help:"Make a replaced version of a video current again."`
	Purge     cli.PurgeCommand     `cmd:"" group:"Videos" help:"Remove replaced versions of a video, which ends their streams."`
	Tracks    cli.TracksCommand    `cmd:"" group:"Videos" help:"Add or remove a video's renditions, audio and subtitles."`
	Files     cli.FilesCommand     `cmd:"" group:"Videos" help:"List, publish and hide the files of packages that no playlist references."`
	Premiere  cli.PremiereCommand  `cmd:"" group:"Videos" help:"Announce or cancel a peak of demand for a video."`
	Premieres cli.PremieresCommand `cmd:"" group:"Videos" help:"List the announced peaks of demand."`

	Bucket cli.BucketCommand `cmd:"" group:"Videos" help:"Manage the buckets of the S3 endpoint."`
	Commit cli.CommitCommand `cmd:"" group:"Videos" help:"Make the objects under a prefix of the S3 endpoint a video."`

	Availability cli.AvailabilityCommand `cmd:"" group:"Videos" help:"Show or set the period in which viewers can play videos."`
	Withdraw     cli.WithdrawCommand     `cmd:"" group:"Videos" help:"Stop all playback of videos, without deleting them."`
	Publish      cli.PublishCommand      `cmd:"" group:"Videos" help:"Let viewers play withdrawn, scheduled or expired videos now."`

	Status     admin.StatusCommand   `cmd:"" group:"Operations" help:"Show load, playback quality, durability and repair progress."`
	Delays     cli.DelaysCommand     `cmd:"" group:"Operations" help:"List late segments and refused starts, and where their time went."`
	AtRisk     admin.AtRiskCommand   `cmd:"" group:"Operations" help:"List the videos that lack fragments or depend on one zone."`
	Verify     cli.VerifyCommand     `cmd:"" group:"Operations" help:"Check every stored block of some or all videos."`
	ViewCounts cli.ViewCountsCommand `cmd:"" group:"Operations" help:"Load view counts from another system, which decide what gets read replicas."`
	Node       admin.NodeCommand     `cmd:"" group:"Operations" help:"List, drain and remove nodes."`
	Site       standby.Command       `cmd:"" group:"Operations" help:"Show the role of the cluster, promote a standby or demote the primary."`
	Completion cli.CompletionCommand `cmd:"" group:"Operations" help:"Print the shell completion script."`

	Server serverCommands `embed:""`
}

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	parser := kong.Must(&commandLine{}, append(listArgumentMappers(),
		kong.Name("vodstore"),
		kong.Description("An erasure-coded video-on-demand store."),
		kong.DefaultEnvars("VODSTORE"),
		kong.BindTo(ctx, (*context.Context)(nil)),
		kong.Vars{"version": describeVersion()},
		kong.ConfigureHelp(kong.HelpOptions{Compact: true, NoExpandSubcommands: true}),
	)...)
	kongplete.Complete(parser)
	arguments := os.Args[1:]
	if len(arguments) == 0 {
		arguments = []string{"--help"}
	} else if len(arguments) > 1 && arguments[0] == "storage" && arguments[1] == "format" {
		// As a subcommand it would inherit the required flags of a storage node.
		arguments = append([]string{"storage format"}, arguments[2:]...)
	}
	parsed, err := parser.Parse(arguments)
	parser.FatalIfErrorf(err)
	if err := parsed.Run(); err != nil {
		parser.Fatalf("%s", command.EscapeControls(err.Error()))
	}
}

// describeVersion returns the module version, which the go command derives from the git tag.
func describeVersion() string {
	build, _ := debug.ReadBuildInfo() // Every module build has the information.
	return fmt.Sprintf("vodstore %s (%s, %s/%s)", build.Main.Version, build.GoVersion, runtime.GOOS, runtime.GOARCH)
}
