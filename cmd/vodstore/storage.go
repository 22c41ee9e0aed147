package main

import (
	"context"

	"github.com/sovira/vodstore/internal/storage"
)

func init() { register("storage", "Run a storage node.", "Nodes", &storageCommand{}) }

type storageCommand struct {
	storage.Config `embed:""`
}

func (c *storageCommand) Run(ctx context.Context) error { return storage.Run(ctx, c.Config) }
