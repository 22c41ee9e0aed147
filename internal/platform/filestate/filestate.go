// Package filestate detects a file that is written while it is being read.
package filestate

import (
	"errors"
	"fmt"
	"io/fs"
	"time"
)

type changeError struct {
	error
	hasSameSize bool
}

// HasSameSize reports whether err is a result of CheckUnchanged for which only the modification time differs.
func HasSameSize(err error) bool {
	change, found := errors.AsType[changeError](err)
	return found && change.hasSameSize
}

// HasNewSize reports whether err is a result of CheckUnchanged for which the size differs.
func HasNewSize(err error) bool {
	change, found := errors.AsType[changeError](err)
	return found && !change.hasSameSize
}

// CheckUnchanged compares the size and the modification time of two states of the file at path.
func CheckUnchanged(path string, original, current fs.FileInfo) error {
	if current.Size() == original.Size() && current.ModTime().Equal(original.ModTime()) {
		return nil
	}
	err := fmt.Errorf("%s has changed during its upload, at %s, from %d to %d bytes: upload it once it is complete",
		path, current.ModTime().Format(time.RFC3339), original.Size(), current.Size())
	return changeError{err, current.Size() == original.Size()}
}
