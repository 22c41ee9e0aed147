package main

import (
	"context"
	"time"

	"github.com/sovira/vodstore/internal/gateway"
	"github.com/sovira/vodstore/internal/platform/autotune"
)

type gatewayCommand struct {
	gateway.Config `embed:""`
}

func (c *gatewayCommand) Run(ctx context.Context) error {
	go autotune.Run(ctx, autotune.Config{Interval: 50 * time.Millisecond, MinGarbageBytes: 32 << 20, TargetBytes: uint64(c.CacheBytes) + 400<<20})
	return gateway.Run(ctx, c.Config)
}
