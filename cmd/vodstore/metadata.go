//go:build linux

package main

import (
	"context"

	"github.com/sovira/vodstore/internal/metadata/server"
)

type metadataCommand struct {
	server.Config     `embed:""`
	RequireEncryption bool `help:"Refuse to start unless --data-dir is on dm-crypt."`
}

func (c *metadataCommand) Run(ctx context.Context) error {
	if err := checkEncrypted(c.RequireEncryption, c.DataDir); err != nil {
		return err
	}
	return server.Run(ctx, c.Config)
}
