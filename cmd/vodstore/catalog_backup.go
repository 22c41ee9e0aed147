//go:build linux

package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/google/renameio/v2"

	"github.com/sovira/vodstore/internal/fragment/markers"
	"github.com/sovira/vodstore/internal/metadata/backup"
	"github.com/sovira/vodstore/internal/metadata/catalog"
	"github.com/sovira/vodstore/internal/metadata/server"
	"github.com/sovira/vodstore/internal/platform/fsync"
	"github.com/sovira/vodstore/internal/rpc/credentials"
)

type catalogBackupCommand struct {
	catalogFlags `embed:""`
	File         string `arg:"" type:"path" help:"The backup to write. It is replaced only by a complete backup."`
}

func (c *catalogBackupCommand) Run(ctx context.Context) error {
	return c.useCatalog(func(store *catalog.Catalog, identity *credentials.Credentials) error {
		if err := markers.AttachOnce(ctx, store, identity); err != nil {
			return err
		}
		return c.writeBackup(ctx, store, identity.ClusterID)
	})
}

func (c *catalogBackupCommand) writeBackup(ctx context.Context, store *catalog.Catalog, clusterID string) error {
	if c.File == "-" {
		return errors.New("a backup cannot be written to standard output (-), expected the path of a regular file")
	}
	path, err := fsync.ResolveOutputPath(c.File)
	if err != nil {
		return err
	}
	file, err := renameio.NewPendingFile(path, renameio.WithTempDir(filepath.Dir(path)))
	if err != nil {
		return err
	}
	defer func() { _ = file.Cleanup() }() // only a temporary file remains after a failure
	summary, err := backup.Write(ctx, store, clusterID, file)
	if err != nil {
		return err
	}
	if err := file.CloseAtomicallyReplace(); err != nil {
		return err
	}
	if err := fsync.SyncDirectoryEntry(path); err != nil {
		return err
	}
	fmt.Printf("Wrote %d videos (%d keys) to %s.\n", summary.VideoCount, summary.KeyCount, c.File)
	return nil
}

type catalogRestoreCommand struct {
	catalogFlags    `embed:""`
	File            *os.File `arg:"" help:"The backup to read, or - for standard input."`
	AcceptOldBackup bool     `help:"Restore a backup that is older than 90 days, although deleted videos may be listed again."`
}

func (c *catalogRestoreCommand) Run(ctx context.Context) error {
	return c.useCatalog(func(store *catalog.Catalog, identity *credentials.Credentials) error {
		restoreBackup := backup.Restore
		if c.AcceptOldBackup {
			restoreBackup = backup.RestoreAnyAge
		}
		summary, err := restoreBackup(ctx, store, identity.ClusterID, c.File)
		if err == nil {
			err = server.WaitForIncarnation(ctx, identity)
		}
		if errors.Is(err, backup.ErrTooOld) {
			return fmt.Errorf("%w: run vodstore catalog rebuild instead, or pass --accept-old-backup", err)
		} else if err == nil {
			fmt.Printf("Restored %d videos as of %s (shard count: %d). Start the other nodes: the controller then recovers later writes from the storage nodes.\n",
				summary.VideoCount, summary.CreatedAt.Format(time.RFC3339), store.ShardCount())
		}
		return err
	})
}
