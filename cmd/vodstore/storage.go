package main

import (
	"context"

	"github.com/sovira/vodstore/internal/storage"
)

type storageCommand struct {
	storage.Config `embed:""`
}

func (c *storageCommand) Run(ctx context.Context) error { return storage.Run(ctx, c.Config) }
