package markerlog

import (
	"context"
	"os"
	"path/filepath"
	"reflect"

	"github.com/google/renameio/v2"

	"github.com/sovira/vodstore/internal/model/cluster"
	"github.com/sovira/vodstore/internal/platform/fsync"
)

const rosterFileName = "roster"

// ReadRoster returns the roster beside the log, or the zero value if it is absent or damaged.
func (l *Log) ReadRoster() cluster.Roster {
	var roster cluster.Roster
	if line, err := os.ReadFile(filepath.Join(filepath.Dir(l.path), rosterFileName)); err != nil || !parseLine(line, nil, &roster) {
		return cluster.Roster{}
	}
	return roster
}

// UpdateRoster atomically and durably replaces the roster by the result of update.
func (l *Log) UpdateRoster(ctx context.Context, update func(stored cluster.Roster) cluster.Roster) error {
	directory := filepath.Dir(l.path)
	return l.runLocked(ctx, func() error {
		stored := l.ReadRoster()
		next := update(stored)
		next.HasSizeFile = stored.HasSizeFile || l.createSizeFile() == nil
		if reflect.DeepEqual(stored, next) {
			return nil
		}
		if err := renameio.WriteFile(filepath.Join(directory, rosterFileName), appendLine(nil, next), 0o600, renameio.WithTempDir(directory)); err != nil {
			return err
		}
		return fsync.SyncPaths(directory)
	})
}
