//go:build linux

package main

import (
	"context"
	"os"
	"runtime"
	"strings"
	"time"

	"github.com/sovira/vodstore/internal/platform/autotune"
	"github.com/sovira/vodstore/internal/storage"
)

type storageCommand struct {
	storage.Config `embed:""`
}

func (c *storageCommand) Run(ctx context.Context) error {
	// Heap profiling keeps 1.4 MB of tables. GODEBUG=memprofilerate=524288 leaves it on.
	if !strings.Contains(os.Getenv("GODEBUG"), "memprofilerate=") {
		runtime.MemProfileRate = 0
	}
	go autotune.Run(ctx, autotune.Config{Interval: 250 * time.Millisecond, MinGarbageBytes: 8 << 20, GarbagePercent: 25})
	return storage.Run(ctx, c.Config)
}
