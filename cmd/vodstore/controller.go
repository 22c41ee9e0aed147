package main

import (
	"context"

	"github.com/sovira/vodstore/internal/controller"
)

func init() {
	register("controller", "Run a controller; one of them is elected leader.", "Nodes", &controllerCommand{})
}

type controllerCommand struct {
	controller.Config `embed:""`
}

func (c *controllerCommand) Run(ctx context.Context) error { return controller.Run(ctx, c.Config) }
