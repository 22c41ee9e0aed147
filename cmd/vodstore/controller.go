//go:build linux

package main

import (
	"context"

	"github.com/sovira/vodstore/internal/controller"
)

type controllerCommand struct {
	controller.Config `embed:""`
}

func (c *controllerCommand) Run(ctx context.Context) error { return controller.Run(ctx, c.Config) }
