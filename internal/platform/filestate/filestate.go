// Package filestate detects a file that is written while it is being read.
package filestate

import (
	"context"
	"fmt"
	"io/fs"
	"os"
	"time"

	"github.com/sovira/vodstore/internal/platform/wait"
)

const (
	// idleDuration exceeds the time between the writes of a recorder. A program may keep a finished file open.
	idleDuration = 10 * time.Second
	pollInterval = 100 * time.Millisecond
)

// WaitUntilIdle returns once no process has file open for writing, or it has been in the state original for idleDuration. It fails after a change.
func WaitUntilIdle(ctx context.Context, file *os.File, original fs.FileInfo) error {
	deadline := time.Now().Add(idleDuration - max(0, time.Since(original.ModTime())))
	for time.Now().Before(deadline) && mayHaveWriter(file) {
		if !wait.Sleep(ctx, pollInterval) {
			return ctx.Err()
		} else if current, err := file.Stat(); err != nil {
			return err
		} else if err := CheckUnchanged(file.Name(), original, current); err != nil {
			return err
		}
	}
	return nil
}

// CheckUnchanged compares the size and the modification time of two states of the file at path.
func CheckUnchanged(path string, original, current fs.FileInfo) error {
	if current.Size() == original.Size() && current.ModTime().Equal(original.ModTime()) {
		return nil
	}
	return fmt.Errorf("%s has changed during its upload, at %s, from %d to %d bytes: upload it once it is complete",
		path, current.ModTime().Format(time.RFC3339), original.Size(), current.Size())
}
