package fsync

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
)

const maxLinkCount = 255

// ResolveOutputPath returns the path that a rename must replace in order to keep the symbolic links at path.
// Its directory exists, and it is absent or a regular file.
func ResolveOutputPath(path string) (string, error) {
	// Stat also fails for a link that the kernel refuses to follow, as under fs.protected_symlinks.
	if info, err := os.Stat(path); err == nil && !info.Mode().IsRegular() {
		return "", fmt.Errorf("%s is not a regular file", path)
	} else if err != nil && !errors.Is(err, os.ErrNotExist) {
		return "", err
	}
	for range maxLinkCount {
		// Unlike Dir and Join, Split keeps a "..", which may follow a link.
		directory, name := filepath.Split(path)
		directory, err := filepath.EvalSymlinks(directory + ".")
		if err != nil {
			return "", err
		}
		path = filepath.Join(directory, name)
		if info, err := os.Lstat(path); errors.Is(err, os.ErrNotExist) || err == nil && info.Mode().IsRegular() {
			return path, nil
		}
		if path, err = os.Readlink(path); err != nil {
			return "", err
		} else if !filepath.IsAbs(path) {
			path = directory + string(filepath.Separator) + path
		}
	}
	return "", fmt.Errorf("%s follows over %d symbolic links", path, maxLinkCount)
}
