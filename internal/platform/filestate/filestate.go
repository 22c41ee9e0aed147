// Package filestate detects a file that is written while it is being read.
package filestate

import (
	"fmt"
	"io/fs"
	"time"
)

// CheckUnchanged compares the size and the modification time of two states of the file at path.
func CheckUnchanged(path string, original, current fs.FileInfo) error {
	if current.Size() == original.Size() && current.ModTime().Equal(original.ModTime()) {
		return nil
	}
	return fmt.Errorf("%s has changed during its upload, at %s, from %d to %d bytes: upload it once it is complete",
		path, current.ModTime().Format(time.RFC3339), original.Size(), current.Size())
}
