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
)

var commands []kong.Option

// register adds a command, whose Run method may take a context.Context.
func register(name, help, group string, command any) {
	commands = append(commands, kong.DynamicCommand(name, help, group, command))
}

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	var root struct {
		Version kong.VersionFlag `env:"-" help:"Print the version."`
	}
	parser := kong.Must(&root, append(commands,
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
	}
	parsed, err := parser.Parse(arguments)
	parser.FatalIfErrorf(err)
	if err := parsed.Run(); err != nil {
		parser.Fatalf("%s", cli.EscapeControls(err.Error()))
	}
}

// describeVersion returns the module version, which the go command derives from the git tag.
func describeVersion() string {
	build, _ := debug.ReadBuildInfo() // Every module build has the information.
	return fmt.Sprintf("vodstore %s (%s, %s/%s)", build.Main.Version, build.GoVersion, runtime.GOOS, runtime.GOARCH)
}
