// Command vodstore runs the nodes of a vodstore cluster and the commands that use it.
package main

import (
	"context"
	"os"
	"os/signal"
	"syscall"

	"github.com/alecthomas/kong"
)

var commands []kong.Option

// register adds a command, whose Run method may take a context.Context.
func register(name, help, group string, command any) {
	commands = append(commands, kong.DynamicCommand(name, help, group, command))
}

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	var root struct{}
	parsed := kong.Parse(&root, append(commands,
		kong.Name("vodstore"),
		kong.Description("An erasure-coded video-on-demand store."),
		kong.DefaultEnvars("VODSTORE"),
		kong.BindTo(ctx, (*context.Context)(nil)),
	)...)
	parsed.FatalIfErrorf(parsed.Run())
}
