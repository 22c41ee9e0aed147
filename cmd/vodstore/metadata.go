//go:build linux

package main

import (
	"context"

	"github.com/sovira/vodstore/internal/metadata/server"
)

type metadataCommand struct {
	server.Config `embed:""`
}

func (c *metadataCommand) Run(ctx context.Context) error {
	return server.Run(ctx, c.Config)
}
