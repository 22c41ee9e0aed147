//go:build linux

package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/sovira/vodstore/internal/platform/autotune"
	"github.com/sovira/vodstore/internal/platform/encryption"
	"github.com/sovira/vodstore/internal/storage"
	"github.com/sovira/vodstore/internal/storage/fragmentstore"
)

type storageCommand struct {
	storage.Config `embed:""`
}

func (c *storageCommand) Run(ctx context.Context) error {
	// Heap profiling keeps 1.4 MB of tables. GODEBUG=memprofilerate=524288 leaves it on.
	if !strings.Contains(os.Getenv("GODEBUG"), "memprofilerate=") {
		runtime.MemProfileRate = 0
	}
	go autotune.Run(ctx, autotune.Config{Interval: 250 * time.Millisecond, MinGarbageBytes: 8 << 20, GarbagePercent: 25, MaxBufferGarbageBytes: 256 << 20})
	return storage.Run(ctx, c.Config)
}

type storageFormatCommand struct {
	Directories []string `arg:"" name:"dir" help:"The --data-dir of a new disk, which must be mounted. It is created if necessary, and must belong to the user who runs the node."`
}

func (c *storageFormatCommand) Run() error {
	if slices.Contains(c.Directories, "") {
		return errors.New("an argument is empty, expected a directory")
	}
	for _, directory := range c.Directories {
		if err := fragmentstore.Format(filepath.Clean(directory)); err != nil {
			return err
		}
		totalBytes, _, err := fragmentstore.OSFileSystem{}.GetSpace(directory)
		if err != nil {
			return err
		}
		fmt.Printf("Formatted %s, on a file system of %s.\n", directory, humanize.Bytes(uint64(totalBytes)))
	}
	for _, directory := range c.Directories { // Only now is it known which of them share a file system.
		if addedBytes, err := fragmentstore.ReserveArena(filepath.Clean(directory)); err != nil && !errors.Is(err, fragmentstore.ErrNoArena) {
			return fmt.Errorf("reserve the outer cylinders for read replicas: %w", err)
		} else if addedBytes > 0 {
			fmt.Printf("Reserved the outermost %s of %s for read replicas, until other data needs the space.\n", humanize.Bytes(uint64(addedBytes)), directory)
		}
	}
	return nil
}

// checkEncrypted applies --require-encryption to a directory without which a node does not start.
func checkEncrypted(isRequired bool, directory string) error {
	if !isRequired {
		return nil
	}
	return encryption.CheckDirectory(directory)
}
