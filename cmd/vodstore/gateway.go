//go:build linux

package main

import (
	"context"
	"time"

	"github.com/sovira/vodstore/internal/gateway"
	"github.com/sovira/vodstore/internal/platform/autotune"
)

type gatewayCommand struct {
	gateway.Config    `embed:""`
	RequireEncryption bool `help:"Refuse to start unless --spool-dir is on dm-crypt."`
}

func (c *gatewayCommand) Run(ctx context.Context) error {
	if err := checkEncrypted(c.RequireEncryption, string(c.SpoolDir)); err != nil {
		return err
	}
	if err := c.ResolveMemory(); err != nil {
		return err
	}
	go autotune.Run(ctx, autotune.Config{Interval: 50 * time.Millisecond, MinGarbageBytes: 32 << 20, GarbagePercent: 200, TargetBytes: uint64(c.MemoryBytes)})
	return gateway.Run(ctx, c.Config)
}
