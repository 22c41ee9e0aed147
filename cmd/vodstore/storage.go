package main

import (
	"context"
	"time"

	"github.com/sovira/vodstore/internal/autotune"
	"github.com/sovira/vodstore/internal/storage"
)

type storageCommand struct {
	storage.Config `embed:""`
}

func (c *storageCommand) Run(ctx context.Context) error {
	go autotune.Run(ctx, autotune.Config{Interval: 250 * time.Millisecond, MinGarbageBytes: 8 << 20})
	return storage.Run(ctx, c.Config)
}
